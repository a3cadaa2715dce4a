//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
	pool := append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleCoordinator)...)
	requireNoError(t, c.RestartNodes(pool))
	protocoltest.Require(l.restoreReplicas(l.signFence(), path))
	requireNoError(t, c.KillNodes(pool))
	dialCount.Store(0)
	requireNoError(t, c.RestartNodes(c.Nodes[:1]))
	checkDialed := func() error {
		if dialCount.Load() == 0 {
			return errors.New("no node has dialed the recorded address")
		}
		return nil
	}
	l.waitUntil(checkDialed) // The restored replica reaches no peer at its configured address.
	requireNoError(t, c.RestartNodes(c.Nodes[1:]))
	l.runClient("referee", "recover")
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	requireServiceResumes(t, ctx, c, key)
	l.requireUsableKey(key, 31)
	l.waitUntil(func() error {
		status, err := c.Administrator.GetReplicaStatus(ctx, 0)
		if err == nil && status.GetReferees()[1].GetAddress() != referees[1].APIAddress {
			return fmt.Errorf("the status has %v, expected the address %s", status.GetReferees()[1], referees[1].APIAddress)
		}
		return err
	})

	// The lost machines may run again, so no node dials them, even after its restart or while a new machine is down.
	l.waitUntil(func() error {
		dialCount.Store(0)
		time.Sleep(time.Second)
		if count := dialCount.Load(); count > 0 {
			return fmt.Errorf("the lost site was dialed %d times in a second, expected 0", count)
		}
		return nil
	})
	restarted := []*cluster.Node{referees[2], c.ListNodes(cluster.RoleCoordinator)[0],
		c.ListNodes(cluster.RoleOperator)[0]}
	for _, node := range restarted {
		l.waitUntil(func() error {
			stored, err := os.ReadFile(filepath.Join(filepath.Dir(node.KeyFile), node.Name+".addresses"))
			if !strings.Contains(string(stored), referees[4].Address) {
				return fmt.Errorf("%s has stored %q, expected %s; error: %w", node.Name, stored, referees[4].Address, err)
			}
			return nil
		})
	}
	requireNoError(t, c.KillNodes(append(restarted, referees[4])))
	requireNoError(t, c.RestartNodes(restarted))
	requireNoError(t, c.WaitUntilReady(ctx, restarted))
	protocoltest.Require(l.createKey(1))
	requireNoError(t, c.RestartNodes(referees[4:]))
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	if count := dialCount.Load(); count > 0 {
		t.Fatalf("the lost site was dialed %d times after the restarts, expected 0", count)
	}

	// A later move overrides the configuration again.
	requireNoError(t, l.runAdmin("set-address", referees[4].Name, address, "--api-address", address))
	l.waitUntil(checkDialed)
	for _, node := range referees {
		requireNoError(t, l.runAdmin("set-address", node.Name, node.Address, "--api-address", node.APIAddress))
	}
}

// The machines survive without their disks, and only the backup has the addresses of two of them.
func TestRecoveryUsesRecordedAddressesIfTheConfiguredOnesFail(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", c.GetProfilePath()))
	for _, node := range referees[3:] {
		requireNoError(t, l.runAdmin("set-address", node.Name, node.Address, "--api-address", node.APIAddress))
	}
	path := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, os.WriteFile(path, protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "backup",
		"--profile", c.GetProfilePath())), 0o600))

	requireNoError(t, c.KillNodes(c.Nodes))
	for _, node := range c.Nodes {
		content := string(protocoltest.Require(os.ReadFile(node.Config)))
		for _, moved := range referees[3:] {
			before, after, isFound := strings.Cut(content, "address = '"+moved.Address+"'")
			if !isFound {
				t.Fatalf("%s lacks the address %s", node.Config, moved.Address)
			}
			content = before + "address = '" + referees[0].Address + "'" + after // That replica has another key.
		}
		requireNoError(t, os.WriteFile(node.Config, []byte(content), 0o600))
	}
	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
		protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", path, "--config", node.Config))
	}
	requireNoError(t, c.RestartNodes(append(c.ListNodes(cluster.RoleOperator), c.ListNodes(cluster.RoleCoordinator)...)))
	protocoltest.Require(l.restoreReplicas(l.signFence()))
	requireNoError(t, c.RestartNodes(referees))
	l.runClient("referee", "recover")
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	requireNoError(t, c.KillNodes(referees[:2]))
	requireServiceResumes(t, ctx, c, key)
}
