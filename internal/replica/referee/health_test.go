package referee_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestImpairmentIsReportedWithNodeAndStartTime(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	impaired, faultTime := c.Leader, c.ReadWallClock()
	for _, operator := range impaired.GetView().Registry.Operators {
		impaired.HandleDisconnect(operator.SigningKey)
	}
	c.WaitUntil("the leader hands over", 3*time.Second, func() bool { return !impaired.IsLeading() })
	c.Loop.Advance(20 * time.Second)
	c.WaitForLeader()
	c.CreateKeys(c.Leader, 1)
	if err := impaired.CheckReadiness(); err == nil || !strings.Contains(err.Error(), "only 0 operators") {
		t.Errorf("the readiness check returned %v", err)
	}
	c.RequireEqual("referee_impaired", c.GetMetric(impaired, "referee_impaired"), 1)
	peer, _ := c.Leader.FindPeer(impaired.GetIdentityKey())
	replica := c.Leader.GetStatus()
	if len(replica.Problems) == 0 || !replica.IsReady() || !c.Leader.IsReplicaImpaired(peer.Index) {
		t.Fatalf("the new leader has status %+v", replica)
	}
	problem := replica.Problems[0]
	if delay := problem.StartTime.Sub(faultTime); problem.Node != c.Genesis.Referees[peer.Index].Name || delay < 0 ||
		delay > 3*time.Second {
		t.Errorf("the problem is %+v, and the fault started at %v", problem, faultTime)
	}
}

func TestOperatorsLeaveImpairedFollower(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	var lastRequest refereetest.Message
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.CertifiedOutcomeRequest](m) {
			lastRequest = *m
		}
	}
	c.Loop.Advance(20 * time.Second)
	requestCount := 0
	c.Intercept = func(m *refereetest.Message) {
		if m.From == lastRequest.To {
			m.Delay = 100 * time.Millisecond
		}
		if m.To == lastRequest.To && refereetest.HasType[*message.CertifiedOutcomeRequest](m) {
			requestCount++
		}
	}
	c.Loop.Advance(4 * time.Second)
	requestCount = 0
	c.CreateKeys(c.Leader, 5)
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("outcome requests to the impaired follower", requestCount, 0)
}

func TestLeaderWithALowDiskHandsOverUnlessAllAreLow(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	low := c.Leader
	low.SetFreeDiskSpace(0)
	c.WaitUntil("the leader hands over", time.Second, func() bool { return !low.IsLeading() })
	c.WaitForLeader()
	c.CreateKeys(c.Leader, 1)
	for _, replica := range c.Replicas {
		replica.SetFreeDiskSpace(0)
	}
	c.Loop.Advance(time.Second)
	term := low.GetLeadership().Term
	c.Loop.Advance(20 * time.Second)
	c.RequireEqual("the term", int(low.GetLeadership().Term), int(term))
	c.RequireSuccess(low.CheckReadiness())
}

func TestOnlyAMinorityOfClocksIsWrong(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.ReplicaClockOffsets = [...]time.Duration{6 * time.Minute, 6 * time.Minute, 0, 50 * time.Second, 0}
	c.Loop.Advance(5 * time.Second)
	for index, replica := range c.Replicas {
		if err := replica.CheckReadiness(); (err != nil && strings.Contains(err.Error(), "wall clock")) != (index < 2) {
			t.Errorf("the readiness check of replica %d returned %v", index, err)
		}
	}
	clear(c.ReplicaClockOffsets[:])
	c.Loop.Advance(6 * time.Second)
	c.RequireSuccess(c.Replicas[0].CheckReadiness())
}

func TestStatusSaysThatNothingCanSignWithoutCoordinators(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for index, coordinator := range c.Genesis.Coordinators {
		c.Leader.HandleDisconnect(coordinator.Key)
		problem := c.Leader.GetStatus().Problems[0]
		if strings.HasPrefix(problem.Description, "nothing can sign") != (index == len(c.Genesis.Coordinators)-1) {
			t.Errorf("with %d coordinators down, the first problem is %q", index+1, problem.Description)
		}
		actual, expected := c.GetMetric(c.Leader, "referee_coordinators_connected"), len(c.Genesis.Coordinators)-index-1
		if actual != expected {
			t.Errorf("referee_coordinators_connected is %d, expected %d", actual, expected)
		}
	}
}

func TestLeaderHandsOverOnlyIfItsOwnWorkDoesNotExplainItsLatency(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leader := c.Leader
	c.SaturatedReplica = leader
	c.Intercept = func(m *refereetest.Message) {
		if m.To == leader.GetIdentityKey() {
			m.Delay = 150 * time.Millisecond
		}
	}
	c.Loop.Advance(10 * time.Second)
	if !leader.IsLeading() || leader.GetReplica().GetMonitor().IsImpaired() {
		t.Fatalf("the saturated leader has status %+v", leader.GetStatus())
	}
	c.SaturatedReplica = nil
	c.WaitUntil("the leader hands over", 2*time.Second, func() bool { return !leader.IsLeading() })
}
