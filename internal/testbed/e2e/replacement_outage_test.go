//go:build linux

package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestKnownIssueRestartedReplicasTakeNoReplacementDuringAnOutage(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	leakedPath, nextPath := filepath.Join(directory, "leaked.pem"), filepath.Join(directory, "next.pem")
	for _, path := range []string{leakedPath, nextPath} {
		l.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", path)
	}
	l.requireExitStatus(command.ExitSuccess, "", l.addProfile("spending-key", "enroll", leakedPath)...)
	leakedKey := protocoltest.Require(c.Administrator.GetSpendingKey(ctx)).GetActiveKey()
	witnesses, replicas := c.ListNodes(cluster.RoleOperator)[:11], c.ListNodes(cluster.RoleReferee)
	requireNoError(t, errors.Join(c.KillNodes(witnesses), c.KillNodes(replicas), c.RestartNodes(replicas)))
	replace := l.addProfile("spending-key", "enroll", nextPath, "--recovery-key", leakedPath+".recovery")
	l.requireExitStatus(command.ExitUnavailable, "", append(replace, "--timeout", "8s")...)
	requireNoError(t, c.RestartNodes(witnesses))
	requireNoError(t, c.WaitUntilReady(ctx, replicas))
	var activeKey string
	readActiveKey := func() error {
		status, err := c.Administrator.GetSpendingKey(ctx)
		activeKey = status.GetActiveKey()
		return err
	}
	l.waitUntil(readActiveKey)
	knownissue.Bug{Name: "restarted-replicas-take-no-replacement"}.ExpectFailure(t, func() error {
		if activeKey == leakedKey {
			return errors.New("the leaked key is active when the witnesses have returned")
		}
		return nil
	})
	l.requireExitStatus(command.ExitSuccess, "", replace...)
	if l.waitUntil(readActiveKey); activeKey == leakedKey {
		t.Error("the leaked key is active after the repeated replacement")
	}
}
