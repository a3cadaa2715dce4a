//go:build linux

package e2e

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/cluster"
	"github.com/fuller-keyforge/keyforge/internal/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
)

// clusterArchivePath holds a stopped cluster with committees of 4. Its secret keys exist only for this test.
const clusterArchivePath = "../../../vectors/v1/cluster.zip"

// Files that the archive holds besides those of the cluster.
const (
	archivedKeysName           = "keys.json"
	archivedRefereeBackupName  = "referee.backup"
	archivedOperatorBackupName = "operator.age"
	archivedPassphraseName     = "passphrase.txt"
)

var writeClusterArchive = flag.Bool("write-cluster-archive", false, "replace "+clusterArchivePath+"; never do that for a released format")

func TestDataDirectoriesOfFormat1StayUsable(t *testing.T) {
	ctx, directory := newTestContext(t), t.TempDir()
	if *writeClusterArchive {
		source := t.TempDir()
		t.Run("generate", func(t *testing.T) { generateClusterDirectory(ctx, t, source) })
		writeArchive(t, source)
	}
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
	for _, key := range keys {
		l.requireUsableKey(key, 4)
		protocoltest.Require(l.Administrator.ReshareKey(ctx, key.VaultID))
		l.requireUsableKey(key, 4)
	}
	protocoltest.Require(l.createKey(len(keys)))
	var export bytes.Buffer
	requireNoError(t, l.Administrator.ExportLedger(ctx, &export))
	if report, err := loadChecker(l.Cluster.Cluster).VerifyLedger(ctx, &export, t.TempDir()); err != nil || int(report.KeyCount) != len(keys)+1 || len(report.Verdicts) != 1 {
		t.Fatalf("the checker reports %v with error %v, expected %d keys and 1 verdict", report, err, len(keys)+1)
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "verify-backup", filepath.Join(directory, archivedRefereeBackupName), "--genesis", l.GetGenesisPath()))
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "restore", filepath.Join(directory, archivedOperatorBackupName),
		"--key-file", filepath.Join(t.TempDir(), "key.json"), "--passphrase-file", filepath.Join(directory, archivedPassphraseName)))
}

// superviseCluster starts no node. Only the returned supervisor can start or kill them.
func superviseCluster(ctx context.Context, t *testing.T, c *cluster.Cluster) (*lifecycle, *cluster.Supervisor) {
	supervisor, administrator := cluster.NewSupervisor(c, programs.Keyforge), protocoltest.Require(client.Open(c.GetProfilePath()))
	t.Cleanup(func() {
		defer c.Close()
		requireNoError(t, errors.Join(administrator.Close(), supervisor.StopAll()))
	})
	return newLifecycle(ctx, t, &localcluster.Cluster{Cluster: c, Administrator: administrator}), supervisor
}

// generateClusterDirectory leaves keys on both curves, a verdict, reshares, a retired epoch, an administrator
// action, and a disputed key whose absent member has not confirmed its share.
func generateClusterDirectory(ctx context.Context, t *testing.T, directory string) {
	c := protocoltest.Require(cluster.Create(directory, cluster.Spec{OperatorCount: 5, CommitteeSize: 4, Threshold: 3, ProtocolVersion: 1}))
	l, supervisor := superviseCluster(ctx, t, c)
	operators, planDirectory := c.ListNodes(cluster.RoleOperator), t.TempDir()
	cheater, rotating, absent := operators[0], operators[1], operators[2]
	requireNoError(t, cheat.WritePlan(planDirectory, &cheat.Plan{StartTime: time.Now(), ConfigPaths: map[string]string{cheater.Name: cheater.Config},
		Groups: []cheat.Group{{Behavior: cheat.InvalidShare, Nodes: []string{cheater.Name}, Probability: 1}}}))
	supervisor.PrepareCommand = func(node *cluster.Node, command *exec.Cmd) {
		if node == cheater {
			command.Path, command.Args = programs.Testbed, []string{programs.Testbed, "adversary", "operator", "--config", node.Config, "--plan", planDirectory}
		}
	}
	requireNoError(t, errors.Join(supervisor.StartAll(ctx), supervisor.WaitUntilReady(ctx, c.Nodes)))
	var keys []*client.Key
	for len(keys) < 2 || protocoltest.Require(l.Administrator.GetStatus(ctx)).GetVerdictCount() == 0 {
		keys = append(keys, protocoltest.Require(l.createKey(len(keys))))
	}
	l.waitUntil(func() error { return l.runAdmin("set-protocol-version", "2") })
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "rotate", "--config", rotating.Config))
	l.waitForStatus(rotating, func(status *control.Status) bool { return len(status.StoredEpochs) == 1 })
	for index, key := range keys {
		keys[index] = protocoltest.Require(l.Administrator.ReshareKey(ctx, key.VaultID))
	}
	requireNoError(t, supervisor.GetProcess(absent).Stop())
	delete(l.operators, absent.Name)
	delete(l.operators, cheater.Name)
	keys = append(keys, protocoltest.Require(l.createKey(len(keys))))
	l.waitForStoredShares(uint64(len(keys)))

	for name, content := range map[string][]byte{
		archivedKeysName:          protocoltest.Require(json.Marshal(keys)),
		archivedRefereeBackupName: protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup", "--profile", c.GetProfilePath())),
		archivedPassphraseName:    []byte("passphrase of this test"),
	} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "backup", filepath.Join(directory, archivedOperatorBackupName),
		"--key-file", rotating.KeyFile, "--passphrase-file", filepath.Join(directory, archivedPassphraseName)))
}

// writeArchive leaves out the control sockets, and the logs and the manifest, which hold absolute paths.
func writeArchive(t *testing.T, directory string) {
	for _, pattern := range []string{"*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName} {
		for _, path := range protocoltest.Require(filepath.Glob(filepath.Join(directory, pattern))) {
			requireNoError(t, os.Remove(path))
		}
	}
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	requireNoError(t, os.WriteFile(clusterArchivePath, content.Bytes(), 0o600))
}

func extractArchive(t *testing.T, directory string) {
	archive := protocoltest.Require(zip.OpenReader(clusterArchivePath))
	requireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	// Daemons refuse key files that other users can read.
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
}
