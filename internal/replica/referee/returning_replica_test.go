package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Its workers are ready and have no tasks, so it would otherwise be the first choice for each.
func TestReplicaGetsNoTaskWhileItRejoins(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	workers := c.AddWorkersAtHighRate()
	key := c.Followers[0].GetIdentityKey()
	peer, _ := c.Leader.FindPeer(key)
	var tasks []message.Message
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.To == key && refereetest.HasType[*message.Replication](m)
		switch m.Content.(type) {
		case *message.Assignment, *message.SegmentAssignment, *message.KeyVerificationRequest:
			if m.To == key || m.To == workers[peer.Index] {
				tasks = append(tasks, m.Content)
			}
		}
	}
	c.RestartReplica(c.Followers[0])
	c.Leader.HandleDisconnect(key)
	c.Leader.HandleConnect(key)
	c.Loop.Advance(3 * time.Second)
	c.CreateKeys(c.Leader, 20)
	c.RequireEqual("tasks for the rejoining replica", len(tasks), 0)

	observe := c.Intercept
	c.Intercept = func(m *refereetest.Message) {
		observe(m)
		m.IsDropped = false
	}
	c.Loop.Advance(2 * time.Second)
	c.CreateKeys(c.Leader, 20)
	if len(tasks) == 0 {
		t.Error("the replica got no task after its rejoin")
	}
}
