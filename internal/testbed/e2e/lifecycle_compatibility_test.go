//go:build linux

package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// clusterArchivePath holds a stopped cluster with committees of 4. Its secret keys exist only for this test.
// It has keys of protocol versions 1 and 2 on both curves, a verdict, reshares, a retired epoch, an administrator
// action, and a disputed key whose absent member has not confirmed its share.
const clusterArchivePath = "../../../vectors/v1/cluster.zip"

// Files that the archive holds besides those of the cluster.
const (
	archivedKeysName           = "keys.json"
	archivedRefereeBackupName  = "referee.backup"
	archivedOperatorBackupName = "operator.age"
	archivedPassphraseName     = "passphrase.txt"
)

func TestDataDirectoriesOfFormat1StayUsable(t *testing.T) {
	acquireClusterSlot(t)
	ctx, directory := newTestContext(t), t.TempDir()
	extractArchive(t, directory)
	var keys []*client.Key
	requireNoError(t, json.Unmarshal(protocoltest.Require(os.ReadFile(filepath.Join(directory, archivedKeysName))), &keys))
	l, supervisor := superviseCluster(ctx, t, protocoltest.Require(cluster.Open(directory)))

	// While no replica runs, shares can come only from the operators' own stores.
	for _, node := range l.operators {
		protocoltest.Require(supervisor.Start(node))
		l.waitForStatus(node, func(*control.Status) bool { return true })
	}
	for _, key := range keys {
		if !l.exportShares(key).yieldsKey(key) {
			t.Fatalf("the stored shares of %s do not yield its public key", key.VaultID)
		}
	}
	for _, node := range l.ListNodes(cluster.RoleReferee, cluster.RoleCoordinator) {
		protocoltest.Require(supervisor.Start(node))
	}
	// Sessions of the archived protocol version no longer run.
	stopArchive := startFollowingArchive(ctx, t, filepath.Join(t.TempDir(), "archive"), l.GetProfilePath(), "--no-record")
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "admin", "set-protocol-version",
		strconv.Itoa(int(protocol.LatestVersion)), "--force", "--profile", l.GetProfilePath()))
	stopArchive()
	for _, key := range keys {
		l.requireUsableKey(key, 4)
		protocoltest.Require(l.Administrator.ReshareKey(ctx, key.VaultID))
		l.requireUsableKey(key, 4)
	}
	protocoltest.Require(l.createKey(len(keys)))
	var export bytes.Buffer
	requireNoError(t, l.Administrator.ExportLedger(ctx, &export))
	if report, err := loadChecker(l.Cluster.Cluster).VerifyLedger(ctx, &export, t.TempDir()); err != nil ||
		int(report.KeyCount) != len(keys)+1 || len(report.Verdicts) != 1 {
		t.Fatalf("the checker reports %v with error %v, expected %d keys and 1 verdict", report, err, len(keys)+1)
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "verify-backup",
		filepath.Join(directory, archivedRefereeBackupName), "--genesis", l.GetGenesisPath()))
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "restore",
		filepath.Join(directory, archivedOperatorBackupName),
		"--key-file", filepath.Join(t.TempDir(), "key.json"), "--passphrase-file",
		filepath.Join(directory, archivedPassphraseName)))
}

// superviseCluster starts no node. Only the returned supervisor can start or kill them.
func superviseCluster(ctx context.Context, t *testing.T, c *cluster.Cluster) (*lifecycle, *cluster.Supervisor) {
	supervisor, administrator := cluster.NewSupervisor(c, programs.Keyforge),
		protocoltest.Require(client.Open(c.GetProfilePath()))
	t.Cleanup(func() {
		defer c.Close()
		requireNoError(t, errors.Join(administrator.Close(), supervisor.StopAll()))
	})
	return newLifecycle(ctx, t, &localcluster.Cluster{Cluster: c, Administrator: administrator}), supervisor
}

func extractArchive(t *testing.T, directory string) {
	archive := protocoltest.Require(zip.OpenReader(clusterArchivePath))
	requireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	// Daemons refuse key files that other users can read.
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	}))
}
