package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestOnlyAMajorityOfOneRoleMakesTheClusterBusyOrDistant(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 5})
	operators := c.Genesis.Operators
	minority := []signature.PublicKey{operators[0].SigningKey, operators[1].SigningKey, c.Followers[0].GetIdentityKey(),
		c.Followers[1].GetIdentityKey(), c.Genesis.Coordinators[0].Key, c.Genesis.Coordinators[1].Key}
	for _, another := range []signature.PublicKey{operators[2].SigningKey, {}, c.Followers[2].GetIdentityKey()} {
		c.Intercept = func(m *refereetest.Message) {
			report, isReport := m.Content.(*message.LoadReport)
			if isReport && (m.From == another || slices.Contains(minority, m.From)) {
				report.UtilizationPercent, m.Delay = 100, 100*time.Millisecond
			}
		}
		c.Loop.Advance(5 * time.Second)
		isBusy, isDistant := c.Followers[3].IsBusy(), c.Leader.GetDistance() > 50*time.Millisecond
		if isBusy != (another != signature.PublicKey{}) || another == (signature.PublicKey{}) && isDistant {
			t.Errorf("with %s, IsBusy is %t and the distance %v", another, isBusy, c.Leader.GetDistance())
		}
	}
}

func TestOnlyTheLeaderMakesANodeBusy(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	sender, request := c.Followers[0].GetIdentityKey(), &message.LoadRequest{SendTime: 1, IsBusy: true}
	c.SendMessage(sender, c.Followers[1].GetIdentityKey(), request)
	c.SendMessage(sender, c.Genesis.Operators[0].SigningKey, request)
	c.Loop.Advance(2 * refereetest.NetworkDelay)
	isAnswer := func(report *message.LoadReport) bool { return report.SendTime == request.SendTime }
	if c.Followers[1].IsBusy() || slices.ContainsFunc(refereetest.ListSent[*message.LoadReport](c), isAnswer) {
		t.Fatal("a follower's request had an effect")
	}
}

func TestSlowLeaderOfASaturatedClusterKeepsLeading(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	leader := c.Leader.GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		if m.To == leader {
			m.Delay = 100 * time.Millisecond
		}
	}
	c.Loop.Advance(10 * time.Second)
	if err := c.Leader.CheckReadiness(); err != nil || !c.Leader.IsLeading() {
		t.Fatalf("the leader has handed over, or is not ready: %v", err)
	}
	c.UtilizationPercent = 0
	c.WaitUntil("the leader of an idle cluster hands over", 6*time.Second, func() bool { return !c.Leader.IsLeading() })
}

func TestSlowCommitIsNoDistance(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Replication](m) }
	c.Loop.Schedule(200*time.Millisecond, func() {
		c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	})
	for index := range 200 {
		c.StartCreate(c.Leader, string(rune('A'+index)))
	}
	c.Loop.Advance(600 * time.Millisecond)
	c.RequireEqual("the number of open sessions", c.Leader.GetStatus().OpenSessionCount, scheduler.InitialLimit)
}

func TestFirstOperatorThatFindsTheLeaderDoesNotSetTheDistance(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	first, joinTime := c.Genesis.Operators[0].SigningKey, c.Loop.Now()+3*time.Second
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.Heartbeat](m) && m.From != first && c.Loop.Now() < joinTime
		if refereetest.HasType[*message.LoadReport](m) && m.From == first {
			m.Delay = 700 * time.Millisecond
		}
	}
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	for range 80 {
		c.Loop.Advance(100 * time.Millisecond)
		if distance := c.Leader.GetDistance(); distance > 10*refereetest.NetworkDelay {
			t.Fatalf("the distance is %v, expected that of the local network", distance)
		}
	}
}

func TestLeaderMeasuresTheRoundTripToACoordinator(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.ClockReadDuration = time.Nanosecond
	c.Intercept = func(m *refereetest.Message) {
		if m.From == c.Genesis.Coordinators[0].Key {
			m.Delay = 70*time.Millisecond - refereetest.NetworkDelay
		}
	}
	c.Loop.Advance(10 * time.Second)
	c.RequireEqual("the round trip in ms",
		int(c.Leader.GetCoordinatorLink(0).RoundTrip.Round(time.Millisecond).Milliseconds()), 70)
}

func TestNewLeaderStartsAtTheLimitOfItsPredecessor(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 100)
	c.Loop.Advance(time.Second)
	limit := c.GetMetric(c.Leader, "referee_session_limit")
	if limit < 2*scheduler.InitialLimit {
		t.Fatalf("the limit is %d after a burst, expected at least %d", limit, 2*scheduler.InitialLimit)
	}
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	c.RequireEqual("the new leader's limit", c.GetMetric(c.Leader, "referee_session_limit"), limit)
}

func TestSaturatedLeaderHandsOverToAReplicaWithLessStealTime(t *testing.T) {
	for name, test := range map[string]struct {
		utilizationPercent, betterCount int
		expectsHandover                 bool
	}{
		"two better followers": {100, 2, true},
		"one better follower":  {100, 1, false},
		"idle cores":           {70, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			leader, better := c.Leader, c.Followers[:test.betterCount]
			c.UtilizationPercent = test.utilizationPercent
			c.StealPercents = map[*referee.Node]int{leader: 35}
			for _, follower := range c.Followers[test.betterCount:] {
				c.StealPercents[follower] = 30
			}
			c.Loop.Advance(time.Minute)
			c.WaitForLeader()
			hasMoved := c.Leader != leader
			if hasMoved != test.expectsHandover || hasMoved && !slices.Contains(better, c.Leader) {
				t.Errorf("the leader has changed: %t, expected %t, and only to a better follower", hasMoved, test.expectsHandover)
			}
		})
	}
}
