package refereetest

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// Two followers stay connected without answering. A third refuses the draws, and its report alone aborts none.
func TestSessionsEndThatOneOfTwoAnsweringFollowersRefuses(t *testing.T) {
	c := StartCluster(t, Options{OperatorCount: 5})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	for _, stopped := range c.Followers[2:] {
		stopped.Stop()
	}
	var answered signature.PublicKey
	c.Intercept = func(m *Message) { m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey && m.To != answered }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].IsUnavailable()
	})
	answered = c.Followers[0].GetIdentityKey()
	c.Loop.Advance(5 * time.Second)
	c.CreateKeys(c.Leader, 1)
	reshare := c.StartReshare(c.Leader, "vault", 0)
	c.Loop.Advance(2 * time.Second)
	if reshare.IsFinished {
		t.Fatalf("the reshare ended with error %v, expected it to lack an approval", reshare.Err)
	}
	c.Intercept = nil
	c.RequireSuccess(c.WaitForCall(reshare, 20*time.Second))
}
