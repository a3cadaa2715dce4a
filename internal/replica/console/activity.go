package console

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

const (
	bucketCount = 60
	// maxSampleCount limits the sessions of one bucket whose two records are read for their duration.
	maxSampleCount    = 40
	defaultWindowName = "1h"
)

// window is a period of bucketCount buckets that ends now.
type window struct {
	Name        string
	bucketWidth time.Duration
}

var windows = []window{{"5m", 5 * time.Second}, {"1h", time.Minute}, {"6h", 6 * time.Minute}, {"24h", 24 * time.Minute}}

// bucket describes the sessions that closed in one interval.
type bucket struct {
	startTime time.Time
	// unanimousCount and disputedCount count new keys.
	unanimousCount, disputedCount int
	reshareCount, abortedCount    int
	// durations are those of evenly spaced issued sessions, in ascending order.
	durations []time.Duration
}

// getQuantile returns the nearest-rank quantile of the durations, or 0 if there are none.
func (b *bucket) getQuantile(fraction float64) time.Duration {
	if len(b.durations) == 0 {
		return 0
	}
	return b.durations[int(math.Ceil(fraction*float64(len(b.durations))))-1]
}

// readActivity returns bucketCount buckets, of which the last ends with the current second, so that it is as long as
// the others. They come from the ledger, so every replica shows the same history, also after a restart.
func readActivity(view *ledger.View, now time.Time, bucketWidth time.Duration) ([]bucket, error) {
	buckets, endIndex := make([]bucket, bucketCount), view.Size
	startTime := now.Truncate(time.Second).Add(time.Second - bucketWidth)
	for index := range slices.Backward(buckets) {
		startIndex, err := findFirstIndex(view, startTime, endIndex)
		if err != nil {
			return nil, err
		}
		buckets[index].startTime = startTime
		if err := buckets[index].addSessions(view, startIndex, endIndex); err != nil {
			return nil, err
		}
		startTime, endIndex = startTime.Add(-bucketWidth), startIndex
	}
	return buckets, nil
}

// findFirstIndex returns the first ledger index whose record is not older than startTime, at most endIndex.
// A clock step between leaders can move sessions to another bucket, but cannot count one twice.
func findFirstIndex(view *ledger.View, startTime time.Time, endIndex uint64) (firstIndex uint64, err error) {
	firstIndex = uint64(sort.Search(int(endIndex), func(index int) bool {
		record, readErr := view.GetRecord(uint64(index))
		err = cmp.Or(err, readErr)
		return err != nil || !record.Time.ToTime().Before(startTime)
	}))
	return firstIndex, err
}

func (b *bucket) addSessions(view *ledger.View, startIndex, endIndex uint64) error {
	var issued []state.Generation
	_, err := view.ScanClosedSessions(startIndex, math.MaxInt, func(closed *state.ClosedSession) bool {
		switch {
		case closed.CloseIndex >= endIndex:
			return false
		case !closed.State.IsIssued():
			b.abortedCount++
			return true
		case len(closed.PreviousMembers) > 0:
			b.reshareCount++
		case closed.State == state.SessionUnanimous:
			b.unanimousCount++
		default:
			b.disputedCount++
		}
		issued = append(issued, state.Generation{OpenIndex: closed.OpenIndex, IssueIndex: closed.CloseIndex})
		return true
	})
	if err != nil {
		return err
	}
	sampleCount := min(len(issued), maxSampleCount)
	for sampleIndex := range sampleCount {
		generation := issued[sampleIndex*len(issued)/sampleCount]
		opened, openErr := view.GetRecord(generation.OpenIndex)
		closed, closeErr := view.GetRecord(generation.IssueIndex)
		if err := cmp.Or(openErr, closeErr); err != nil {
			return err
		}
		b.durations = append(b.durations, max(0, closed.Time.ToTime().Sub(opened.Time.ToTime())))
	}
	slices.Sort(b.durations)
	return nil
}
