package offline

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestSharesAreRecoveredFromAnExport(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	f.IssueKey("reshared", group.Secp256k1)
	reshare := f.OpenSession("reshared", group.Secp256k1)
	reshared := reshare.IssueUnanimous()
	f.CommitIssue(reshare, reshared, nil)
	dispute := f.OpenSession("poisoned", group.Ed25519)
	dispute.Dealings[1] = dispute.CorruptShares(2, 0b0001, 1)
	poisoned, data := dispute.IssueDisputed(0b1110, 0b0001)
	f.CommitCommand(ledgertest.NewIssueCommand(dispute, poisoned, data))
	victim := f.GetOperator(dispute.GetMember(1))
	keys := &identity.KeyFile{SigningKey: victim.SigningKey,
		Epochs: []identity.EpochSecret{{Epoch: 1, Secret: victim.Secret}}}

	recoverShares := func(file string, publicKeys ...[]byte) (shares []control.Share, failures []error, err error) {
		err = RecoverShares(t.Context(), Options{Genesis: f.Genesis, Keys: keys, Export: strings.NewReader(file),
			Scratch: kvtest.NewMemory(), PublicKeys: publicKeys,
			OnShare:   func(share control.Share) error { shares = append(shares, share); return nil },
			OnFailure: func(_ []byte, cause error) { failures = append(failures, cause) }})
		return shares, failures, err
	}
	var entries, complete strings.Builder
	checkpoint := ledgertest.CertifyView(f.GetView(), record.CertificationQuorum).GetSigned()
	protocoltest.Require(0, errors.Join(export.WriteLedger(&entries, f.GetView(), checkpoint),
		export.WriteLedgerWithRecoveryData(&complete, f.GetView(), checkpoint)))

	shares, failures, err := recoverShares(complete.String())
	if err != nil || len(failures) > 0 || len(shares) != 2 {
		t.Fatalf("recovered %v with failures %v and error %v, expected 2 shares", shares, failures, err)
	}
	for index, session := range []*protocoltest.Session{reshare, dispute} {
		commitments := protocoltest.Require(session.DecodeCommitments(&[]*protocol.KeyRecord{reshared,
			poisoned}[index].Transcript))
		if !commitments.VerifyShare(session.Group, shares[index].Index,
			protocoltest.Require(session.Group.DecodeScalar(shares[index].Share))) {
			t.Fatalf("%v does not match its commitments", shares[index])
		}
	}
	shares, failures, err = recoverShares(entries.String(), []byte("unknown"), poisoned.PublicKey)
	if err != nil || len(shares) > 0 || len(failures) != 2 || !errors.Is(failures[0], ledger.ErrNotFound) ||
		!errors.Is(failures[1], protocol.ErrShareNeedsRecoveryData) {
		t.Fatalf("recovered %v with failures %v and error %v, expected 2 failures", shares, failures, err)
	}
	if shares, failures, err = recoverShares(entries.String(), reshared.PublicKey[1:]); err != nil || len(shares) != 1 {
		t.Fatalf("recovered %v with failures %v and error %v by x coordinate, expected 1 share", shares, failures, err)
	}
	var forged strings.Builder
	checkpoint.Approvals[0].Signature[0]++
	protocoltest.Require(0, export.WriteLedger(&forged, f.GetView(), checkpoint))
	for name, file := range map[string]string{
		"invalid signature":   forged.String(),
		"truncated":           entries.String()[:entries.Len()/2],
		"another root":        strings.Replace(entries.String(), checkpoint.Root.String(), protocol.Digest{}.String(), 1),
		"other recovery data": entries.String() + fmt.Sprintf(`{"index":%d,"recovery":"00"}`, f.GetView().Size-1),
	} {
		if _, _, err := recoverShares(file); err == nil {
			t.Errorf("%s: the export is accepted", name)
		}
	}
}
