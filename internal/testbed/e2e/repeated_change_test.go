//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/administration"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRepeatedAuthorityChangeNeedsTheCurrentAuthority(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, directory := newLifecycle(ctx, t, c), t.TempDir()
	change := func(flags ...string) []string {
		return append([]string{"admin", "change-administrators", "--profile", c.GetProfilePath()}, flags...)
	}
	checkpointPath := filepath.Join(c.Directory, "clients", "admin.checkpoint")
	pendingPath, authorityPath := checkpointPath+".pending", checkpointPath+".authority"
	bobCertificate, _ := l.createAdministrator("bob")
	nextCertificate, nextProfile := l.createAdministrator("bob-next")

	// A signed removal is undecided.
	addition := change("--add", "bob="+bobCertificate)
	l.requireOutput(true, addition)
	l.requireOutput(true, addition)
	l.requireOutput(true, change("--remove", "bob", "--output", pendingPath))
	removal := protocoltest.Require(os.ReadFile(pendingPath))
	l.requireOutput(false, addition, "authority change 2 is signed")
	l.requireOutput(true, change("--remove", "bob"))

	// The profile follows a change 3 that the ledger lacks, and so misses the one that adds bob again.
	lostPath, tracker := filepath.Join(directory, "lost.json"), protocol.NewAuthorityTracker(c.Genesis)
	requireNoError(t, l.runAdmin("replace-vrf-key", "--output", lostPath))
	requireNoError(t, authorityfile.LoadChanges(tracker, authorityPath))
	lost := protocoltest.Require(administration.ParseProposal(c.Genesis, protocoltest.Require(os.ReadFile(lostPath))))
	conflicting := protocoltest.Require(validity.ExtendAuthority(tracker.GetAuthority(),
		wire.Encode(lost.Changes[0].GetSignedAction())))
	l.requireOutput(true, change("--add", "bob="+nextCertificate))
	requireNoError(t, authorityfile.ReplaceFile(conflicting, authorityPath))
	l.requireOutput(false, change("--remove", "bob"), "different authority changes with number 3")
	requireNoError(t, os.WriteFile(pendingPath, removal, 0o600))
	l.requireOutput(false, change("--remove", "bob"), "different authority changes with number 3")

	// Replicas without a quorum confirm no repetition, also for a removed administrator.
	ownRemoval := change("--remove", "bob", "--profile", nextProfile)
	l.requireOutput(true, ownRemoval)
	l.requireOutput(true, ownRemoval)
	requireNoError(t, c.KillNodes(c.ListNodes(cluster.RoleReferee)[2:]))
	l.requireOutput(false, append(ownRemoval, "--timeout", "10s"), "cannot confirm that its state is current")
}
