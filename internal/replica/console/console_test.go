package console

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func newFixture() *ledgertest.Fixture {
	return ledgertest.NewFixture(ledgertest.NewCluster(8, 4, 3), kvtest.NewMemory())
}

func issueKeyAt(f *ledgertest.Fixture, closeTime time.Time, duration time.Duration) {
	open := f.NewOpenCommand(fmt.Sprint("vault-", f.GetView().Size), protocoltest.Curves[0])
	open.Time = record.NewTimestamp(closeTime.Add(-duration))
	opened := f.CommitCommand(open).Session
	session := f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(opened)), nil)
	issue := ledgertest.NewIssueCommand(session, session.IssueUnanimous(), nil)
	issue.Time = record.NewTimestamp(closeTime)
	f.CommitCommand(issue)
}

func TestActivityCountsEachSessionInTheBucketInWhichItClosed(t *testing.T) {
	f, now := newFixture(), ledgertest.Now.Add(2*time.Hour+30*time.Second)
	issueKeyAt(f, now.Add(-time.Hour), time.Second) // Before the first bucket.
	for _, milliseconds := range []int{300, 100, 900} {
		issueKeyAt(f, now.Add(-10*time.Minute), time.Duration(milliseconds)*time.Millisecond)
	}
	issueKeyAt(f, now.Add(-30*time.Second), time.Second) // In the last bucket, which covers a whole minute.

	buckets := protocoltest.Require(readActivity(f.GetView(), now, time.Minute))
	for index, b := range buckets {
		if expectedCount := map[int]int{49: 3, 59: 1}[index]; b.unanimousCount != expectedCount {
			t.Errorf("bucket %d has %d sessions, expected %d", index, b.unanimousCount, expectedCount)
		}
	}
	if median, tail := buckets[49].getQuantile(0.5), buckets[49].getQuantile(0.95); median != 300*time.Millisecond ||
		tail != 900*time.Millisecond {
		t.Errorf("the quantiles are %s and %s, expected 300ms and 900ms", median, tail)
	}
	rate := buildPlots(buckets, time.Minute)[0]
	if expected := "4 new keys in this period: 4 per hour, and 60 per hour in the last bar"; rate.Summary != expected {
		t.Errorf("the summary is %q, expected %q", rate.Summary, expected)
	}
	if top, bar := rate.ValueTicks[valueTickCount].Label, rate.Columns[49].Segments[0]; top != "200" || bar.Height != 90 {
		t.Errorf("180 keys per hour have a height of %v%% of %s, expected 90%% of 200", bar.Height, top)
	}
}

func TestLastBucketIsAWholeIntervalAndCountsResharesApart(t *testing.T) {
	f := newFixture()
	f.IssueKey("vault", protocoltest.Curves[0])
	f.IssueKey("vault", protocoltest.Curves[0])
	now := ledgertest.Now.Add(59 * time.Second)
	last := protocoltest.Require(readActivity(f.GetView(), now, time.Minute))[bucketCount-1]
	if last.unanimousCount != 1 || last.reshareCount != 1 {
		t.Errorf("the last bucket is %+v, expected one key and one reshare", last)
	}
}

func TestMarginScanCoversEveryCurrentGenerationAcrossPageLoads(t *testing.T) {
	const keyCount = 30
	f, closedByVault := newFixture(), make(map[int]*state.ClosedSession)
	for number := range keyCount + 5 { // The last five are reshares.
		closedByVault[number%keyCount] = f.IssueKey(fmt.Sprint("vault-", number%keyCount),
			protocoltest.Curves[0]).ClosedSession
	}
	f.CommitBody(&record.SetAvailability{Transitions: []record.Transition{
		{Operator: 0, Availability: record.AvailabilityOffline}, {Operator: 1, Availability: record.AvailabilityOffline}}})
	var expectedMargins []int
	expectedCounts := make(map[int]int)
	for _, closed := range closedByVault {
		margin := len(slices.DeleteFunc(slices.Clone(closed.Members), func(id record.EpochID) bool {
			return id.Operator < 2
		})) - 3
		expectedMargins = append(expectedMargins, margin)
		expectedCounts[margin]++
	}
	slices.Sort(expectedMargins)

	var scanner marginScanner
	if partial := protocoltest.Require(scanner.advanceScan(snapshot{View: f.GetView()}, 20)); partial.Scan != nil ||
		partial.ProgressPercent >= 100 {
		t.Fatalf("20 of 35 rows yield %+v, expected no result", partial)
	}
	scan := protocoltest.Require(scanner.advanceScan(snapshot{View: f.GetView()}, 20)).Scan
	if !maps.Equal(scan.KeyCountByMargin, expectedCounts) ||
		!slices.EqualFunc(scan.Keys, expectedMargins[:listedKeyCount], func(key keyMargin, margin int) bool {
			return key.Margin == margin
		}) {
		t.Errorf("the scan found %v and %+v, expected the margins %v", scan.KeyCountByMargin, scan.Keys, expectedMargins)
	}
}
