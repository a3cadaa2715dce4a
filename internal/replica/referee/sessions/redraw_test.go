package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// In a committee of seven with threshold 5, faultyCount members reject every dealing and never justify. Another one
// is cut off in the first session, from its first message of type M.
func createWithLostMember[M message.Message](t *testing.T, faultyCount int) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	var members []signature.PublicKey
	isLost := false
	c.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && members == nil {
			for _, member := range assignment.Signed.Descriptor.Members {
				members = append(members, member.SigningKey)
			}
		}
		index := slices.Index(members, m.From)
		isLost = isLost || index == 0 && refereetest.HasType[M](m)
		m.IsDropped = index == 0 && isLost ||
			index > 0 && index <= faultyCount && refereetest.HasType[*message.JustificationSubmission](m)
		if update, isUpdate := m.Content.(*message.DisputeUpdate); isUpdate && slices.Index(members, m.To) > 0 &&
			slices.Index(members, m.To) <= faultyCount {
			update.Held = 0
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 2500*time.Millisecond))
	c.Loop.Advance(5 * time.Second)
	return c
}

func TestSessionThatLosesAMemberBesideTheFaultLimitIsDrawnAgainAtOnce(t *testing.T) {
	for name, createKey := range map[string]func(*testing.T, int) *refereetest.Cluster{
		"before its dealing":       createWithLostMember[*message.DealResponse],
		"before its justification": createWithLostMember[*message.JustificationSubmission],
	} {
		t.Run(name, func(t *testing.T) {
			c := createKey(t, 2)
			c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 1)
			c.RequireEqual("the number of late headers", len(refereetest.ListSent[*message.LateHeader](c)), 0)
		})
	}
}

// Two members reject every dealing, and the links of a third close before it has dealt.
func TestSessionThatLosesAMemberBesideRefusingOnesIsDrawnAgainWithoutATimer(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	var members []protocol.Member
	c.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && members == nil {
			members = assignment.Signed.Descriptor.Members[:3]
			for _, replica := range c.Replicas {
				c.Loop.Schedule(0, func() { replica.HandleDisconnect(members[0].SigningKey) })
			}
		}
		if update, isUpdate := m.Content.(*message.DisputeUpdate); isUpdate && protocol.FindIndex(members, m.To) > 1 {
			update.Held = 0
		}
		m.IsDropped = protocol.FindIndex(members, m.From) == 1
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 500*time.Millisecond))
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 1)
}

func TestSessionThatLosesAMemberWithinTheFaultLimitKeepsItsDraw(t *testing.T) {
	c := createWithLostMember[*message.DealResponse](t, 1)
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}

func TestSlowMembersBesideTheFaultLimitOfLostOnesKeepTheirDraw(t *testing.T) {
	c := startCluster(t)
	c.SaturateProcessors()
	c.Intercept = delayAnswers(c, silent, silent, newUniformDelays(1500*time.Millisecond))
	call := c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(10 * time.Millisecond)
	delay := c.Intercept
	c.Intercept = func(m *refereetest.Message) {
		delay(m)
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey || m.From == c.Genesis.Operators[1].SigningKey
	}
	disconnectOperators(c, 2)
	c.RequireSuccess(c.WaitForCall(call, time.Minute))
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}

// In a committee of seven with threshold 5, two members stay online and never answer. A third goes offline.
func TestSessionThatLosesAMemberBesideSilentOnesIsDrawnAgain(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	var members []signature.PublicKey
	c.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && members == nil {
			for _, member := range assignment.Signed.Descriptor.Members {
				members = append(members, member.SigningKey)
			}
		}
		index := slices.Index(members, m.From)
		switch m.Content.(type) {
		case *message.DealResponse, *message.AcknowledgementSubmission, *message.DealingRejection,
			*message.JustificationSubmission:
			m.IsDropped = index >= 0 && index <= 2
		default:
			m.IsDropped = index == 0
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 3*time.Second))
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 1)
}

// Two members accept only their own dealings, and so qualify. Another one is cut off before its justification.
func TestLostDealerIsNotAwaitedOnceThresholdDealersQualify(t *testing.T) {
	c := startCluster(t)
	var flooders protocol.IndexSet
	isLost := false
	c.Intercept = func(m *refereetest.Message) {
		switch content := m.Content.(type) {
		case *message.Assignment:
			for _, operator := range c.Genesis.Operators[:2] {
				flooders.Add(protocol.FindIndex(content.Signed.Descriptor.Members, operator.SigningKey))
			}
		case *message.DisputeUpdate:
			if m.To == c.Genesis.Operators[0].SigningKey || m.To == c.Genesis.Operators[1].SigningKey {
				content.Held = flooders
			}
		case *message.JustificationSubmission:
			isLost = isLost || m.From == c.Genesis.Operators[2].SigningKey
		}
		m.IsDropped = isLost && m.From == c.Genesis.Operators[2].SigningKey
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 3*time.Second))
	c.RequireEqual("the number of qualified dealers", c.GetKey(c.Leader, "vault").Record.GetQualified().Count(), 6)
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}

// As on thin links, three of seven members are late, and one of them seems offline for a while.
func TestSessionWithoutSpareOperatorsKeepsItsDraw(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 7, CommitteeSize: 7, Threshold: 5})
	endTime, late := c.Loop.Now()+2500*time.Millisecond, c.Genesis.Operators[:3]
	c.Intercept = func(m *refereetest.Message) {
		if m.From == late[0].SigningKey || refereetest.HasType[*message.DealResponse](m) &&
			(m.From == late[1].SigningKey || m.From == late[2].SigningKey) {
			m.Delay = max(m.Delay, endTime-c.Loop.Now())
		}
	}
	call := c.StartCreate(c.Leader, "vault")
	c.WaitUntil("a member is offline", 2400*time.Millisecond, func() bool {
		return c.Leader.GetView().GetRegistry().FindOperatorByKey(late[0].SigningKey).IsUnavailable()
	})
	c.RequireSuccess(c.WaitForCall(call, 10*time.Second))
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}
