package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const largePoolSize = 60

func replaceLeader(c *refereetest.Cluster) {
	previous := c.Leader
	_, err := previous.GetReplica().TransferLeadership(0)
	c.RequireSuccess(err)
	c.WaitUntil("the leader steps down", time.Second, func() bool { return !previous.IsLeading() })
	c.WaitForLeader()
}

func TestPeriodicMessagesOfThePoolAreNotSynchronized(t *testing.T) {
	const windowLength = 50 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: largePoolSize})
	replaceLeader(c)
	c.Loop.Advance(100 * time.Millisecond)
	// The first audits follow 10 s after the start.
	for range 4 * time.Second / windowLength {
		c.Sent = nil
		c.Loop.Advance(windowLength)
		for name, count := range map[string]int{
			"heartbeats":      len(refereetest.ListSent[*message.Heartbeat](c)),
			"announcements":   len(refereetest.ListSent[*message.LeaderAnnouncement](c)),
			"outcome batches": len(refereetest.ListSent[*message.CertifiedOutcomeBatch](c)),
		} {
			if count > largePoolSize/2 {
				t.Fatalf("%d %s were sent within %v, expected at most %d", count, name, windowLength, largePoolSize/2)
			}
		}
	}
}

func delayOperatorHeartbeats(c *refereetest.Cluster, isDelayed func(*refereetest.Message) bool, delay time.Duration) {
	c.Sent, c.Intercept = nil, func(m *refereetest.Message) {
		peer, _ := c.Leader.FindPeer(m.From)
		if peer.Role == machine.RoleOperator && refereetest.HasType[*message.Heartbeat](m) && isDelayed(m) {
			m.Delay = delay
		}
	}
}

func TestElectionCausesNoProbesOfOperatorsThatAnswerWithinTheGracePeriod(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: largePoolSize})
	previous := c.Leader.GetIdentityKey()
	delayOperatorHeartbeats(c, func(m *refereetest.Message) bool { return m.To != previous }, 500*time.Millisecond)
	replaceLeader(c)
	c.Loop.Advance(3 * time.Second)
	c.RequireEqual("the number of probes", len(refereetest.ListSent[*message.HeartbeatRequest](c)), 0)
}

func TestLateLeaderCausesFewProbes(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: largePoolSize})
	delayOperatorHeartbeats(c, func(m *refereetest.Message) bool { return m.To == c.Leader.GetIdentityKey() },
		600*time.Millisecond)
	c.Loop.Advance(3 * time.Second)
	probeCount, maxCount := len(refereetest.ListSent[*message.HeartbeatRequest](c)), 4*largePoolSize*len(c.Followers)
	if probeCount == 0 || probeCount > maxCount {
		t.Errorf("the followers sent %d probes, expected 1 to %d", probeCount, maxCount)
	}
	c.RequireEqual("onlineCount", c.GetMetric(c.Leader, "ledger_online_operators"), largePoolSize)
}

func TestNewLeaderRecordsOperatorsWithoutALinkAtOnce(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: largePoolSize})
	failed := c.Genesis.Operators[:largePoolSize/10]
	c.Intercept = func(m *refereetest.Message) {
		for _, admitted := range failed {
			m.IsDropped = m.IsDropped || m.From == admitted.SigningKey
		}
	}
	for _, follower := range c.Followers {
		for _, admitted := range failed {
			follower.HandleDisconnect(admitted.SigningKey)
		}
	}
	replaceLeader(c)
	c.WaitUntil("the operators are offline", 200*time.Millisecond, func() bool {
		return c.GetMetric(c.Leader, "ledger_online_operators") == largePoolSize-len(failed)
	})
}

func TestRepeatedRegistrationCausesFewQueries(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leaderKey, operatorKey := c.Leader.GetIdentityKey(), c.Genesis.Operators[0].SigningKey
	var current message.Registration
	for _, m := range c.Sent {
		if heartbeat, isHeartbeat := m.Content.(*message.Heartbeat); isHeartbeat && m.From == operatorKey {
			current = heartbeat.Registration
		}
	}
	// No replica confirms the second one.
	for expectedCount, registration := range []message.Registration{current, {Membership: message.MembershipRetired}} {
		c.Sent = nil
		for range 3 {
			c.SendMessage(leaderKey, operatorKey, &registration)
			c.Loop.Advance(message.HeartbeatInterval)
		}
		c.RequireEqual("the number of queries", len(refereetest.ListSent[*message.StatementQuery](c)),
			expectedCount*len(c.Replicas))
	}
}

// The leader keeps asking for an observation. The operator's last answer preceded the record of its return.
func TestFirstProbeAfterAReturnHasTheWholeTimeout(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leaderKey, follower, operatorKey := c.Leader.GetIdentityKey(), c.Followers[0], c.Genesis.Operators[0].SigningKey
	isOnline := func() bool { return follower.GetView().Registry.Operators[0].Availability == record.AvailabilityOnline }
	request := &message.ObservationRequest{Absences: []record.Transition{{Availability: record.AvailabilityOffline}}}
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == operatorKey }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool { return !isOnline() })
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == operatorKey && m.To != follower.GetIdentityKey()
	}
	c.Loop.Advance(300 * time.Millisecond)
	c.SendMessage(leaderKey, follower.GetIdentityKey(), request)
	c.Intercept = nil
	c.WaitUntil("the operator is online", time.Second, isOnline)
	delayOperatorHeartbeats(c, func(m *refereetest.Message) bool { return m.To == follower.GetIdentityKey() },
		400*time.Millisecond)
	for range 30 {
		c.SendMessage(leaderKey, follower.GetIdentityKey(), request)
		c.Loop.Advance(50 * time.Millisecond)
	}
	c.RequireEqual("the number of observations", len(refereetest.ListSent[*message.ObservationResponse](c)), 0)
}
