package repair

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/plan"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// pageRowCount is the number of current keys that a scan reads in one step, which takes a few milliseconds.
	pageRowCount = 1 << 14
	// maxQueueLength bounds the memory of a scan, for each count of live holders.
	maxQueueLength = 1 << 16
	// A scan that leaves work behind is repeated after minRescanDelay, doubled for each scan without progress.
	minRescanDelay = time.Second
	maxRescanDelay = time.Minute
	// idleScanFactor times the duration of a pass is the shortest delay before one that no change of holders requires.
	idleScanFactor = 9
)

// marginScanner finds and counts the keys that lack holders.
type marginScanner struct {
	*Context
	// current supplies the keys. counted is the latest scan that has completed its pass. Both are nil while the registry
	// shows that no key lacks holders.
	current, counted *marginScan
	// repairIssueIndex is the ledger index of the latest generation that needed a repair when it was issued, or 0.
	repairIssueIndex uint64
	// nextCountTime is the earliest start of a scan that no change of holders requires.
	nextCountTime, nextRescanTime time.Duration
	rescanDelay                   time.Duration
	// hasProgress and hasFailedRepair describe the repairs since the start of the current scan.
	hasProgress, hasFailedRepair bool
	// isSecondPass is set once a scan has returned every key that needs a reshare.
	isSecondPass bool
}

// marginScan is a scan with the pool that it describes.
type marginScan struct {
	*plan.RepairScan
	registry *state.Registry
	// freshHolderCount is the number of live holders of a committee that is drawn from registry.
	freshHolderCount int
	startTime        time.Duration
}

func newMarginScanner(c *Context) *marginScanner {
	return &marginScanner{Context: c, rescanDelay: minRescanDelay}
}

// haveHoldersChanged reports whether a key can have other holders in registry than the scan assumes.
func (s *marginScan) haveHoldersChanged(registry *state.Registry) bool {
	for _, after := range registry.Operators {
		before := s.registry.FindOperator(after.ID)
		if before == nil {
			before = new(state.Operator) // It is active and online at its admission.
		}
		if before.Status != after.Status ||
			(before.Availability == record.AvailabilityLost) != (after.Availability == record.AvailabilityLost) {
			return true
		}
	}
	return false
}

// planScan starts the scan that is due, if any. isIdle is set if no repair of its keys can be running.
func (m *marginScanner) planScan(isIdle bool) {
	view, now, scan := m.GetView(), m.Now(), m.current
	registry, pool := view.GetRegistry(), m.summarizePool()
	switch {
	case !pool.mayNeedRepair && !pool.mayBeUnavailable:
		m.current, m.counted, m.isSecondPass = nil, nil, false
	case scan == nil || scan.haveHoldersChanged(registry) ||
		scan.freshHolderCount != plan.ComputeFreshHolderCount(registry):
		if pool.mayNeedRepair || now >= m.nextCountTime {
			m.hasProgress, m.isSecondPass = true, false
			m.startScan(view)
		}
	case scan.GetCountedSize() == 0:
	case pool.mayBeUnavailable && pool.availabilityIndex >= scan.GetStartSize() && now >= m.nextCountTime,
		scan.Report.HasWork() && isIdle && scan.IsExhausted() && now >= m.nextRescanTime,
		// A long repair must not postpone the second attempt for a key with few holders.
		m.hasFailedRepair && now >= max(m.nextCountTime, scan.startTime+maxRescanDelay):
		m.isSecondPass = m.isSecondPass || scan.IsExhausted()
		m.startScan(view)
	case m.repairIssueIndex >= scan.GetCountedSize():
		scan.ExtendTo(view)
		m.readNextPage()
	}
}

// poolSummary is what the registry alone says about the keys.
type poolSummary struct {
	mayNeedRepair, mayBeUnavailable bool
	// availabilityIndex is the ledger index of the last change of any operator's availability.
	availabilityIndex uint64
}

func (m *marginScanner) summarizePool() (pool poolSummary) {
	liveCount, onlineCount := int(m.Genesis.CommitteeSize), int(m.Genesis.CommitteeSize)
	for _, operator := range m.GetView().GetRegistry().Operators {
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
	pool.mayNeedRepair = pool.mayNeedRepair || liveCount < m.Settings.MinLiveHolders
	pool.mayBeUnavailable = onlineCount < int(m.Genesis.Threshold)
	return pool
}

func (m *marginScanner) startScan(view Ledger) {
	options := plan.ScanOptions{MinLiveHolderCount: m.Settings.MinLiveHolders, PageRowCount: pageRowCount,
		QueueLength: maxQueueLength}
	var scan *plan.RepairScan
	var err error
	if m.current != nil && !m.current.IsExhausted() {
		options.StartIndex = m.current.GetResumeIndex()
	} else {
		options.StartIndex, err = plan.FindStartIndex(view)
	}
	if err == nil {
		scan, err = plan.NewRepairScan(view, options)
	}
	if err != nil {
		m.ReportFailure(err)
		return
	}
	m.current = &marginScan{scan, view.GetRegistry(), plan.ComputeFreshHolderCount(view.GetRegistry()), m.Now()}
	if m.rescanDelay = eventloop.ComputeBackoff(m.rescanDelay, minRescanDelay, maxRescanDelay); m.hasProgress {
		m.rescanDelay = minRescanDelay
	}
	m.hasProgress, m.hasFailedRepair = false, false
	m.readNextPage()
}

// readNextPage continues the current scan outside the loop, until that needs no further page.
func (m *marginScanner) readNextPage() {
	scan := m.current
	page := scan.PlanPage()
	if page == nil {
		return
	}
	var err error
	m.Offload(func() { err = page.ReadKeys() }, func() {
		if err != nil {
			m.ReportFailure(err)
		}
		if scan != m.current {
			return
		} else if err != nil {
			m.current = nil // The next maintenance starts another scan.
			return
		}
		if scan.AddPage(page); scan != m.counted && scan.GetCountedSize() > 0 {
			now := m.Now()
			m.counted, m.nextCountTime, m.nextRescanTime = scan, now+idleScanFactor*(now-scan.startTime), now+m.rescanDelay
			if m.rescanDelay > minRescanDelay {
				m.nextRescanTime = max(m.nextRescanTime, m.nextCountTime)
			}
		}
		m.readNextPage()
	})
}

func (m *marginScanner) takeKey() (plan.RepairCandidate, bool) {
	if m.current == nil {
		return plan.RepairCandidate{}, false
	}
	key, isFound := m.current.TakeKey()
	m.readNextPage()
	return key, isFound
}

// observeRecords keeps the counts of the scans current.
func (m *marginScanner) observeRecords(event machine.Committed) {
	for _, result := range event.Results {
		switch result.Command.Body.(type) {
		case *record.SignedAction, *record.RegisterEpoch: // An exemption or a new operator may unblock keys.
			m.nextRescanTime = min(m.nextRescanTime, max(m.nextCountTime, m.Now()+minRescanDelay))
		}
		if closed := result.ClosedSession; closed != nil && closed.State.IsIssued() &&
			plan.NeedsRepair(m.GetView().GetRegistry(), closed.Members, m.Settings.MinLiveHolders) {
			m.repairIssueIndex = result.Index
		}
		if superseded := result.Superseded; superseded != nil {
			for _, scan := range slices.Compact([]*marginScan{m.current, m.counted}) {
				if scan != nil {
					scan.RemoveKey(superseded.CloseIndex, superseded.Members)
				}
			}
		}
	}
}

// getReport returns the counts of the latest complete pass, and whether they are known. A count of 0 is unknown if a
// change of the pool or a new generation may have raised it since.
func (m *marginScanner) getReport() (report plan.RepairReport, isRepairCountKnown, isUnavailableCountKnown bool) {
	pool, scan := m.summarizePool(), m.counted
	if scan == nil {
		return report, !pool.mayNeedRepair, !pool.mayBeUnavailable
	}
	if report = scan.Report; !pool.mayNeedRepair {
		report = plan.RepairReport{Unavailable: report.Unavailable}
	}
	if !pool.mayBeUnavailable {
		report.Unavailable = plan.KeyGroup{}
	}
	isCurrent := !scan.haveHoldersChanged(m.GetView().GetRegistry())
	return report, !pool.mayNeedRepair || isCurrent && m.repairIssueIndex < scan.GetCountedSize() || report.HasWork(),
		!pool.mayBeUnavailable || isCurrent && pool.availabilityIndex < scan.GetStartSize() || report.Unavailable.Count > 0
}
