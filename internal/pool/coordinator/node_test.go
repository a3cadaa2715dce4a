package coordinator

import (
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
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

// The coordinator dials three lost machines and two recovered replicas. Each group has a leader.
func TestLostMachinesDoNotDisplaceTheRecoveredLeader(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: 4}))
	index := f.CommitBody(f.SignAction(&record.RecoverReferee{RestartTerm: 1000})).Index
	recovery := protocoltest.Require(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum).ProveEntry(index))
	requests := new(requestCounter)
	node := NewNode(Options{Genesis: f.Genesis, Loop: new(eventloop.Virtual), Sender: requests,
		Logger: slog.New(slog.DiscardHandler)})
	lost, recovered := f.Genesis.Referees[:3], f.Genesis.Referees[3:]
	for _, replica := range lost {
		node.HandleConnect(replica.Key)
		node.HandleMessage(replica.Key, &message.CertifiedAction{CertifiedEntry: *recovery})
		node.HandleConnect(replica.Key) // The same key now answers from the lost machine.
	}
	node.HandleMessage(lost[0].Key, &message.LeaderAnnouncement{Term: 5})
	for _, replica := range recovered {
		node.HandleConnect(replica.Key)
		node.HandleMessage(replica.Key, &message.CertifiedAction{CertifiedEntry: *recovery})
	}
	for range 2 {
		node.HandleMessage(recovered[0].Key, &message.LeaderAnnouncement{Term: 1001})
		node.HandleMessage(lost[0].Key, &message.LeaderAnnouncement{Term: 5})
		node.HandleMessage(recovered[1].Key, &message.LeaderReport{Leader: recovered[0].Key})
		for _, replica := range lost {
			node.HandleMessage(replica.Key, &message.LeaderReport{Leader: lost[0].Key})
		}
		if !node.link.IsLeader(recovered[0].Key) {
			t.Fatal("the coordinator sends its heartbeats to a lost machine")
		}
	}
	assignment := &message.Assignment{Signed: protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519).Signed}
	for from, expectedCount := range map[protocol.Party]int{lost[0]: 0, recovered[0]: 4, recovered[1]: 4} {
		requests.count = 0
		node.HandleMessage(from.Key, assignment)
		if requests.count != expectedCount {
			t.Errorf("the assignment of %s caused %d requests, expected %d", from.Name, requests.count, expectedCount)
		}
	}
}
