package refereetest

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// forkedCluster has two certified branches. Each has two honest replicas and one process of the compromised one.
type forkedCluster struct {
	enrolledCluster
	// compromised, chosen and abandoned are replica indices.
	compromised       int
	chosen, abandoned []int
	second            *referee.Node
}

func (f *forkedCluster) isAbandoned(key signature.PublicKey) bool {
	return slices.Contains(f.abandoned, protocol.FindParty(f.Genesis.Referees, key))
}

// splitHandler routes the messages for the compromised replica to its two processes.
type splitHandler struct {
	message.Handler
	cluster *forkedCluster
}

func (h splitHandler) HandleMessage(from signature.PublicKey, received message.Message) {
	if h.cluster.isAbandoned(from) {
		h.cluster.second.HandleMessage(from, received)
	} else {
		h.Handler.HandleMessage(from, received)
	}
}

// branchSender sends one process's messages to the replicas of its own branch only.
type branchSender struct{ cluster *forkedCluster }

func (s branchSender) Send(to signature.PublicKey, content message.Message) {
	if f := s.cluster; f.isAbandoned(to) {
		decoded := protocoltest.Require(message.Decode(message.Append(nil, content)))
		f.Loop.Schedule(NetworkDelay, func() {
			if handler := f.handlers[to]; handler != nil {
				handler.HandleMessage(f.Genesis.Referees[f.compromised].Key, decoded)
			}
		})
	}
}

func startForkedCluster(t *testing.T) *forkedCluster { return forkCluster(startEnrolledCluster(t)) }

func forkCluster(c enrolledCluster) *forkedCluster {
	f := &forkedCluster{enrolledCluster: c, compromised: slices.Index(c.Replicas, c.Leader)}
	for _, follower := range c.Followers {
		f.chosen = append(f.chosen, slices.Index(c.Replicas, follower))
	}
	f.chosen, f.abandoned = f.chosen[:2], f.chosen[2:]
	c.Intercept = func(m *Message) {
		referees := c.Genesis.Referees
		m.IsDropped = protocol.ContainsParty(referees, m.From) && protocol.ContainsParty(referees, m.To) &&
			f.isAbandoned(m.From) != f.isAbandoned(m.To) && m.To != referees[f.compromised].Key
	}
	party, storage := c.Genesis.Referees[f.compromised], c.storages[f.compromised]
	f.second = protocoltest.Require(referee.NewNode(referee.Options{Name: party.Name, Genesis: c.Genesis,
		Keys: c.KeyFiles[party.Name], Loop: &c.Loop, Sender: branchSender{f}, Random: protocoltest.NewRandom("second"),
		Storage: replication.Storage{Log: storage.Log.(*kvtest.Memory).Clone(),
			State: storage.State.(*kvtest.Memory).Clone()},
		WallClock: c.ReadWallClock, Logger: slog.New(slog.DiscardHandler), OnFailure: c.RequireSuccess}))
	c.handlers[party.Key] = splitHandler{c.Leader, f}
	c.RequireSuccess(f.second.Start())
	c.RequireSuccess(f.second.GetReplica().Recover(replication.Recovery{Intact: []replication.ReplicaID{
		replication.ReplicaID(f.compromised + 1), replication.ReplicaID(f.abandoned[0] + 1),
		replication.ReplicaID(f.abandoned[1] + 1)}}))
	c.RequireSuccess(c.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty("chosen")}))
	c.Loop.Advance(5 * time.Second)
	for _, n := range []*referee.Node{f.second, c.Replicas[f.abandoned[0]], c.Replicas[f.abandoned[1]]} {
		n.SubmitAdminAction(ledgertest.SignCurrentAction(c.Genesis.GetAuthority(),
			&record.AddAuditor{Party: ledgertest.NewParty("abandoned")}), func(uint64, error) {})
	}
	c.WaitUntil("every operator stops at the fork", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(c.Operators, func(n *operator.Node) bool { return len(n.GetStatus().Forks) == 0 })
	})
	return f
}

// continueChosenBranch follows "Forks" in docs/security.md. The compromised replica's key, which only a committed
// record can replace, runs on storage.
func (f *forkedCluster) continueChosenBranch(storage replication.Storage) {
	f.second.Stop()
	stopped := append([]int{f.compromised}, f.abandoned...)
	for _, index := range stopped {
		f.stopReplica(index)
	}
	f.Intercept = nil
	f.Loop.Advance(time.Minute)
	checkpoint := f.Replicas[f.chosen[0]].GetView().ComputeCheckpoint()
	for _, index := range f.abandoned {
		f.startReplicaOn(index, newEmptyStorage())
	}
	f.Loop.Advance(time.Minute)
	f.startReplicaOn(f.compromised, storage)
	f.Loop.Advance(time.Minute)
	f.AuthorizeRecovery(checkpoint)
	f.Loop.Advance(time.Minute)
	f.WaitForLeader()
	f.RequireSuccess(f.SubmitAction(&record.ChooseBranch{Size: checkpoint.Size, Root: checkpoint.Root}))
	f.Loop.Advance(3 * time.Minute)
	f.AcceptLossAsTenant()
}

func TestForkProcedureRestoresService(t *testing.T) {
	f := startForkedCluster(t)
	f.continueChosenBranch(newEmptyStorage())
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "later"), 10*time.Second))
	f.RequireSuccess(f.requestSignature(protocoltest.NewKey("enrolled").GetSigner()))
}

func TestForkProcedureTakesNoTableFromTheCompromisedReplica(t *testing.T) {
	f := startForkedCluster(t)
	f.continueChosenBranch(f.forgeStorage(f.compromised, replication.EntryID{Term: 1000, Index: 1000}))
	f.requireOnlyTheEnrolledKeySigns(f.compromised)
}

func TestStatusNamesTheOperatorsThatStoppedAtAFork(t *testing.T) {
	f := startForkedCluster(t)
	findProblem := func() *status.Problem {
		for _, problem := range f.Leader.GetStatus().Problems {
			if strings.Contains(problem.Description, "stopped at a fork of the ledger: operator-") {
				return &problem
			}
		}
		return nil
	}
	f.Loop.Advance(2 * message.ForkNoticeInterval)
	if problem := findProblem(); problem == nil || problem.Severity != status.Blocking {
		t.Fatalf("the problems are %+v, expected a blocking fork", f.Leader.GetStatus().Problems)
	}
	f.continueChosenBranch(newEmptyStorage())
	if problem := findProblem(); problem != nil {
		t.Fatalf("the problem remains after the choice: %+v", problem)
	}
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "later"), 10*time.Second))
}
