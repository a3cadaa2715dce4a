package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The forged dispute has the ID of a later session and a larger committee, and times out after 4 s.
func TestFormerLeadersForgedDisputeAbortsNoSession(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	forged := protocoltest.NewCluster(7, 7, 5).NewSession(group.Ed25519).Signed
	vaultHash := protocoltest.Require(c.Leader.GetView().ComputeVaultHash(c.GetOwner("vault")))
	forged.Descriptor.SessionID = protocol.DeriveSessionID(vaultHash, 0, 0)
	for _, follower := range c.Followers {
		c.SendMessage(c.Leader.GetIdentityKey(), follower.GetIdentityKey(), &message.Assignment{Signed: forged})
	}
	createTime := c.Loop.Now() + 3900*time.Millisecond
	c.Loop.Advance(10 * time.Millisecond)
	c.RestartReplica(c.Leader)
	c.WaitForLeader()
	c.Loop.Advance(createTime - c.Loop.Now())
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.Assignment](m) {
			m.Delay = 200 * time.Millisecond
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.RequireEqual("the number of aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)
}
