//go:build linux

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestSignaturesOfARecoveryCoverItsOverrides(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", c.GetProfilePath()))
	certificate, profile := l.createAdministrator("dana")
	l.runClient("admin", "change-administrators", "--quorum", "2", "--add", "dana="+certificate)
	requireSignedOverride := func(override, description, result string, arguments ...string) {
		t.Helper()
		plainPath, path := filepath.Join(t.TempDir(), "plain.json"), filepath.Join(t.TempDir(), "override.json")
		newCommand := func(flags ...string) []string {
			return append(append([]string{"referee", "recover", "--profile", c.GetProfilePath()}, arguments...), flags...)
		}
		waitForOutput(t, ctx, c, "lacks 1 signature", newCommand("--proposal", plainPath)...)
		l.requireOutput(true, []string{"admin", "approve", plainPath, "--profile", profile})
		l.requireOutput(false, newCommand("--proposal", plainPath, override), "proposes another change")
		l.requireOutput(false, newCommand("--proposal", path, override), "lacks 1 signature")
		l.requireOutput(true, []string{"admin", "approve", path, "--profile", profile}, description)
		l.requireOutput(true, newCommand("--proposal", path, override), result)
	}

	requireNoError(t, c.KillNodes(referees))
	requireNoError(t, c.RestartNodes(referees[:4]))
	requireSignedOverride("--accept-loss", "accepted the loss of any keys", "4 replicas are rejoining", "--intact",
		referees[0].Name+","+referees[1].Name+","+referees[2].Name+","+referees[3].Name)
	requireNoError(t, c.RestartNodes(referees[4:]))
	requireNoError(t, c.WaitUntilReady(ctx, referees))

	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees[2:] {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, c.RestartNodes(referees))
	requireSignedOverride("--accept-erased-secrets", "erased their secrets", "The referee serves again", "--from-backup",
		"--accept-loss")
	waitForOutput(t, ctx, c, key.VaultID, "key", "reconcile", "--accept-loss")
	requireNoError(t, c.Administrator.ResetCheckpoint())
	requireServiceResumes(t, ctx, c, key)
}

func TestRecoveryThatOneReplicaRefusesStartsOnNone(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	requireNoError(t, c.KillNodes(referees))
	requireNoError(t, c.ReplaceDisk(referees[3], scenario.Empty))
	requireNoError(t, c.RestartNodes(referees[:4]))
	names := referees[0].Name + "," + referees[1].Name + "," + referees[2].Name
	waitForOutput(t, ctx, c, "it was wiped or restored", "referee", "recover", "--intact", names+","+referees[3].Name)
	for _, node := range referees[:3] {
		if log := protocoltest.Require(os.ReadFile(node.LogFile)); bytes.Contains(log, []byte("started a recovery")) {
			t.Errorf("%s has accepted the recovery that %s refused", node.Name, referees[3].Name)
		}
	}
	l.runClient("referee", "recover", "--intact", names)
	requireServiceResumes(t, ctx, c, key)
	if log := protocoltest.Require(os.ReadFile(referees[0].LogFile)); !bytes.Contains(log, []byte("started a recovery")) {
		t.Errorf("%s has not logged the valid recovery", referees[0].Name)
	}
}
