package client

import (
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// rotateCertificate enrolls f's client, and returns a function that restarts its chain store with a new certificate.
func rotateCertificate(t *testing.T, f *forgeryFixture) (settings *Config, restartStore func()) {
	settings = &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
	f.client.chains = protocoltest.Require(loadChainStore(settings, []byte("old")))
	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	restartStore = func() { f.client.chains = protocoltest.Require(loadChainStore(settings, []byte("new"))) }
	restartStore()
	return settings, restartStore
}

func TestGrantNeedsNoRefereeAfterACertificateRotation(t *testing.T) {
	f := newForgeryFixture(t)
	settings, restartStore := rotateCertificate(t, f)
	f.reportOwnChain().TenantSalt = "malformed" // A request to the referee would fail the call.
	options := GrantOptions{PublicKey: lostPublicKey}
	issued, err := f.client.GrantExport(t.Context(), "vault", ownRecoveryKey, options)
	requireErrorText(t, err, "")
	var grant protocol.Grant
	requireErrorText(t, wire.Decode(issued.Grant, &grant), "")
	if expected := protocol.DerivePinSalt(f.GetView().DeriveTenantSalt(ledgertest.Tenant), "vault"); grant.Opening.Salt !=
		expected || grant.Opening.Chain.Root.Tenant != ledgertest.Tenant {
		t.Fatalf("the opening is %+v, expected that of tenant %s", grant.Opening, ledgertest.Tenant)
	}

	// With two chains of one recovery key, only the referee knows the certificate's tenant.
	requireErrorText(t, protocoltest.Require(loadChainStore(settings, []byte("other"))).saveChain(
		&TrustedChain{Tenant: "other", RecoveryKey: Hex(ledgertest.EncodeKey(ownRecoveryKey))}), "")
	restartStore()
	requireErrorText(t, getError(f.client.GrantExport(t.Context(), "vault", ownRecoveryKey, options)),
		"the credential chain of tenant")
}

func TestSpendingKeyStatusBindsTheChainToANewCertificate(t *testing.T) {
	f := newForgeryFixture(t)
	_, restartStore := rotateCertificate(t, f)
	f.reportOwnChain().RecoveryKey = formatPublicKey(foreignKey) // Only the tenant's name may be believed.
	protocoltest.Require(f.client.GetSpendingKey(t.Context()))
	restartStore()
	if chain := f.client.GetTrustedChain(); chain == nil || chain.RecoveryKey.String() != formatPublicKey(ownRecoveryKey) {
		t.Fatalf("the trusted chain is %+v, expected the enrolled one", chain)
	}
}
