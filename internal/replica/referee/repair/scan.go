package repair

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// planRepairs starts the scan that is due, if any.
func (p *planner) planRepairs(machine.MaintenanceDue) {
	hasOutdatedKeys := p.retireEpochs()
	if p.isScanning {
		return
	}
	p.supersededKeys = nil
	view, now := p.GetView(), p.Now()
	pool := p.summarizePool(view)
	needsRescan := p.report.RepairableCount+p.report.BelowThresholdCount > 0 || pool.hasRetiringOperator
	if !pool.mayBeUnavailable {
		p.report.Unavailable = plan.KeyGroup{}
	}
	isIdle := len(p.belowMargin) == 0 && (len(p.running) == 0 || len(p.outdated) > 0)
	switch {
	case (pool.mayNeedRepair || needsRescan) && p.hasPoolChanged(view):
		p.scanMargins(view)
	case isIdle && now >= p.nextRescanTime && needsRescan,
		isIdle && now >= p.nextCountTime && pool.mayNeedRepair && p.repairIssueIndex >= p.scanSize,
		pool.mayBeUnavailable && now >= p.nextCountTime && (pool.availabilityIndex >= p.scanSize || p.hasPoolChanged(view)):
		p.scanMargins(view)
	case hasOutdatedKeys && len(p.outdated) < maxRepairCount && (p.outdatedCursor > 0 ||
		len(p.outdated)+len(p.running) == 0 && now >= p.nextPassTime):
		p.scanOutdated()
	}
}

// poolSummary is what the registry alone says about the keys.
type poolSummary struct {
	mayNeedRepair, mayBeUnavailable, hasRetiringOperator bool
	// availabilityIndex is the ledger index of the last change of any operator's availability.
	availabilityIndex uint64
}

func (p *planner) summarizePool(view Ledger) (pool poolSummary) {
	liveCount, onlineCount := int(p.Genesis.CommitteeSize), int(p.Genesis.CommitteeSize)
	for _, operator := range view.GetRegistry().Operators {
		pool.hasRetiringOperator = pool.hasRetiringOperator || operator.Status == state.StatusRetiring
		pool.availabilityIndex = max(pool.availabilityIndex, operator.AvailabilityIndex)
		if !slices.ContainsFunc(operator.Epochs, (*state.Epoch).IsReferenced) {
			continue
		}
		pool.mayNeedRepair = pool.mayNeedRepair || operator.Status != state.StatusActive
		if !operator.IsLiveHolder() {
			liveCount--
		}
		if operator.IsUnavailable() {
			onlineCount--
		}
	}
	pool.mayNeedRepair = pool.mayNeedRepair || liveCount < p.Settings.MinLiveHolders
	pool.mayBeUnavailable = onlineCount < int(p.Genesis.Threshold)
	return pool
}

// haveHoldersChanged reports whether a key can have other holders in view than in the ledger of scanSize entries, whose
// registry is scanned. The ledger's index misses the changes of an operator that was no live holder before.
func haveHoldersChanged(view Ledger, scanSize uint64, scanned *state.Registry) bool {
	return view.GetHolderChangeIndex() >= scanSize || !slices.EqualFunc(scanned.Operators,
		view.GetRegistry().Operators[:len(scanned.Operators)], func(before, after *state.Operator) bool {
			return before.Status == after.Status &&
				(before.Availability == record.AvailabilityLost) == (after.Availability == record.AvailabilityLost)
		})
}

// hasPoolChanged reports whether the last scan had other holders or replacements than view.
func (p *planner) hasPoolChanged(view Ledger) bool {
	return haveHoldersChanged(view, p.scanSize, p.scanRegistry) ||
		plan.ComputeFreshHolderCount(view.GetRegistry()) != p.freshHolderCount
}

func (p *planner) scanMargins(view Ledger) {
	scan, err := plan.NewRepairScan(view, p.Settings.MinLiveHolders, maxRepairListLength)
	if err != nil {
		p.ReportFailure(err)
		return
	}
	isChange := p.hasPoolChanged(view)
	p.isScanning, p.scanSize, p.scanRegistry = true, view.GetSize(), view.GetRegistry()
	p.freshHolderCount = plan.ComputeFreshHolderCount(view.GetRegistry())
	p.rescanDelay = min(2*p.rescanDelay, maxRescanDelay)
	if p.hasProgress || isChange {
		p.rescanDelay, p.hasProgress = minRescanDelay, false
	}
	p.advanceScan(view, scan, p.Now())
}

// offloadScan runs one step of a scan outside the loop, and then done. An error ends the scan, and makes it due again.
func (p *planner) offloadScan(read func(Ledger) error, done func()) {
	view := p.GetView()
	var err error
	p.Offload(func() { err = read(view) }, func() {
		if err != nil {
			p.isScanning, p.scanSize = false, 0
			p.ReportFailure(err)
		} else {
			done()
		}
	})
}

func (p *planner) advanceScan(view Ledger, scan *plan.RepairScan, startTime time.Duration) {
	var report *plan.RepairReport
	p.offloadScan(func(Ledger) (err error) {
		report, err = scan.ScanNextPage()
		return err
	}, func() {
		if report == nil {
			p.advanceScan(view, scan, startTime)
			return
		}
		now, delay := p.Now(), p.rescanDelay
		if delay > minRescanDelay {
			delay = max(delay, idleScanFactor*(now-startTime))
		}
		p.report, p.isScanning, p.nextRescanTime, p.belowMargin = *report, false, now+delay, report.Repairable
		p.reportView, p.nextCountTime = view, now+idleScanFactor*(now-startTime)
		for _, key := range p.supersededKeys {
			p.removeFromReport(key)
		}
		for _, retirement := range report.Retirements {
			p.ProposeRecord(retirement, func(error) {}) // The next scan repeats a stale one.
		}
	})
}

// observeRecords keeps the counts of the report current between scans.
func (p *planner) observeRecords(event machine.Committed) {
	for _, result := range event.Results {
		switch result.Command.Body.(type) {
		case *record.SignedAction, *record.RegisterEpoch: // An exemption or a new operator may unblock keys.
			p.nextRescanTime = min(p.nextRescanTime, max(p.nextCountTime, p.Now()+minRescanDelay))
		}
		if isRetirement(result.Command.Body) {
			p.nextStartTime = p.Now() + retirementDelay
		}
		delete(p.failures, result.ReleasedIssueIndex)
		closed := result.ClosedSession
		if closed == nil || !closed.State.IsIssued() {
			continue
		}
		if plan.NeedsRepair(p.GetView().GetRegistry(), closed.Members, p.Settings.MinLiveHolders) {
			p.repairIssueIndex = result.Index
		}
		if result.Session.Generation > 0 {
			superseded := supersededKey{result.Session.Previous.IssueIndex, closed.PreviousMembers}
			delete(p.failures, superseded.issueIndex)
			p.removeFromReport(superseded)
			if p.isScanning {
				p.supersededKeys = append(p.supersededKeys, superseded)
			}
		}
	}
}

// supersededKey is a generation that a reshare has replaced.
type supersededKey struct {
	issueIndex uint64
	members    []record.EpochID
}

func (p *planner) removeFromReport(key supersededKey) {
	view, margin := p.reportView, p.Settings.MinLiveHolders
	if view == nil || key.issueIndex >= view.GetSize() || !plan.NeedsRepair(view.GetRegistry(), key.members, margin) {
		return
	}
	// The counts lack a key that was below the threshold at the scan, so they can be 0.
	p.report.RepairableCount = max(p.report.RepairableCount, 1) - 1
	if view.GetRegistry().CountLiveHolders(key.members) < margin {
		p.report.BelowMarginCount = max(p.report.BelowMarginCount, 1) - 1
	}
}
