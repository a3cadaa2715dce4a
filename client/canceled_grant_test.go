package client

import (
	"errors"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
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
	knownissue.Bug{Name: "superseded-enrollment-takes-first-grant"}.ExpectFailure(t, func() error {
		_, err := f.client.GrantExport(t.Context(), "lost", ownRecoveryKey, GrantOptions{PublicKey: lostPublicKey})
		if err == nil {
			return errors.New("GrantExport returned a grant for a chain that was never active")
		}
		return nil
	})
}
