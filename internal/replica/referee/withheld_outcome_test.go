package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The replica that serves the victim's stream withholds its outcomes, and denies that the keys exist. As the leader,
// it can also keep the other replicas from answering. A lost operator would lose all of its seats.
func TestWithheldOutcomesFailNoPossessionCheck(t *testing.T) {
	for _, othersAnswer := range []bool{true, false} {
		t.Run(fmt.Sprint("othersAnswer=", othersAnswer), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{Settings: machine.Settings{SampleInterval: time.Second}})
			var victim, liar signature.PublicKey
			for _, m := range c.Sent {
				if request, isRequest := m.Content.(*message.CertifiedOutcomeRequest); isRequest && request.Audit == nil &&
					m.To != c.Leader.GetIdentityKey() {
					victim, liar = m.From, m.To
				}
			}
			c.Intercept = func(m *refereetest.Message) {
				switch content := m.Content.(type) {
				case *message.CertifiedOutcomeBatch:
					m.IsDropped = m.To == victim
				case *message.CertifiedOutcomeResponse:
					m.IsDropped = m.From != liar && !othersAnswer
					if m.From == liar {
						content.Claims = nil
					}
				}
			}
			c.CreateKeys(c.Leader, 3)
			c.Loop.Advance(time.Minute)
			if c.GetMetric(c.Leader, "referee_possession_checks_total") == 0 {
				t.Fatal("no key was checked")
			}
			c.RequireEqual("the number of failures", c.GetMetric(c.Leader, "referee_possession_failures_total"), 0)
		})
	}
}
