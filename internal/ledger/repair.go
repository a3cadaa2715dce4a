package ledger

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

// RepairCandidate is a current generation with too few live holders. View.GetSession(OpenIndex) names its vault.
type RepairCandidate struct {
	Generation
	LiveHolderCount int
}

// RepairReport is the result of one pass over all current generations.
type RepairReport struct {
	// ScanSize is the ledger size that the report describes.
	ScanSize uint64
	// Repairable lists keys below the margin that can be reshared, fewest live holders first, then oldest first.
	// It is truncated to the scan's limit, and omits keys for which a fresh committee might have no more
	// live holders. RepairableCount is the total without both restrictions.
	Repairable      []RepairCandidate
	RepairableCount uint64
	// BelowThresholdCount counts the keys with fewer than t holders that are neither removed nor lost.
	BelowThresholdCount uint64
	// Retirements holds a record to propose for each retiring operator on which no key's margin depends.
	Retirements []*record.CompleteRetirement
}

// RepairScan finds the keys to reshare, in bounded steps and bounded memory. Live holder counts are
// computed from the registry during the scan, so a departure rewrites no per-key state.
// Scan again when View.HolderChangeIndex reaches ScanSize, and while keys or retiring operators remain.
type RepairScan struct {
	view                                 *View
	minLiveHolderCount                   int
	nextIndex                            uint64
	freshHolderCount                     int
	repairable                           keyRanking
	repairableCount, belowThresholdCount uint64
	// isNeeded is indexed by operator ID: a key below the margin or an open session names the operator.
	isNeeded []bool
}

// NewRepairScan starts a scan for keys with fewer than minLiveHolderCount live holders, and keeps at most keyLimit.
func (v *View) NewRepairScan(minLiveHolderCount, keyLimit int) (*RepairScan, error) {
	sessions, err := v.ListOpenSessions()
	if err != nil {
		return nil, err
	}
	scan := &RepairScan{view: v, minLiveHolderCount: minLiveHolderCount,
		repairable: keyRanking{limit: keyLimit}, freshHolderCount: v.Registry.ComputeFreshHolderCount(),
		isNeeded: make([]bool, len(v.Registry.Operators))}
	for _, session := range sessions {
		scan.markNeeded(session.Members)
	}
	return scan, nil
}

func (s *RepairScan) markNeeded(committee []record.EpochID) {
	for _, member := range committee {
		s.isNeeded[member.Operator] = true
	}
}

// ScanNextPage reads at most MaxScanRowCount closed sessions. It returns the report once the scan is complete, and nil
// before.
func (s *RepairScan) ScanNextPage() (*RepairReport, error) {
	nextIndex, err := s.view.ScanClosedSessions(s.nextIndex, MaxScanRowCount, func(closed *ClosedSession) bool {
		if closed.IsCurrent() {
			s.addKey(closed)
		}
		return true
	})
	if s.nextIndex = nextIndex; err != nil || nextIndex < s.view.Size {
		return nil, err
	}
	report := &RepairReport{ScanSize: s.view.Size, Repairable: s.repairable.listKeys(), RepairableCount: s.repairableCount,
		BelowThresholdCount: s.belowThresholdCount}
	for _, operator := range s.view.Registry.Operators {
		if operator.Status == StatusRetiring && !s.isNeeded[operator.ID] {
			report.Retirements = append(report.Retirements, &record.CompleteRetirement{Operator: operator.ID,
				ScanSize: s.view.Size})
		}
	}
	return report, nil
}

func (s *RepairScan) addKey(closed *ClosedSession) {
	registry := s.view.Registry
	key := RepairCandidate{Generation{closed.OpenIndex, closed.CloseIndex}, registry.CountLiveHolders(closed.Members)}
	if key.LiveHolderCount >= s.minLiveHolderCount {
		return
	}
	s.markNeeded(closed.Members)
	dealerCount := 0
	for _, member := range closed.Members {
		if operator := registry.Operators[member.Operator]; !operator.IsRemoved() &&
			operator.Availability != record.AvailabilityLost {
			dealerCount++
		}
	}
	if dealerCount < int(s.view.Genesis.Threshold) {
		s.belowThresholdCount++
	} else if s.repairableCount++; key.LiveHolderCount < s.freshHolderCount {
		s.repairable.addKey(key)
	}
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
