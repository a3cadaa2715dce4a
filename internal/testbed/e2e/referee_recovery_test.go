//go:build linux

package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// waitForOutput repeats a client command until its output or error contains expected.
func waitForOutput(t *testing.T, ctx context.Context, c *localcluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	for {
		output, err := runProgram(ctx, programs.Keyforge, append(arguments, "--profile", c.GetProfilePath())...)
		if strings.Contains(string(output), expected) || err != nil && strings.Contains(err.Error(), expected) {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("keyforge %v printed %q with error %v, expected %q", arguments, output, err, expected)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// requireServiceResumes checks that key is unchanged and that the cluster issues another.
func requireServiceResumes(t *testing.T, ctx context.Context, c *localcluster.Cluster, key *client.Key) {
	t.Helper()
	read, err := runKeyforge[*client.Key](ctx, "key", "get", key.VaultID, "--timeout", "1m", "--profile",
		c.GetProfilePath())
	if err != nil || !reflect.DeepEqual(read, key) {
		t.Fatalf("read %+v with error %v, expected %+v", read, err, key)
	}
	_, err = c.Administrator.CreateKey(ctx, "after-recovery", client.CreateOptions{})
	requireNoError(t, err)
}

func TestEmptyReplicaReplacesADeadPeerAfterAPowerLoss(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees))
	requireNoError(t, c.RestartNodes(referees[:4]))
	waitForOutput(t, ctx, c, "even with empty disks", "status")
	requireNoError(t, errors.Join(c.ReplaceDisk(referees[4], scenario.Empty), c.RestartNodes(referees[4:])))
	requireServiceResumes(t, ctx, c, key)
}

func TestBackupRestoresARefereeThatLostEveryDisk(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	backup, err := runProgram(ctx, programs.Keyforge, "referee", "backup", "--profile", c.GetProfilePath())
	requireNoError(t, err)
	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}

	path, corrupt := filepath.Join(t.TempDir(), "backup"), slices.Clone(backup)
	corrupt[len(corrupt)/2] ^= 1
	requireNoError(t, os.WriteFile(path, corrupt, 0o600))
	for name, flag := range map[string]string{"verify-backup": "--config=" + referees[1].Config,
		"restore": "--config=" + referees[0].Config} {
		if _, err := runProgram(ctx, programs.Keyforge, "referee", name, path, flag); err == nil ||
			!strings.Contains(err.Error(), "is damaged") {
			t.Fatalf("%s of a backup with a changed bit returned %v", name, err)
		}
	}
	requireNoError(t, os.WriteFile(path, backup, 0o600))
	output, err := runProgram(ctx, programs.Keyforge, "referee", "restore", path, "--config", referees[0].Config)
	if err != nil || !strings.Contains(string(output), "1 key and") || !strings.Contains(string(output),
		"It lacks every record from") {
		t.Fatalf("restore printed %q with error %v, expected the key count and what the backup lacks", output, err)
	}
	newLifecycle(ctx, t, c).recoverWithoutLoss(path)
	requireServiceResumes(t, ctx, c, key)
}

func TestStaleBackupLosesKeysOnlyInTheLastResort(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	unchanged, reshared := protocoltest.Require(l.createKey(0)), protocoltest.Require(l.createKey(1))
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup",
		"--profile", c.GetProfilePath())), 0o600))
	protocoltest.Require(c.Administrator.ReshareKey(ctx, reshared.VaultID))
	missing := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "missing", "--profile",
		c.GetProfilePath()))
	l.waitForStoredShares(3)
	restoreFirstReplica := func(wiped []*cluster.Node) {
		requireNoError(t, c.KillNodes(wiped))
		for _, node := range wiped {
			requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
		}
		protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", path, "--config", referees[0].Config))
		requireNoError(t, c.RestartNodes(wiped))
	}

	// Beside intact peers, a stale backup loses nothing.
	restoreFirstReplica(referees[:2])
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	if keyCount := protocoltest.Require(c.Administrator.GetReplicaStatus(ctx, 0)).GetKeyCount(); keyCount != 3 {
		t.Fatalf("the restored replica has %d keys, expected 3", keyCount)
	}

	l.destroyReplicas()
	l.acceptLoss(path)
	if _, err := c.Administrator.GetKey(ctx, missing.VaultID); !errors.Is(err, client.ErrLedgerDiverged) {
		t.Fatalf("reading the lost key with a pinned checkpoint returned %v, expected ErrLedgerDiverged", err)
	}

	// Operators and clients accept the shorter ledger only when told to.
	l.resetOperators()
	l.resumeTenant()
	requireServiceResumes(t, ctx, c, unchanged)
	l.waitForStoredShares(3)
	if !l.exportShares(missing).yieldsKey(missing) {
		t.Fatal("the operators' shares of the lost key do not yield it")
	}
	l.requireUsableKey(reshared, 31)
	waitForOutput(t, ctx, c, "31 of 31 holders proved possession", "key", "check", reshared.VaultID)
	protocoltest.Require(c.Administrator.ReshareKey(ctx, reshared.VaultID))
	l.requireUsableKey(reshared, 31)
	l.requireEjectedCheaters(0)
}

func TestCorruptStoreStopsItsReplicaAndLosesNothing(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	damaged := c.ListNodes(cluster.RoleReferee)[:1]
	requireNoError(t, c.KillNodes(damaged))
	manifests, err := filepath.Glob(filepath.Join(damaged[0].DataDirectory, "state", "MANIFEST-*"))
	requireNoError(t, err)
	for _, manifest := range manifests {
		requireNoError(t, os.WriteFile(manifest, []byte(strings.Repeat("corrupt", 100)), 0o600))
	}
	if _, err := runProgram(ctx, programs.Keyforge, "referee", "run", "--config", damaged[0].Config); err == nil ||
		!strings.Contains(err.Error(), damaged[0].DataDirectory) {
		t.Fatalf("the replica ended with %v, expected an error that names its store", err)
	}
	requireNoError(t, c.ReplaceDisk(damaged[0], scenario.Empty))
	requireNoError(t, c.RestartNodes(damaged))
	requireNoError(t, c.WaitUntilReady(ctx, damaged))
	requireServiceResumes(t, ctx, c, key)
}
