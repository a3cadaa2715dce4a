package client

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestGrantRefusesTheRecoveryKeyOfACanceledEnrollment(t *testing.T) {
	t.Parallel()
	f, status := startWithSupersededChain(t)
	canceled := f.client.GetTrustedChain()
	canceled.IsPending, canceled.WasActive = true, false
	status.RecoveryKey = formatPublicKey(ownSpendingKey)
	f.client.chains = protocoltest.Require(loadChainStore(new(Config), f.client.chains.certificateKey))
	for _, chain := range []*TrustedChain{canceled, protocoltest.Require(convertChain(status))} {
		requireErrorText(t, f.client.chains.saveChain(chain), "")
	}
	options := GrantOptions{PublicKey: lostPublicKey}
	_, err := f.client.GrantExport(t.Context(), "lost", ownRecoveryKey, options)
	requireErrorText(t, err, "never saw that take effect")
	if !errors.Is(err, ErrConflict) {
		t.Errorf("the error is %v, expected ErrConflict", err)
	}
	requireErrorText(t, getError(f.client.GrantExport(t.Context(), "lost", ownSpendingKey, options)), "")

	// The ledger's chain gets the only grant, also if it has the recovery key of the canceled one.
	status.RecoveryKey = formatPublicKey(ownRecoveryKey)
	requireErrorText(t, f.client.chains.saveChain(protocoltest.Require(convertChain(status))), "")
	f.requireGrantedChains(t, options, foreignKey)
}
