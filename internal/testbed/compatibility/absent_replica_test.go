//go:build linux

package compatibility

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestReplicaThatMissesTheSelectionHaltsUntilItIsUpgraded(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, r release) {
		released := r.getBuild(t)
		f := openFixture(t, released, extractArchive)
		f.startReadyNodes(released, f.listActiveNodes()...)
		f.requireEjectedCheaters()
		f.selectProtocolVersion(r.latestVersion)
		load := f.startLoad(released)
		absent := f.listNames(cluster.RoleReferee)[4]
		for _, name := range slices.DeleteFunc(f.listActiveNodes(), func(name string) bool { return name == absent }) {
			load.step.Store("upgrade of " + name)
			f.stopNodes(name)
			f.startReadyNodes(currentBuild, name)
			load.waitForAnySession()
		}
		load.replaceClients(currentBuild)
		f.stopNodes(absent)

		selection := []string{"admin", "set-protocol-version", fmt.Sprint(r.latestVersion + 1)}
		f.waitUntil("the selection is refused", func() bool {
			_, err := f.runKeyforge(selection...)
			if err == nil {
				t.Fatalf("the selection succeeded while %s was unreachable", absent)
			}
			return strings.Contains(err.Error(), "no protocol version of "+absent+";")
		})
		f.waitForOutput(append(selection, "--allow-unreachable-replicas")...)
		load.step.Store("selection")
		created := f.runKeyCommand("create", "selected")

		load.step.Store("return of " + absent)
		f.startNodes(released, absent)
		if cause := f.waitForExit(absent); !strings.Contains(cause, "upgrade this replica") {
			t.Fatalf("%s, expected a request to upgrade", cause)
		}
		load.waitForAnySession()

		load.step.Store("upgrade of " + absent)
		f.startReadyNodes(currentBuild, absent)
		endpoints := fmt.Appendf(nil, "endpoints = ['%s']", f.getNode(absent).APIAddress)
		endpointsLine := regexp.MustCompile(`(?m)^endpoints = .*$`)
		f.writeFile("single.toml", endpointsLine.ReplaceAll(f.readFile("client.toml"), endpoints))
		read := f.requireOutput("key", "get", created.VaultID, "--json", "--profile", "single.toml")
		f.requireNoError(checkSuccessor(decodeJSON[client.Key](f, read), created, 0))
		f.waitForOutput("referee", "transfer-leader", absent)
		load.waitForAnySession()
		load.stopAndAudit(created)
	})
}

func TestReleasedBuildsRefuseTheStateOfTheLatestVersion(t *testing.T) {
	runWithEachRelease(t, func(t *testing.T, r release) {
		released := r.getBuild(t)
		f := openFixture(t, currentBuild, extractArchive)
		f.startReadyNodes(currentBuild, f.listActiveNodes()...)
		f.selectProtocolVersion(latestVersion)
		f.requireOutput("key", "create", "selected")
		name := f.getClusterStatus().Leader
		for _, isCopy := range []bool{false, true} {
			f.stopNodes(name)
			if isCopy {
				f.requireNoError(removeFiles(f.Directory, "referees/"+name+"/data/*"))
			}
			f.startNodes(released, name)
			cause := f.waitForExit(name)
			if !strings.Contains(cause, "from a newer build: table H") || strings.Contains(cause, "copied state") != isCopy {
				t.Fatalf("%s, expected a refusal of the head row; the state is a copy: %t", cause, isCopy)
			}
			f.startReadyNodes(currentBuild, name)
		}
	})
}

// waitForExit returns the last line of the node's log.
func (f *fixture) waitForExit(name string) string {
	f.Helper()
	node := f.getNode(name)
	f.waitUntil(name+" exits", func() bool { return !f.supervisor.GetProcess(node).IsRunning() })
	content, err := os.ReadFile(node.LogFile)
	f.requireNoError(err)
	lines := slices.Collect(strings.Lines(string(content)))
	return lines[len(lines)-1]
}
