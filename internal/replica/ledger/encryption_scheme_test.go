package ledger_test

import (
	"reflect"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// commitInvalidShare issues a 3-of-4 key whose absent member 4 has an invalid ordinary share.
func (f fixture) commitInvalidShare(session *protocoltest.Session) {
	session.Dealings[0] = session.CorruptShares(1, 0b1000, 5)
	keyRecord, recoveryData := session.IssueDisputed(0b0111, 0b1000)
	f.CommitCommand(ledgertest.NewIssueCommand(session, keyRecord, recoveryData))
}

// recoverShares derives every share from the ledger's outcome. RecoverShare checks each against the commitments.
func (f fixture) recoverShares(t *testing.T, session *protocoltest.Session) (shares []group.Scalar) {
	t.Helper()
	outcome := protocoltest.Require(f.GetView().GetOutcome(session.OpenIndex))
	requireEqual(t, "context", outcome.Descriptor.ComputeContext(), session.Context)
	for _, receiver := range session.Receivers {
		shares = append(shares, protocoltest.Require(receiver.RecoverShare(t.Context(), outcome.Record,
			outcome.RecoveryData)))
	}
	return shares
}

func TestSecp256k1KeyOfVersion2IsRecoveredAndResharedAtVersion3(t *testing.T) {
	f := newFixtureAtVersion(protocol.VersionJointCheck)
	key := f.OpenSession("vault", group.Secp256k1)
	f.commitInvalidShare(key)
	f.CommitBody(f.SignAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	shares := f.recoverShares(t, key)

	opened := f.CommitCommand(f.NewOpenCommand("vault", group.Secp256k1)).Session
	reshare := f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(opened)), shares)
	requireEqual(t, "encryption key sizes",
		[2]int{len(key.Members[0].EncryptionKey), len(reshare.Members[0].EncryptionKey)}, [2]int{33, 32})
	if !reflect.DeepEqual(reshare.Previous.Members, key.Members) {
		t.Error("the dealers of the reshare differ from the members of the previous descriptor")
	}
	f.commitInvalidShare(reshare)
	f.recoverShares(t, reshare)
}
