//go:build linux

package main

import (
	"strings"
	"syscall"
	"testing"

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
