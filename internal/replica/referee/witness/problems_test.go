package witness_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// requireProblem waits until the replicas have polled the witnesses again.
func requireProblem(c *refereetest.Cluster, text string, isExpected bool) {
	c.Helper()
	c.Loop.Advance(7 * time.Second)
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); strings.Contains(problems, text) != isExpected {
		c.Fatalf("the problems are %s, expected %q: %t", problems, text, isExpected)
	}
}

func TestStatusNamesAWitnessThatCannotWrite(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	name := c.Genesis.Operators[1].Name
	c.WitnessDisks[name].FailAfter(0)
	c.CreateKeys(c.Leader, 1)
	requireProblem(c, "1 witness cannot write to the witness store: "+name, true)
	c.RequireEqual("the healthy witness count", c.GetMetric(c.Leader, "referee_healthy_witnesses"), 3)
	if warnings := fmt.Sprint(c.Operators[1].GetStatus().Warnings); !strings.Contains(warnings, "witness_directory") {
		t.Errorf("the operator's warnings are %s, expected one that names witness_directory", warnings)
	}
	c.RestartOperator(1)
	requireProblem(c, "cannot write", false)
}

func TestStatusReportsABackupThatIsOlderThanTheCoverage(t *testing.T) {
	const problem, metric = "older than the witnesses' coverage", "referee_witnesses_beyond_backup"
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	c.CreateKeys(c.Leader, 1)
	requireProblem(c, problem, false) // The first positions follow the genesis, but the stores hold every piece.
	for id := range protocol.OperatorID(3) {
		c.EmptyWitnessStore(id)
		requireProblem(c, problem, id == 2)
	}
	c.RequireEqual("the metric", c.GetMetric(c.Leader, metric), 3)
	c.TakeBackup()
	requireProblem(c, problem, false)
	c.RequireEqual("the metric after a backup", c.GetMetric(c.Leader, metric), 0)
}

// An archive is recorded only while something waits for it.
func TestFollowingArchiveCoversWithoutARecord(t *testing.T) {
	const problem = "older than the witnesses' coverage"
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	c.CreateKeys(c.Leader, 1)
	for id := range protocol.OperatorID(3) {
		c.EmptyWitnessStore(id)
	}
	requireProblem(c, problem, true)
	c.Leader.ReportArchive(c.Genesis.Administrators[0].Key, c.Leader.GetView().Size)
	requireProblem(c, problem, false)
}

func TestStatusIsNeverReadyWithTooFewWitnesses(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 1)
	for _, operator := range c.Genesis.Operators[:2] {
		c.WitnessDisks[operator.Name].FailAfter(0)
	}
	c.StartCreate(c.Leader, "unwitnessed")
	shortageCount := 0
	for range 200 {
		c.Loop.Advance(100 * time.Millisecond)
		if report := c.Leader.GetStatus(); report.Witnessing.CountHealthy() < report.Witnessing.Quorum.AcknowledgementCount {
			if shortageCount++; report.IsReady() {
				t.Fatalf("the status is ready with %d healthy witnesses", report.Witnessing.CountHealthy())
			}
		}
	}
	if shortageCount == 0 {
		t.Fatal("the witnesses have not failed")
	}
	c.RestartOperator(0)
	c.RestartOperator(1)
	c.WaitUntil("the status is ready", time.Minute, func() bool { return c.Leader.GetStatus().IsReady() })
}
