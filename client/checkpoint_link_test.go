package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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
	if paths := protocoltest.Require(filepath.Glob("current/*")); len(paths) != 1 {
		t.Errorf("the link's directory holds %q, expected only the link", paths)
	}

	requireErrorText(t, os.WriteFile(settings.CheckpointFile+chainFileSuffix, []byte("[]"), 0o600), "")
	_, err := New(settings)
	requireErrorText(t, err, "checkpoint_file is a symbolic link")
	settings.CheckpointFile = "loop"
	_, err = New(settings)
	requireErrorText(t, err, "more than 40 symbolic links")
}
