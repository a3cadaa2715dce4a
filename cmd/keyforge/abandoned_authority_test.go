//go:build linux

package main

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// The restored replicas start with a replacement of a replica's key whose number a confirmed change has taken.
func TestRestoredReplicasDropAnAbandonedReplacementOfAKey(t *testing.T) {
	c := startRestorableClusterWithoutProxy(t)
	replicas := c.manifest.ListNodes(cluster.RoleReferee)
	c.runCommands("keyforge key create vault; " + backUpReferee)
	c.runCommands(fmt.Sprintf(`keyforge referee new-key abandoned --config %q
		keyforge admin replace-node-key %s abandoned.crt --output change.json
		touch abandoned.authority
		keyforge admin append-change change.json abandoned.authority
		keyforge admin replace-vrf-key
		keyforge admin replace-vrf-key
		cp "$(find . -name admin.checkpoint.authority)" confirmed.authority`, replicas[1].Config, replicas[1].Name))
	c.signalReplicas(syscall.SIGKILL)
	for _, node := range replicas {
		c.waitForExit(node)
		c.runCommands(fmt.Sprintf(`rm -r %[3]q; mkdir -m 700 %[3]q
			keyforge referee restore archive --config %[2]q
			cp abandoned.authority "$(dirname %[2]q)/%[1]s.authority"`, node.Name, node.Config, node.DataDirectory))
		c.startReplica(node)
	}
	c.runCommands(waitForRestoredReplicas + "\n" + recoverReferee + "\n" + prepareResumption + "; " + resumeTenant +
		"; keyforge key get vault\n" + fmt.Sprintf(createAfterResets, "later-vault"))
	for _, node := range replicas {
		c.runCommands(fmt.Sprintf(`until cmp confirmed.authority "$(dirname %q)/%s.authority"; do sleep 0.1; done`,
			node.Config, node.Name))
	}
}
