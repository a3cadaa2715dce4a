package console

import (
	"cmp"
	"encoding/hex"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/record"
)

const (
	// maxMarginRowCount limits the closed sessions that one page load reads. A larger ledger takes several loads.
	maxMarginRowCount = 1 << 20
	listedKeyCount    = 10
)

// keyMargin is the current generation of a key that lacks a holder.
type keyMargin struct {
	PublicKey   string
	LedgerIndex uint64
	// OnlineCount counts the holders that could sign now. LiveCount is the count that repair acts on.
	OnlineCount, LiveCount int
	// Margin is OnlineCount minus the threshold.
	Margin int
}

// marginScan is a pass over all current generations of one view.
type marginScan struct {
	Time time.Time
	// Keys lists those with the least margin, oldest first among equals.
	Keys             []keyMargin
	KeyCountByMargin map[int]int

	view      *ledger.View
	nextIndex uint64
}

// margins is what a page shows.
type margins struct {
	// Scan is the latest complete scan, or nil. It is immutable.
	Scan *marginScan
	// ProgressPercent is the progress of the latest scan.
	ProgressPercent uint64
}

// marginScanner scans only while pages are requested, so an unused console costs nothing.
type marginScanner struct {
	mutex             sync.Mutex
	running, complete *marginScan
}

// advanceScan reads at most rowLimit closed sessions. It starts a scan of view unless an earlier one is incomplete.
func (m *marginScanner) advanceScan(view *ledger.View, now time.Time, rowLimit int) (margins, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	scan := cmp.Or(m.running, &marginScan{Time: now, view: view, KeyCountByMargin: make(map[int]int)})
	m.running = nil // A failed scan is discarded.
	nextIndex, err := scan.view.ScanClosedSessions(scan.nextIndex, rowLimit, func(closed *ledger.ClosedSession) bool {
		if closed.IsCurrent() {
			scan.addKey(closed)
		}
		return true
	})
	if scan.nextIndex = nextIndex; err != nil {
		return margins{}, err
	}
	if nextIndex < scan.view.Size {
		m.running = scan
		return margins{m.complete, 100 * nextIndex / scan.view.Size}, nil
	}
	for index, key := range scan.Keys {
		record, err := scan.view.GetKeyRecord(key.LedgerIndex)
		if err != nil {
			return margins{}, err
		}
		scan.Keys[index].PublicKey = hex.EncodeToString(record.PublicKey)
	}
	m.complete = scan
	return margins{scan, 100}, nil
}

func (s *marginScan) addKey(closed *ledger.ClosedSession) {
	key := keyMargin{LedgerIndex: closed.CloseIndex, LiveCount: s.view.Registry.CountLiveHolders(closed.Members)}
	for _, member := range closed.Members {
		if operator := s.view.Registry.Operators[member.Operator]; !operator.IsRemoved() &&
			operator.Availability == record.AvailabilityOnline {
			key.OnlineCount++
		}
	}
	key.Margin = key.OnlineCount - int(s.view.Genesis.Threshold)
	if s.KeyCountByMargin[key.Margin]++; min(key.OnlineCount, key.LiveCount) == len(closed.Members) {
		return
	}
	rank := sort.Search(len(s.Keys), func(index int) bool {
		return cmp.Or(cmp.Compare(s.Keys[index].Margin, key.Margin), cmp.Compare(s.Keys[index].LiveCount, key.LiveCount)) > 0
	})
	s.Keys = slices.Insert(s.Keys, rank, key)
	s.Keys = s.Keys[:min(len(s.Keys), listedKeyCount)]
}
