package console

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// maxMarginRowCount limits the current keys that one page load reads. A larger ledger takes several loads.
	maxMarginRowCount = 1 << 20
	listedKeyCount    = 10
	maxScanPause      = 2 * time.Minute
)

// keyMargin counts the holders of a key's current generation.
type keyMargin struct {
	LedgerIndex uint64
	// UsableCount counts the holders that are online and have not failed the key's latest possession check.
	// LiveCount is the count that repair acts on.
	UsableCount, LiveCount int
	// Margin is UsableCount minus the threshold.
	Margin int
}

func (s *snapshot) computeMargin(issueIndex uint64, members []record.EpochID) keyMargin {
	key := keyMargin{LedgerIndex: issueIndex, LiveCount: s.Registry.CountLiveHolders(members)}
	failed := s.getFailedHolders(issueIndex)
	for offset, member := range members {
		if !s.Registry.Operators[member.Operator].IsUnavailable() && !failed.Contains(protocol.Index(offset+1)) {
			key.UsableCount++
		}
	}
	key.Margin = key.UsableCount - int(s.Genesis.Threshold)
	return key
}

// marginScan is a pass over all current generations of one snapshot.
type marginScan struct {
	snapshot
	// Keys lists those with the least margin, oldest first among equals. Each lacks a holder.
	Keys             []keyMargin
	KeyCountByMargin map[int]int
	// FailureCounts counts the keys whose latest possession check each operator failed.
	FailureCounts map[protocol.OperatorID]int

	nextIndex uint64
}

// margins is what a page shows.
type margins struct {
	// Scan is the latest complete scan, or nil. It is immutable.
	Scan *marginScan
	// ProgressPercent is the progress of the latest scan.
	ProgressPercent uint64
}

func (m margins) countUnusableKeys() (keyCount int) {
	if m.Scan != nil {
		for margin, count := range m.Scan.KeyCountByMargin {
			if margin < 0 {
				keyCount += count
			}
		}
	}
	return keyCount
}

// marginScanner scans only while pages are requested, so an unused console costs nothing.
type marginScanner struct {
	mutex             sync.Mutex
	running, complete *marginScan
	lastRequestTime   time.Time
}

// advanceScan reads at most rowLimit current keys. It starts a scan of s unless an earlier one is incomplete.
func (m *marginScanner) advanceScan(s snapshot, rowLimit int) (margins, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if last := m.complete; last != nil && last.Size == s.Size && last.Registry == s.Registry &&
		maps.Equal(last.Status.GetFailedHolders(), s.Status.GetFailedHolders()) {
		unchanged := *last
		unchanged.Time = s.Time
		return margins{&unchanged, 100}, nil
	}
	// The progress of a scan whose page was closed describes an old state.
	if s.Time.Sub(m.lastRequestTime) > maxScanPause {
		m.running, m.complete = nil, nil
	}
	m.lastRequestTime = s.Time
	scan := cmp.Or(m.running, &marginScan{snapshot: s, KeyCountByMargin: make(map[int]int),
		FailureCounts: make(map[protocol.OperatorID]int)})
	m.running = nil // A failed scan is discarded.
	nextIndex, err := scan.ScanCurrentKeys(scan.nextIndex, scan.Size, rowLimit, func(key *state.CurrentKey) bool {
		scan.addKey(key)
		return true
	})
	scan.nextIndex = nextIndex
	if err != nil {
		return margins{}, err
	}
	if nextIndex < scan.Size {
		m.running = scan
		return margins{m.complete, 100 * nextIndex / scan.Size}, nil
	}
	m.complete = scan
	return margins{scan, 100}, nil
}

func (s *marginScan) addKey(current *state.CurrentKey) {
	key := s.computeMargin(current.IssueIndex, current.Members)
	for index := range (s.getFailedHolders(current.IssueIndex) & protocol.NewIndexRange(len(current.Members))).All() {
		s.FailureCounts[current.Members[index-1].Operator]++
	}
	s.KeyCountByMargin[key.Margin]++
	if min(key.UsableCount, key.LiveCount) == len(current.Members) {
		return
	}
	rank := sort.Search(len(s.Keys), func(index int) bool {
		return cmp.Or(cmp.Compare(s.Keys[index].Margin, key.Margin), cmp.Compare(s.Keys[index].LiveCount, key.LiveCount)) > 0
	})
	s.Keys = slices.Insert(s.Keys, rank, key)
	s.Keys = s.Keys[:min(len(s.Keys), listedKeyCount)]
}
