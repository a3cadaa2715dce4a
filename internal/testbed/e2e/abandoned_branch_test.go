//go:build linux

package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// Five rolled-back disks fork the ledger, and all hold the chosen branch.
func TestForkProcedureReinstatesARevocationIfAQuorumHoldsTheChosenBranch(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	certificate, _ := l.createAdministrator("revoked")
	l.runClient("admin", "add-tenant", "revoked", certificate)
	rollBackAfter := func(extendLedger func()) {
		requireNoError(t, c.KillNodes(referees))
		for _, node := range referees {
			requireNoError(t, c.SaveOldDisk(node))
		}
		requireNoError(t, c.RestartNodes(referees))
		extendLedger()

		requireNoError(t, c.KillNodes(referees))
		for _, node := range referees {
			requireNoError(t, c.ReplaceDisk(node, scenario.Old))
		}
		requireNoError(t, errors.Join(c.RestartNodes(referees), c.WaitUntilReady(ctx, referees), c.Administrator.Close(),
			os.Remove(protocoltest.Require(config.LoadProfile(c.GetProfilePath())).CheckpointFile+".state")))
		c.Administrator = protocoltest.Require(client.Open(c.GetProfilePath()))
	}
	var lost *client.Key
	rollBackAfter(func() {
		lost = protocoltest.Require(l.createKey(0))
		l.runClient("admin", "revoke-tenant", "revoked")
		requireValidShares(t, ctx, c, lost)
	})

	recovery := []string{"referee", "recover", "--from-backup", "--source", referees[0].Name}
	output, err := runProgram(ctx, programs.Keyforge,
		append(recovery, "--accept-loss", "--profile", c.GetProfilePath())...)
	if err == nil || !strings.Contains(err.Error(), "at most two") ||
		!strings.Contains(string(output), lost.PublicKey.String()) || !strings.Contains(string(output), "tenant revoked") {
		t.Fatalf("recover printed %q with error %v, expected a refusal that lists the key and the revocation", output, err)
	}

	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees[2:] {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, c.RestartNodes(referees))
	waitForOutput(t, ctx, c, "would be lost", recovery...)
	l.runClient(append(recovery, "--accept-loss")...)
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	repeated := string(l.runClient(append(recovery, "--accept-loss")...))
	if strings.Contains(repeated, "tenant revoked") || !strings.Contains(repeated, lost.PublicKey.String()) {
		t.Fatalf("the repetition printed %q, expected it to list the key, and no missing revocation", repeated)
	}
	l.runClient("key", "reconcile", "--accept-loss")
	protocoltest.Require(l.createKey(1))

	// All replicas rejoin by themselves after a second fork, of whose abandoned branch operators list nothing.
	rollBackAfter(func() {})
	output, err = runProgram(ctx, programs.Keyforge,
		append(recovery, "--accept-loss", "--profile", c.GetProfilePath())...)
	if err == nil || !strings.Contains(err.Error(), "at most two") {
		t.Fatalf("recover printed %q with error %v, expected a refusal after a restart of all replicas", output, err)
	}

	// Another branch holds only a key.
	rollBackAfter(func() {
		lost = protocoltest.Require(l.createKey(2))
		requireValidShares(t, ctx, c, lost)
	})
	output, err = runProgram(ctx, programs.Keyforge,
		append(recovery, "--accept-loss", "--profile", c.GetProfilePath())...)
	if err == nil || !strings.Contains(err.Error(), "at most two") ||
		!strings.Contains(string(output), lost.PublicKey.String()) {
		t.Fatalf("recover printed %q with error %v, expected a refusal that lists the key of the second branch", output, err)
	}
}
