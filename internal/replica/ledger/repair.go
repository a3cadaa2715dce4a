package ledger

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxExampleCount limits KeyGroup.Examples.
const maxExampleCount = 10

// RepairCandidate is a current generation that needs a reshare. View.GetSession(OpenIndex) names its vault.
type RepairCandidate struct {
	Generation
	LiveHolderCount int
}

// KeyGroup counts the keys with some property.
type KeyGroup struct {
	Count uint64
	// Examples holds the issue indices of the first few.
	Examples []uint64
}

// AddKey counts the generation at issueIndex.
func (g *KeyGroup) AddKey(issueIndex uint64) {
	g.Count++
	if len(g.Examples) < maxExampleCount {
		g.Examples = append(g.Examples, issueIndex)
	}
}

// RepairReport is the result of one pass over all current generations. A key needs a reshare if it is below the
// margin or, from protocol version 3, if a member is retiring, retired or ejected.
type RepairReport struct {
	// ScanSize is the ledger size that the report describes.
	ScanSize uint64
	// Repairable lists the keys that need a reshare and would gain from it, fewest live holders first, then oldest
	// first. It is truncated to the scan's limit.
	Repairable []RepairCandidate
	// RepairableCount counts the keys that need a reshare and have t dealers, and BelowMarginCount those of them that
	// are below the margin.
	RepairableCount, BelowMarginCount uint64
	// WithoutReplacement holds those of them that wait for an eligible operator.
	WithoutReplacement KeyGroup
	// BelowThresholdCount counts the keys with fewer than t holders that are neither removed nor lost.
	BelowThresholdCount uint64
	// Unavailable holds the keys with fewer than t holders that are online and not removed.
	Unavailable KeyGroup
	// BlockingRetirement holds the keys for which a retirement waits.
	BlockingRetirement KeyGroup
	// Retirements holds a record to propose for each retiring operator that waits for no key.
	Retirements []*record.CompleteRetirement
}

// RepairScan finds the keys to reshare, in bounded steps and bounded memory. Live holder counts are
// computed from the registry during the scan, so a departure rewrites no per-key state.
// Scan again when View.HolderChangeIndex reaches ScanSize, and while keys or retiring operators remain.
type RepairScan struct {
	view               *View
	minLiveHolderCount int
	nextIndex          uint64
	freshHolderCount   int
	repairable         keyRanking
	report             RepairReport
	exemptKeys         map[uint64]exemptKey
	// isNeeded is indexed by operator ID: a key that needs a reshare or an open session names the operator.
	isNeeded []bool
	// isRedrawBlocking is set if the ledger rejects every session of a key with a pending redraw.
	isRedrawBlocking bool
}

// NewRepairScan starts a scan with the margin minLiveHolderCount that lists at most keyLimit keys.
func (v *View) NewRepairScan(minLiveHolderCount, keyLimit int) (*RepairScan, error) {
	sessions, err := v.ListOpenSessions()
	if err != nil {
		return nil, err
	}
	scan := &RepairScan{view: v, minLiveHolderCount: minLiveHolderCount,
		repairable: keyRanking{limit: keyLimit}, freshHolderCount: v.Registry.ComputeFreshHolderCount(),
		isNeeded: make([]bool, len(v.Registry.Operators))}
	scan.isRedrawBlocking = v.HasVersion3Rules() && !v.HasVersion5Rules() && v.Registry.CheckRedrawCommittee() != nil
	for _, session := range sessions {
		scan.markNeeded(session.Members)
	}
	scan.exemptKeys, err = v.loadExemptKeys()
	return scan, err
}

func (s *RepairScan) markNeeded(committee []record.EpochID) {
	for _, member := range committee {
		s.isNeeded[member.Operator] = true
	}
}

// ScanNextPage reads at most MaxScanRowCount closed sessions. It returns the report once the scan is complete, and nil
// before.
func (s *RepairScan) ScanNextPage() (*RepairReport, error) {
	var keyErr error
	nextIndex, err := s.view.ScanClosedSessions(s.nextIndex, MaxScanRowCount, func(closed *ClosedSession) bool {
		if closed.IsCurrent() {
			keyErr = s.addKey(closed)
		}
		return keyErr == nil
	})
	s.nextIndex = nextIndex
	if err := cmp.Or(err, keyErr); err != nil || nextIndex < s.view.Size {
		return nil, err
	}
	report := &s.report
	report.ScanSize, report.Repairable = s.view.Size, s.repairable.listKeys()
	for _, operator := range s.view.Registry.Operators {
		if operator.Status == StatusRetiring && !s.isNeeded[operator.ID] {
			report.Retirements = append(report.Retirements, &record.CompleteRetirement{Operator: operator.ID,
				ScanSize: s.view.Size})
		}
	}
	return report, nil
}

// NeedsRepair reports whether a key with committee needs a reshare. See RepairReport.
func (v *View) NeedsRepair(committee []record.EpochID, minLiveHolderCount int) bool {
	hasDeparted := func(member record.EpochID) bool { return v.Registry.Operators[member.Operator].Status != StatusActive }
	return v.Registry.CountLiveHolders(committee) < minLiveHolderCount ||
		v.HasVersion3Rules() && slices.ContainsFunc(committee, hasDeparted)
}

func (s *RepairScan) addKey(closed *ClosedSession) error {
	registry, threshold := s.view.Registry, int(s.view.Genesis.Threshold)
	dealerCount, onlineCount := 0, 0
	for _, member := range closed.Members {
		operator := registry.Operators[member.Operator]
		if !operator.IsRemoved() && operator.Availability != record.AvailabilityLost {
			dealerCount++
		}
		if !operator.IsUnavailable() {
			onlineCount++
		}
	}
	if onlineCount < threshold {
		s.report.Unavailable.AddKey(closed.CloseIndex)
	}
	if !s.view.NeedsRepair(closed.Members, s.minLiveHolderCount) {
		return nil
	}
	waitingMembers := registry.findRetiringMembers(closed.Members) &^ s.exemptKeys[closed.CloseIndex].exemptMembers
	for index := range waitingMembers.All() {
		s.isNeeded[closed.Members[index-1].Operator] = true
	}
	if waitingMembers != 0 {
		s.report.BlockingRetirement.AddKey(closed.CloseIndex)
	}
	if dealerCount < threshold {
		s.report.BelowThresholdCount++
		return nil
	}
	key := RepairCandidate{Generation{closed.OpenIndex, closed.CloseIndex}, registry.CountLiveHolders(closed.Members)}
	s.report.RepairableCount++
	if key.LiveHolderCount < s.minLiveHolderCount {
		s.report.BelowMarginCount++
	}
	isBlocked, err := s.isBlockedByRedraw(closed)
	if !isBlocked && s.canImprove(closed.Members, key.LiveHolderCount) {
		s.repairable.addKey(key)
	} else {
		s.report.WithoutReplacement.AddKey(closed.CloseIndex)
	}
	return err
}

func (s *RepairScan) isBlockedByRedraw(closed *ClosedSession) (bool, error) {
	if !s.isRedrawBlocking {
		return false, nil
	}
	session, err := s.view.GetSession(closed.OpenIndex)
	if err != nil {
		return false, err
	}
	vault, err := s.view.GetVault(session.VaultHash)
	if err != nil {
		return false, err
	}
	state, err := s.view.GetRedrawState(vault)
	return state.IsPending(), err
}

// canImprove reports whether a reshare would replace a member or an epoch of committee.
func (s *RepairScan) canImprove(committee []record.EpochID, liveHolderCount int) bool {
	if !s.view.HasVersion3Rules() {
		return liveHolderCount < s.freshHolderCount
	}
	// The number of vacancies that can be filled does not depend on the ranking.
	filled, err := s.view.Registry.fillVacancies(committee, slices.Values(s.view.Registry.Operators))
	return err == nil && !slices.Equal(filled, committee)
}

// keyRanking keeps the first limit keys of each live holder count.
type keyRanking struct {
	limit   int
	buckets [protocol.MaxCommitteeSize + 1][]RepairCandidate
}

func (r *keyRanking) addKey(key RepairCandidate) {
	if bucket := &r.buckets[key.LiveHolderCount]; len(*bucket) < r.limit {
		*bucket = append(*bucket, key)
	}
}

func (r *keyRanking) listKeys() []RepairCandidate {
	keys := slices.Concat(r.buckets[:]...)
	return keys[:min(len(keys), r.limit)]
}
