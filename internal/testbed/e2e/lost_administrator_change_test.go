//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestProfileWithALostChangeOfAdministratorsProposesARecovery(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees, directory := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), t.TempDir()
	pool := append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleCoordinator)...)
	archive, changePath := filepath.Join(directory, "archive"), filepath.Join(directory, "change.json")
	bobCertificate, _ := l.createAdministrator("bob")
	carolCertificate, carolProfile := l.createAdministrator("carol")
	l.runClient("admin", "change-administrators", "--quorum", "2", "--add", "bob="+bobCertificate,
		"--add", "carol="+carolCertificate)
	l.runClient("key", "create", "vault")
	l.runClient("referee", "backup", "--output", archive)

	// The removal lowers the index by which an approval names carol.
	requireNoError(t, c.KillNodes(pool))
	l.runClient("admin", "change-administrators", "--remove", "bob", "--output", changePath)
	l.requireOutput(true, []string{"admin", "approve", changePath, "--profile", carolProfile})
	l.requireExitStatus(command.ExitUnavailable, "not certified yet",
		l.addProfile("admin", "submit", changePath, "--timeout", "10s")...)
	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
		for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(filepath.Dir(node.Config), "*.authority"))) {
			requireNoError(t, os.Remove(path))
		}
	}
	l.requireExitStatus(command.ExitSuccess, "valid", "referee", "restore", archive, "--config", referees[0].Config)
	requireNoError(t, c.RestartNodes(append(pool, referees...)))

	recoveryPath := filepath.Join(directory, "recovery.json")
	recovery := []string{"referee", "recover", "--accept-loss", "--proposal", recoveryPath,
		"--profile", c.GetProfilePath()}
	waitForOutput(t, ctx, c, "lacks 1 signature", recovery...)
	l.requireOutput(false, recovery, "the replicas lack authority change 2")
	l.requireOutput(true, []string{"admin", "approve", recoveryPath, "--profile", carolProfile})
	l.requireOutput(true, recovery, "The referee serves again")
	waitForOutput(t, ctx, c, "the checkpoint is reset", "key", "reconcile", "--accept-loss")
	l.requireOutput(true, l.addProfile("key", "list"), "vault")
}
