// Package repair reshares keys that have a vacancy or too few live holders, and then keys that name an old epoch or
// failed a possession check. It also completes the retirements of operators and epochs that this makes possible.
package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxQueuedCount limits the repairs beyond the open sessions. The scheduler decides how many run, and this only keeps
	// its queue from running empty between two ticks.
	maxQueuedCount = 256
	// A key with at most urgentSpareHolderCount live holders above the threshold is reshared even if that delays clients.
	urgentSpareHolderCount = 1
	// After maxUncheckedAbortCount aborted sessions, each repair of a key waits until t holders prove possession.
	// Otherwise a key whose holders lack their epoch secrets would add sessions to the ledger forever.
	maxUncheckedAbortCount = 5
)

var repairsMetric = machine.NewMetric("referee_repairs_total",
	"Reshares that the referee started and completed by itself.")

// planner passes the keys from its two scanners to the scheduler.
type planner struct {
	*Context
	margins   *marginScanner
	rotations *rotationScanner
	// failures holds the current generations whose last possession check had failures, by issue index.
	failures map[uint64]*failedKey
	rechecks recheckQueue
	// urgentRepairTimes holds when each vault last used its exception from the per-key limit.
	urgentRepairTimes map[protocol.Digest]time.Duration
	// running holds the generations whose repair is being loaded, queued, open, or waits for its possession check.
	running map[state.Generation]bool
	// nextStartTime spaces repairs at Settings.RepairRate.
	nextStartTime time.Duration
}

// repair is the reshare of one generation.
type repair struct {
	generation state.Generation
	// lacksHolders is set for a key from the marginScanner.
	lacksHolders bool
	// isUrgent lets the reshare delay clients.
	isUrgent bool
	// canWait is set if a later scan should reshare the key in case a member is offline.
	canWait bool
	vault   *state.Vault
}

// Start starts the leader's machines.
func Start(c *Context) {
	p := &planner{Context: c, margins: newMarginScanner(c), rotations: newRotationScanner(c),
		failures: make(map[uint64]*failedKey), running: make(map[state.Generation]bool),
		urgentRepairTimes: make(map[protocol.Digest]time.Duration),
		rechecks:          recheckQueue{proofTimes: make(map[record.EpochID]time.Duration)}}
	machine.HandleEvent(c, (&retirementCompleter{Context: c}).completeRetirements)
	machine.HandleEvent(c, p.planScans)
	machine.HandleEvent(c, p.startRepairs)
	machine.HandleEvent(c, p.observeCheck)
	machine.HandleEvent(c, p.recheckKeys)
	machine.HandleEvent(c, p.forgetSupersededFailures)
	machine.HandleEvent(c, p.margins.observeRecords)
	machine.HandleEvent(c, p.addStatus)
	machine.HandleEvent(c, p.addMetrics)
	progress := &progressTracker{Context: c, margins: p.margins, departures: make(map[protocol.OperatorID]*progressMeter)}
	machine.HandleEvent(c, progress.updateMeters)
	machine.HandleEvent(c, progress.addStatus)
}

func (p *planner) planScans(machine.MaintenanceDue) {
	p.margins.planScan(len(p.running) == 0 || len(p.rotations.outdated) > 0)
	p.rotations.planScan(len(p.running) == 0)
}

// takeRepair returns nil if no key is known to need a reshare.
func (p *planner) takeRepair() *repair {
	if key, isFound := p.margins.takeKey(); isFound {
		return &repair{generation: key.Generation, lacksHolders: true,
			isUrgent: key.LiveHolderCount <= int(p.Genesis.Threshold)+urgentSpareHolderCount,
			canWait:  key.LiveHolderCount >= p.Settings.MinLiveHolders && !p.margins.isSecondPass}
	}
	if generation, isFound := p.rotations.takeKey(); isFound {
		return &repair{generation: generation}
	}
	return nil
}

// startRepairs fills the scheduler's queue.
func (p *planner) startRepairs(machine.Tick) {
	view, now := p.GetView(), p.Now()
	p.nextStartTime = max(p.nextStartTime, now-liveness.TickInterval)
	var repairs []*repair
	for p.nextStartTime <= now && len(p.running) < int(view.GetCounters().OpenSessions)+maxQueuedCount {
		r := p.takeRepair()
		if r == nil {
			break
		}
		if p.running[r.generation] {
			continue
		}
		p.running[r.generation], repairs = true, append(repairs, r)
		if p.Settings.RepairRate > 0 {
			p.nextStartTime += time.Second / time.Duration(p.Settings.RepairRate)
		}
	}
	if len(repairs) > 0 {
		p.loadRepairs(view, repairs)
	}
}

// loadRepairs reads outside the loop, because the rows of an old key are in no cache.
func (p *planner) loadRepairs(view Ledger, repairs []*repair) {
	errs, now := make([]error, len(repairs)), p.WallClock()
	p.Offload(func() {
		for index, r := range repairs {
			errs[index] = r.loadVault(view, now)
		}
	}, func() {
		for index, r := range repairs {
			switch {
			case errs[index] != nil:
				p.finishRepair(r, errs[index])
				p.ReportFailure(errs[index])
			case r.vault == nil:
				delete(p.running, r.generation)
				p.margins.hasProgress = p.margins.hasProgress || r.canWait
			default:
				p.startRepair(r)
			}
		}
	})
}

// loadVault leaves r.vault nil if the generation is superseded, or is to wait. A reshare keeps its offline members, and
// encrypting their shares verifiably costs several times as much as the reshare does once they have returned.
func (r *repair) loadVault(view Ledger, now time.Time) error {
	session, err := view.GetSession(r.generation.OpenIndex)
	if errors.Is(err, ledger.ErrPruned) {
		return nil
	}
	if err != nil || r.canWait && slices.ContainsFunc(session.Members, func(member record.EpochID) bool {
		operator := view.GetRegistry().Operators[member.Operator]
		return operator.IsLiveHolder() && operator.IsUnavailable()
	}) {
		return err
	}
	if r.lacksHolders && plan.ComputeGain(view.GetRegistry(), session.Members) == plan.GainEpoch {
		if isAllowed, err := isWithinDailyLimit(view, session, now); !isAllowed || err != nil {
			return err
		}
	}
	vault, err := view.GetVault(session.VaultHash)
	if err == nil && vault.GetCurrentGeneration() == r.generation && vault.Closing.State != state.VaultClosed {
		r.vault = vault
		_, _ = view.GetKeyRecord(r.generation.IssueIndex) // This fills the caches. The session meets an error again.
	}
	return err
}

func (p *planner) startRepair(r *repair) {
	requestReshare := func() {
		p.Publish(machine.KeyRequested{KeyRequest: &machine.KeyRequest{VaultHash: r.vault.Hash, Owner: r.vault.Owner,
			Generation: uint32(len(r.vault.Generations)), Priority: scheduler.PriorityRepair, IsBackground: !r.isUrgent,
			IsRepair: r.lacksHolders || p.failures[r.generation.IssueIndex] != nil,
			Done:     func(err error) { p.finishRepair(r, err) }}})
	}
	if r.vault.AbortCount < maxUncheckedAbortCount {
		requestReshare()
		return
	}
	// Each key is its own requester, so that slow checks cannot take the capacity for another key's.
	p.Publish(machine.CheckRequested{Requester: fmt.Sprint("/repair/", r.generation.IssueIndex), Generation: r.generation,
		Done: func(result machine.CheckResult, err error) {
			if err == nil && result.Proved.Count() < int(p.Genesis.Threshold) {
				err = fmt.Errorf("%d holders have proved possession", result.Proved.Count())
			}
			if err == nil {
				requestReshare()
			} else {
				p.finishRepair(r, err)
			}
		}})
}

func (p *planner) finishRepair(r *repair, err error) {
	delete(p.running, r.generation)
	if err != nil {
		p.margins.hasFailedRepair = p.margins.hasFailedRepair || r.lacksHolders
		return
	}
	p.margins.hasProgress, p.rotations.hasProgress = true, true
	p.RecordMetric(repairsMetric, 1)
}
