// Package plan derives advice from the ledger that no transition needs: which keys to repair, in which order, and how
// likely a draw is to succeed.
package plan

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// Ledger lists the queries of *ledger.View that this package makes.
type Ledger interface {
	GetGenesis() *protocol.Genesis
	GetRegistry() *state.Registry
	GetSize() uint64
	ListOpenSessions() ([]*state.Session, error)
	LoadExemptKeys() (map[uint64]state.ExemptKey, error)
	ScanClosedSessions(startIndex uint64, rowLimit int, visit func(*state.ClosedSession) bool) (uint64, error)
}

// maxExampleCount limits KeyGroup.Examples.
const maxExampleCount = 10

// RepairCandidate is a current generation that needs a reshare. View.GetSession(OpenIndex) names its vault.
type RepairCandidate struct {
	state.Generation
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
// margin or if a member is retiring, retired or ejected.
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
	view               Ledger
	minLiveHolderCount int
	nextIndex          uint64
	repairable         keyRanking
	report             RepairReport
	exemptKeys         map[uint64]state.ExemptKey
	// isNeeded is indexed by operator ID: a key that needs a reshare or an open session names the operator.
	isNeeded []bool
}

// NewRepairScan starts a scan with the margin minLiveHolderCount that lists at most keyLimit keys.
func NewRepairScan(view Ledger, minLiveHolderCount, keyLimit int) (*RepairScan, error) {
	sessions, err := view.ListOpenSessions()
	if err != nil {
		return nil, err
	}
	scan := &RepairScan{view: view, minLiveHolderCount: minLiveHolderCount, repairable: keyRanking{limit: keyLimit},
		isNeeded: make([]bool, len(view.GetRegistry().Operators))}
	for _, session := range sessions {
		scan.markNeeded(session.Members)
	}
	scan.exemptKeys, err = view.LoadExemptKeys()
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
	nextIndex, err := s.view.ScanClosedSessions(s.nextIndex, state.MaxScanRowCount,
		func(closed *state.ClosedSession) bool {
			if closed.IsCurrent() {
				s.addKey(closed)
			}
			return true
		})
	s.nextIndex = nextIndex
	if err != nil || nextIndex < s.view.GetSize() {
		return nil, err
	}
	report := &s.report
	report.ScanSize, report.Repairable = s.view.GetSize(), s.repairable.listKeys()
	for _, operator := range s.view.GetRegistry().Operators {
		if operator.Status == state.StatusRetiring && !s.isNeeded[operator.ID] {
			report.Retirements = append(report.Retirements, &record.CompleteRetirement{Operator: operator.ID,
				ScanSize: s.view.GetSize()})
		}
	}
	return report, nil
}

// NeedsRepair reports whether a key with committee needs a reshare. See RepairReport.
func NeedsRepair(registry *state.Registry, committee []record.EpochID, minLiveHolderCount int) bool {
	return registry.CountLiveHolders(committee) < minLiveHolderCount ||
		slices.ContainsFunc(committee, func(member record.EpochID) bool {
			return registry.Operators[member.Operator].Status != state.StatusActive
		})
}

func (s *RepairScan) addKey(closed *state.ClosedSession) {
	registry, threshold := s.view.GetRegistry(), int(s.view.GetGenesis().Threshold)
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
	if !NeedsRepair(registry, closed.Members, s.minLiveHolderCount) {
		return
	}
	waitingMembers := registry.FindRetiringMembers(closed.Members) &^ s.exemptKeys[closed.CloseIndex].ExemptMembers
	for index := range waitingMembers.All() {
		s.isNeeded[closed.Members[index-1].Operator] = true
	}
	if waitingMembers != 0 {
		s.report.BlockingRetirement.AddKey(closed.CloseIndex)
	}
	if dealerCount < threshold {
		s.report.BelowThresholdCount++
		return
	}
	key := RepairCandidate{state.Generation{OpenIndex: closed.OpenIndex, IssueIndex: closed.CloseIndex},
		registry.CountLiveHolders(closed.Members)}
	s.report.RepairableCount++
	if key.LiveHolderCount < s.minLiveHolderCount {
		s.report.BelowMarginCount++
	}
	if canImprove(registry, closed.Members) {
		s.repairable.addKey(key)
	} else {
		s.report.WithoutReplacement.AddKey(closed.CloseIndex)
	}
}

// canImprove reports whether a reshare would replace a member or an epoch of committee.
func canImprove(registry *state.Registry, committee []record.EpochID) bool {
	// The number of vacancies that can be filled does not depend on the ranking.
	filled, err := registry.FillVacancies(committee, slices.Values(registry.Operators))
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
