package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRunningClientFollowsTheChainFile(t *testing.T) {
	f, settings := newForgeryFixture(t), &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
	certificateKey := f.client.chains.certificateKey
	f.client.chains = protocoltest.Require(loadChainStore(settings, certificateKey))
	f.client.verifier.chains = f.client.chains
	f.CommitBody(ledgertest.NewEnroll(f.GetView(), ledgertest.Tenant, protocoltest.NewKey(ledgertest.Tenant).GetSigner(),
		ownSpendingKey, nil))
	f.IssueKey("vault", group.Ed25519)
	f.addResponse("vault", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "")

	command := protocoltest.Require(loadChainStore(settings, certificateKey))
	own := protocoltest.Require(convertChain(f.reportOwnChain()))
	other := *own
	other.RecoveryKey = Hex(ledgertest.EncodeKey(foreignKey))
	requireErrorText(t, command.saveChain(&other), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "is not that of the credential chain")
	requireErrorText(t, os.Remove(command.file.getPath()), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "is not that of the credential chain")
	requireErrorText(t, command.saveChain(own), "")
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "vault")), "")
}

func TestPendingChainRefusesAnUnpinnedKeyAfterTheDelay(t *testing.T) {
	f := newForgeryFixture(t)
	status := f.reportOwnChain()
	status.PendingKey, status.PendingRecoveryKey, status.RecoveryKey = status.GetActiveKey(), status.GetRecoveryKey(), ""
	requireErrorText(t, f.client.chains.saveChain(protocoltest.Require(convertChain(status))), "")
	f.IssueKey("during", group.Ed25519)
	f.addResponse("during", 0)
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "during")), "")

	f.reportOwnChain().ChainStartIndex = f.GetView().Size
	f.IssueKey("after", group.Ed25519)
	f.certificates = nil
	f.addResponse("after", 0)
	f.client.pin.latest.Store(new(record.Checkpoint)) // The response has no consistency proof.
	requireErrorText(t, getError(f.client.GetKey(t.Context(), "after")), "has no pin")
}

// writeProfile returns a directory with tenant.toml, which has no checkpoint_file. The user's state is empty.
func (f *forgeryFixture) writeProfile(t *testing.T) string {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	directory := t.TempDir()
	protocoltest.Require(identity.CreateClientCredentials("tenant", filepath.Join(directory, "tenant.crt"),
		filepath.Join(directory, "tenant.key")))
	for name, content := range map[string]string{"genesis.json": string(protocoltest.EncodeGenesis(f.Genesis)),
		"tenant.toml": "endpoints = ['127.0.0.1:1']\ngenesis = 'genesis.json'\ncertificate = 'tenant.crt'\n" +
			"private_key = 'tenant.key'\n"} {
		requireErrorText(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600), "")
	}
	return directory
}

func TestProfileWithoutACheckpointFileKeepsItsChain(t *testing.T) {
	directory := newForgeryFixture(t).writeProfile(t)
	for _, isEnrolled := range []bool{false, true} {
		c := protocoltest.Require(Open(filepath.Join(directory, "tenant.toml")))
		if chain := c.GetTrustedChain(); (chain != nil) != isEnrolled {
			t.Errorf("the chain is %v, expected one: %t", chain, isEnrolled)
		}
		requireErrorText(t, c.chains.saveChain(&TrustedChain{Tenant: ledgertest.Tenant}), "")
		requireErrorText(t, c.Close(), "")
	}
}
