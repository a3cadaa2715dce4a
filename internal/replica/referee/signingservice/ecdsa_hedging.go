package signingservice

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// On thin links, an ECDSA signature outlasts its job's timeouts, and a second coordinator doubles its bytes. A
// coordinator could forge reports of progress, so the leader relies only on the durations of verified signatures. See
// journal/thin-links.md.
const (
	// A request stays with its first coordinator for stickinessFactor times the last duration of the fastest one, which a
	// faulty one cannot lengthen, and at most for maxStickyDuration.
	stickinessFactor  = 2
	maxStickyDuration = 4 * time.Minute
	maxHistoryCount   = 256
)

// ecdsaHedging holds what outlasts the jobs of ECDSA requests.
type ecdsaHedging struct {
	// histories is indexed by the ledger index of a request's record.
	histories *simplelru.LRU[uint64, *runHistory]
	// lastDurations has the time that each coordinator took for its last signature.
	lastDurations map[int]time.Duration
}

// runHistory describes the assignments of one request. Its maps are indexed by coordinator.
type runHistory struct {
	firstCoordinator int
	startTimes       map[int]time.Duration
	// latestRuns holds those without a result.
	latestRuns map[int]*run
}

func newECDSAHedging() ecdsaHedging {
	histories, _ := simplelru.NewLRU[uint64, *runHistory](maxHistoryCount, nil) // Fails only for a size below 1.
	return ecdsaHedging{histories, make(map[int]time.Duration)}
}

func (d *dispatcher) recordRun(r *run) {
	if r.scheme != protocol.SchemeECDSA {
		return
	}
	coordinator := r.task.Worker
	history, exists := d.histories.Get(r.job.certified.Index)
	if !exists {
		history = &runHistory{coordinator, make(map[int]time.Duration), make(map[int]*run)}
		d.histories.Add(r.job.certified.Index, history)
	}
	if history.latestRuns[coordinator] == nil {
		history.startTimes[coordinator] = d.Now()
	}
	history.latestRuns[coordinator] = r
}

// findStickyCoordinator returns the first coordinator of j's request, while no other would have been faster. Another
// assignment there joins the running attempt.
func (d *dispatcher) findStickyCoordinator(j *job) (coordinator int, found bool) {
	history, exists := d.histories.Peek(j.certified.Index)
	if !exists || history.latestRuns[history.firstCoordinator] == nil {
		return 0, false
	}
	duration := maxStickyDuration
	for index := range d.Genesis.Coordinators {
		if d.GetCoordinatorLink(index).IsConnected {
			duration = min(duration, stickinessFactor*d.lastDurations[index])
		}
	}
	coordinator = history.firstCoordinator
	return coordinator, d.GetCoordinatorLink(coordinator).IsConnected && d.Now() < history.startTimes[coordinator]+duration
}

// findLateRun returns the latest run of a request at coordinator if it has id, even if its job has ended.
func (d *dispatcher) findLateRun(coordinator int, id message.RunID) *run {
	for _, history := range d.histories.Values() {
		if r := history.latestRuns[coordinator]; r != nil && r.id == id {
			return r
		}
	}
	return nil
}

// recordResult ends the request's history at the coordinator of r. It returns false if an earlier result has.
func (d *dispatcher) recordResult(r *run) (duration time.Duration, isFirst bool) {
	history, exists := d.histories.Peek(r.job.certified.Index)
	if !exists || history.latestRuns[r.task.Worker] == nil {
		return 0, false
	}
	delete(history.latestRuns, r.task.Worker)
	return d.Now() - history.startTimes[r.task.Worker], true
}
