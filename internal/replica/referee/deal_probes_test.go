package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// startWithSilentMember returns a cluster in which operator 0 has just missed sessions. It still sends heartbeats, and
// answers the deal probes for which answersProbe is true.
func startWithSilentMember(
	t *testing.T, options refereetest.Options, answersProbe func(*refereetest.Cluster, *refereetest.Message) bool,
) *refereetest.Cluster {
	options.OperatorCount = 5
	c := refereetest.StartCluster(t, options)
	c.Intercept = func(m *refereetest.Message) {
		switch m.Content.(type) {
		case *message.DealResponse, *message.AcknowledgementSubmission:
			m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey
		case *message.DealProbeResponse:
			m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey && !answersProbe(c, m)
		}
	}
	c.CreateKeys(c.Leader, 5)
	return c
}

func getFirstOperator(c *refereetest.Cluster) *state.Operator {
	return c.Leader.GetView().Registry.Operators[0]
}

func TestOperatorThatCannotDealIsOfflineUntilItAnswers(t *testing.T) {
	isRepaired := false
	c := startWithSilentMember(t, refereetest.Options{Settings: machine.Settings{LostAfter: 5 * time.Second}},
		func(*refereetest.Cluster, *refereetest.Message) bool { return isRepaired })
	c.Loop.Advance(2500 * time.Millisecond)
	c.RequireEqual("the index of the operator's transition", int(getFirstOperator(c).AvailabilityIndex), 0)
	c.WaitUntil("the operator is offline", time.Second, func() bool { return getFirstOperator(c).IsUnavailable() })
	transitionIndex := getFirstOperator(c).AvailabilityIndex

	// Neither time nor a new leader makes it lost or online, and no replica refuses the draws that skip it.
	for range 2 {
		c.Loop.Advance(10 * time.Second)
		counters := c.Leader.GetView().Counters
		c.CreateKeys(c.Leader, 5)
		c.RequireEqual("the number of disputes", int(c.Leader.GetView().Counters.DisputedSessions),
			int(counters.DisputedSessions))
		restarted := c.RestartReplica(c.Leader)
		for _, admitted := range c.Genesis.Operators {
			restarted.HandleConnect(admitted.SigningKey)
		}
		for _, coordinator := range c.Genesis.Coordinators {
			restarted.HandleConnect(coordinator.Key)
		}
		c.Loop.Advance(3 * time.Second)
		c.WaitForLeader()
	}
	c.RequireEqual("the index of the operator's transition", int(getFirstOperator(c).AvailabilityIndex),
		int(transitionIndex))
	c.RequireEqual("the number of aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)

	isRepaired = true
	c.WaitUntil("the operator is online", 200*time.Millisecond, func() bool {
		return !getFirstOperator(c).IsUnavailable()
	})
}

func TestOperatorThatAnswersThreeReplicasStaysOnline(t *testing.T) {
	c := startWithSilentMember(t, refereetest.Options{}, func(c *refereetest.Cluster, m *refereetest.Message) bool {
		return m.To != c.Leader.GetIdentityKey() && m.To != c.Followers[0].GetIdentityKey()
	})
	c.Loop.Advance(20 * time.Second)
	c.RequireEqual("the index of the operator's transition", int(getFirstOperator(c).AvailabilityIndex), 0)
}

func TestAnswersThatTakeAlmostThreeSecondsKeepAnOperatorOnline(t *testing.T) {
	c := startWithSilentMember(t, refereetest.Options{}, func(_ *refereetest.Cluster, m *refereetest.Message) bool {
		m.Delay = 2900 * time.Millisecond
		return true
	})
	for range 4 {
		c.Loop.Advance(3 * time.Second)
		c.CreateKeys(c.Leader, 3)
	}
	c.RequireEqual("the index of the operator's transition", int(getFirstOperator(c).AvailabilityIndex), 0)
}

func TestSelectivelySilentOperatorCostsFewProbes(t *testing.T) {
	c := startWithSilentMember(t, refereetest.Options{}, func(*refereetest.Cluster, *refereetest.Message) bool {
		return true
	})
	for deadline := c.Loop.Now() + 5*time.Second; c.Loop.Now() < deadline; {
		c.CreateKeys(c.Leader, 2)
	}
	if probeCount := len(refereetest.ListSent[*message.DealProbe](c)); probeCount == 0 ||
		probeCount > 3*protocol.RefereeCount {
		t.Fatalf("the replicas sent %d probes, expected one each per 3 s", probeCount)
	}
}

func TestOperatorThatHasJustSignedIsNotProbed(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 4, CommitteeSize: 4, Threshold: 3})
	for _, silent := range c.Genesis.Operators {
		c.Intercept = func(m *refereetest.Message) {
			m.IsDropped = m.From == silent.SigningKey && (refereetest.HasType[*message.DealResponse](m) ||
				refereetest.HasType[*message.AcknowledgementSubmission](m))
		}
		c.CreateKeys(c.Leader, 1)
	}
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of probes, which only the first operator needs",
		len(refereetest.ListSent[*message.DealProbe](c)), protocol.RefereeCount)
}

func TestOperatorAnswersADealProbeUnlessItLacksTheEpoch(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	keys := getFirstOperator(c).GetCurrentEpoch().Keys
	exchangeKey, replicaKey := [32]byte(keys.Keys[0]), c.Followers[0].GetIdentityKey()
	for probe, isAnswered := range map[message.DealProbe]bool{
		{Epoch: keys.Epoch, ExchangeKey: exchangeKey}:     true,
		{Epoch: keys.Epoch - 1}:                           true, // The replica's ledger is stale.
		{Epoch: keys.Epoch}:                               false,
		{Epoch: keys.Epoch + 1, ExchangeKey: exchangeKey}: false,
	} {
		c.Sent = nil
		c.SendMessage(replicaKey, c.Genesis.Operators[0].SigningKey, &probe)
		c.Loop.Advance(10 * time.Millisecond)
		if slices.ContainsFunc(c.Sent, refereetest.HasType[*message.DealProbeResponse]) != isAnswered {
			t.Errorf("for epoch %d and key %x, isAnswered is not %t", probe.Epoch, probe.ExchangeKey[:4], isAnswered)
		}
	}
}
