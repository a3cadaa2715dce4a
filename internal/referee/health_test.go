package referee_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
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
