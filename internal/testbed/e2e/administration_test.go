//go:build linux

package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestTenantIsAddedByProposalAndRevoked(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	prefix, proposalPath := filepath.Join(directory, "acme"), filepath.Join(directory, "proposal.json")
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "credentials", "create", "acme", "--dir", directory))
	profile := protocoltest.Require(config.LoadProfile(c.GetProfilePath()))
	profile.Certificate, profile.PrivateKey, profile.CheckpointFile = prefix+".crt", prefix+".key", ""
	requireNoError(t, config.WriteFile(prefix+".toml", profile))
	createKey := func() error {
		_, err := runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", prefix+".toml")
		return err
	}

	requireNoError(t, l.runAdmin("add-tenant", "acme", profile.Certificate, "--output", proposalPath))
	if createKey() == nil {
		t.Fatal("the tenant has access before the proposal is submitted")
	}
	if _, err := runProgram(ctx, programs.Keyforge, "admin", "approve", proposalPath, "--profile",
		prefix+".toml"); err == nil || !strings.Contains(err.Error(), "not an administrator's key") {
		t.Fatalf("a tenant's approval returned %v", err)
	}
	for _, step := range []string{"show", "approve", "submit", "submit"} {
		requireNoError(t, l.runAdmin(step, proposalPath))
	}
	requireNoError(t, createKey())

	requireNoError(t, l.runAdmin("revoke-tenant", "acme"))
	requireNoError(t, l.runAdmin("submit", proposalPath))
	if createKey() == nil {
		t.Fatal("a revoked tenant has access after its admission is replayed")
	}
}

func TestAdministrationErrorsNameTheirCause(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "init", "--name", "acme", "--failure-domain",
		"acme", "--dir", directory,
		"--template", c.ListNodes(cluster.RoleOperator)[0].Config))
	for expected, arguments := range map[string][]string{
		"no operator is named":      {"retire", "operator-1"},
		"no referee or coordinator": {"set-address", "referee3", c.Nodes[2].Address},
		"needs an API address":      {"set-address", "referee-3", c.Nodes[2].Address},
		"is a secret key file":      {"admit", filepath.Join(directory, "acme.key.json")},
	} {
		if err := l.runAdmin(append(arguments, "--output", filepath.Join(directory, "proposal.json"))...); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("admin %v returned %v, expected %q", arguments, err, expected)
		}
	}

	bundle := protocoltest.Require(cluster.OpenBundle(directory))
	defer bundle.Close()
	process := protocoltest.Require(cluster.NewSupervisor(bundle, programs.Keyforge).Start(bundle.Nodes[0]))
	defer func() { requireNoError(t, process.Kill()) }()
	l.waitForStatus(process.Node, func(status *control.Status) bool {
		return strings.Contains(status.Reason, "admin admit")
	})
	requireNoError(t, l.runAdmin("admit", filepath.Join(directory, "acme.join.json")))
	l.waitForStatus(process.Node, func(status *control.Status) bool { return status.Ready })
}
