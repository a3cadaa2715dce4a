package coordinator

import (
	"log/slog"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

type discardingSender struct{}

func (discardingSender) Send(signature.PublicKey, message.Message) {}

// The coordinator dials three lost machines and two recovered replicas. Each group has a leader.
func TestLostMachinesDoNotDisplaceTheRecoveredLeader(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: 4}))
	index := f.CommitBody(f.SignAction(&record.RecoverReferee{RestartTerm: 1000})).Index
	recovery := protocoltest.Require(ledgertest.CertifyView(f.GetView(), record.CertificationQuorum).ProveEntry(index))
	node := NewNode(Options{Genesis: f.Genesis, Loop: new(eventloop.Virtual), Sender: discardingSender{},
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
}
