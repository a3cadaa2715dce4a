package ledger_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newEnrolledFixture(t *testing.T) *spendingFixture {
	f := newSpendingFixture(t, protocol.Version3)
	f.CommitBody(f.newEnroll("identity", "credential", ""))
	f.createVault()
	return f
}

func (f *spendingFixture) newCertificateApproval(identity string) *record.Enroll {
	return f.newEnroll(identity, "credential", "credential")
}

func TestApprovedCertificateSuspendsNothing(t *testing.T) {
	f := newEnrolledFixture(t)
	previous := "identity"
	for _, next := range []string{"second", "third"} {
		f.CommitBody(f.newCertificateApproval(next))
		f.CommitBody(f.newRequestBy("credential"))
		f.replaceIdentity(previous, next)
		f.CommitBody(f.newRequestBy("credential"))
		f.requireRejected(f.newRequestBy(next), "is not the current spending key")
		previous = next
	}
	f.commitDelayed(f.newEnroll("third", "foreign", ""))
}

func TestCertificateApprovalCoversOnlyItsLatestKey(t *testing.T) {
	for _, added := range []string{"withdrawn", "unapproved"} {
		f := newEnrolledFixture(t)
		f.CommitBody(f.newCertificateApproval("withdrawn"))
		f.CommitBody(f.newCertificateApproval("second"))
		f.addIdentity(added)
		f.requireRejected(f.newRequestBy("credential"), "has a new certificate")
		f.requireRejected(f.newCertificateApproval("third"), "has a new certificate")
		f.commitDelayed(f.newEnroll("identity", "credential", "credential"))
	}
}

func TestCertificateApprovalNeedsBothKeysAndKeepsTheCredential(t *testing.T) {
	f := newEnrolledFixture(t)
	forged := f.newCertificateApproval("second")
	forged.Identity.Value = forged.Credential.Value
	f.requireRejected(forged, "signature")
	f.requireRejected(f.newEnroll("second", "foreign", "foreign"), "is not the current spending key")
	f.requireRejected(f.newEnroll("second", "foreign", "credential"), "is not the identity key")
	f.requireRejected(f.newEnroll("second", "credential", ""), "is not the identity key")
	delayed := f.newCertificateApproval("second")
	delayed.IsDelayed = true
	f.requireRejected(delayed, "is not the identity key")
	f.requireRejected(f.newCertificateApproval("other"), "belongs to another tenant")
	f.requireRejected(f.newCertificateApproval("credential"), "differ from the spending key")
	credential := deriveSigner("credential")
	f.requireRejected(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant,
		protocoltest.Require(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), credential, credential), "must be Ed25519")
}
