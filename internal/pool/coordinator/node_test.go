package coordinator

import (
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

type requestCounter struct{ count int }

func (c *requestCounter) Send(_ signature.PublicKey, sent message.Message) {
	if _, isRequest := sent.(*message.DealRequest); isRequest {
		c.count++
	}
}

func TestOnlyAssignmentsOfAFollowerAreMetered(t *testing.T) {
	cluster, requests := protocoltest.NewCluster(4, 4, 3), new(requestCounter)
	node := NewNode(Options{Genesis: cluster.Genesis, Loop: new(eventloop.Virtual), Sender: requests,
		Logger: slog.New(slog.DiscardHandler)})
	leader, follower := cluster.Genesis.Referees[0].Key, cluster.Genesis.Referees[1].Key
	node.HandleConnect(leader)
	node.HandleMessage(leader, &message.LeaderAnnouncement{Term: 1})
	assignment := &message.Assignment{Signed: cluster.NewSession(group.Ed25519).Signed}
	for from, expectedCount := range map[signature.PublicKey]int{leader: 300, follower: 100} {
		requests.count = 0
		for range 300 {
			node.HandleMessage(from, assignment)
		}
		if requests.count != 4*expectedCount {
			t.Errorf("the coordinator sent %d requests, expected %d", requests.count, 4*expectedCount)
		}
	}
}
