package sessions

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	// A worker has stalled after twice the recent upper bound of its delay, within these limits. The lower floor applies
	// with idle cores.
	minIdleStallTimeout = 150 * time.Millisecond
	minStallTimeout     = time.Second
	maxStallTimeout     = 20 * time.Second
	// stallPenalty and workerWarmUp are how long others are preferred to a worker that stalled, or that has just
	// connected and may not have its operators' links yet.
	stallPenalty = 10 * time.Second
	workerWarmUp = time.Second
	// A worker is distant if even its fastest session took distanceMargin longer than recent ones usually do. Load
	// or faults on the others raise that duration, so it needs no trial sessions. See journal/wide-area.md.
	distanceMargin = 20 * time.Millisecond
	// minSampleCount sessions precede that judgement, because the first ones meet cold caches and connections.
	minSampleCount = 4
)

// worker is a coordinator, or a replica as a runner of disputes.
type worker struct {
	protocol.Party
	// index is that in the genesis.
	index                           int
	isConnected                     bool
	penaltyDeadline, warmUpDeadline time.Duration
	// sessionCount lasts until sessions close, so a coordinator that causes disputes gets fewer sessions.
	sessionCount   int
	lastAssignment uint64
	lastResultTime time.Duration
	// minDuration is the shortest time from an assignment to the close of its session, or 0.
	minDuration time.Duration
	sampleCount int
	// roundTrip is a runner's shortest time from an assignment to a heartbeat, or 0 before the first.
	roundTrip time.Duration
}

type workerPool struct {
	workers         []*worker
	assignmentCount uint64
	sessionDuration dkg.DelayEstimator
}

// assignment is one worker's part in one session.
type assignment struct {
	*worker
	// startTime is that of the assignment, and lastTime that of the runner's latest message.
	startTime, lastTime time.Duration
	// messageCount counts a coordinator's reports and results.
	messageCount           int
	hasStalled, isReleased bool
}

// assignmentList is in order of time.
type assignmentList []*assignment

func newWorkerPool(parties []protocol.Party) (pool workerPool) {
	for index, party := range parties {
		pool.workers = append(pool.workers, &worker{Party: party, index: index})
	}
	return pool
}

func (p *workerPool) findWorker(key signature.PublicKey) *worker {
	for _, w := range p.workers {
		if w.Key == key {
			return w
		}
	}
	return nil
}

// computeUsualDuration is at least the shortest duration, so the nearest worker is never distant.
func (p *workerPool) computeUsualDuration() time.Duration {
	return max(p.findShortestDuration(), p.sessionDuration.GetLowEstimate())
}

// findShortestDuration returns 0 until a connected worker has finished a session.
func (p *workerPool) findShortestDuration() (shortest time.Duration) {
	for _, w := range p.workers {
		if w.isConnected && w.minDuration > 0 {
			shortest = min(cmp.Or(shortest, w.minDuration), w.minDuration)
		}
	}
	return shortest
}

// chooseWorker prefers a candidate that has not stalled, then one that has warmed up, then a near one, then the least
// loaded, then the least recently used. It returns nil if none is connected.
func (p *workerPool) chooseWorker(now time.Duration, isCandidate func(*worker) bool) (best *worker) {
	var bestRank [3]uint64
	usualDuration := p.computeUsualDuration()
	for _, w := range p.workers {
		rank := [3]uint64{1: uint64(w.sessionCount), 2: w.lastAssignment}
		if now < w.penaltyDeadline {
			rank[0] = 3
		} else if now < w.warmUpDeadline {
			rank[0] = 2
		} else if w.sampleCount >= minSampleCount && w.minDuration > usualDuration+distanceMargin {
			rank[0] = 1
		}
		if w.isConnected && isCandidate(w) && (best == nil || slices.Compare(rank[:], bestRank[:]) < 0) {
			best, bestRank = w, rank
		}
	}
	return best
}

func (p *workerPool) newAssignment(w *worker, now time.Duration) *assignment {
	p.assignmentCount++
	w.sessionCount++
	w.lastAssignment = p.assignmentCount
	return &assignment{worker: w, startTime: now, lastTime: now}
}

// finishAssignments takes those of a session that closes at now.
func (p *workerPool) finishAssignments(assignments assignmentList, now time.Duration) {
	for _, finished := range assignments {
		duration := now - finished.startTime
		finished.sessionCount--
		p.sessionDuration.AddSample(duration)
		if len(assignments) == 1 { // Otherwise another worker may have done the work.
			finished.minDuration = min(cmp.Or(finished.minDuration, duration), duration)
			finished.sampleCount++
		}
	}
}

func (a *assignment) recordStall(now time.Duration) {
	a.hasStalled, a.penaltyDeadline = true, now+stallPenalty
}

// recordFirstResult lifts the penalty of a worker that has stalled, but was still faster than its replacement.
func (a *assignment) recordFirstResult(now time.Duration) {
	if a.lastResultTime = now; a.hasStalled {
		a.penaltyDeadline = 0
	}
}

// getLatestWorker returns nil for an empty list.
func (l assignmentList) getLatestWorker() *worker {
	if len(l) == 0 {
		return nil
	}
	return l[len(l)-1].worker
}

func (l assignmentList) findAssignment(key signature.PublicKey) *assignment {
	for _, candidate := range l {
		if candidate.Key == key {
			return candidate
		}
	}
	return nil
}

// computeStallTimeout uses the lower floor only if allowHedge is set and cores are idle.
func (m *manager) computeStallTimeout(delay *dkg.DelayEstimator, allowHedge bool) time.Duration {
	floor := minStallTimeout
	if allowHedge && m.isIdle() {
		floor = minIdleStallTimeout
	}
	return dkg.ClampDuration(2*delay.GetUpperBound(), floor, maxStallTimeout)
}

// handleConnect makes a coordinator or a replica eligible.
func (m *manager) handleConnect(peer signature.PublicKey) {
	if w := cmp.Or(m.coordinators.findWorker(peer), m.runners.findWorker(peer)); w != nil {
		w.isConnected, w.warmUpDeadline = true, m.Now()+workerWarmUp
		w.minDuration, w.sampleCount = 0, 0
	}
}

// handleDisconnect gives the sessions of a lost coordinator or replica to another one.
func (m *manager) handleDisconnect(peer machine.Disconnected) {
	w := cmp.Or(m.coordinators.findWorker(peer.Key), m.runners.findWorker(peer.Key))
	if w == nil {
		return
	}
	w.isConnected = false
	for _, s := range m.listRunningSessions() {
		if s.phase == phaseCoordinated && !s.hasCertificate && s.coordinators.getLatestWorker() == w {
			m.assignCoordinator(s)
		} else if s.runners.getLatestWorker() == w && !s.hasDisputeResult {
			m.assignRunner(s, m.getLocalRunner())
		}
	}
}
