//go:build linux

package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const selectionName = "selection.json"

// The steps are those of the changelog. No request is repeated, and each has requestTimeout.
func TestLoadedClusterRollsBackAndUpgradesWithoutAFailedRequest(t *testing.T) {
	previous := getPreviousBuild(t)
	f := version6Cluster.openCopy(t)
	referees := f.listNames(cluster.RoleReferee)
	nodes := append(f.listNames(cluster.RoleCoordinator), f.stored.operators...)
	// One operator has a wrapped key file and its own witness_directory under the previous release. The other nodes
	// get the wrapping later.
	wrapped := f.stored.operators[0]
	f.setKeyWrapping(wrapped)
	defaultStore, movedStore := f.getNode(wrapped).DataDirectory+"-witness", filepath.Join(f.Directory, "moved-store")
	f.requireNoError(os.Rename(defaultStore, movedStore))
	f.prependSettings(wrapped, fmt.Sprintf("witness_directory = %q\n", movedStore))
	f.startReadyNodes(previous, f.listActiveNodes()...)
	stopArchivist := f.startArchivist(currentBuild, refereeArchiveName)
	load := f.startLoad(spendingKeyName)

	load.step.Store("installation")
	for _, name := range nodes {
		f.stopNodes(name)
		f.prependSettings(name, fmt.Sprintf("previous_program = %q\n", previous.getPath("keyforge")))
		if name != wrapped {
			f.setKeyWrapping(name)
		}
		f.startReadyNodes(currentBuild, name)
		f.requireProgramStarts(name, true)
	}
	load.waitForAnySession()
	f.requireOutput("admin", "set-protocol-version", fmt.Sprint(latestVersion), "--output", selectionName)
	// A replica of the previous release skips a command in its Raft log that it cannot decode, instead of halting.
	f.requireRefusal("this build runs only version 6", "admin", "submit", selectionName)

	load.step.Store("upgrade of one follower")
	leader := f.getClusterStatus().Leader
	follower := referees[slices.IndexFunc(referees, func(name string) bool { return name != leader })]
	f.stopNodes(follower, nodes[0])
	f.startNodes(currentBuild, follower)
	f.waitForReplicaStatus(follower, "8 of 9 operators and coordinators have installed it; missing: "+nodes[0]+"\n")
	f.startReadyNodes(currentBuild, nodes[0])
	f.waitForReplicaStatus(follower, "9 of 9 operators and coordinators have installed it\n")
	f.waitForReplicaStatus(follower, leader+" runs an earlier release\n")
	servingReplicas := slices.DeleteFunc(slices.Clone(referees), func(name string) bool { return name == follower })
	f.waitForReplicaStatus(follower, "waiting for the upgrade of "+strings.Join(servingReplicas, ", ")+"\n")
	load.waitForAnySession()

	load.step.Store("rollback")
	f.stopNodes(referees...)
	f.startReadyNodes(currentBuild, referees...)
	for _, name := range f.stored.operators {
		f.requireProgramStarts(name, true, false)
	}
	f.requireProgramStarts(nodes[0], true, true, false)
	f.requireRefusal("set-protocol-version", "admin", "rotate-pool", "--timeout", "1s")
	f.killNodes(referees...) // The previous release also opens the files that a crash of this one leaves.
	f.startReadyNodes(previous, referees...)
	load.waitForAnySession()
	for _, name := range f.stored.operators {
		f.requireProgramStarts(name, true, false, true)
	}

	load.step.Store("upgrade")
	f.stopNodes(referees...)
	f.startNodes(currentBuild, referees...)
	f.requireOutput("admin", "submit", selectionName)
	load.waitForAnySession()
	f.requireLatestVersion()
	for _, name := range nodes {
		path := filepath.Join(filepath.Dir(f.getNode(name).KeyFile), fmt.Sprint(name, ".version-", latestVersion))
		if keys, err := os.ReadFile(f.getNode(name).KeyFile); !strings.Contains(string(keys), `"wrapped_key"`) {
			t.Errorf("the key file of %s is not wrapped, read error %v", name, err)
		}
		f.waitUntil(name+" stores the selection", func() bool {
			_, err := os.Stat(path)
			return err == nil
		})
	}

	if _, err := os.Stat(defaultStore); err == nil {
		t.Errorf("a program has ignored the witness_directory of %s", wrapped)
	}

	load.step.Store("return of the previous release")
	f.requireRefusedState(previous, follower)
	load.waitForAnySession()
	stopArchivist()
	f.requireOutput("referee", "verify-backup", refereeArchiveName, "--genesis", f.GetGenesisPath())
	load.stopAndAudit()
}

func (f *fixture) prependSettings(name, settings string) {
	f.Helper()
	path := f.getNode(name).Config
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	f.requireNoError(os.WriteFile(path, append([]byte(settings), content...), 0o600))
}

func (f *fixture) setKeyWrapping(name string) {
	f.prependSettings(name, "key_wrap_command = 'base64 | tr A-Z B-ZA'\nkey_unwrap_command = 'tr B-ZA A-Z'\n")
}

// requireProgramStarts waits until the node has logged exactly these starts, each true for the previous program.
func (f *fixture) requireProgramStarts(name string, expected ...bool) {
	f.Helper()
	f.requireNoError(pollUntil(func() error {
		content, err := os.ReadFile(f.getNode(name).LogFile)
		var starts []bool
		for _, suffix := range strings.Split(string(content), "is_previous_program=")[1:] {
			starts = append(starts, strings.HasPrefix(suffix, "true"))
		}
		if err == nil && !slices.Equal(starts, expected) {
			err = fmt.Errorf("is_previous_program of the starts of %s is %v, expected %v", name, starts, expected)
		}
		return err
	}))
}

// waitForReplicaStatus waits until the status of a replica that is not ready contains expectedText.
func (f *fixture) waitForReplicaStatus(name, expectedText string) {
	f.Helper()
	f.requireNoError(pollUntil(func() error {
		_, err := f.runKeyforge("status", "--endpoint", f.getNode(name).APIAddress)
		if !strings.Contains(fmt.Sprint(err), expectedText) {
			return fmt.Errorf("the status of %s lacks %q: %w", name, expectedText, err)
		}
		return nil
	}))
}

// requireRefusedState requires that the previous release exits on the data directory of an upgraded replica.
func (f *fixture) requireRefusedState(previous build, name string) {
	f.Helper()
	f.waitForOutput("referee", "transfer-leader", name) // A leader has applied the selection.
	f.stopNodes(name)
	f.startNodes(previous, name)
	process := f.supervisor.GetProcess(f.getNode(name))
	f.waitUntil(name+" exits", func() bool { return !process.IsRunning() })
	if cause := process.DescribeExit().Error(); !strings.Contains(cause, "newer build") &&
		!strings.Contains(cause, "this build supports 1 to 6") {
		f.Fatalf("%s, expected a refusal of the protocol version", cause)
	}
	f.startReadyNodes(currentBuild, name)
}

// stopAndAudit requires every archived or acknowledged key.
func (w *workload) stopAndAudit() {
	w.Helper()
	f, acknowledged := w.fixture, w.stopRequests()
	w.Logf("%d keys in %d requests, of which the longest took %s", len(acknowledged), w.startedCount, w.maxDuration)
	current := make(map[string]client.Key)
	for _, key := range decodeLines[client.Key](f, f.listKeys()) {
		current[key.PublicKey.String()] = key
	}
	for _, key := range append(decodeLines[client.Key](f, f.readFile(keysName)), acknowledged...) {
		f.requireNoError(checkSuccessor(current[key.PublicKey.String()], key, key.Generation))
	}
	f.auditCluster(len(acknowledged))
}

func TestReplicaThatMissesTheSelectionCatchesUpAndLeads(t *testing.T) {
	f := version6Cluster.openCopy(t)
	f.startNodes(currentBuild, f.listActiveNodes()...)
	absent := f.listNames(cluster.RoleReferee)[4]
	f.waitUntil("a replica leads", func() bool {
		output, _ := f.runKeyforge("status", "--json") // It fails before the selection.
		return len(output) > 0 && decodeJSON[clusterStatus](f, output).Leader != ""
	})
	f.stopNodes(absent)
	f.selectLatestVersion()
	created := f.runKeyCommand("create", "selected")

	f.startReadyNodes(currentBuild, absent)
	endpoints := fmt.Appendf(nil, "endpoints = ['%s']", f.getNode(absent).APIAddress)
	f.writeFile("single.toml", regexp.MustCompile(`(?m)^endpoints = .*$`).ReplaceAll(f.readFile("client.toml"), endpoints))
	read := f.requireOutput("key", "get", created.VaultID, "--json", "--profile", "single.toml")
	f.requireNoError(checkSuccessor(decodeJSON[client.Key](f, read), created, 0))
	f.waitForOutput("referee", "transfer-leader", absent)
	f.runKeyCommand("create", "after-return")
	f.auditCluster(2)
}
