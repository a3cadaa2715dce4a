package verify_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
	"github.com/fuller-keyforge/keyforge/verify"
)

func TestExportsWithSignedPadsVerify(t *testing.T) {
	cluster := ledgertest.NewCluster(10, 4, 3)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	f := ledgertest.NewFixture(cluster, kvtest.NewMemory())
	var session *protocoltest.Session
	for _, padDealers := range []protocol.IndexSet{0b0111, 0b0001} {
		session = f.OpenSession("vault", group.Secp256k1)
		keyRecord, recoveryData := session.IssueWithPads(0b0111, 0b1000, padDealers)
		f.CommitIssue(session, keyRecord, recoveryData)
	}
	invalid := &protocol.InvalidPadError{Recipient: 4, Pad: session.NewInvalidPad(1, 4, session.NewPad(2, 4).Commitment)}
	f.CommitBody(&record.Convict{Evidence: *session.Dealers[0].CreatePadEvidence(&session.Dealings[0].Header,
		session.GetPadNonce(), invalid, nil)})

	checker := protocoltest.Require(verify.NewChecker(protocoltest.EncodeGenesis(f.Genesis)))
	requireText(t, protocoltest.Require(checker.VerifyKey(bytes.NewReader(exportKey(f, "vault")))).String(),
		"3 previous holders reshared the key after a dispute")
	report := protocoltest.Require(checker.VerifyLedger(t.Context(), bytes.NewReader(exportLedger(f)), t.TempDir()))
	requireText(t, report.String(), "Keys: 1. Reshares: 1. Verdicts: 1.", "invalid-pad",
		f.Genesis.Operators[session.GetMember(4).Operator].Name+" signed for "+
			f.Genesis.Operators[session.GetDealer(1).Operator].Name+" a commitment")
}
