//go:build linux

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestSelfRemovalAndRecoveryNeedTwentyOneOperatorsOrAnOverride(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), c.ListNodes(cluster.RoleOperator)
	certificate, profile := l.createAdministrator("bob")
	l.runClient("admin", "change-administrators", "--add", "bob="+certificate)
	directory := filepath.Join(t.TempDir(), "archive")
	l.runClient("key", "create", "vault")
	l.runClient("referee", "backup", "--output", directory)

	requireNoError(t, c.KillNodes(operators[20:]))
	removal := []string{"admin", "change-administrators", "--remove", "bob", "--profile", profile}
	l.requireExitStatus(command.ExitUnavailable, "of the required 21 operators", append(removal, "--timeout", "10s")...)
	requireNoError(t, c.RestartNodes(operators[20:21]))
	l.requireExitStatus(command.ExitSuccess, "already in effect", removal...)

	requireNoError(t, c.KillNodes(operators[20:21]))
	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	l.requireExitStatus(command.ExitSuccess, "valid", "referee", "restore", directory, "--config", referees[0].Config)
	requireNoError(t, c.RestartNodes(referees))
	// A listing waits a third of the timeout for the stopped operators.
	recovery := []string{"referee", "recover", "--from-backup", "--timeout", "9s"}
	waitForOutput(t, ctx, c, "20 of 31 operators responded", recovery...)
	l.requireExitStatus(command.ExitFailure, "expected at least 21",
		append(recovery, "--accept-loss", "--profile", c.GetProfilePath())...)
	waitForOutput(t, ctx, c, "replicas are rejoining", append(recovery, "--accept-loss", "--accept-erased-secrets")...)
	waitForOutput(t, ctx, c, "20 of 31 operators have returned theirs; it needs 21", "status", "--timeout", "5s")
	waitForOutput(t, ctx, c, "The referee serves", append(recovery, "--accept-loss", "--accept-responses", "20")...)
	l.requireExitStatus(command.ExitFailure, "is not that of a tenant or an administrator", "status", "--profile", profile)
	l.runClient("key", "get", "vault")
}
