//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	// recoverReferee repeats the command after status 3, and if another run has overtaken it.
	recoverReferee = `until output=$(keyforge referee recover --accept-loss 2>&1); do
			exit_status=$?
			echo "$output" >&2
			test $exit_status = 3 || echo "$output" | grep -q -e "not started: .* follows a leader" \
				-e "this replica has used it"
			sleep 0.01
		done`
	// prepareResumption follows the last resort. The reconciliation resets the checkpoint, and fails for the suspension.
	prepareResumption = "keyforge key reconcile --accept-loss || test $? = 1\n" + backUpReferee
	resumeTenant      = "keyforge admin resume-tenant admin"
	// createAfterResets takes a vault ID. An operator halts only once it learns of the last resort.
	createAfterResets = `until keyforge key create %s --timeout 3s; do
			for config in $(find . -path '*/operators/*' -name config.toml); do
				keyforge operator reset --config "$config" 2>/dev/null || test $? = 1
			done
		done`
	backUpReferee = "rm -rf archive*; keyforge referee backup --output archive"

	waitForRestoredReplicas = `until { keyforge status --timeout 1s || true; } | grep 'referees  *5 of 5'; do
			sleep 0.2
		done`
	// recoverAndCreate needs two replicas that were restored with a fence.
	recoverAndCreate = "keyforge referee recover; keyforge key get vault; keyforge key create later-vault"
	signFence        = "keyforge referee fence --output fence.json"
)

// restorableCluster serves the commands that TestExitStatusMatchesTheLedger cannot hold, because they need stopped
// replicas.
type restorableCluster struct {
	*shell
	proxy    *lossyProxy
	manifest *cluster.Cluster
	// processIDs holds that of each replica, by name.
	processIDs map[string]int
}

func startRestorableCluster(t *testing.T) *restorableCluster {
	c := startRestorableClusterWithoutProxy(t)
	c.proxy = c.startLossyProxy()
	c.runCommands("create_profile auditor; keyforge admin add-auditor auditor auditor.crt")
	return c
}

func startRestorableClusterWithoutProxy(t *testing.T) *restorableCluster {
	s := newShell(t)
	s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")
	c := &restorableCluster{s, nil, new(cluster.Cluster), make(map[string]int)}
	s.requireNoError(json.Unmarshal([]byte(c.runCommands("cat cluster.json")), c.manifest))
	for index, processID := range s.readProcessIDs("cluster") {
		if node := c.manifest.Nodes[index]; node.Role == cluster.RoleReferee {
			c.processIDs[node.Name] = processID
		}
	}
	return c
}

func (c *restorableCluster) runCommands(script string) string {
	c.Helper()
	return c.runScript(shellFunctions + script)
}

func (c *restorableCluster) runTwins(command string) string {
	c.Helper()
	return c.runCommands(fmt.Sprintf("%s & twin=$!; %[1]s; wait $twin", command))
}

func (c *restorableCluster) signalReplicas(signal syscall.Signal) {
	for _, processID := range c.processIDs {
		c.requireNoError(syscall.Kill(processID, signal))
	}
}

func (c *restorableCluster) startReplica(node *cluster.Node) {
	command := c.newCommand("cd cluster; exec " + strings.Join(node.GetCommand("keyforge"), " "))
	c.requireNoError(command.Start())
	c.processIDs[node.Name] = command.Process.Pid
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // A later restore kills the replica.
		close(exited)
	}()
	c.Cleanup(func() { <-exited })
}

func (c *restorableCluster) waitForExit(node *cluster.Node) {
	for syscall.Kill(c.processIDs[node.Name], 0) == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// restoreArchive returns once the replicas wait for the last resort, with the archive on one disk and the others empty.
func (c *restorableCluster) restoreArchive() { c.restoreReplicas(1, "") }

// restoreFromWitnesses returns once the replicas wait for a recovery without loss.
func (c *restorableCluster) restoreFromWitnesses(fencePath string) {
	c.restoreReplicas(2, " --fence "+fencePath)
}

func (c *restorableCluster) restoreReplicas(restoredCount int, flags string) {
	c.signalReplicas(syscall.SIGKILL)
	for index, node := range c.manifest.ListNodes(cluster.RoleReferee) {
		c.waitForExit(node)
		c.runCommands(fmt.Sprintf("rm -r %q; mkdir -m 700 %[1]q", node.DataDirectory))
		if index < restoredCount {
			c.runCommands("keyforge referee restore archive --config " + node.Config + flags)
		}
		c.startReplica(node)
	}
	c.runCommands(waitForRestoredReplicas)
}

func (c *restorableCluster) countRecords(matches func(record.Body) bool) (count int) {
	exported := c.runCommands("keyforge ledger export --profile auditor.toml")
	reader := protocoltest.Require(export.NewLedgerReader(strings.NewReader(exported)))
	for range reader.Checkpoint.Size {
		var decoded record.Record
		c.requireNoError(wire.Decode(protocoltest.Require(reader.ReadEntry()), &decoded))
		if matches(decoded.Body) {
			count++
		}
	}
	return count
}

func (c *restorableCluster) requireRecordCount(step string, matches func(record.Body) bool, expected int) {
	c.Helper()
	if c.proxy.dropsResponse.Load() {
		c.Fatalf("the proxy dropped no response during %s", step)
	}
	if count := c.countRecords(matches); count != expected {
		c.Fatalf("after %s the ledger has %d matching records, expected %d", step, count, expected)
	}
}

func TestExitStatusOfARecoveryMatchesTheLedger(t *testing.T) {
	c := startRestorableCluster(t)
	isRecovery := func(body record.Body) bool { return record.GetRecovery(body) != nil }
	isAcceptance := func(body record.Body) bool {
		signed, isAction := body.(*record.SignedAction)
		if !isAction {
			return false
		}
		_, isMatch := signed.Action.(*record.ResumeTenant)
		return isMatch
	}
	c.runCommands(backUpReferee + "; keyforge key create lost-1")
	c.restoreArchive()
	c.proxy.dropsResponse.Store(true)
	c.runCommands(recoverReferee)
	c.requireRecordCount("a lost response of the recovery", isRecovery, 1)
	c.runCommands(prepareResumption)
	c.proxy.dropsResponse.Store(true)
	c.runCommands(resumeTenant)
	c.requireRecordCount("a lost response of the acceptance", isAcceptance, 1)
	c.runCommands(recoverReferee + "; " + resumeTenant)
	c.requireRecordCount("a repeated recovery", isRecovery, 1)
	c.requireRecordCount("a repeated acceptance", isAcceptance, 1)

	// Another disaster is the reversal of both commands.
	c.runCommands(backUpReferee + "\n" + fmt.Sprintf(createAfterResets, "lost-2"))
	c.restoreArchive()
	c.runTwins(recoverReferee)
	c.requireRecordCount("concurrent recoveries", isRecovery, 2)
	c.runCommands(prepareResumption)
	c.runTwins(resumeTenant)
	c.requireRecordCount("concurrent acceptances", isAcceptance, 2)
	c.runCommands(fmt.Sprintf(createAfterResets, "vault"))
}

func TestExitStatusOfAnOperatorRotationMatchesTheLedger(t *testing.T) {
	c := startRestorableCluster(t)
	rotate := "keyforge operator rotate --json --config " + c.manifest.ListNodes(cluster.RoleOperator)[0].Config
	isRotation := func(body record.Body) bool {
		registration, isRegistration := body.(*record.RegisterEpoch)
		return isRegistration && registration.Keys.Epoch > 1
	}
	// requireEpochs requires that each printed epoch follows previousEpoch and has one record. It returns the highest.
	requireEpochs := func(step, output string, previousEpoch uint32) (highestEpoch uint32) {
		for line := range strings.Lines(output) {
			var status control.Status
			c.requireNoError(json.Unmarshal([]byte(line), &status))
			if status.CurrentEpoch <= previousEpoch {
				t.Fatalf("%s printed epoch %d, expected more than %d", step, status.CurrentEpoch, previousEpoch)
			}
			c.requireRecordCount(step, func(body record.Body) bool {
				registration, isRegistration := body.(*record.RegisterEpoch)
				return isRegistration && registration.Keys.Epoch == status.CurrentEpoch
			}, 1)
			highestEpoch = max(highestEpoch, status.CurrentEpoch)
		}
		if highestEpoch == 0 {
			t.Fatalf("%s printed no status", step)
		}
		return highestEpoch
	}

	// The command ends before the daemon's response, and the rotation continues.
	c.signalReplicas(syscall.SIGSTOP)
	exitStatus := c.runCommands(rotate + " --timeout 3s || echo $?")
	c.signalReplicas(syscall.SIGCONT)
	if exitStatus != "3\n" {
		t.Fatalf("the rotation printed %q while the replicas were paused, expected exit status 3", exitStatus)
	}
	c.runCommands(`until keyforge status --json | grep -q '"epoch": *2'; do sleep 0.2; done`)
	c.requireRecordCount("a lost response", isRotation, 1)
	epoch := requireEpochs("a repeat", c.runCommands(rotate), 2)
	c.requireRecordCount("a repeat", isRotation, 2)
	c.runCommands(backUpReferee)
	epoch = requireEpochs("concurrent twins", c.runTwins(rotate), epoch)
	c.requireRecordCount("concurrent twins", isRotation, int(epoch)-1)

	// The recovery reverses the twins.
	c.restoreArchive()
	c.runCommands(recoverReferee + "\n" + prepareResumption + "; " + resumeTenant + "\n" +
		fmt.Sprintf(createAfterResets, "vault"))
	requireEpochs("a run after the reversal", c.runCommands(rotate), epoch)
}
