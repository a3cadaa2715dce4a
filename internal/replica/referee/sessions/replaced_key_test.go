package sessions_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestNextLeaderAbortsSessionsFromBeforeAKeyReplacement(t *testing.T) {
	c := startCluster(t)
	oldLeader := c.Leader.GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) { // The session stays open, and the old leader's abort is lost.
		replicated, isReplication := m.Content.(*message.Replication)
		m.IsDropped = refereetest.HasType[*message.DealResponse](m) ||
			isReplication && m.From == oldLeader && bytes.Contains(replicated.Payload, []byte("key was replaced"))
	}
	c.StartCreate(c.Leader, "vault")
	c.Loop.Advance(100 * time.Millisecond)
	node := c.Genesis.Referees[protocol.FindParty(c.Genesis.Referees, oldLeader)]
	node.Key = ledgertest.NewParty("replacement").Key
	c.RequireSuccess(c.SubmitAction(ledgertest.NewVRFKeyChange(c.Leader.GetView().GetAuthority(), "vrf", node)))
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.DealResponse](m) || m.From == oldLeader
	}
	c.WaitUntil("the session is aborted", 2*time.Second, func() bool {
		return c.Followers[0].GetView().Counters.AbortedSessions == 1
	})
}
