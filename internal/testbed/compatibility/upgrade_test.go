//go:build linux

package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRollingUpgradeAndRollbackFailNoRequest(t *testing.T) {
	runWithEachRelease(t, upgradeAndRollBack)
}

// A committee tolerates two missing members: the silent one, and the one that restarts.
func upgradeAndRollBack(t *testing.T, r release) {
	released := r.getBuild(t)
	f := openFixture(t, released, extractArchive)
	referees, coordinators := f.listNames(cluster.RoleReferee), f.listNames(cluster.RoleCoordinator)
	operators := f.listActiveOperators()
	// The silent member is in the middle of the restart order, so each of its builds meets dealers of both.
	f.assignBehavior(operators[len(operators)/2], cheat.Silent)
	f.startReadyNodes(released, f.listActiveNodes()...)
	f.requireEjectedCheaters()
	f.selectProtocolVersion(r.latestVersion)
	load := f.startLoad(released)

	replaceNodes := func(step string, b build, names []string) {
		for index, name := range names {
			if index > 0 {
				load.waitForAnySession()
			}
			load.step.Store(step + " of " + name)
			if step == "second upgrade" {
				f.stopNodes(name)
			} else { // Each build also opens the files that a crash of the other has left.
				process := f.supervisor.GetProcess(f.getNode(name))
				if !process.IsRunning() {
					t.Fatal(process.DescribeExit())
				}
				f.requireNoError(process.Kill())
			}
			f.startReadyNodes(b, name)
		}
		load.waitForBothSessionKinds()
	}
	requireRefusedVersion := func(role cluster.Role) {
		_, err := f.runKeyforge("admin", "set-protocol-version", fmt.Sprint(latestVersion))
		if err == nil || !strings.Contains(err.Error(), "not supported by "+string(role)) {
			t.Fatalf("selecting version %d, which a %s lacks, returned error %v", latestVersion, role, err)
		}
	}

	// Clients change first in this upgrade, and last in the second.
	replaceNodes("upgrade", currentBuild, referees)
	load.replaceClients(currentBuild)
	replaceNodes("upgrade", currentBuild, operators)
	requireRefusedVersion(cluster.RoleCoordinator)
	replaceNodes("upgrade", currentBuild, coordinators)

	load.replaceClients(released)
	replaceNodes("rollback", released, operators)
	replaceNodes("rollback", released, coordinators)
	replaceNodes("rollback", released, referees)
	f.verifyLedger()

	f.clientBuild = currentBuild
	replaceNodes("second upgrade", currentBuild, referees[1:])
	requireRefusedVersion(cluster.RoleReferee)
	replaceNodes("second upgrade", currentBuild, referees[:1])
	replaceNodes("second upgrade", currentBuild, coordinators)
	requireRefusedVersion(cluster.RoleOperator)
	replaceNodes("second upgrade", currentBuild, operators)
	load.replaceClients(currentBuild)

	load.step.Store("selection of the latest version")
	f.selectProtocolVersion(latestVersion)
	load.waitForBothSessionKinds()
	load.replaceNodeKey(f.getClusterStatus().Leader, true)
	load.waitForBothSessionKinds()
	load.stopAndAudit()
}

// stopAndAudit requires every archived or acknowledged key. otherKeys were created beside the workload.
func (w *workload) stopAndAudit(otherKeys ...client.Key) {
	w.Helper()
	f := w.fixture
	acknowledged := append(w.stopRequests(), otherKeys...)
	w.Logf("%d keys in %d sessions", len(acknowledged), len(w.listSessions()))

	current := make(map[string]client.Key)
	for _, key := range decodeLines[client.Key](f, f.listKeys()) {
		current[key.PublicKey.String()] = key
	}
	for _, key := range append(decodeLines[client.Key](f, f.readFile(keysName)), acknowledged...) {
		f.requireNoError(checkSuccessor(current[key.PublicKey.String()], key, key.Generation))
	}
	f.auditCluster(len(acknowledged))
}
