package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestReshareNeedsTheDrawProofOfTheVRFKey(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version3})
	f.IssueKey("vault", group.Ed25519)
	command := f.NewOpenCommand("vault", group.Ed25519)
	command.Body.(*record.Open).ProveDraw(f.Genesis.ClusterID, protocoltest.NewKey("chosen"))
	f.requireCommandRejection(t, command, state.ErrInvalid)
}

func TestOpeningCannotSkipAGeneration(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.IssueKey("vault", group.Ed25519)
	command := f.NewOpenCommand("vault", group.Ed25519)
	open := command.Body.(*record.Open)
	open.Generation++
	open.ProveDraw(f.Genesis.ClusterID, f.VRFKey)
	f.requireCommandRejection(t, command, state.ErrStale)
}

func TestEvidenceFromAnotherClusterEjectsNobody(t *testing.T) {
	f, other := newFixture(4, 4, 3), ledgertest.NewCluster(4, 4, 3)
	other.Genesis.ClusterID[0]++
	for _, operator := range other.Operators {
		operator.Keyring = protocol.NewKeyring(other.Genesis.ClusterID, operator.SigningKey, 1, operator.Secret)
		operator.Credential.EpochKeys = operator.Keyring.GetEpochKeys()
	}
	f.requireRejection(t, ledgertest.NewEquivocation(other.NewSession(group.Ed25519), 1), state.ErrInvalid)
	f.CommitBody(ledgertest.NewEquivocation(f.NewSession(group.Ed25519), 1))
}

func TestRecordsNeedAValidTargetAndSignatures(t *testing.T) {
	const unknownID = 99
	f := newFixture(6, 4, 3)
	applied := f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3})
	f.CommitBody(applied)
	applied.Approvals = nil
	f.CommitBody(ledgertest.NewEquivocation(f.NewSession(group.Ed25519), 1))
	f.CommitAction(&record.AddAuditor{Party: ledgertest.NewParty("auditor")})
	f.CommitAction(&record.RevokeAuditor{Name: "auditor"})
	withIdentityKey := protocol.Party{Name: "weak", Key: signature.PublicKey{1}}
	for _, c := range []struct {
		body     record.Body
		expected error
	}{
		{applied, state.ErrInvalid},
		{f.SignAction(&record.AddTenant{Party: withIdentityKey}), state.ErrInvalid},
		{f.SignAction(&record.Retire{Operator: "operator-1"}), state.ErrOperatorRemoved},
		{f.SignAction(&record.RevokeAuditor{Name: "auditor"}), state.ErrAlreadyApplied},
		{&record.CompleteRetirement{Operator: unknownID}, state.ErrUnknownTarget},
		{&record.RetireEpoch{EpochID: record.EpochID{Operator: unknownID}}, state.ErrUnknownTarget},
		{&record.SetAvailability{Transitions: []record.Transition{{Operator: unknownID}}}, state.ErrUnknownTarget},
		{new(record.LateHeader), state.ErrUnknownTarget},
	} {
		f.requireRejection(t, c.body, c.expected)
	}
}
