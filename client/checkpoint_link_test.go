package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

func TestLinkedCheckpointFileStaysShared(t *testing.T) {
	t.Chdir(t.TempDir())
	requireErrorText(t, os.MkdirAll("releases/1", 0o700), "")
	requireErrorText(t, os.Mkdir("state", 0o700), "")
	for link, target := range map[string]string{
		"current": "releases/1", "releases/1/checkpoint": "../../state/checkpoint", "loop": "loop",
	} {
		requireErrorText(t, os.Symlink(target, link), "")
	}
	settings := Config{Endpoints: []string{"127.0.0.1:1"}, CheckpointFile: "current/checkpoint",
		Genesis: protocoltest.EncodeGenesis(ledgertest.NewCluster(5, 4, 3).Genesis)}
	client := protocoltest.Require(New(settings))
	client.pin.latest.Store(&record.Checkpoint{Size: 5})
	requireErrorText(t, client.chains.saveChain(&TrustedChain{Tenant: ledgertest.Tenant}), "")
	requireErrorText(t, client.Close(), "")
	for _, suffix := range []string{"", ".lock", chainFileSuffix} {
		if _, err := os.Stat("state/checkpoint" + suffix); err != nil {
			t.Error(err)
		}
	}
	if paths := protocoltest.Require(filepath.Glob("current/*")); len(paths) != 2 {
		t.Errorf("the link's directory holds %q, expected only two links", paths)
	}
	for _, suffix := range []string{"", chainFileSuffix} {
		if target, err := os.Readlink(settings.CheckpointFile + suffix); target != "../../state/checkpoint"+suffix {
			t.Errorf("the link with suffix %q has target %q and error %v", suffix, target, err)
		}
	}

	requireErrorText(t, os.Remove(settings.CheckpointFile+chainFileSuffix), "")
	requireErrorText(t, os.WriteFile(settings.CheckpointFile+chainFileSuffix, []byte("[]"), 0o600), "")
	_, err := New(settings)
	requireErrorText(t, err, "checkpoint_file is a symbolic link")
	settings.CheckpointFile = "loop"
	_, err = New(settings)
	requireErrorText(t, err, "more than 40 symbolic links")
}

func TestChainSurvivesTheReplacementOfACheckpointLink(t *testing.T) {
	for _, replacedLink := range []string{"outer", "inner"} {
		t.Run(replacedLink, func(t *testing.T) {
			t.Chdir(t.TempDir())
			for link, target := range map[string]string{"outer": "inner", "inner": "shared", "inner.chain": "stale.chain"} {
				requireErrorText(t, os.Symlink(target, link), "")
			}
			openChains := func(path string) *chainStore {
				client := protocoltest.Require(New(Config{Endpoints: []string{"127.0.0.1:1"}, CheckpointFile: path,
					IgnoreCheckpoint: true, Genesis: protocoltest.EncodeGenesis(ledgertest.NewCluster(5, 4, 3).Genesis)}))
				requireErrorText(t, client.Close(), "")
				return client.chains
			}
			requireErrorText(t, openChains("outer").saveChain(&TrustedChain{Tenant: ledgertest.Tenant}), "")
			requireErrorText(t, fileio.ReplaceFile(replacedLink, nil, 0o600), "") // Release 36c4681 saves in this way.
			chains := openChains("outer")
			if chains.findChain(ledgertest.Tenant) == nil {
				t.Fatal("the profile has no chain after the replacement of its link")
			}
			requireErrorText(t, chains.saveChain(&TrustedChain{Tenant: ledgertest.Tenant, StartIndex: 7}), "")
			if shared := openChains("shared").findChain(ledgertest.Tenant); shared.StartIndex != 7 {
				t.Errorf("the shared chain has StartIndex %d, expected 7", shared.StartIndex)
			}
		})
	}
}
