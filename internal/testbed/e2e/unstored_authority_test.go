//go:build linux

package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func getAuthorityPath(node *cluster.Node) string {
	return filepath.Join(filepath.Dir(node.KeyFile), node.Name+".authority")
}

func TestUnstoredAuthorityChangeIsUnconfirmedUntilItIsWrittenAgain(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	nodes := append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleReferee)[0],
		c.ListNodes(cluster.RoleCoordinator)[0])
	for _, node := range nodes {
		requireNoError(t, os.Mkdir(getAuthorityPath(node), 0o700)) // Every write fails to replace the directory.
	}
	l := newLifecycle(ctx, t, c)
	err := l.runAdmin("replace-vrf-key", "--timeout", "10s")
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != command.ExitUnavailable {
		t.Fatalf("no operator has stored the change, and the command has error %v, expected exit status 3", err)
	}
	for _, node := range nodes {
		requireNoError(t, os.Remove(getAuthorityPath(node)))
	}
	for _, node := range nodes {
		l.waitUntil(func() error {
			_, err := os.ReadFile(getAuthorityPath(node))
			return err
		})
	}
	l.waitUntil(func() error { return l.runAdmin("replace-vrf-key") })
}
