package client

import (
	"crypto"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// requireGrantedChains checks the first spending keys of the chains that the grants for a lost key open.
func (f *forgeryFixture) requireGrantedChains(t *testing.T, options GrantOptions, expectedKeys ...crypto.Signer) {
	t.Helper()
	granted, err := f.client.GrantExport(t.Context(), "lost", ownRecoveryKey, options)
	requireErrorText(t, err, "")
	var actual, expected []string
	for _, encoded := range append([]Hex{granted.Grant}, granted.AlternativeGrants...) {
		var grant protocol.Grant
		requireErrorText(t, wire.Decode(encoded, &grant), "")
		actual = append(actual, Hex(grant.Opening.Chain.Root.SpendingKey).String())
	}
	for _, key := range expectedKeys {
		expected = append(expected, formatPublicKey(key))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the grants open the chains of spending keys %v, expected %v", actual, expected)
	}
}

func TestReplacedChainGrantsExportsAfterARestart(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		for _, hasSameRecoveryKey := range []bool{false, true} {
			options := GrantOptions{PublicKey: lostPublicKey, IncludeUnconfirmedChains: isPending}
			f, status := startWithSupersededChain(t)
			settings := &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
			restartStore := func() {
				f.client.chains = protocoltest.Require(loadChainStore(settings, f.client.chains.certificateKey))
			}
			lost, expectedKeys := f.client.GetTrustedChain(), []crypto.Signer{ownSpendingKey, foreignKey}
			lost.IsPending, lost.WasActive = isPending, false
			if !hasSameRecoveryKey {
				status.RecoveryKey, expectedKeys = formatPublicKey(ownSpendingKey), expectedKeys[:1]
			}
			for _, chain := range []*TrustedChain{lost, protocoltest.Require(convertChain(status))} {
				restartStore()
				requireErrorText(t, f.client.chains.saveChain(chain), "")
			}
			restartStore()
			if isPending && hasSameRecoveryKey { // The first enrollment may have been canceled.
				f.requireGrantedChains(t, options, foreignKey, ownSpendingKey)
			} else {
				f.requireGrantedChains(t, options, expectedKeys...)
			}

			// A second recovery loses the later chain too.
			status.RecoveryKey = ""
			restartStore()
			slices.Reverse(expectedKeys)
			f.requireGrantedChains(t, options, expectedKeys...)
		}
	}
}

func TestPendingChainRefusesThePinOfALaterChainWithARemedy(t *testing.T) {
	f := newForgeryFixture(t)
	pending := protocoltest.Require(convertChain(f.reportOwnChain()))
	pending.IsPending = true
	requireErrorText(t, f.client.chains.saveChain(pending), "")
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, f.client.getIdentity(), foreignKey, nil))
	f.reportOwnChain().FirstSpendingKey = formatPublicKey(foreignKey)
	f.IssueKey("pinned", group.Ed25519)
	f.addResponse("pinned", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "pinned")), "if you have enrolled other keys")
}
