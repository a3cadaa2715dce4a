//go:build linux

package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// startFollowingArchive returns the function that kills the process with SIGKILL.
func startFollowingArchive(
	ctx context.Context, t *testing.T, directory, profile string, flags ...string,
) (kill func()) {
	process := exec.CommandContext(ctx, programs.Keyforge,
		append([]string{"referee", "backup", "--output", directory, "--follow", "--profile", profile}, flags...)...)
	process.Stderr = t.Output()
	requireNoError(t, process.Start())
	kill = func() {
		_ = process.Process.Kill() // Fails only after the exit.
		_ = process.Wait()         // Reports the signal.
	}
	t.Cleanup(kill)
	return kill
}

// addArchivist returns the path of a new archivist's profile.
func (l *lifecycle) addArchivist() string {
	protocoltest.Require(runProgram(l.ctx, programs.Keyforge, "credentials", "create", "archivist", "--dir",
		filepath.Join(l.Directory, "clients")))
	l.runClient("admin", "add-archivist", "archivist", filepath.Join(l.Directory, "clients", "archivist.crt"))
	path := filepath.Join(l.Directory, "archivist.toml")
	profile := strings.ReplaceAll(string(readFile(l.T, l.GetProfilePath())), "admin.", "archivist.")
	requireNoError(l.T, os.WriteFile(path, []byte(profile), 0o600))
	return path
}

func TestFollowingArchiveAllowsErasureAndRestoresAfterSIGKILL(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	key := protocoltest.Require(l.createKey(0))
	directory, profile := filepath.Join(t.TempDir(), "archive"), l.addArchivist()
	if _, err := runProgram(ctx, programs.Keyforge, "status", "--profile", profile); err == nil ||
		!strings.Contains(err.Error(), "can only extend and record") {
		t.Fatalf("the archivist's status request returned %v, expected a refusal", err)
	}
	output := string(protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup", "--output", directory,
		"--profile", profile)))
	if !strings.Contains(output, "1 key.") || !strings.Contains(output, "not recorded, because no erasure") {
		t.Fatalf("the backup printed %q, expected one key and no record", output)
	}

	requireNoError(t, l.runAdmin("rotate-pool"))
	l.waitForBackupRequest()
	l.runClient("referee", "backup")
	if size := protocoltest.Require(c.Administrator.GetStatus(ctx)).GetRecordedBackupSize(); size != 0 {
		t.Fatalf("the ledger records a backup of %d entries, expected none of standard output", size)
	}
	killArchive := startFollowingArchive(ctx, t, directory, profile)
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool { return slices.Equal(status.StoredEpochs, []uint32{2}) })
	}
	l.runClient("referee", "transfer-leader")
	last := protocoltest.Require(l.createKey(1))
	for protocoltest.Require(c.Administrator.GetStatus(ctx)).GetArchiveSize() <= last.LedgerIndex {
		waitForOutput(t, ctx, c, "entries synced", "status")
	}

	killArchive()
	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	output = string(protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", directory, "--config",
		referees[0].Config)))
	if !strings.Contains(output, "is valid") || !strings.Contains(output, "2 keys") {
		t.Fatalf("restore printed %q, expected a valid backup with 2 keys", output)
	}
	l.recoverWithoutLoss()
	l.requireUsableKey(key, 31)
	// The restored ledger extends the archive.
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup", "--output", directory, "--profile",
		profile))
}
