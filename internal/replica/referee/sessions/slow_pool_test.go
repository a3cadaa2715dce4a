package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// One member is silent, and the others suddenly need nearly 2 s or 3 s for each answer.
func TestPoolThatBecomesSlowAbortsNoDispute(t *testing.T) {
	for _, delay := range []time.Duration{1900 * time.Millisecond, 2900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t)
			dropAnswers := delayAnswers(c, silent)
			c.Intercept = func(m *refereetest.Message) {
				dropAnswers(m)
				switch m.Content.(type) {
				case *message.DealResponse, *message.Endorsement, *message.AcknowledgementSubmission,
					*message.JustificationSubmission, *message.TranscriptReceipt:
					m.Delay += delay
				}
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
			c.RequireEqual("the number of disputed keys", int(c.Leader.GetView().Counters.DisputedSessions), 1)
			c.RequireEqual("the number of aborts", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
		})
	}
}
