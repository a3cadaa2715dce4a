//go:build linux

package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// newStorageCommand returns a keyforge command whose only AWS variables name server.
func (l *lifecycle) newStorageCommand(server *objectstoretest.Server, arguments ...string) *exec.Cmd {
	process := exec.CommandContext(l.ctx, programs.Keyforge, arguments...)
	process.Env = slices.DeleteFunc(os.Environ(), func(text string) bool { return strings.HasPrefix(text, "AWS_") })
	for name, value := range server.GetVariables() {
		process.Env = append(process.Env, name+"="+value)
	}
	return process
}

func requireNoFileContains(t *testing.T, directory, text string) {
	fileCount := 0
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if fileCount++; bytes.Contains(readFile(t, path), []byte(text)) {
			return fmt.Errorf("%s contains %q", path, text)
		}
		return nil
	}))
	if fileCount == 0 {
		t.Fatalf("%s has no file", directory)
	}
}

func TestArchiveInObjectStorageOutlastsAnOutageAndRestoresTheReferee(t *testing.T) {
	acquireClusterSlot(t)
	server := objectstoretest.StartServer(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		output, _ := l.newStorageCommand(server, arguments...).CombinedOutput()
		if !bytes.Contains(output, []byte(expected)) {
			t.Fatalf("%q printed %q, expected %q", arguments, output, expected)
		}
	}
	const location = "s3://" + objectstoretest.BucketName + "/archive"
	key, profile, replayDirectory := protocoltest.Require(l.createKey(0)), l.addArchivist(), t.TempDir()
	backup := []string{"referee", "backup", "--output", location, "--profile", profile}
	requireOutput("needs --replay-directory", backup...)
	backup = append(backup, "--replay-directory", replayDirectory)
	requireOutput("is verified", backup...)

	isRefused := make(chan struct{})
	reportRefusal := sync.OnceFunc(func() { close(isRefused) })
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodPut || !strings.Contains(request.URL.Path, "pages-") {
			forward.ServeHTTP(response, request)
			return
		}
		response.WriteHeader(http.StatusServiceUnavailable)
		reportRefusal()
	})
	requireNoError(t, l.runAdmin("rotate-pool"))
	l.waitForBackupRequest()
	follower := l.newStorageCommand(server, append(backup, "--follow")...)
	follower.Stderr = t.Output()
	requireNoError(t, follower.Start())
	stopFollower := func() { _, _ = follower.Process.Kill(), follower.Wait() } // Both fail after the first call.
	t.Cleanup(stopFollower)
	select {
	case <-isRefused:
	case <-ctx.Done():
	}
	if size := protocoltest.Require(c.Administrator.GetStatus(ctx)).GetRecordedBackupSize(); size != 0 {
		t.Fatalf("the ledger records a backup of %d entries, which the bucket has refused", size)
	}
	server.SetInterceptor(nil)
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool { return slices.Equal(status.StoredEpochs, []uint32{2}) })
	}
	stopFollower()
	requireNoFileContains(t, server.DownloadObjects("archive/"), key.VaultID)
	requireNoFileContains(t, replayDirectory, key.VaultID)
	requireOutput("is encrypted; pass", "referee", "verify-backup", location, "--genesis", c.GetGenesisPath())
	requireOutput("is valid", "referee", "verify-backup", location, "--profile", profile)

	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireOutput("is valid", "referee", "verify-backup", location, "--config", referees[4].Config)
	requireOutput("Restored into", "referee", "restore", location, "--config", referees[0].Config)
	l.recoverWithoutLoss()
	l.requireUsableKey(key, 31)
	requireOutput("is verified", backup...)
}
