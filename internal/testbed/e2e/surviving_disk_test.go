//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// The survivor's tables are those from before the key, as after a power loss. A restored backup has more entries.
func TestRecoveryKeepsAKeyThatOnlyTheSurvivingRaftLogHolds(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	survivor, directory := referees[3], t.TempDir()
	statePath, oldStatePath := filepath.Join(survivor.DataDirectory, "state"), filepath.Join(directory, "state")
	requireNoError(t, c.KillNodes(referees[3:4]))
	requireNoError(t, os.CopyFS(oldStatePath, os.DirFS(statePath)))
	requireNoError(t, c.RestartNodes(referees[3:4]))
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	protocoltest.Require(l.createKey(0))
	backupPath := filepath.Join(directory, "backup")
	requireNoError(t, os.WriteFile(backupPath, protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup",
		"--profile", c.GetProfilePath())), 0o600))
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "logged", "--profile", c.GetProfilePath()))
	l.waitForStoredShares(2)
	for protocoltest.Require(c.Administrator.GetReplicaStatus(ctx, 3)).GetKeyCount() < 2 {
		requireNoError(t, ctx.Err())
	}

	requireNoError(t, c.KillNodes(referees))
	requireNoError(t, os.RemoveAll(statePath))
	requireNoError(t, os.CopyFS(statePath, os.DirFS(oldStatePath)))
	for _, node := range referees {
		if node != survivor {
			requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
		}
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", backupPath, "--config",
		referees[0].Config))
	requireNoError(t, c.RestartNodes(referees))
	waitForOutput(t, ctx, c, "31 of 31 operators responded", "referee", "recover", "--from-backup")
	if keyCount := protocoltest.Require(c.Administrator.GetReplicaStatus(ctx, 3)).GetKeyCount(); keyCount != 0 {
		t.Fatalf("the survivor's tables have %d keys after the listing, expected 0", keyCount)
	}
	output := protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "recover", "--from-backup",
		"--accept-loss", "--profile", c.GetProfilePath()))
	if !strings.Contains(string(output), "They hold 0 keys") {
		t.Fatalf("recover printed %q, expected no lost key", output)
	}
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	requireNoError(t, c.Administrator.ResetCheckpoint())
	waitForOutput(t, ctx, c, key.VaultID, "key", "reconcile", "--accept-loss")
	requireServiceResumes(t, ctx, c, key)
	l.requireUsableKey(key, 31)
}
