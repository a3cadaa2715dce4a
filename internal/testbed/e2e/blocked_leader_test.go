//go:build linux

package e2e

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// waitForLog waits until one of nodes has logged text.
func (l *lifecycle) waitForLog(nodes []*cluster.Node, text string) {
	l.Helper()
	l.waitUntil(func() error {
		if slices.ContainsFunc(nodes, func(node *cluster.Node) bool {
			return strings.Contains(string(protocoltest.Require(os.ReadFile(node.LogFile))), text)
		}) {
			return nil
		}
		return fmt.Errorf("no node has logged %q", text)
	})
}

func TestBlockedPathsToTheLeaderStopNoSignature(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	credential := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	protocoltest.Require(l.Administrator.EnrollCredentials(ctx, client.Enrollment{
		SpendingKey: client.NewPrivateKey(credential),
		RecoveryKey: protocoltest.NewKey("recovery").GetSigner().Public()}))
	key := protocoltest.Require(l.createKey(0))
	replicas, coordinators := c.ListNodes(cluster.RoleReferee), c.ListNodes(cluster.RoleCoordinator)
	blocked := replicas[0]

	// The API moves away from the address that everyone knows, which then accepts connections and never answers.
	settings := protocoltest.Require(config.LoadReferee(blocked.Config, nil))
	settings.APIListen = moveAddress(blocked.APIAddress)
	requireNoError(t, errors.Join(config.WriteFile(blocked.Config, settings), c.KillNodes(replicas[:1])))
	silent := protocoltest.Require(net.Listen("tcp", blocked.APIAddress))
	defer silent.Close()
	l.restartNodes(blocked)
	// The other replicas and the coordinators know an address at which connections are refused.
	for _, replica := range replicas[1:] {
		settings := protocoltest.Require(config.LoadReferee(replica.Config, nil))
		index := slices.IndexFunc(settings.Referees, func(peer config.Peer) bool { return peer.Name == blocked.Name })
		settings.Referees[index].Address = moveAddress(blocked.Address)
		requireNoError(t, config.WriteFile(replica.Config, settings))
		l.restartNodes(replica)
	}
	for _, coordinator := range coordinators {
		settings := protocoltest.Require(config.LoadCoordinator(coordinator.Config, nil))
		index := slices.IndexFunc(settings.Referees, func(peer config.Peer) bool { return peer.Name == blocked.Name })
		settings.Referees[index].Address = moveAddress(blocked.Address)
		requireNoError(t, config.WriteFile(coordinator.Config, settings))
	}
	l.restartNodes(coordinators...)
	waitForOutput(t, ctx, c, "is the leader", "referee", "transfer-leader", blocked.Name)

	l.requireSignature(key, credential)
	if leader := l.findLeader(); leader != blocked {
		t.Errorf("%s leads, expected %s", leader.Name, blocked.Name)
	}
	l.waitForLog(replicas[1:], "forwarding over the replicas' link")
	l.waitForLog(coordinators, "another replica relays the link")
	waitForOutput(t, ctx, c, "is the leader", "referee", "transfer-leader", replicas[1].Name)
}
