//go:build linux

package compatibility

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// startMixedOutage returns the arguments of the recovery that ends the outage. Only two replicas wait for a rejoin,
// and only two answer a message.LedgerStateQuery.
func startMixedOutage(t *testing.T) (f *fixture, arguments []string) {
	released := version4Release.getBuild(t)
	f = openFixture(t, currentBuild, extractArchive)
	referees := f.listNames(cluster.RoleReferee)
	f.startNodes(currentBuild, referees[:2]...)
	f.startReadyNodes(released, referees[2:]...)
	f.waitForOutput("key", "list")
	for _, name := range []string{referees[1], referees[3], referees[4]} {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Kill())
	}
	f.startNodes(currentBuild, referees[1])
	f.startNodes(released, referees[3]) // With a fourth replica, no fence refuses the recovery.
	return f, []string{"referee", "recover", "--intact", strings.Join(referees[:4], ",")}
}

func TestIntactRecoveryIncludesAReplicaOfTheEarlierRelease(t *testing.T) {
	f, arguments := startMixedOutage(t)
	f.waitForOutput(arguments...)
	f.waitForOutput("key", "list")
}

func TestKnownIssueEarlierReleaseRefusesIntactRecoveryWithAcceptLoss(t *testing.T) {
	f, arguments := startMixedOutage(t)
	var refusal error
	f.waitUntil("the command reaches the replicas", func() bool {
		_, refusal = f.runKeyforge(append(arguments, "--accept-loss")...)
		return refusal == nil || strings.Contains(refusal.Error(), "runs an earlier release")
	})
	knownissue.Bug{Name: "old-replica-refuses-intact-override"}.ExpectFailure(t, func() error { return refusal })
	f.clientBuild = version4Release.getBuild(t)
	f.waitForOutput(arguments...)
	f.waitForOutput("key", "list")
}
