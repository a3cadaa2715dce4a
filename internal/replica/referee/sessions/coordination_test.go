package sessions_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestStalledCoordinatorsAreReplacedThenBypassed(t *testing.T) {
	for stalledCount := 1; stalledCount <= 2; stalledCount++ {
		t.Run(fmt.Sprint(stalledCount), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = protocol.ContainsParty(c.Genesis.Coordinators[:stalledCount], m.From)
			}
			_, disputedCount := offerLoad(c, 1, 0)
			c.RequireEqual("the number of disputed keys", disputedCount, stalledCount-1)
			c.RequireEqual("the number of stalls", c.GetMetric(c.Leader, "referee_coordinator_stalls_total"), stalledCount)
		})
	}
}

// A member can find an invalid share in the dealings that a runner serves, although it has endorsed their sum.
func TestCertificateDoesNotOvertakeAComplaintWithinItsWindow(t *testing.T) {
	for name, reportDelay := range map[string]time.Duration{
		"report first": refereetest.NetworkDelay / 2, "certificate first": 3 * refereetest.NetworkDelay / 2,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.Sent = nil
			c.Intercept = func(m *refereetest.Message) {
				switch content := m.Content.(type) {
				case *message.CertificateSubmission:
					report := &message.DelayReport{SessionID: content.SessionID}
					for _, response := range refereetest.ListSent[*message.DealResponse](c) {
						report.Dealings = append(report.Dealings, response.Dealing)
					}
					c.SendMessage(m.From, m.To, report)
				case *message.DelayReport:
					m.Delay = reportDelay
				case *message.KeyVerification, *message.AcknowledgementSubmission:
					m.Delay = 20 * time.Millisecond
				}
			}
			_, disputedCount := offerLoad(c, 1, 0)
			if isServed := len(refereetest.ListSent[*message.DisputeUpdate](c)) > 0; isServed != (disputedCount == 1) {
				t.Fatalf("a runner served dealings: %t, and %d keys are disputed", isServed, disputedCount)
			}
		})
	}
}

// If the coordinator still proposed, it could show a member another header after that member's acknowledgement.
func TestDisputeEndsTheUnanimousAttempt(t *testing.T) {
	c := startCluster(t)
	c.Sent, c.Intercept = nil, delayAnswers(c, answerDelays{dealing: 30 * time.Millisecond})
	offerLoad(c, 1, 0)
	c.RequireEqual("the number of proposals", len(refereetest.ListSent[*message.JointProposal](c)), 0)
}

func TestQueuedDisputeWithAnOfflineMemberIsRedrawn(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 8, CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{MaxDisputes: 1}})
	absent := c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == absent
		if refereetest.HasType[*message.AcknowledgementSubmission](m) {
			m.Delay = 500 * time.Millisecond
		}
	}
	_, disputedCount := offerLoad(c, 16, 0)
	abortedCount := c.GetMetric(c.Leader, "referee_sessions_aborted_total")
	draws := slices.DeleteFunc(refereetest.ListSent[*message.Assignment](c), func(a *message.Assignment) bool {
		return protocol.FindIndex(a.Signed.Descriptor.Members, absent) == 0
	})
	if disputedCount != protocol.RefereeCount || disputedCount+abortedCount != len(draws) {
		t.Fatalf("of %d sessions with the absent member, %d were disputed and %d aborted; expected one dispute per replica, "+
			"and the others aborted", len(draws), disputedCount, abortedCount)
	}
}
