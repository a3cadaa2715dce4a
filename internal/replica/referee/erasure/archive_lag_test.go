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
	c.Leader.ReportArchive(c.Leader.GetView().Size)
	c.Loop.Advance(time.Minute)
	requireLag(0, 0, false)
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(20 * time.Second)
	requireLag(20, 21, false)
	c.Loop.Advance(20 * time.Second)
	requireLag(40, 41, true)
}
