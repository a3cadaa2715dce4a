package certification_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestOperatorThatRunsTwiceGetsTheActionsOncePerStream(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.RestoreBackup(c.TakeBackup())
	c.AcceptLoss()
	c.Loop.Advance(3 * time.Second)
	operator, replica, actionCount := c.Genesis.Operators[0].SigningKey, c.Followers[0].GetIdentityKey(), 0
	c.Intercept = func(m *refereetest.Message) {
		if m.From == replica && m.To == operator && refereetest.HasType[*message.CertifiedAction](m) {
			actionCount++
		}
	}
	for poll := range uint64(10) {
		c.SendMessage(operator, replica,
			&message.CertifiedOutcomeRequest{OutcomeRequest: message.OutcomeRequest{StreamID: 1 + 2*(poll%2)}})
		c.Loop.Advance(10 * time.Millisecond)
	}
	c.RequireEqual("the number of actions", actionCount, 2)
}
