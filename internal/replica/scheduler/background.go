package scheduler

import (
	"math"
	"time"
)

const (
	// backgroundPercent is the pool's utilization up to which background work runs beside clients. From BusyPercent on,
	// nodes batch their messages at the expense of latency. The busiest role may reach targetPercent, because a replica's
	// fixed cost per batch takes most of its cores at a fraction of its highest rate.
	backgroundPercent = 76
	// The work also runs faster while it takes less than maxSlowdown times its shortest duration, because other programs
	// raise the utilization without a queue.
	maxSlowdown = 1.15
	// Each report multiplies the rate by the larger of the utilization's and the duration's ratio of goal to value,
	// to the power of rateGain.
	rateGain = 0.15
	// The rate is in sessions per second.
	minBackgroundRate, initialBackgroundRate = 4, 32
	// minBackgroundWeight may always run, so that the work continues on machines that other programs keep busy.
	minBackgroundWeight = 4
	// maxBackgroundLag is the time by which late starts may be made up for. It covers a busy event loop.
	maxBackgroundLag = 10 * time.Millisecond
	// clientActivityTimeout is how long after a live request the pacing lasts.
	clientActivityTimeout = time.Minute
)

// backgroundPacer keeps background work from saturating the processors while clients are active, because a priority
// orders only the leader's queue, and not those of the other nodes. It spaces the starts evenly, so it needs no
// distance. See journal/repair-policy.md.
type backgroundPacer struct {
	rate float64
	// weight is that of the running background work that is not overdue.
	weight                           int
	nextStartTime, clientActivityEnd time.Duration
	// duration is the mean of the last minSampleCount samples, and minDuration its lowest value, in seconds.
	duration, minDuration float64
	sampleCount           int
	// isBinding is set if the rate has delayed work since the last report.
	isBinding, isTimerPending bool
}

func (b *backgroundPacer) recordDuration(duration time.Duration) {
	b.sampleCount++
	b.duration += (duration.Seconds() - b.duration) / float64(min(b.sampleCount, minSampleCount))
	if b.sampleCount == minSampleCount || b.duration < b.minDuration {
		b.minDuration = b.duration
	}
}

func (b *backgroundPacer) recordUtilization(busiestPercent, poolPercent float64) {
	// The square makes up for the fixed cost, beside which the utilization follows the rate only slowly.
	busiestRatio := math.Pow(targetPercent/max(busiestPercent, 1), 2)
	ratio := min(backgroundPercent/max(poolPercent, backgroundPercent/4), busiestRatio)
	if b.minDuration > 0 {
		ratio = max(ratio, maxSlowdown*b.minDuration/b.duration)
	}
	if b.isBinding || ratio < 1 && b.weight > 0 {
		b.rate = max(b.rate*math.Pow(ratio, rateGain), minBackgroundRate)
	}
	b.isBinding = false
}

func (b *backgroundPacer) recordStart(weight int, now time.Duration) {
	interval := time.Duration(float64(weight) * float64(time.Second) / b.rate)
	b.nextStartTime = min(max(b.nextStartTime, now-maxBackgroundLag), now) + interval
}

// canStartBackground also arranges a dispatch for the next start. Bulk requests would take what the work leaves.
func (l *Limiter) canStartBackground() bool {
	b, now := &l.background, l.loop.Now()
	if now >= b.nextStartTime || now >= b.clientActivityEnd || b.weight < minBackgroundWeight ||
		l.queue.getClass(PriorityBulk).length > 0 {
		return true
	}
	if b.isBinding = true; !b.isTimerPending {
		b.isTimerPending = true
		l.loop.Schedule(b.nextStartTime-now, func() {
			b.isTimerPending = false
			l.scheduleDispatch()
		})
	}
	return false
}
