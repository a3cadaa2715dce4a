package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// In a committee of seven with threshold 5, faultyCount members acknowledge nothing. Another one is cut off as soon as
// the first session starts.
func createWithLostMember(t *testing.T, faultyCount int) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12, CommitteeSize: 7, Threshold: 5})
	var members []signature.PublicKey
	c.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.Assignment); isAssignment && members == nil {
			for _, member := range assignment.Signed.Descriptor.Members {
				members = append(members, member.SigningKey)
			}
		}
		index := slices.Index(members, m.From)
		m.IsDropped = index == 0 ||
			index > 0 && index <= faultyCount && refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 2500*time.Millisecond))
	c.Loop.Advance(5 * time.Second)
	return c
}

func TestSessionThatLosesAMemberBesideTheFaultLimitIsDrawnAgainAtOnce(t *testing.T) {
	c := createWithLostMember(t, 2)
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 1)
	c.RequireEqual("the number of late headers", len(refereetest.ListSent[*message.LateHeader](c)), 0)
}

func TestSessionThatLosesAMemberWithinTheFaultLimitKeepsItsDraw(t *testing.T) {
	c := createWithLostMember(t, 1)
	c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}
