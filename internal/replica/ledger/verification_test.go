package ledger_test

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestIssueNeedsTwoReplicasSignaturesFromVersion3(t *testing.T) {
	cluster := ledgertest.NewCluster(4, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version3
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	s, other := f.OpenSession("vault", group.Ed25519), f.OpenSession("other", group.Ed25519)
	key := s.IssueUnanimous()
	for name, change := range map[string]func(*record.Issue){
		"no signature":       func(i *record.Issue) { i.Verifications = nil },
		"one signature":      func(i *record.Issue) { i.Verifications = i.Verifications[:1] },
		"one signer twice":   func(i *record.Issue) { i.Verifications[1] = i.Verifications[0] },
		"another signer":     func(i *record.Issue) { i.Verifications[0].Signer = 0 },
		"another public key": func(i *record.Issue) { i.Key.PublicKey = other.IssueUnanimous().PublicKey },
		"another session":    func(i *record.Issue) { i.SessionID = other.SessionID },
	} {
		command := ledgertest.NewIssueCommand(s, key, nil)
		change(command.Body.(*record.Issue))
		replayed := protocoltest.Require(f.Replay(f.Store.NewBatch(), command.Record, nil))
		for _, rejection := range []error{replayed.Rejection, f.SubmitCommand(command).Rejection} {
			if !errors.Is(rejection, state.ErrInvalid) {
				t.Fatalf("with %s, the rejection is %v, expected ErrInvalid", name, rejection)
			}
		}
	}
	f.CommitIssue(s, key, nil)

	open := f.NewOpenCommand("third", group.Ed25519)
	open.Body.(*record.Open).DrawProof = f.VRFKey.ProveVRF([]byte("a chosen input"))
	if rejection := f.SubmitCommand(open).Rejection; !errors.Is(rejection, state.ErrInvalid) {
		t.Fatalf("the rejection of a chosen draw proof is %v, expected ErrInvalid", rejection)
	}
}

// A build that knows only version 2 cannot decode such a record.
func TestIssueWithSignaturesIsRejectedBeforeVersion3(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	s := f.OpenSession("vault", group.Ed25519)
	command := ledgertest.NewIssueCommand(s, s.IssueUnanimous(), nil)
	command.Body.(*record.Issue).Verifications = make([]protocol.Approval, 2)
	if rejection := f.SubmitCommand(command).Rejection; !errors.Is(rejection, state.ErrInvalid) {
		t.Fatalf("the rejection is %v, expected ErrInvalid", rejection)
	}
}
