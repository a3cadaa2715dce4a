package scheduler

import "math"

// Bounds of the limit, in sessions on a local network.
const (
	MinLimit     = 8
	InitialLimit = 32
	MaxLimit     = 2048
)

const (
	// A gain is the logarithm of the limit's change during one generation: the time in which a full limit of work ends.
	minGain, maxGain = -0.5, 1.5
	// targetPercent is the CPU utilization that the controller aims at while work does not queue.
	targetPercent = 94
	// Two generations are compared once the logarithms of their concurrency differ by minConcurrencyChange. Work queues
	// if the logarithm of its latency has followed by at least minElasticity of that.
	minConcurrencyChange, minElasticity = 0.25, 0.5
	// A latency that doubles at the same concurrency needs a new comparison, for which the concurrency may rise by
	// trialStep. After one that has found no queueing, it may rise by confirmedStep. All three are logarithms.
	minLatencyJump           = math.Ln2
	trialStep, confirmedStep = 0.4, 1.0
	// foreignLoadGain is the gain of work that does not queue, while other programs keep the processors busy.
	foreignLoadGain = 0.4
	// After maxUncomparedCount generations without a comparison, a trial ends, or starts if cores are idle.
	maxUncomparedCount = 6
	// minGenerationSize is the least number of samples in a generation.
	minGenerationSize = 16
)

// sample describes completed work.
type sample struct {
	// share is the work's part of the limit.
	share float64
	// startLoad and endLoad are the weights of all work that ran at those times, itself included.
	startLoad, endLoad float64
	// lateness is its duration, divided by its target.
	lateness float64
	// hasBacklog is set if other work waits for the limit.
	hasBacklog bool
}

// generation holds sums, or means, of the logarithms of the concurrency and the lateness of its samples.
type generation struct {
	concurrency, latency float64
	sampleCount          int
	// hasIdleCores is set if any sample found the cluster below BusyPercent.
	hasIdleCores bool
	share        float64
}

// finding explains the latency.
type finding uint8

const (
	// findingUnknown allows a trial: a small rise of the limit, for a comparison.
	findingUnknown finding = iota
	findingQueueing
	findingNoQueueing
	// findingForeignLoad is findingNoQueueing for very late work, although no core was idle.
	findingForeignLoad
)

// controller adjusts the limit. On a saturated cluster, latency is proportional to concurrency (Little's law), so work
// that ends before its target raises the limit, and later work lowers it.
//
// That alone would close the cluster down when timers, disks or slow members make all work late. The controller
// therefore observes whether latency follows its changes. If not, it raises the limit until the processors are busy.
// See journal/admission-controller.md.
type controller struct {
	limit float64
	// utilizationPercent is that of the cluster's busiest role.
	utilizationPercent int
	// finding is the result of the last comparison, whose later generation is reference.
	finding            finding
	reference, current generation
	// recentLatency is generation.latency of about the last minGenerationSize samples.
	recentLatency float64
	// uncomparedCount is the number of generations since reference.
	uncomparedCount int
}

func (c *controller) addSample(s sample) {
	c.updateGeneration(s)
	gain := 1 - s.lateness
	if gain < 0 { // One outlier must not outweigh a generation.
		gain = -math.Log(s.lateness)
	}
	if c.utilizationPercent >= BusyPercent { // Larger steps oscillate.
		gain /= 2
	} else { // A stall makes all work late.
		gain = max(gain, minGain)
	}
	if c.finding != findingQueueing {
		gain = max(gain, c.computeUtilizationGain(s, gain))
	}
	c.setLimit(c.limit * math.Exp(s.share*min(gain, maxGain)))
}

// computeUtilizationGain reaches latencyGain at 100%, which says nothing about the length of the queues. It is not
// positive without a backlog, or for a load beyond that which the finding supports.
func (c *controller) computeUtilizationGain(s sample, latencyGain float64) float64 {
	gain, maxRise := math.Log(targetPercent/float64(max(c.utilizationPercent, 1))), trialStep
	switch {
	case c.finding != findingForeignLoad && c.utilizationPercent > targetPercent:
		return latencyGain * float64(c.utilizationPercent-targetPercent) / (100 - targetPercent)
	case !s.hasBacklog:
		return 0
	case c.finding == findingForeignLoad:
		gain = max(gain, foreignLoadGain)
	case c.reference.sampleCount == 0 && c.limit < InitialLimit*math.Exp(confirmedStep):
		return gain
	case c.finding == findingNoQueueing:
		maxRise = confirmedStep
	}
	if math.Log(s.endLoad) >= c.reference.concurrency+maxRise {
		return 0
	}
	return gain
}

// penalizeOverdueWork takes the share of work that a congested cluster has not completed in time. It may end by a
// timeout, which gives no sample.
func (c *controller) penalizeOverdueWork(share float64) {
	c.setLimit(c.limit * math.Exp(share*minGain))
}

func (c *controller) setLimit(limit float64) { c.limit = min(max(limit, MinLimit), MaxLimit) }

func (c *controller) updateGeneration(s sample) {
	g := &c.current
	g.concurrency += math.Log(s.startLoad*s.endLoad) / 2
	latency := math.Log(max(s.lateness, 1e-3))
	g.latency += latency
	c.recentLatency += 2 * (latency - c.recentLatency) / minGenerationSize
	g.share += s.share
	g.sampleCount++
	g.hasIdleCores = g.hasIdleCores || c.utilizationPercent < BusyPercent
	if g.share < 0.5 || g.sampleCount < minGenerationSize {
		return
	}
	g.concurrency /= float64(g.sampleCount)
	g.latency /= float64(g.sampleCount)
	c.compareGeneration(*g)
	c.current = generation{}
}

// compareGeneration sets the finding, unless g says nothing new.
func (c *controller) compareGeneration(g generation) {
	concurrencyChange, latencyChange := g.concurrency-c.reference.concurrency, g.latency-c.reference.latency
	isComparable, elasticity := math.Abs(concurrencyChange) >= minConcurrencyChange, latencyChange/concurrencyChange
	hasChanged := latencyChange-concurrencyChange >= minLatencyJump || isComparable && elasticity < -minElasticity
	isOutdated := !isComparable && c.uncomparedCount >= maxUncomparedCount
	switch {
	case c.reference.sampleCount == 0 || hasChanged || isOutdated && c.finding == findingQueueing && g.hasIdleCores:
		c.finding, g.latency = findingUnknown, c.recentLatency // The cluster may have changed in the middle of g.
	case isOutdated && c.finding == findingUnknown, c.limit == MaxLimit: // The next comparison needs a lower limit.
		c.finding = findingQueueing
	case isOutdated && c.limit == MinLimit && g.latency >= 2*minLatencyJump: // It needs a higher one.
		c.finding = findingForeignLoad
	case !isComparable:
		c.uncomparedCount++
		return
	case elasticity >= minElasticity:
		c.finding = findingQueueing
	case !g.hasIdleCores && !c.reference.hasIdleCores && g.latency >= minLatencyJump:
		c.finding = findingForeignLoad
	default:
		c.finding = findingNoQueueing
	}
	c.reference, c.uncomparedCount = g, 0
}
