package cluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
)

var smallSpec = Spec{OperatorCount: 4, CommitteeSize: 4, Threshold: 3, TenantCount: 2}

func createTestCluster(t *testing.T, spec Spec) *Cluster {
	t.Helper()
	c, err := Create(filepath.Join(t.TempDir(), "cluster"), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("received %v, expected an error with %q", err, expected)
	}
}

// checkConfigs loads each node's file as its daemon does, and checks that every peer address in it
// has the port on which that peer listens.
func checkConfigs(t *testing.T, nodes []*Node) {
	t.Helper()
	ports := make(map[string]string)
	for _, node := range nodes {
		_, ports[node.Name], _ = net.SplitHostPort(node.Address)
	}
	for _, node := range nodes {
		var peers []config.Peer
		var err error
		switch node.Role {
		case RoleReferee:
			_, err = config.LoadReferee(node.Config, nil)
		case RoleCoordinator:
			_, err = config.LoadCoordinator(node.Config, nil)
		case RoleOperator:
			var operator *config.Operator
			if operator, err = config.LoadOperator(node.Config, nil); err == nil {
				peers = slices.Concat(operator.Referees, operator.Coordinators)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, peer := range peers {
			if !strings.HasSuffix(peer.Address, ":"+ports[peer.Name]) {
				t.Errorf("%s dials %s at %s, expected port %s", node.Name, peer.Name, peer.Address, ports[peer.Name])
			}
		}
	}
}

func TestCreateWritesAConsistentCluster(t *testing.T) {
	c := createTestCluster(t, Spec{OperatorCount: 31, CoordinatorCount: 3, TenantCount: 2})
	if len(c.Nodes) != 5+3+31 || len(c.ListTenantProfiles()) != 2 || c.Genesis.AcceptFailureDomainRisk {
		t.Fatalf("the cluster has %d nodes and the genesis %+v", len(c.Nodes), c.Genesis)
	}
	checkConfigs(t, c.Nodes)
	for index, node := range c.ListNodes(RoleOperator) {
		keys, err := identity.ReadKeyFile(node.KeyFile)
		admission := c.Genesis.Operators[index]
		if err := errors.Join(err, admission.Verify(c.Genesis)); err != nil ||
			keys.SigningKey.GetPublicKey() != admission.SigningKey {
			t.Fatalf("%s does not match its admission: %v", node.Name, err)
		}
		if strings.HasPrefix(node.KeyFile, node.DataDirectory) {
			t.Fatalf("the key file %s is inside the data directory", node.KeyFile)
		}
	}
	for _, node := range c.ListNodes(RoleReferee) {
		if keys, err := identity.ReadKeyFile(node.KeyFile); err != nil ||
			keys.DeriveVRFKey().GetPublicKey() != c.Genesis.VRFKey {
			t.Fatalf("%s does not hold the VRF key: %v", node.Name, err)
		}
	}
}

func TestCreateRefusesBadInputAndChangesNothing(t *testing.T) {
	directory := t.TempDir()
	for expected, spec := range map[string]Spec{
		"the pool has 30 operators":  {OperatorCount: 30},
		"coordinator count is -1":    {CoordinatorCount: -1},
		"threshold 20 is invalid":    {OperatorCount: 31, Threshold: 20},
		"the operator count is 9999": {OperatorCount: 9999},
	} {
		_, err := Create(directory, spec)
		expectError(t, err, expected)
	}
	c, err := Create(directory, smallSpec)
	if err != nil {
		t.Fatalf("a failed creation left files: %v", err)
	}
	_, err = Open(directory)
	expectError(t, err, "already running")
	c.Close()
	_, err = Create(directory, smallSpec)
	expectError(t, err, "already contains genesis.json")
	if !ContainsCluster(directory) {
		t.Fatal("the refused creation removed the cluster")
	}
}

// Clusters with the same first port compete for the same blocks.
func TestOpenClustersNeverSharePorts(t *testing.T) {
	seen, slotPort := make(map[int]bool), slottest.Acquire(t).FirstPort
	for _, firstPort := range []int{0, 0, slotPort, slotPort, slotPort + 1} {
		c := new(Cluster)
		t.Cleanup(c.Close)
		ports, err := c.reservePorts(100, firstPort)
		if err != nil {
			t.Fatal(err)
		}
		for _, port := range ports {
			if seen[port] || port >= 16384 {
				t.Fatalf("port %d is repeated or ephemeral", port)
			}
			if firstPort != 0 && (port < firstPort || port >= slotPort+slottest.PortCount) {
				t.Fatalf("port %d is outside the %d ports from %d", port, slottest.PortCount, firstPort)
			}
			seen[port] = true
		}
	}
	for _, base := range listCandidateBlocks(0) {
		if base <= maxFirstPort || base+portBlockSize > 16384 {
			t.Errorf("the default range has the block of port %d, expected ports 10240 to 16383", base)
		}
	}
}

func TestFirstPortOutsideItsLimitsIsRefused(t *testing.T) {
	for _, firstPort := range []int{-1, minFirstPort - 1, maxFirstPort + 1} {
		_, err := Create(t.TempDir(), Spec{FirstPort: firstPort})
		expectError(t, err, "expected 1024 to 10239")
	}
}

// releaseDirectory unlocks c's directory and keeps its ports reserved, as another cluster would.
func releaseDirectory(c *Cluster) { c.resources[0].Close() }

func TestOpenMovesPortsThatAnotherClusterReserved(t *testing.T) {
	original := createTestCluster(t, smallSpec)
	releaseDirectory(original)
	const comment = "# kept\n"
	content, err := os.ReadFile(original.Nodes[0].Config)
	if err := errors.Join(err, os.WriteFile(original.Nodes[0].Config, append([]byte(comment), content...),
		0o600)); err != nil {
		t.Fatal(err)
	}

	moved, err := Open(original.Directory)
	if err != nil {
		t.Fatal(err)
	}
	defer moved.Close()
	if moved.Nodes[0].Address == original.Nodes[0].Address || !reflect.DeepEqual(moved.Genesis, original.Genesis) {
		t.Fatalf("the address is still %s, or the genesis changed", moved.Nodes[0].Address)
	}
	checkConfigs(t, moved.Nodes)
	for _, path := range append(moved.ListTenantProfiles(), moved.GetProfilePath()) {
		if profile, err := config.LoadProfile(path); err != nil || profile.Endpoints[0] != moved.Nodes[0].APIAddress {
			t.Errorf("%s is %+v, %v; expected endpoint %s", path, profile, err, moved.Nodes[0].APIAddress)
		}
	}
	if content, err := os.ReadFile(moved.Nodes[0].Config); err != nil || !strings.HasPrefix(string(content), comment) {
		t.Errorf("the comment is lost: %v", err)
	}
}
