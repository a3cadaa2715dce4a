//go:build linux

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestFailedWriteOrSyncStopsItsNodeAndLosesNothing(t *testing.T) {
	acquireClusterSlot(t)
	faults := []struct {
		name          string
		inject        func(*os.Process) error
		expectedError unix.Errno
	}{
		{"write", func(p *os.Process) error {
			return unix.Prlimit(p.Pid, unix.RLIMIT_FSIZE, new(unix.Rlimit), nil)
		}, unix.EFBIG},
		{"sync", func(p *os.Process) error { return p.Signal(syncFailureSignal) }, unix.EIO},
	}
	ctx, c := startCluster(t)
	runUnderLoad(t, ctx, c, func() {
		for _, role := range []cluster.Role{cluster.RoleReferee, cluster.RoleOperator} {
			for _, fault := range faults {
				t.Run(string(role)+"/"+fault.name, func(t *testing.T) {
					node := c.ListNodes(role)[0]
					process := replaceProcess(t, ctx, c, node)
					waitUntilSuccess(t, ctx, func() error { return node.CheckReadiness(ctx) })
					requireNoError(t, fault.inject(process.Process))
					process.requireFailure(t, node.DataDirectory, fault.expectedError.Error())
					restartNode(t, ctx, c, node)
				})
			}
		}
	})
}

// corruptFiles inverts every 64th byte of the matching files, so that every block of a table is affected.
// A second call restores them.
func corruptFiles(t *testing.T, pattern string) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s, error %v", pattern, err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := 16; offset < len(content); offset += 64 {
			content[offset] ^= 0xff
		}
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestCorruptFileStopsItsNodeAndLosesNothing(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	referee, operator := c.ListNodes(cluster.RoleReferee)[0], c.ListNodes(cluster.RoleOperator)[0]
	runUnderLoad(t, ctx, c, func() {
		for store, node := range map[string]*cluster.Node{"log": referee, "state": referee, "database": operator} {
			for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
				t.Run(store+"/"+pattern, func(t *testing.T) {
					// A clean stop writes the write-ahead log, and the next start moves it into a table.
					process := replaceProcess(t, ctx, c, node)
					waitUntilSuccess(t, ctx, func() error { return node.CheckReadiness(ctx) })
					requireNoError(t, errors.Join(process.Process.Signal(unix.SIGTERM), process.Wait()))
					restartNode(t, ctx, c, node)
					requireNoError(t, c.KillNodes([]*cluster.Node{node}))
					corruptFiles(t, filepath.Join(node.DataDirectory, store, pattern))
					replaceProcess(t, ctx, c, node).requireFailure(t, filepath.Join(node.DataDirectory, store), "corrupt")
					requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
					restartNode(t, ctx, c, node)
				})
			}
		}
		for _, node := range []*cluster.Node{referee, operator} {
			t.Run(string(node.Role)+"/key file", func(t *testing.T) {
				requireNoError(t, c.KillNodes([]*cluster.Node{node}))
				corruptFiles(t, node.KeyFile)
				replaceProcess(t, ctx, c, node).requireFailure(t, node.KeyFile, "backup")
				corruptFiles(t, node.KeyFile)
				restartNode(t, ctx, c, node)
			})
		}
	})
}

func TestDiskWatermarkRefusesCreatesButServesReads(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	key, err := c.Administrator.CreateKey(ctx, "issued", client.CreateOptions{})
	requireNoError(t, err)
	// Two replicas below the watermark close admission, whichever replica leads.
	processByNode := make(map[*cluster.Node]*nodeProcess)
	for _, node := range c.ListNodes(cluster.RoleReferee)[:2] {
		processByNode[node] = replaceProcess(t, ctx, c, node, "--min-free-disk-mb", "4000000000000")
		waitUntilSuccess(t, ctx, func() error { return node.CheckReadiness(ctx) })
	}
	const expectedRefusal = "free disk space on referee-1, referee-2 is below the watermark"
	waitForOutput(t, ctx, c, expectedRefusal, "status")
	if _, err := runKeyforge[*client.Key](ctx, "key", "create", "refused", "--timeout", "2s", "--profile",
		c.GetProfilePath()); err == nil || !strings.Contains(err.Error(), expectedRefusal) {
		t.Fatalf("the create has error %v, expected %q", err, expectedRefusal)
	}
	if _, err := c.Administrator.GetKey(ctx, "refused"); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("the read has error %v, expected %v", err, client.ErrNotFound)
	}
	_, err = c.Administrator.CreateKey(ctx, key.VaultID, client.CreateOptions{})
	requireNoError(t, err)
	for node, process := range processByNode {
		process.killAndWait()
		restartNode(t, ctx, c, node)
	}
	requireServiceResumes(t, ctx, c, key)
}
