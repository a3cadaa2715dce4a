//go:build linux

package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestRecoveryReplacesALostReplicaKeyAndAsksForItsBackup(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	replicas := c.manifest.ListNodes(cluster.RoleReferee)
	lost := replicas[1]
	c.runCommands("keyforge key create vault; " + backUpReferee + "; " + signFence)
	c.restoreFromWitnesses("fence.json")
	c.requireNoError(syscall.Kill(c.processIDs[lost.Name], syscall.SIGKILL))
	c.waitForExit(lost)

	output := c.runCommands("keyforge referee new-key replacement --config " + replicas[0].Config)
	if expected := "Copy replacement.key.json to offline storage"; !strings.Contains(output, expected) {
		t.Errorf("new-key printed %q, expected it to contain %q", output, expected)
	}
	c.runCommands("keyforge admin replace-node-key " + lost.Name + " replacement.crt --timeout 10s || test $? = 3\n" +
		"mv replacement.key.json $(dirname " + lost.Config + ")/key.json")
	c.startReplica(lost)
	c.runCommands(waitForRestoredReplicas + "\n" + recoverAndCreate)
}

// Only the profile knows a replacement of the replica's key, and the file of that key is lost.
func TestRecoveryReplacesTheKeyOfALostAuthorityChange(t *testing.T) {
	checkReplacementAfterLostChange(t, "replace-node-key referee-2 lost.crt")
}

func TestRecoveryReplacesAKeyAfterALostVRFChange(t *testing.T) {
	checkReplacementAfterLostChange(t, "replace-vrf-key")
}

// checkReplacementAfterLostChange replaces the key of referee-2 from a profile that alone holds lostCommand's change.
func checkReplacementAfterLostChange(t *testing.T, lostCommand string) {
	c := startRestorableClusterWithoutProxy(t)
	lost := c.manifest.ListNodes(cluster.RoleReferee)[1]
	c.runCommands("keyforge key create vault; " + backUpReferee)
	c.runCommands(fmt.Sprintf(`for name in lost replacement; do keyforge referee new-key $name --config %q; done
		keyforge admin %s --output change.json
		%s`, lost.Config, lostCommand, signFence))
	c.restoreFromWitnesses("fence.json")
	c.requireNoError(syscall.Kill(c.processIDs[lost.Name], syscall.SIGKILL))
	c.waitForExit(lost)

	output := c.runCommands(fmt.Sprintf(`checkpoint=$(find . -name admin.checkpoint.state)
		checkpoint=${checkpoint%%.state}
		test -n "$checkpoint"
		touch "$checkpoint.authority"
		keyforge admin append-change change.json "$checkpoint.authority"
		keyforge admin replace-node-key %s replacement.crt --timeout 10s 2>&1 || test $? = 3
		mv replacement.key.json "$(dirname %q)/key.json"`, lost.Name, lost.Config))
	if expected := "the replicas lack authority change 1"; !strings.Contains(output, expected) {
		t.Fatalf("replace-node-key printed %q, expected it to contain %q", output, expected)
	}
	c.startReplica(lost)
	c.runCommands(waitForRestoredReplicas + "\n" + recoverAndCreate)
}

// Only the proposal tells the second signer's profile of the lost change.
func TestSecondSignerResubmitsALostAuthorityChange(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	lost := c.manifest.ListNodes(cluster.RoleReferee)[1]
	c.runCommands(fmt.Sprintf(`create_profile bob
		keyforge admin change-administrators --add bob=bob.crt --quorum 2
		keyforge key create vault; %s
		for name in lost replacement; do keyforge referee new-key $name --config %q; done
		keyforge admin replace-node-key %s lost.crt --output lost.json
		keyforge admin approve lost.json --profile bob.toml
		%s; keyforge admin approve fence.json --profile bob.toml`, backUpReferee, lost.Config, lost.Name, signFence))
	c.restoreFromWitnesses("fence.json")
	c.requireNoError(syscall.Kill(c.processIDs[lost.Name], syscall.SIGKILL))
	c.waitForExit(lost)

	output := c.runCommands(fmt.Sprintf(`checkpoint=$(find . -name admin.checkpoint.state)
		checkpoint=${checkpoint%%.state}
		keyforge admin append-change lost.json "$checkpoint.authority"
		keyforge admin replace-node-key %s replacement.crt --output change.json
		keyforge admin approve change.json --profile bob.toml
		keyforge admin submit change.json --profile bob.toml --timeout 10s 2>&1 || test $? = 3
		mv replacement.key.json "$(dirname %q)/key.json"`, lost.Name, lost.Config))
	if expected := "the replicas lack authority change 2"; !strings.Contains(output, expected) {
		t.Fatalf("admin submit printed %q, expected it to contain %q", output, expected)
	}
	c.startReplica(lost)
	c.runCommands(waitForRestoredReplicas + `
		recover="referee recover --proposal recovery.json"
		expect_failure "lacks 1 signature" $recover
		keyforge admin approve recovery.json --profile bob.toml
		keyforge $recover
		keyforge key get vault`)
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
	c.runCommands("keyforge key create vault; " + backUpReferee + "; " + signFence + "; mv fence.json unused.json")
	c.signalReplicas(syscall.SIGKILL)
	for _, node := range replicas {
		c.waitForExit(node)
		c.runCommands(fmt.Sprintf(`rm -r %[3]q "$(dirname %[2]q)/%[1]s.authority"; mkdir -m 700 %[3]q
			mv outdated-%[1]s.key.json "$(dirname %[2]q)/key.json"
			expect_failure "which the administrators have replaced" referee restore archive --fence unused.json --config %[2]q
			keyforge referee restore archive --config %[2]q`, node.Name, node.Config, node.DataDirectory))
		c.startReplica(node)
	}

	// A replica that does not listen yet must not count as refused.
	const probeReplicas = `while output=$(keyforge referee recover --timeout 1s 2>&1) || true
			echo "$output" | grep "of the profile does not respond" | grep -q -v "wrong certificate"; do
			sleep 0.1
		done
		echo "$output"`
	if output := c.runCommands(probeReplicas); strings.Count(output, "wrong certificate") != len(replicas) {
		t.Fatalf("referee recover printed %q, expected it to refuse every replica", output)
	}

	operator := c.manifest.ListNodes(cluster.RoleOperator)[0]
	c.signalReplicas(syscall.SIGKILL)
	for index, node := range replicas {
		c.waitForExit(node)
		replacement := `keyforge admin replace-node-key %[1]s new-%[1]s.crt --timeout 10s || test $? = 3`
		if index == 0 {
			replacement = `keyforge admin replace-node-key %[1]s new-%[1]s.crt --timeout 1s --output change.json
				keyforge admin replace-node-key %[1]s new-%[1]s.crt --timeout 1s --output conflict.json
				file="$(dirname %[2]q)/%[1]s.authority"
				head -n -1 %[3]q > "$file"
				expect_failure "copy the latest" admin append-change change.json "$file"
				cp %[3]q "$file"
				keyforge admin append-change change.json "$file"
				keyforge admin append-change change.json "$file"
				expect_failure "another authority change" admin append-change conflict.json "$file"`
		}
		c.runCommands(fmt.Sprintf("keyforge referee new-key new-%[1]s --config %[2]q\n"+replacement+`
			mv new-%[1]s.key.json "$(dirname %[2]q)/key.json"`, node.Name, node.Config,
			filepath.Join(filepath.Dir(operator.Config), operator.Name+".authority")))
		if index < 2 {
			c.runCommands(fmt.Sprintf("test -f fence.json || %s; keyforge referee restore --fence fence.json --config %q",
				signFence, node.Config))
		}
		c.startReplica(node)
		c.runCommands(fmt.Sprintf(`until { keyforge status --timeout 1s || true; } | grep 'referees  *%d of 5'; do
			sleep 0.1; done`, index+1))
	}
	c.runCommands(waitForRestoredReplicas + "\n" + recoverAndCreate)
}
