package refereed_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/refereed"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

func TestBackupWithAForgedDrawIsNotRestored(t *testing.T) {
	// Replicas of protocol version 2 do not verify the draw proof of a new key.
	c := refereetest.StartCluster(t, refereetest.Options{ProtocolVersion: protocol.VersionJointCheck})
	open := protocoltest.Require(c.Leader.GetView().GetVault(protocol.Digest{1})).PlanOpen(group.Ed25519)
	open.ProveDraw(c.Genesis.ClusterID, protocoltest.NewKey("chosen"))
	command := ledger.NewCommand(c.ReadWallClock(), open)
	command.Owner = new(c.GetOwner("vault"))
	c.RequireSuccess(c.Leader.GetReplica().Propose(wire.Encode(command), func(any, error) {}))
	c.RequireSuccess(c.SubmitAction(&record.SetProtocolVersion{Version: protocol.Version3}))
	genesisPath, backupPath := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess(os.WriteFile(genesisPath, protocoltest.EncodeGenesis(c.Genesis), 0o600))
	c.RequireSuccess(os.WriteFile(backupPath, c.TakeBackup(), 0o600))
	dataDirectory := t.TempDir()
	_, err := refereed.RestoreBackup(t.Context(), genesisPath, backupPath, dataDirectory)
	if err == nil || !strings.Contains(err.Error(), "draw proof") {
		t.Errorf("the error is %v, expected one for the draw proof", err)
	}
	if restored := protocoltest.Require(os.ReadDir(dataDirectory)); len(restored) > 0 {
		t.Errorf("the data directory holds %v, expected nothing", restored)
	}
}
