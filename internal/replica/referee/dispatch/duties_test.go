package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// dutyCluster has a follower with several workers, whose reported utilization the test sets.
type dutyCluster struct {
	*refereetest.Cluster
	replicaIndex int
	workers      []signature.PublicKey
	// duties holds each worker's duty in its latest state.
	duties []message.Duty
}

// startDutyCluster has the worker at index report the percentage that getLoad returns.
func startDutyCluster(t *testing.T, workerCount int, getLoad func(c *dutyCluster, index int) uint8) *dutyCluster {
	c := &dutyCluster{duties: make([]message.Duty, workerCount),
		Cluster: refereetest.StartCluster(t, refereetest.Options{OperatorCount: 7, CommitteeSize: 7, Threshold: 5})}
	c.replicaIndex = slices.Index(c.Replicas, c.Followers[0])
	for index := range workerCount {
		c.workers = append(c.workers, c.AddWorker(c.replicaIndex, fmt.Sprint("worker-", index)))
	}
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.WorkerReport:
			content.UtilizationPercent = getLoad(c, slices.Index(c.workers, m.From))
		case *message.ReplicaState:
			if index := slices.Index(c.workers, m.To); index >= 0 {
				c.duties[index] = content.Duty
			}
		}
	}
	c.Loop.Advance(2 * time.Second)
	c.MinSessionRate = machine.HighSessionRate
	c.Loop.Advance(time.Second)
	return c
}

func (c *dutyCluster) requireHolders(expectedFanOut, expectedSegments, expectedChangeCount int) {
	c.Helper()
	c.RequireEqual("the worker with DutyFanOut", slices.Index(c.duties, message.DutyFanOut), expectedFanOut)
	c.RequireEqual("the worker with DutySegments", slices.Index(c.duties, message.DutySegments), expectedSegments)
	c.RequireEqual("the number of changes", c.GetMetric(c.Followers[0], "referee_duty_changes_total"),
		expectedChangeCount)
}

func TestDutiesGoToTheLeastUtilizedWorkers(t *testing.T) {
	percents := []uint8{60, 30, 50, 20}
	c := startDutyCluster(t, len(percents), func(_ *dutyCluster, index int) uint8 { return percents[index] })
	c.requireHolders(3, 1, 0)
	c.Sent = nil
	for range 3 { // A follower must have verified a proposal before it gets an assignment.
		c.CreateKeys(c.Leader, 1)
		c.Loop.Advance(time.Second)
	}
	isRelayed := func(m *refereetest.Message) bool {
		return m.To == c.workers[1] && refereetest.HasType[*message.SegmentRelayRequest](m)
	}
	if !slices.ContainsFunc(c.Sent, isRelayed) {
		t.Error("the worker with DutySegments got no segment")
	}
	c.RequireEqual("the number of failed assignments",
		c.GetMetric(c.Leader, "referee_failed_segment_assignments_total"), 0)

	percents[3] = 70
	c.Loop.Advance(10 * time.Second)
	c.requireHolders(3, 1, 0)
	percents[3] = 90
	c.Loop.Advance(3 * time.Second)
	c.requireHolders(2, 1, 1)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
}

func TestDutyThatOverloadsEveryWorkerStopsMoving(t *testing.T) {
	c := startDutyCluster(t, 4, func(c *dutyCluster, index int) uint8 {
		if c.duties[index] == message.DutyFanOut {
			return 85
		}
		return 30
	})
	c.Loop.Advance(time.Minute)
	c.requireHolders(3, 1, 2)
}

func TestLastWorkerTakesBothDuties(t *testing.T) {
	c := startDutyCluster(t, 2, func(*dutyCluster, int) uint8 { return 30 })
	c.requireHolders(0, 1, 0)
	c.RemoveWorker(c.replicaIndex, "worker-0")
	c.duties[0] = message.DutyNone
	c.Loop.Advance(time.Second)
	c.requireHolders(1, -1, 0)
}
