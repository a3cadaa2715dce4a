package referee

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/signature"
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
	// A scan that leaves work behind is repeated after minRescanDelay, doubled for each scan without progress.
	minRescanDelay = time.Second
	maxRescanDelay = time.Minute
	// idleScanFactor times a scan's duration is the shortest delay after one without progress.
	idleScanFactor = 9
)

// repairPlanner reshares keys that have too few live holders, and then keys that name an old epoch.
// It also completes the retirements of operators and epochs that this makes possible.
type repairPlanner struct {
	*leader
	// report is that of the last scan for keys below the margin, or nil.
	report *ledger.RepairReport
	// belowMargin lists the rest of its keys, fewest live holders first.
	belowMargin []ledger.RepairCandidate
	// outdated lists keys that name an old epoch.
	outdated   []ledger.Generation
	isScanning bool
	// scanSize is the ledger size at the start of the last scan for keys below the margin.
	scanSize uint64
	// freshHolderCount is the registry's at that time.
	freshHolderCount int
	// hasUnscannedKeys is set if sessions that were open at that time may have issued keys below the margin since.
	hasUnscannedKeys bool
	// outdatedCursor is the ledger index at which the scan for outdated keys continues, or 0 between passes.
	outdatedCursor                uint64
	nextRescanTime, nextPassTime  time.Duration
	rescanDelay                   time.Duration
	runningCount, retirementCount int
	hasProgress                   bool
	// passRepairCount is Counters.Repairs at the start of the pass for outdated keys, and passStartTime that time.
	passRepairCount uint64
	passStartTime   time.Duration
	// retiredEpochCounts counts the epochs that this term has retired, by operator.
	retiredEpochCounts map[protocol.OperatorID]int
	termStartTime      time.Duration
	// nextStartTime spaces repairs at Settings.RepairRate.
	nextStartTime time.Duration
	// knownRequestCount is leader.requestCount after the last repair was queued. Any later request is a client's.
	knownRequestCount uint64
	clientActivityEnd time.Duration
}

func newRepairPlanner(l *leader) *repairPlanner {
	return &repairPlanner{leader: l, rescanDelay: minRescanDelay, retiredEpochCounts: make(map[protocol.OperatorID]int), termStartTime: l.loop.Now()}
}

// planRepairs starts the scan that is due, if any.
func (p *repairPlanner) planRepairs() {
	hasOutdatedKeys := p.retireEpochs()
	if p.isScanning {
		return
	}
	view, now := p.getView(), p.loop.Now()
	needsRescan, absentCount := p.report != nil && p.report.RepairableCount+p.report.BelowThresholdCount > 0, 0
	for _, operator := range view.Registry.Operators {
		needsRescan = needsRescan || operator.Status == ledger.StatusRetiring
		if !operator.IsLiveHolder() && slices.ContainsFunc(operator.Epochs, (*ledger.Epoch).IsReferenced) {
			absentCount++
		}
	}
	mayBeBelowMargin := int(p.genesis.CommitteeSize)-absentCount < p.settings.MinLiveHolders
	isRescanDue := len(p.belowMargin) == 0 && (p.runningCount == 0 || len(p.outdated) > 0) && now >= p.nextRescanTime
	switch {
	case (mayBeBelowMargin || needsRescan) && p.hasPoolChanged(view),
		(needsRescan || mayBeBelowMargin && p.hasUnscannedKeys) && isRescanDue:
		p.scanMargins(view)
	case hasOutdatedKeys && len(p.outdated) < maxRepairCount && (p.outdatedCursor > 0 || len(p.outdated)+p.runningCount == 0 && now >= p.nextPassTime):
		p.scanOutdated()
	}
}

func (p *repairPlanner) hasPoolChanged(view *ledger.View) bool {
	return view.HolderChangeIndex >= p.scanSize || view.Registry.ComputeFreshHolderCount() != p.freshHolderCount
}

func (p *repairPlanner) scanMargins(view *ledger.View) {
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
		report, err = scan.ScanNextPage()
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
		p.report, p.isScanning, p.nextRescanTime, p.belowMargin = report, false, now+delay, report.Repairable
		for _, retirement := range report.Retirements {
			p.proposeRecord(retirement, func(error) {}) // The next scan repeats a stale one.
		}
	})
}

// startRepairs queues reshares at the configured rate, behind all client requests.
func (p *repairPlanner) startRepairs() {
	now := p.loop.Now()
	p.nextStartTime = max(p.nextStartTime, now-liveness.TickInterval)
	if p.requestCount > p.knownRequestCount {
		p.clientActivityEnd = now + clientActivityTimeout
	}
	for p.nextStartTime <= now && p.runningCount < p.getRepairLimit() && len(p.belowMargin)+len(p.outdated) > 0 {
		var generation ledger.Generation
		if len(p.belowMargin) > 0 {
			generation, p.belowMargin = p.belowMargin[0].Generation, p.belowMargin[1:]
		} else {
			generation, p.outdated = p.outdated[0], p.outdated[1:]
		}
		p.nextStartTime += time.Second / time.Duration(p.settings.RepairRate)
		if err := p.startRepair(generation); err != nil {
			p.stopOnError(err)
			return
		}
	}
	p.knownRequestCount = p.requestCount
}

func (p *repairPlanner) getRepairLimit() int {
	isUrgent := len(p.belowMargin) > 0 && p.belowMargin[0].LiveHolderCount <= int(p.genesis.Threshold)+urgentSpareHolderCount
	if isUrgent || p.loop.Now() >= p.clientActivityEnd {
		return maxRepairCount
	}
	return backgroundRepairCount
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
	p.submitRequest(signature.PublicKey{}, &request{vaultHash: vault.Hash, owner: vault.Owner, generation: session.Generation + 1, priority: admission.PriorityRepair}, func(err error) {
		if p.runningCount--; err == nil {
			p.hasProgress = true
			p.counters.Repairs++
		}
	})
	return nil
}
