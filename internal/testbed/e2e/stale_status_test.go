//go:build linux

package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestAdminCommandsDecideNothingFromAStaleReplica(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory, referees := newLifecycle(ctx, t, c), t.TempDir(), c.ListNodes(cluster.RoleReferee)
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "credentials", "create", "acme", "--dir", directory))
	requireNoError(t, c.KillNodes(referees[:1]))
	requireNoError(t, l.runAdmin("add-tenant", "acme", filepath.Join(directory, "acme.crt")))
	requireNoError(t, c.KillNodes(referees[1:]))
	requireNoError(t, c.RestartNodes(referees[:1]))
	waitForOutput(t, ctx, c, "not ready, according to referee-1", "status")

	for name, target := range map[string]string{"revoke-tenant": "acme", "retire": "admitted-later"} {
		output, err := exec.CommandContext(ctx, programs.Keyforge, "admin", name, target, "--output",
			filepath.Join(directory, name), "--profile", c.GetProfilePath()).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "the ledger of referee-1 may be stale") {
			t.Fatalf("%s ended with %v, expected a proposal and a warning; output:\n%s", name, err, output)
		}
	}

	requireNoError(t, c.RestartNodes(referees[1:]))
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	requireNoError(t, l.runAdmin("submit", filepath.Join(directory, "revoke-tenant")))
	output, err := exec.CommandContext(ctx, programs.Keyforge, "admin", "revoke-tenant", "acme", "--profile",
		c.GetProfilePath()).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "already in effect: revoked tenant acme") {
		t.Fatalf("a second revocation ended with %v, expected that the first is in effect; output:\n%s", err, output)
	}
}
