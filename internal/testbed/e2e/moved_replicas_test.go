//go:build linux

package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// The backup names addresses at which no node listens, as those of a lost site, and every configuration is correct.
func TestRecoveryUsesConfiguredAddressesIfTheRecordedOnesFail(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	lostSite := protocoltest.Require(net.Listen("tcp", "127.0.0.1:0"))
	defer lostSite.Close()
	var dialCount atomic.Int64
	go func() {
		for connection, err := lostSite.Accept(); err == nil; connection, err = lostSite.Accept() {
			dialCount.Add(1)
			connection.Close()
		}
	}()
	l, referees, address := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), lostSite.Addr().String()
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", c.GetProfilePath()))
	for _, node := range referees {
		requireNoError(t, l.runAdmin("set-address", node.Name, address, "--api-address", address))
	}
	for _, node := range c.ListNodes(cluster.RoleCoordinator) {
		requireNoError(t, l.runAdmin("set-address", node.Name, address))
	}
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup",
		"--profile", c.GetProfilePath())), 0o600))

	requireNoError(t, c.KillNodes(c.Nodes))
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", path, "--config", referees[0].Config))
	dialCount.Store(0)
	requireNoError(t, c.RestartNodes(c.Nodes))
	waitForOutput(t, ctx, c, "31 of 31 operators responded", "referee", "recover", "--from-backup")
	waitForOutput(t, ctx, c, "The referee serves", "referee", "recover", "--from-backup", "--accept-loss")
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	if dialCount.Load() == 0 {
		t.Fatal("no node has dialed the recorded address")
	}
	waitForOutput(t, ctx, c, key.VaultID, "key", "reconcile", "--accept-loss")
	requireServiceResumes(t, ctx, c, key)
	l.requireUsableKey(key, 31)
	l.waitUntil(func() error {
		status, err := c.Administrator.GetReplicaStatus(ctx, 0)
		if err == nil && status.GetReferees()[1].GetAddress() != referees[1].APIAddress {
			return fmt.Errorf("the status has %v, expected the address %s", status.GetReferees()[1], referees[1].APIAddress)
		}
		return err
	})
	for _, node := range referees {
		requireNoError(t, l.runAdmin("set-address", node.Name, node.Address, "--api-address", node.APIAddress))
	}
}
