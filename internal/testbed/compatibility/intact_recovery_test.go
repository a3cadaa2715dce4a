//go:build linux

package compatibility

import (
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// Only two replicas wait for a rejoin, and only two answer a message.LedgerStateQuery.
func TestIntactRecoveryIncludesAReplicaOfTheEarlierRelease(t *testing.T) {
	released := version4Release.getBuild(t)
	f := openFixture(t, currentBuild, extractArchive)
	referees := f.listNames(cluster.RoleReferee)
	f.startNodes(currentBuild, referees[:2]...)
	f.startReadyNodes(released, referees[2:]...)
	f.waitForOutput("key", "list")
	for _, name := range []string{referees[1], referees[3], referees[4]} {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Kill())
	}
	f.startNodes(currentBuild, referees[1])
	f.startNodes(released, referees[3]) // With a fourth replica, no fence refuses the recovery.
	f.waitForOutput("referee", "recover", "--intact", strings.Join(referees[:4], ","))
	f.waitForOutput("key", "list")
}
