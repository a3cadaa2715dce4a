package referee_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestFollowerThatAnnouncesATermTakesNoHeartbeats(t *testing.T) {
	for _, termOffset := range []uint64{0, 1 << 60} {
		t.Run(fmt.Sprint("term offset ", termOffset), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			liar, term := c.Followers[0].GetIdentityKey(), c.Leader.GetLeadership().Term+termOffset
			var receivers []signature.PublicKey
			for _, coordinator := range c.Genesis.Coordinators {
				receivers = append(receivers, coordinator.Key)
			}
			for _, operator := range c.Genesis.Operators {
				receivers = append(receivers, operator.SigningKey)
			}
			for step := range 600 {
				c.Loop.Schedule(time.Duration(step)*100*time.Millisecond, func() {
					for _, receiver := range receivers {
						c.SendMessage(liar, receiver, &message.LeaderAnnouncement{Term: term})
					}
				})
			}
			hasSentHeartbeat := func(from, to signature.PublicKey) bool {
				return slices.ContainsFunc(c.Sent, func(m *refereetest.Message) bool {
					return m.From == from && m.To == to && refereetest.HasType[*message.Heartbeat](m)
				})
			}
			requireLeaderIsFollowed := func() {
				c.Sent = nil
				c.Loop.Advance(message.AnnouncementInterval + message.HeartbeatInterval)
				for index, receiver := range receivers {
					if hasSentHeartbeat(receiver, liar) || !hasSentHeartbeat(receiver, c.Leader.GetIdentityKey()) {
						t.Fatalf("node %d sends heartbeats to the liar, or none to the leader", index)
					}
				}
				c.CreateKeys(c.Leader, 1)
			}
			c.Sent = nil
			c.Loop.Advance(5 * time.Second)
			if !hasSentHeartbeat(receivers[0], liar) {
				t.Fatal("the false announcement had no effect")
			}
			requireLeaderIsFollowed()

			// The nodes hold reports that name the first leader, which stays connected.
			successor := c.Followers[1]
			peer, _ := c.Leader.FindPeer(successor.GetIdentityKey())
			_, err := c.Leader.GetReplica().TransferLeadership(replication.ReplicaID(peer.Index + 1))
			c.RequireSuccess(err)
			c.WaitUntil("the successor leads", time.Second, successor.IsLeading)
			c.WaitForLeader()
			c.Loop.Advance(200 * time.Millisecond)
			requireLeaderIsFollowed()
		})
	}
}
