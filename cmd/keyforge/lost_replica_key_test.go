//go:build linux

package main

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRecoveryReplacesALostReplicaKeyAndAsksForItsBackup(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	replicas := c.manifest.ListNodes(cluster.RoleReferee)
	lost := replicas[1]
	c.runCommands("keyforge key create vault; " + backUpReferee)
	c.restoreArchive()
	c.requireNoError(syscall.Kill(c.processIDs[lost.Name], syscall.SIGKILL))
	c.waitForExit(lost)

	output := c.runCommands("keyforge referee new-key replacement --config " + replicas[0].Config)
	if expected := "Copy replacement.key.json to offline storage"; !strings.Contains(output, expected) {
		t.Errorf("new-key printed %q, expected it to contain %q", output, expected)
	}
	c.runCommands("keyforge admin replace-node-key " + lost.Name + " replacement.crt --timeout 10s || test $? = 3\n" +
		"mv replacement.key.json $(dirname " + lost.Config + ")/key.json")
	c.startReplica(lost)
	c.runCommands(waitForRestoredReplicas + "\n" + recoverReferee + "; " + acceptLoss +
		"; keyforge key get vault; keyforge key create later-vault")
}

// Each replica's key was replaced, and only the key files of the genesis survive the disaster.
func TestRecoveryReachesAReplicaAfterAllCurrentKeysAreLost(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	replicas := c.manifest.ListNodes(cluster.RoleReferee)
	for _, node := range replicas {
		c.runCommands(fmt.Sprintf(`keyforge referee new-key current-%[1]s --config %[2]q
			until keyforge admin replace-node-key %[1]s current-%[1]s.crt; do test $? = 3; done
			cp "$(dirname %[2]q)/key.json" outdated-%[1]s.key.json
			mv current-%[1]s.key.json "$(dirname %[2]q)/key.json"`, node.Name, node.Config))
		c.requireNoError(syscall.Kill(c.processIDs[node.Name], syscall.SIGKILL))
		c.waitForExit(node)
		c.startReplica(node)
		c.runCommands("until keyforge referee transfer-leader " + node.Name + "; do sleep 0.1; done")
	}
	c.runCommands("keyforge key create vault; " + backUpReferee)
	c.signalReplicas(syscall.SIGKILL)
	for _, node := range replicas {
		c.waitForExit(node)
		c.runCommands(fmt.Sprintf(`rm -r %[3]q "$(dirname %[2]q)/%[1]s.authority"; mkdir -m 700 %[3]q
			mv outdated-%[1]s.key.json "$(dirname %[2]q)/key.json"
			keyforge referee restore archive --config %[2]q`, node.Name, node.Config, node.DataDirectory))
		c.startReplica(node)
	}

	// A replica that does not listen yet must not count as the bug.
	const probeReplicas = `while output=$(keyforge referee recover --from-backup 2>&1) || true
			echo "$output" | grep "of the profile does not respond" | grep -q -v "wrong certificate"; do
			sleep 0.1
		done
		echo "$output"`
	c.runCommands(probeReplicas + "; keyforge referee new-key replacement --config " + replicas[0].Config)
	knownissue.Bug{Name: "replaced-replica-keys-not-backed-up"}.ExpectFailure(t, func() error {
		output := c.runCommands("keyforge admin replace-node-key " + replicas[0].Name +
			" replacement.crt --timeout 3s 2>&1 || test $? != 2")
		if strings.Count(c.runCommands(probeReplicas), "wrong certificate") == len(replicas) {
			return fmt.Errorf("referee recover refuses every replica, and replace-node-key printed %q", output)
		}
		return nil
	})
}
