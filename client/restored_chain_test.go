package client

import (
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestOnlyAReconciliationAcceptsALostActivation(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	status.ChainStartIndex = 1
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	status.ActiveKey, status.RecoveryKey, status.ChainStartIndex = "", "", 0
	createUnpinnedKey := func(vaultID string) error {
		f.IssueKey(vaultID, group.Ed25519)
		f.certificates = nil
		f.addResponse(vaultID, 0)
		f.client.pin.latest.Store(new(record.Checkpoint))
		return getError(f.client.GetKey(t.Context(), vaultID))
	}
	requireErrorText(t, createUnpinnedKey("before-reconciliation"), "has no pin")

	f.client.ignoredFile = f.client.pin.file
	requireErrorText(t, createUnpinnedKey("during-reconciliation"), "")
	if f.client.GetTrustedChain().IsPending {
		t.Fatal("the trusted chain is pending before ResetCheckpoint")
	}
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	f.client.ignoredFile = nil
	requireErrorText(t, createUnpinnedKey("after-reset"), "")

	f.reportOwnChain().ChainStartIndex = f.GetView().Size
	requireErrorText(t, createUnpinnedKey("after-activation"), "has no pin")
}

func TestResetAdoptsTheIndexOfAReinstatedActivation(t *testing.T) {
	f := newForgeryFixture(t)
	f.reportOwnChain().ChainStartIndex = 1000
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	f.reportOwnChain().ChainStartIndex = 1
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "has no pin")
}

func TestSupersededChainGrantsNoExport(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	status.PendingKey, status.PendingRecoveryKey = status.GetActiveKey(), status.GetRecoveryKey()
	status.ActiveKey, status.RecoveryKey = "", ""
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	options := GrantOptions{PublicKey: lostPublicKey}
	grantExport := func() error { return getError(f.client.GrantExport(t.Context(), "vault", ownRecoveryKey, options)) }
	status.PendingKey, status.PendingRecoveryKey = "", "" // A recovery may have lost the activation.
	requireErrorText(t, grantExport(), "--unconfirmed-chains")
	options.IncludeUnconfirmedChains = true
	requireErrorText(t, grantExport(), "")
	f.reportOwnChain().RecoveryKey = formatPublicKey(foreignKey)
	requireErrorText(t, grantExport(), "is not the recovery key")
}

func TestReconciliationAllowsTheEnrollmentOfALaterChain(t *testing.T) {
	f := newForgeryFixture(t)
	f.reportOwnChain().ChainStartIndex = 1
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	f.IssueKey("unpinned", group.Ed25519)
	status := f.reportOwnChain()
	status.ActiveKey, status.FirstSpendingKey = formatPublicKey(foreignKey), formatPublicKey(foreignKey)
	status.ChainStartIndex = f.GetView().Size
	enrollLaterKeys := func() error {
		return getError(f.client.EnrollCredentials(t.Context(),
			Enrollment{SpendingKey: NewPrivateKey(foreignKey), RecoveryKey: ownRecoveryKey.Public()}))
	}
	requireErrorText(t, enrollLaterKeys(), "which this client enrolled")

	f.client.ignoredFile = f.client.pin.file
	f.client.pin.latest.Store(new(record.Checkpoint))
	f.addResponse("unpinned", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "unpinned")), "")
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	if chain := f.client.GetTrustedChain(); chain.FirstSpendingKey.String() != formatPublicKey(ownSpendingKey) {
		t.Fatalf("ResetCheckpoint has changed link 0 to %+v", chain)
	}
	requireErrorText(t, enrollLaterKeys(), "")
	if chain := f.client.GetTrustedChain(); chain.IsPending || chain.FirstSpendingKey.String() != status.GetActiveKey() {
		t.Errorf("the trusted chain is %+v, expected the later one", chain)
	}
}

func TestReconciliationRefusesThePinOfALaterChainWithARemedy(t *testing.T) {
	f := newForgeryFixture(t)
	f.reportOwnChain()
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, f.client.getIdentity(), foreignKey, nil))
	f.reportOwnChain().FirstSpendingKey = formatPublicKey(foreignKey)
	f.IssueKey("pinned", group.Ed25519)
	f.addResponse("pinned", 0)
	f.client.ignoredFile = f.client.pin.file
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "pinned")), "if you have enrolled other keys")
}

// vaultService finds only the vaults of its ledger.
type vaultService struct{ chainService }

func (s vaultService) GetVault(_ context.Context, request *keyforgev1.GetVaultRequest) (*VaultStatus, error) {
	vault, err := s.fixture.GetView().FindVaultByPublicKey(protocoltest.Require(hex.DecodeString(request.GetPublicKey())))
	if err != nil || vault == nil {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no vault has the public key"))
	}
	return &VaultStatus{PublicKey: request.GetPublicKey()}, nil
}

// startWithSupersededChain returns a client whose chain is lost, and a ledger whose vault "pinned" pins a later one.
func startWithSupersededChain(t *testing.T) (*forgeryFixture, *SpendingKeyStatus) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	for _, link := range f.client.replicas.links {
		service := vaultService{chainService{&f.scriptedService, status}}
		link.Service, link.hedgedService = service, service
	}
	requireErrorText(t, f.enrollOwnKeys(t.Context()), "")
	status.ActiveKey, status.FirstSpendingKey = formatPublicKey(foreignKey), formatPublicKey(foreignKey)
	requireErrorText(t, f.client.ResetCheckpoint(), "")
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, f.client.getIdentity(), foreignKey, nil))
	f.IssueKey("pinned", group.Ed25519)
	return f, status
}

// checkGrantedChain returns an error unless the offline grant for publicKey opens the chain of expectedKey.
func (f *forgeryFixture) checkGrantedChain(t *testing.T, publicKey []byte, expectedKey crypto.Signer) error {
	f.addResponse("pinned", 0)
	f.client.pin.latest.Store(new(record.Checkpoint))
	granted, err := f.client.GrantExport(t.Context(), "pinned", ownRecoveryKey, GrantOptions{PublicKey: publicKey})
	if err != nil {
		return err
	}
	var grant protocol.Grant
	requireErrorText(t, wire.Decode(granted.Grant, &grant), "")
	if key := Hex(grant.Opening.Chain.Root.SpendingKey).String(); key != formatPublicKey(expectedKey) {
		return fmt.Errorf("the grant opens the chain of spending key %s, expected %s", key, formatPublicKey(expectedKey))
	}
	return nil
}

func TestLostChainGrantsNoExportOfAKeyThatPinsItsSuccessor(t *testing.T) {
	f, status := startWithSupersededChain(t)
	pinned := protocoltest.Require(f.GetView().GetKey(f.Fixture.GetVault("pinned").Generations[0])).Record.PublicKey
	requireErrorText(t, f.checkGrantedChain(t, pinned, foreignKey), "")
	requireErrorText(t, f.checkGrantedChain(t, lostPublicKey, ownSpendingKey), "")
	status.RecoveryKey = formatPublicKey(ownSpendingKey)
	requireErrorText(t, f.checkGrantedChain(t, pinned, foreignKey), "is not the recovery key")
	requireErrorText(t, f.checkGrantedChain(t, lostPublicKey, ownSpendingKey), "")
}

func TestLostKeyIsGrantedAfterTheEnrollmentOfALaterChain(t *testing.T) {
	f, _ := startWithSupersededChain(t)
	requireErrorText(t, getError(f.client.EnrollCredentials(t.Context(),
		Enrollment{SpendingKey: NewPrivateKey(foreignKey), RecoveryKey: ownRecoveryKey.Public()})), "")
	requireErrorText(t, f.checkGrantedChain(t, lostPublicKey, ownSpendingKey), "")
}
