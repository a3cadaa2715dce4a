package erasure_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestStatusAndMetricShowAnArchiveThatFallsBehind(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	requireLag := func(minSeconds, maxSeconds int, hasProblem bool) {
		t.Helper()
		seconds, problems := c.GetMetric(c.Leader, "archive_lag_seconds"), fmt.Sprint(c.Leader.GetStatus().Problems)
		if seconds < minSeconds || seconds > maxSeconds || strings.Contains(problems, "the archive is") != hasProblem {
			t.Fatalf("the lag is %d s with problems %s, expected %d to %d s", seconds, problems, minSeconds, maxSeconds)
		}
	}
	c.Loop.Advance(time.Minute)
	requireLag(60, 70, false)
	c.RequireSuccess(c.SubmitAction(&record.AddArchivist{Party: ledgertest.NewParty("archivist")}))
	requireLag(60, 70, true)
	size := c.Leader.GetView().Size
	repeatReports(c, time.Minute, size)
	requireLag(0, 0, false)
	c.CreateKeys(c.Leader, 1)
	repeatReports(c, 20*time.Second, size)
	requireLag(20, 21, false)
	repeatReports(c, 20*time.Second, size)
	requireLag(40, 41, true)
}

// repeatReports sends the leader one report per second for each of sizes.
func repeatReports(c *refereetest.Cluster, duration time.Duration, sizes ...uint64) {
	for range duration / time.Second {
		for _, size := range sizes {
			c.Leader.ReportArchive(ledgertest.NewParty("archivist").Key, size)
		}
		c.Loop.Advance(time.Second)
	}
}

func TestStoppedOrEmptiedArchiveOfAnIdleLedgerIsNotCurrent(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 1)
	size := c.Leader.GetView().Size
	requireStatus := func(expectedSize uint64, expectedProblem string) {
		t.Helper()
		status, seconds := c.Leader.GetStatus(), c.GetMetric(c.Leader, "archive_lag_seconds")
		problems, hasProblem := fmt.Sprint(status.Problems), expectedProblem != ""
		if status.ArchiveSize != expectedSize || (seconds >= 30) != hasProblem ||
			strings.Contains(problems, "the archive is") != hasProblem || !strings.Contains(problems, expectedProblem) {
			t.Fatalf("ArchiveSize is %d and the lag %d s with problems %s, expected %d and %q", status.ArchiveSize, seconds,
				problems, expectedSize, expectedProblem)
		}
	}
	repeatReports(c, time.Minute, size, 1) // A second archive that is catching up does not hide the current one.
	requireStatus(size, "")
	repeatReports(c, 30*time.Second)
	requireStatus(0, "the archive is not running")
	repeatReports(c, time.Second, size)
	requireStatus(size, "")
	repeatReports(c, 31*time.Second, 1)
	requireStatus(1, "it has reported 1 of")
}

func TestStoppedArchivistOutOfTwoIsAProblemUntilItIsRevoked(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	requireProblem := func(expected bool) {
		t.Helper()
		problems := fmt.Sprint(c.Leader.GetStatus().Problems)
		if strings.Contains(problems, "stopped following the ledger: second") != expected {
			t.Fatalf("the problems are %s, expected one about the second archivist: %t", problems, expected)
		}
	}
	second := ledgertest.NewParty("second")
	c.RequireSuccess(c.SubmitAction(&record.AddArchivist{Party: ledgertest.NewParty("archivist")}))
	c.RequireSuccess(c.SubmitAction(&record.AddArchivist{Party: second}))
	size := c.Leader.GetView().Size
	for range 2 {
		c.Leader.ReportArchive(second.Key, size)
		repeatReports(c, 20*time.Second, size)
		requireProblem(false)
		repeatReports(c, 20*time.Second, size)
		requireProblem(true)
	}
	c.RequireSuccess(c.SubmitAction(&record.RevokeArchivist{Name: second.Name}))
	requireProblem(false)
}
