//go:build linux

package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// readCertificateKey returns the public key of the leaf certificate that node presents at address.
func (l *lifecycle) readCertificateKey(node *cluster.Node, address string) string {
	l.Helper()
	certificate := protocoltest.Require(client.LoadProfile(l.GetProfilePath())).Certificate
	serverKey := protocoltest.Require(identity.ReadKeyFile(node.KeyFile)).SigningKey.GetPublicKey()
	dialer := tls.Dialer{Config: identitytest.NewClientConfig(
		certificate.GetTLSCertificate(), []signature.PublicKey{serverKey})}
	connection, err := dialer.DialContext(l.ctx, "tcp", address)
	requireNoError(l.T, err)
	defer connection.Close()
	return string(connection.(*tls.Conn).ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
}

func TestCertificateRenewalUnderLoadFailsNoRequest(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithEnvironment(t, "KEYFORGE_CERTIFICATE_RENEWAL_INTERVAL=100ms")
	l := newLifecycle(ctx, t, c)
	stopLoad := l.startLoad()
	for round, server := range c.ListNodes(cluster.RoleReferee, cluster.RoleCoordinator) {
		for _, address := range strings.Fields(server.Address + " " + server.APIAddress) {
			previous := l.readCertificateKey(server, address)
			l.waitUntil(func() error {
				if l.readCertificateKey(server, address) == previous {
					return fmt.Errorf("%s has not replaced the key of its certificate at %s", server.Name, address)
				}
				return nil
			})
		}
		// The load uses established connections. A restarted operator and a new client make handshakes.
		l.restartNodes(c.ListNodes(cluster.RoleOperator)[round])
		_, err := runKeyforge[*client.Key](ctx, "key", "create", fmt.Sprint("round-", round), "--profile", c.GetProfilePath())
		requireNoError(t, err)
	}
	for _, key := range stopLoad() {
		l.requireUsableKey(key, 31)
	}
	l.requireEjectedCheaters(0)
}

// moveAddress returns the same port on another loopback address, which the cluster's reservation covers.
func moveAddress(address string) string { return strings.Replace(address, "127.0.0.1", "127.0.0.2", 1) }

func TestNodesAndClientsReachAReplacementAtANewAddress(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l := newLifecycle(ctx, t, c)
	first := protocoltest.Require(l.createKey(0))
	stopLoad := l.startLoad()
	replica, coordinator := l.findLeader(), c.ListNodes(cluster.RoleCoordinator)[0]
	requireNoError(t, errors.Join(c.KillNodes([]*cluster.Node{replica, coordinator}),
		c.ReplaceDisk(replica, scenario.Empty)))

	// Only the two replacements get new files.
	replicaSettings := protocoltest.Require(config.LoadReferee(replica.Config, nil))
	replicaSettings.Listen, replicaSettings.APIListen = moveAddress(replica.Address), moveAddress(replica.APIAddress)
	coordinatorSettings := protocoltest.Require(config.LoadCoordinator(coordinator.Config, nil))
	coordinatorSettings.Listen = moveAddress(coordinator.Address)
	requireNoError(t, errors.Join(config.WriteFile(replica.Config, replicaSettings), config.WriteFile(coordinator.Config,
		coordinatorSettings),
		l.runAdmin("set-address", replica.Name, replicaSettings.Listen, "--api-address", replicaSettings.APIListen),
		l.runAdmin("set-address", coordinator.Name, coordinatorSettings.Listen)))
	l.restartNodes(replica, coordinator)

	// The hardest case: the replacement leads, and the others start from files that name its old address.
	for leader := l.findLeader(); leader != replica; leader = l.findLeader() {
		l.restartNodes(leader)
	}
	l.restartNodes(c.ListNodes(cluster.RoleCoordinator, cluster.RoleOperator)[:8]...)
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool {
			return !slices.ContainsFunc(slices.Concat(status.Referees, status.Coordinators), func(link control.Link) bool {
				return !link.Connected
			})
		})
	}
	waitForOutput(t, ctx, c, replicaSettings.APIListen, "status", "--json")
	requireServiceResumes(t, ctx, c, first)
	for _, key := range stopLoad() {
		l.requireUsableKey(key, 31)
	}
	l.requireEjectedCheaters(0)
}
