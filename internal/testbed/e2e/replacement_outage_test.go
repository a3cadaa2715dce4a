//go:build linux

package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestRestartedReplicasRecordAReplacementDuringAnOutage(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	leakedPath, nextPath := filepath.Join(directory, "leaked.pem"), filepath.Join(directory, "next.pem")
	for _, path := range []string{leakedPath, nextPath} {
		l.requireExitStatus(command.ExitSuccess, "", "spending-key", "create", path)
	}
	l.requireExitStatus(command.ExitSuccess, "", l.addProfile("spending-key", "enroll", leakedPath)...)
	leakedKey := protocoltest.Require(c.Administrator.GetSpendingKey(ctx)).GetActiveKey()
	otherPath := filepath.Join(directory, "other")
	l.requireExitStatus(command.ExitSuccess, "", "credentials", "create", "other", "--dir", directory)
	l.requireExitStatus(command.ExitSuccess, "", l.addProfile("admin", "add-tenant", "other", otherPath+".crt")...)
	witnesses, replicas := c.ListNodes(cluster.RoleOperator)[:11], c.ListNodes(cluster.RoleReferee)
	requireNoError(t, errors.Join(c.KillNodes(witnesses), c.KillNodes(replicas), c.RestartNodes(replicas)))
	replace := l.addProfile("spending-key", "enroll", nextPath, "--recovery-key", leakedPath+".recovery")
	l.requireExitStatus(command.ExitUnavailable, "", append(replace, "--timeout", "8s")...)
	l.requireExitStatus(command.ExitUnavailable, "",
		l.addProfile("admin", "revoke-tenant", "other", "--certificate", otherPath+".crt", "--timeout", "8s")...)
	requireNoError(t, c.RestartNodes(witnesses))
	requireNoError(t, c.WaitUntilReady(ctx, replicas))
	var activeKey string
	readActiveKey := func() error {
		status, err := c.Administrator.GetSpendingKey(ctx)
		activeKey = status.GetActiveKey()
		return err
	}
	l.waitUntil(readActiveKey)
	if activeKey == leakedKey {
		t.Error("the leaked key is active when the witnesses have returned")
	}
	if !slices.ContainsFunc(protocoltest.Require(c.Administrator.GetStatus(ctx)).GetTenants(),
		func(tenant *keyforgev1.TenantStatus) bool { return tenant.GetName() == "other" && tenant.GetRevoked() }) {
		t.Error("the leaked certificate is valid when the witnesses have returned")
	}
	l.requireExitStatus(command.ExitSuccess, "", replace...)
	if l.waitUntil(readActiveKey); activeKey == leakedKey {
		t.Error("the leaked key is active after the repeated replacement")
	}
}
