package referee

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
)

const (
	// maxRepairListLength bounds the memory of one scan. More keys need further scans.
	maxRepairListLength = 1 << 16
	// maxRepairCount limits the repairs that are queued or open at once.
	maxRepairCount = 128
	// A scan that leaves work behind is repeated after minRescanDelay, doubled for each scan without progress.
	minRescanDelay = time.Second
	maxRescanDelay = time.Minute
	// idleScanFactor times a scan's duration is the shortest delay after one without progress.
	idleScanFactor = 9
	// maxEpochRetirementCount limits the RetireEpoch records in flight.
	maxEpochRetirementCount = 64
)

// repairPlanner reshares keys that have too few live holders, and then keys that name an old epoch.
// It also completes the retirements of operators and epochs that this makes possible.
type repairPlanner struct {
	*leader
	// report is that of the last scan for endangered keys, or nil.
	report *ledger.RepairReport
	// endangered lists the rest of its keys, fewest live holders first, and outdated keys that name an old epoch.
	endangered, outdated []ledger.Generation
	isScanning           bool
	// scanSize is the ledger size at the start of the last scan for endangered keys.
	scanSize uint64
	// freshHolderCount is the registry's at that time.
	freshHolderCount int
	// hasUnscannedKeys is set if sessions that were open at that time may have issued endangered keys since.
	hasUnscannedKeys bool
	// outdatedCursor is the ledger index at which the scan for outdated keys continues, or 0 between passes.
	outdatedCursor                uint64
	nextRescanTime, nextPassTime  time.Duration
	rescanDelay                   time.Duration
	runningCount, retirementCount int
	hasProgress                   bool
	// nextStartTime spaces repairs at Settings.RepairRate.
	nextStartTime time.Duration
}

func newRepairPlanner(l *leader) *repairPlanner {
	return &repairPlanner{leader: l, rescanDelay: minRescanDelay}
}

// planRepairs starts the scan that is due, if any.
func (p *repairPlanner) planRepairs() {
	hasOutdatedKeys := p.retireEpochs()
	if p.isScanning {
		return
	}
	view, now := p.getView(), p.loop.Now()
	needsRescan, absentCount := p.report != nil && p.report.RepairableCount+p.report.StrandedCount > 0, 0
	for _, operator := range view.Registry.Operators {
		needsRescan = needsRescan || operator.Status == ledger.StatusRetiring
		if !operator.IsLiveHolder() && slices.ContainsFunc(operator.Epochs, (*ledger.Epoch).IsReferenced) {
			absentCount++
		}
	}
	mayBeEndangered := int(p.genesis.CommitteeSize)-absentCount < p.settings.MinLiveHolders
	isRescanDue := len(p.endangered) == 0 && (p.runningCount == 0 || len(p.outdated) > 0) && now >= p.nextRescanTime
	switch {
	case (mayBeEndangered || needsRescan) && p.hasPoolChanged(view),
		(needsRescan || mayBeEndangered && p.hasUnscannedKeys) && isRescanDue:
		p.scanEndangered(view)
	case hasOutdatedKeys && len(p.outdated) < maxRepairCount && (p.outdatedCursor > 0 || len(p.outdated)+p.runningCount == 0 && now >= p.nextPassTime):
		p.scanOutdated()
	}
}

func (p *repairPlanner) hasPoolChanged(view *ledger.View) bool {
	return view.HolderChangeIndex >= p.scanSize || view.Registry.ComputeFreshHolderCount() != p.freshHolderCount
}

func (p *repairPlanner) scanEndangered(view *ledger.View) {
	scan, err := view.NewRepairScan(p.settings.MinLiveHolders, maxRepairListLength)
	if err != nil {
		p.stopOnError(err)
		return
	}
	isChange := p.hasPoolChanged(view)
	p.isScanning, p.scanSize, p.freshHolderCount = true, view.Size, view.Registry.ComputeFreshHolderCount()
	p.hasUnscannedKeys = slices.ContainsFunc(slices.Collect(maps.Values(p.sessions)), func(s *openSession) bool {
		return view.Registry.CountLiveHolders(s.Members) < p.settings.MinLiveHolders
	})
	if p.rescanDelay = min(2*p.rescanDelay, maxRescanDelay); p.hasProgress || isChange {
		p.rescanDelay, p.hasProgress = minRescanDelay, false
	}
	p.advanceScan(scan, p.loop.Now())
}

func (p *repairPlanner) advanceScan(scan *ledger.RepairScan, startTime time.Duration) {
	var report *ledger.RepairReport
	p.offloadRead(func(*ledger.View) (err error) {
		report, err = scan.Advance()
		return err
	}, func() {
		if report == nil {
			p.advanceScan(scan, startTime)
			return
		}
		now, delay := p.loop.Now(), p.rescanDelay
		if delay > minRescanDelay {
			delay = max(delay, idleScanFactor*(now-startTime))
		}
		p.report, p.isScanning, p.nextRescanTime, p.endangered = report, false, now+delay, nil
		for _, key := range report.Repairable {
			p.endangered = append(p.endangered, key.Generation)
		}
		for _, retirement := range report.Retirements {
			p.proposeRecord(retirement, func(error) {}) // The next scan repeats a stale one.
		}
	})
}

// isRotated reports whether an active operator has replaced the epoch. It either waits to erase the
// secret or has lost it, in which case it fails possession checks until those keys have moved.
func isRotated(registry *ledger.Registry, id ledger.EpochID) bool {
	operator := registry.Operators[id.Operator]
	current := operator.GetCurrentEpoch()
	return operator.Status == ledger.StatusActive && current != nil && current.Keys.Epoch != id.Epoch
}

func (p *repairPlanner) scanOutdated() {
	var found []ledger.Generation
	cursor := p.outdatedCursor
	p.isScanning = true
	p.offloadRead(func(view *ledger.View) (err error) {
		cursor, err = view.ScanClosures(cursor, ledger.MaxScanRowCount, func(closure *ledger.Closure) bool {
			if closure.IsCurrent() && slices.ContainsFunc(closure.Members, func(id ledger.EpochID) bool { return isRotated(view.Registry, id) }) {
				found = append(found, ledger.Generation{OpenIndex: closure.OpenIndex, IssueIndex: closure.CloseIndex})
			}
			return true
		})
		if cursor >= view.Size {
			cursor = 0
		}
		return err
	}, func() {
		p.isScanning, p.outdatedCursor, p.nextPassTime = false, cursor, p.loop.Now()+minRescanDelay
		p.outdated = append(p.outdated, found...)
	})
}

// retireEpochs proposes to retire each replaced epoch that nothing names, and reports whether keys still name one.
func (p *repairPlanner) retireEpochs() (hasOutdatedKeys bool) {
	registry, canPropose := p.getView().Registry, p.retirementCount == 0
	for _, operator := range registry.Operators {
		if len(operator.Epochs) == 0 || len(operator.Epochs) == 1 && !operator.IsRemoved() {
			continue
		}
		oldest := operator.Epochs[0]
		id := ledger.EpochID{Operator: operator.ID, Epoch: oldest.Keys.Epoch}
		if oldest.IsReferenced() {
			hasOutdatedKeys = hasOutdatedKeys || isRotated(registry, id)
		} else if canPropose && p.retirementCount < maxEpochRetirementCount {
			p.retirementCount++
			p.proposeRecord(&ledger.RetireEpoch{EpochID: id}, func(error) { p.retirementCount-- })
		}
	}
	return hasOutdatedKeys
}

// startRepairs queues reshares at the configured rate, behind all client requests.
func (p *repairPlanner) startRepairs() {
	now := p.loop.Now()
	p.nextStartTime = max(p.nextStartTime, now-liveness.TickInterval)
	for p.nextStartTime <= now && p.runningCount < maxRepairCount && len(p.endangered)+len(p.outdated) > 0 {
		source := &p.endangered
		if len(*source) == 0 {
			source = &p.outdated
		}
		generation := (*source)[0]
		*source = (*source)[1:]
		p.nextStartTime += time.Second / time.Duration(p.settings.RepairRate)
		if err := p.startRepair(generation); err != nil {
			p.stopOnError(err)
			return
		}
	}
}

func (p *repairPlanner) startRepair(generation ledger.Generation) error {
	view := p.getView()
	session, err := view.GetSession(generation.OpenIndex)
	if err != nil {
		return err
	}
	vault, err := view.GetVault(session.VaultHash)
	if err != nil || vault.GetCurrentGeneration() != generation {
		return err
	}
	p.runningCount++
	p.submitRequest(&request{vaultHash: vault.Hash, owner: vault.Owner, generation: session.Generation + 1, priority: admission.PriorityRepair}, func(err error) {
		if p.runningCount--; err == nil {
			p.hasProgress = true
			p.counters.Repairs++
		}
	})
	return nil
}
