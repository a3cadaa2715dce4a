//go:build linux

package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// configureReplacement writes the configuration of a machine with the key of old, another host and an empty disk.
func configureReplacement(t *testing.T, old *cluster.Node) *cluster.Node {
	node, directory := *old, filepath.Dir(old.Config)+"-replacement"
	requireNoError(t, os.Mkdir(directory, 0o700))
	node.Name += "-replacement"
	for _, path := range []*string{&node.Config, &node.KeyFile, &node.DataDirectory, &node.LogFile} {
		*path = filepath.Join(directory, filepath.Base(*path))
	}
	content := string(protocoltest.Require(os.ReadFile(old.Config)))
	for _, address := range []*string{&node.Address, &node.APIAddress, &node.TelemetryAddress} {
		moved := strings.Replace(*address, "127.0.0.1", "127.0.0.2", 1)
		content, *address = strings.ReplaceAll(content, *address, moved), moved
	}
	content = strings.Replace(content, "api_hosts = [", "api_hosts = ['127.0.0.2', ", 1)
	requireNoError(t, os.WriteFile(node.Config, []byte(content), 0o600))
	requireNoError(t, os.WriteFile(node.KeyFile, protocoltest.Require(os.ReadFile(old.KeyFile)), 0o600))
	return &node
}

// Two replicas miss a replacement, and the other two lose their disks. So all four dial the old machine.
func TestReplacedMachineCannotDropKeyOfItsReplacement(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	wiped, old, stale := referees[:2], referees[2], referees[3:]
	replacement := []*cluster.Node{configureReplacement(t, old)}
	requireNoError(t, c.KillNodes(stale))
	// Two replicas admit the replacement only if the old process has excluded the others. That takes 30 s if they were
	// silent just before their exit, as on a busy machine.
	l.waitUntil(func() error {
		metrics, err := localcluster.ScrapeMetrics(old.TelemetryAddress)
		if count := metrics["keyforge_raft_fenced_peers"]; err == nil && count != 2 {
			return fmt.Errorf("%s excludes %v replicas, expected 2", old.Name, count)
		}
		return err
	})
	requireNoError(t, l.runAdmin("set-address", old.Name, replacement[0].Address, "--api-address",
		replacement[0].APIAddress))
	protocoltest.Require(l.createKey(1))
	requireNoError(t, c.KillNodes([]*cluster.Node{old}))
	requireNoError(t, c.RestartNodes(replacement))
	requireNoError(t, c.WaitUntilReady(ctx, replacement))
	key := protocoltest.Require(runKeyforge[*client.Key](ctx, "key", "create", "vault", "--profile", c.GetProfilePath()))

	requireNoError(t, c.KillNodes(wiped))
	for _, node := range wiped {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	oldContext, stopOldProcess := context.WithCancel(ctx)
	defer stopOldProcess()
	oldExit := make(chan error, 1)
	go func() {
		_, err := runProgram(oldContext, programs.Keyforge, "referee", "run", "--config", old.Config)
		oldExit <- err
	}()
	l.waitUntil(func() error {
		connection, err := net.Dial("tcp", old.APIAddress)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	peers := []*cluster.Node{wiped[0], wiped[1], stale[0], stale[1]}
	requireNoError(t, c.RestartNodes(peers))
	requireNoError(t, c.WaitUntilReady(ctx, peers))
	requireServiceResumes(t, ctx, c, key)
	if err := <-oldExit; err == nil || !strings.Contains(err.Error(), "its disk is more recent") ||
		!strings.Contains(err.Error(), "exit status 6") {
		t.Fatalf("the old process exited with %v, expected status 6 and the notice of its replacement", err)
	}

	// The old machine starts while its replacement is down, and yields when that returns.
	requireNoError(t, c.KillNodes(replacement))
	go func() {
		_, err := runProgram(oldContext, programs.Keyforge, "referee", "run", "--config", old.Config)
		oldExit <- err
	}()
	l.waitUntil(func() error {
		metrics, err := localcluster.ScrapeMetrics(old.TelemetryAddress)
		if err == nil && metrics["keyforge_raft_term"] == 0 {
			return fmt.Errorf("the old process of %s has not rejoined", old.Name)
		}
		return err
	})
	requireNoError(t, c.RestartNodes(replacement))
	requireNoError(t, c.WaitUntilReady(ctx, replacement))
	if err := <-oldExit; err == nil || !strings.Contains(err.Error(), "second process") {
		t.Fatalf("the old process exited with %v, expected it to be superseded", err)
	}
}
