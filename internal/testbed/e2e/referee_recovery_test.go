//go:build linux

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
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
	read, err := runKeyforge[*client.Key](ctx, "key", "get", key.VaultID, "--timeout", "1m", "--profile", c.GetProfilePath())
	if err != nil || !reflect.DeepEqual(read, key) {
		t.Fatalf("read %+v with error %v, expected %+v", read, err, key)
	}
	_, err = c.Administrator.CreateKey(ctx, "after-recovery", client.CreateOptions{})
	requireNoError(t, err)
}

func TestRecoverStartsReplicasWithoutADeadPeer(t *testing.T) {
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "vault", client.CreateOptions{})
	requireNoError(t, err)
	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees))
	requireNoError(t, c.RestartNodes(referees[:4]))
	waitForOutput(t, ctx, c, "referee recover", "status")
	waitForOutput(t, ctx, c, "3 replicas are rejoining", "referee", "recover", "--intact", referees[0].Name+","+referees[1].Name+","+referees[2].Name)
	requireServiceResumes(t, ctx, c, key)
}

func TestBackupRestoresARefereeThatLostEveryDisk(t *testing.T) {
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
	if _, err := runProgram(ctx, programs.Keyforge, "referee", "verify-backup", path, "--config", referees[0].Config); err == nil {
		t.Fatal("a backup with a changed bit was accepted")
	}
	requireNoError(t, os.WriteFile(path, backup, 0o600))
	output, err := runProgram(ctx, programs.Keyforge, "referee", "restore", path, "--config", referees[0].Config)
	if err != nil || !strings.Contains(string(output), "1 keys") || !strings.Contains(string(output), "It lacks every record from") {
		t.Fatalf("restore printed %q with error %v, expected the key count and what the backup lacks", output, err)
	}
	requireNoError(t, c.RestartNodes(referees))
	waitForOutput(t, ctx, c, "would be lost", "referee", "recover", "--from-backup")
	waitForOutput(t, ctx, c, "5 replicas are rejoining", "referee", "recover", "--from-backup", "--accept-loss")
	requireServiceResumes(t, ctx, c, key)
}

func TestCorruptStoreStopsItsReplicaAndLosesNothing(t *testing.T) {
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
	if _, err := runProgram(ctx, programs.Keyforge, "referee", "run", "--config", damaged[0].Config); err == nil || !strings.Contains(err.Error(), damaged[0].DataDirectory) {
		t.Fatalf("the replica ended with %v, expected an error that names its store", err)
	}
	requireNoError(t, c.ReplaceDisk(damaged[0], scenario.Empty))
	requireNoError(t, c.RestartNodes(damaged))
	requireNoError(t, c.WaitUntilReady(ctx, damaged))
	requireServiceResumes(t, ctx, c, key)
}
