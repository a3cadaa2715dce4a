// Package repair reshares keys that have a vacancy or too few live holders, and then keys that name an old epoch or
// failed a possession check. It also completes the retirements of operators and epochs that this makes possible.
package repair

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxRepairListLength bounds the memory of one scan. More keys need further scans.
	maxRepairListLength = 1 << 16
	// maxRepairCount limits the repairs that are queued or open at once.
	maxRepairCount = 128
	// backgroundRepairCount is that limit for clientActivityTimeout after a client's request, because
	// repairs that saturate the cluster delay every session. See journal/repair-policy.md.
	backgroundRepairCount = 4
	clientActivityTimeout = 5 * time.Second
	// A key with at most urgentSpareHolderCount live holders above the threshold is exempt from it.
	urgentSpareHolderCount = 1
	// After maxUncheckedAbortCount aborted sessions, each repair of a key waits until t holders prove possession.
	// Otherwise a key whose holders lack their epoch secrets would add sessions to the ledger forever.
	maxUncheckedAbortCount = 5
	// A scan that leaves work behind is repeated after minRescanDelay, doubled for each scan without progress.
	minRescanDelay = time.Second
	maxRescanDelay = time.Minute
	// idleScanFactor times a scan's duration is the shortest delay after one without progress.
	idleScanFactor = 9
)

var repairsMetric = machine.NewMetric("referee_repairs_total",
	"Reshares that the referee started and completed by itself.")

type planner struct {
	*Context
	// report is that of the last scan, less the repairs since.
	report plan.RepairReport
	// failures holds the current generations whose last possession check had failures, by issue index.
	failures map[uint64]*failedKey
	// urgentRepairTimes holds when each vault last used its exception from the per-key limit.
	urgentRepairTimes map[protocol.Digest]time.Duration
	// belowMargin lists the rest of its keys, fewest live holders first.
	belowMargin []plan.RepairCandidate
	// outdated lists keys that name an old epoch or failed a possession check.
	outdated   []state.Generation
	isScanning bool
	// running holds the generations whose repair is queued, open, or waits for its possession check.
	running map[state.Generation]bool
	// scanSize is the ledger size at the start of the last scan for keys below the margin.
	scanSize uint64
	// reportView is the view that report describes, and supersededKeys lists the reshares during the running scan.
	reportView     Ledger
	supersededKeys []supersededKey
	// scanRegistry is the registry at scanSize, and freshHolderCount the live holders of a committee drawn from it.
	scanRegistry     *state.Registry
	freshHolderCount int
	// repairIssueIndex is the ledger index of the latest generation that needed a repair when it was issued, or 0.
	repairIssueIndex uint64
	// outdatedCursor is the ledger index at which the scan for outdated keys continues, or 0 between passes.
	outdatedCursor               uint64
	nextRescanTime, nextPassTime time.Duration
	rescanDelay                  time.Duration
	retirementCount              int
	hasProgress                  bool
	// passRepairCount is repairCount at the start of the pass for outdated keys, and passStartTime that time.
	repairCount, passRepairCount uint64
	passStartTime                time.Duration
	// retiredEpochCounts counts the epochs that this term has retired, by operator.
	retiredEpochCounts map[protocol.OperatorID]int
	termStartTime      time.Duration
	// nextCountTime is the earliest start of a scan that no change of live holders requires.
	nextCountTime time.Duration
	// nextStartTime spaces repairs at Settings.RepairRate, and applies retirementDelay.
	nextStartTime time.Duration
	// hasClientRequest is set from the admission of a client's request until the next tick.
	hasClientRequest  bool
	clientActivityEnd time.Duration
}

// Start starts the leader's machine.
func Start(c *Context) {
	p := &planner{Context: c, rescanDelay: minRescanDelay, retiredEpochCounts: make(map[protocol.OperatorID]int),
		termStartTime: c.Now(), failures: make(map[uint64]*failedKey), running: make(map[state.Generation]bool),
		urgentRepairTimes: make(map[protocol.Digest]time.Duration)}
	machine.HandleEvent(c, p.resumeRetirementDelay)
	machine.HandleEvent(c, p.planRepairs)
	machine.HandleEvent(c, p.startRepairs)
	machine.HandleEvent(c, p.observeRequest)
	machine.HandleEvent(c, p.observeCheck)
	machine.HandleEvent(c, p.observeRecords)
	machine.HandleEvent(c, p.addStatus)
	machine.HandleEvent(c, p.addMetrics)
}

func (p *planner) observeRequest(event machine.RequestAdmitted) {
	p.hasClientRequest = p.hasClientRequest || event.Priority != scheduler.PriorityRepair
}

// startRepairs queues reshares at the configured rate, behind all client requests.
func (p *planner) startRepairs(machine.Tick) {
	now := p.Now()
	p.nextStartTime = max(p.nextStartTime, now-liveness.TickInterval)
	if p.hasClientRequest {
		p.hasClientRequest, p.clientActivityEnd = false, now+clientActivityTimeout
	}
	p.startDueRepairs(now)
}

// startDueRepairs takes one step per repair, so that a repair that is refused at once frees its slot for the next one.
func (p *planner) startDueRepairs(now time.Duration) {
	if p.nextStartTime > now || len(p.running) >= p.getRepairLimit() || len(p.belowMargin)+len(p.outdated) == 0 {
		return
	}
	var generation state.Generation
	isBelowMargin := len(p.belowMargin) > 0
	if isBelowMargin {
		generation, p.belowMargin = p.belowMargin[0].Generation, p.belowMargin[1:]
	} else {
		generation, p.outdated = p.outdated[0], p.outdated[1:]
	}
	p.nextStartTime += time.Second / time.Duration(p.Settings.RepairRate)
	if err := p.startRepair(generation, isBelowMargin); err != nil {
		p.ReportFailure(err)
		return
	}
	p.Defer(func() { p.startDueRepairs(now) })
}

func (p *planner) getRepairLimit() int {
	isUrgent := len(p.belowMargin) > 0 && p.belowMargin[0].LiveHolderCount <= int(p.Genesis.Threshold)+
		urgentSpareHolderCount
	if isUrgent || p.Now() >= p.clientActivityEnd {
		return maxRepairCount
	}
	return backgroundRepairCount
}

func (p *planner) startRepair(generation state.Generation, isBelowMargin bool) error {
	view := p.GetView()
	session, err := view.GetSession(generation.OpenIndex)
	if err != nil {
		return err
	}
	vault, err := view.GetVault(session.VaultHash)
	if err != nil || vault.GetCurrentGeneration() != generation || p.running[generation] {
		return err
	}
	p.running[generation] = true
	requestReshare := func() {
		p.Publish(machine.KeyRequested{KeyRequest: &machine.KeyRequest{VaultHash: vault.Hash, Owner: vault.Owner,
			Generation: session.Generation + 1, Priority: scheduler.PriorityRepair,
			IsRepair: isBelowMargin || p.failures[generation.IssueIndex] != nil,
			Done:     func(err error) { p.finishRepair(generation, err) }}})
	}
	if vault.AbortCount < maxUncheckedAbortCount {
		requestReshare()
		return nil
	}
	// Each key is its own requester, so that slow checks cannot take the capacity for another key's.
	p.Publish(machine.CheckRequested{Requester: fmt.Sprint("/repair/", generation.IssueIndex), Generation: generation,
		Done: func(result machine.CheckResult, err error) {
			if err == nil && result.Proved.Count() >= int(p.Genesis.Threshold) {
				requestReshare()
			} else {
				delete(p.running, generation)
			}
		}})
	return nil
}

func (p *planner) finishRepair(generation state.Generation, err error) {
	delete(p.running, generation)
	if err == nil {
		p.hasProgress = true
		p.repairCount++
		p.RecordMetric(repairsMetric, 1)
	}
}
