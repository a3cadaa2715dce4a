package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Defaults and limits of a local cluster.
const (
	DefaultOperatorCount      = 300
	DefaultFailureDomainCount = 10
	// MaxLocalCount limits each count in a Spec.
	MaxLocalCount = 5000

	administratorName = "admin"
	// The limits on threads keep the many processes on one machine from spinning on each other's cores.
	maxLocalRefereeProcs     = 8
	maxLocalCoordinatorProcs = 8
)

// Spec describes a cluster that runs on this machine. A zero field selects its default.
type Spec struct {
	OperatorCount      int
	FailureDomainCount int
	CoordinatorCount   int
	// WorkerCount is the number of separate workers, which the replicas get in turn.
	WorkerCount int
	// TenantCount is the number of tenants besides the administrator, who is a tenant too.
	TenantCount   int
	CommitteeSize uint8
	Threshold     uint8
	// FirstPort, if set, selects the lowest free ports from it on, instead of random ones. Open never moves a port
	// below 10240.
	FirstPort int
}

func (s *Spec) applyDefaults() {
	s.OperatorCount = cmp.Or(s.OperatorCount, DefaultOperatorCount)
	s.FailureDomainCount = cmp.Or(s.FailureDomainCount, DefaultFailureDomainCount)
	// Every coordinator costs each operator a link, so use only as many as can be kept busy.
	s.CoordinatorCount = cmp.Or(s.CoordinatorCount, max(2, min(s.OperatorCount/50, runtime.GOMAXPROCS(0)/8)))
	s.CommitteeSize = cmp.Or(s.CommitteeSize, DefaultCommitteeSize)
	s.Threshold = cmp.Or(s.Threshold, DefaultThreshold)
}

func (s *Spec) validate() error {
	checkCount := func(name string, count int) error {
		if count < 0 || count > MaxLocalCount {
			return fmt.Errorf("the %s count is %d, expected a positive count of at most %d", name, count, MaxLocalCount)
		}
		return nil
	}
	if s.OperatorCount < int(s.CommitteeSize) {
		return fmt.Errorf("the pool has %d operators, a committee needs %d", s.OperatorCount, s.CommitteeSize)
	}
	if maxCount := protocol.RefereeCount * protocol.MaxWorkerCount; s.WorkerCount < 0 || s.WorkerCount > maxCount {
		return fmt.Errorf("the worker count is %d, expected at most %d", s.WorkerCount, maxCount)
	}
	if s.FirstPort != 0 && (s.FirstPort < minFirstPort || s.FirstPort > maxFirstPort) {
		return fmt.Errorf("the first port is %d, expected %d to %d", s.FirstPort, minFirstPort, maxFirstPort)
	}
	return errors.Join(checkCount("operator", s.OperatorCount), checkCount("failure domain", s.FailureDomainCount),
		checkCount("coordinator", s.CoordinatorCount), checkCount("tenant", s.TenantCount))
}

// Create writes a new local cluster, with every party's secrets, to directory and opens it. It
// starts no process. The genesis accepts the failure domain risk only if the pool requires that.
func Create(directory string, spec Spec) (*Cluster, error) {
	spec.applyDefaults()
	if err := spec.validate(); err != nil {
		return nil, err
	}
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	return openDirectory(directory, func(c *Cluster) error {
		// The genesis comes last in creation, so that its presence means a complete cluster.
		created := []string{GenesisFileName, RefereeRootFileName, ProfileFileName, clientsDirectoryName}
		for _, role := range allRoles {
			created = append(created, role.getDirectoryName())
		}
		for _, name := range created {
			if _, err := os.Lstat(filepath.Join(c.Directory, name)); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("cannot create a cluster in %s, which already contains %s: use an empty directory", c.Directory,
					name)
			}
		}
		err := c.writeLocalCluster(spec)
		if err != nil {
			for _, name := range created {
				os.RemoveAll(filepath.Join(c.Directory, name))
			}
		}
		return err
	})
}

// Open opens a local cluster that Create wrote. If another cluster has taken its ports since, it
// moves the cluster to free ones and rewrites the addresses in its files.
func Open(directory string) (*Cluster, error) {
	return openDirectory(directory, (*Cluster).restorePorts)
}

// GetProfilePath returns the profile of a local cluster's administrator, who is also a tenant.
func (c *Cluster) GetProfilePath() string { return filepath.Join(c.Directory, ProfileFileName) }

// ListTenantProfiles returns the profiles of the Spec.TenantCount tenants of a local cluster.
func (c *Cluster) ListTenantProfiles() []string {
	var paths []string
	for _, tenant := range c.Genesis.Tenants {
		if tenant.Name != administratorName {
			paths = append(paths, filepath.Join(c.Directory, clientsDirectoryName, tenant.Name+".toml"))
		}
	}
	return paths
}

// formatName numbers from 1, with enough digits that names sort in numeric order.
func formatName(prefix string, index, count int) string {
	return fmt.Sprintf("%s-%0*d", prefix, len(strconv.Itoa(count)), index+1)
}

func (c *Cluster) writeLocalCluster(spec Spec) error {
	d := newDeployment(protocol.Genesis{
		ClusterID: generateClusterID(), ProtocolVersion: protocol.LatestVersion,
		CommitteeSize: spec.CommitteeSize, Threshold: spec.Threshold, AdministratorQuorum: 1,
	})
	if err := c.planLocalNodes(d, spec); err != nil {
		return err
	}
	administrator, err := c.createTenant(d, administratorName)
	if err != nil {
		return err
	}
	d.genesis.Administrators = []protocol.Party{d.genesis.Tenants[0]}
	for index := range spec.TenantCount {
		if _, err := c.createTenant(d, formatName("tenant", index, spec.TenantCount)); err != nil {
			return err
		}
	}
	for index := range d.genesis.Operators {
		admission := &d.genesis.Operators[index]
		admission.Approvals = []protocol.Approval{
			{Signature: administrator.Key.Sign(admission.ComputeDigest(d.genesis.ClusterID))}}
	}
	d.genesis.AcceptFailureDomainRisk = checkFailureDomains(d.genesis) != nil
	if err := errors.Join(d.signGenesis(administrator.Key), d.genesis.Validate()); err != nil {
		return err
	}
	if err := errors.Join(d.writeNodes(), d.writeRefereeRoots(c.Directory)); err != nil {
		return err
	}
	return writeJSON(d.genesis, GenesisFileName, c.Directory)
}

func (c *Cluster) planLocalNodes(d *deployment, spec Spec) error {
	ports, err := c.reservePorts(3*protocol.RefereeCount+2*(spec.CoordinatorCount+spec.WorkerCount)+spec.OperatorCount,
		spec.FirstPort)
	if err != nil {
		return err
	}
	takePort := func() (port int) {
		port, ports = ports[0], ports[1:]
		return port
	}
	planNode := func(role Role, index, count, maxProcs int) *plannedNode {
		return &plannedNode{
			name: formatName(string(role), index, count), role: role, root: c.Directory, host: loopbackHost,
			listenHost:       loopbackHost,
			telemetryAddress: joinAddress(loopbackHost, takePort()), maxProcs: min(maxProcs, runtime.GOMAXPROCS(0)),
		}
	}
	for index := range protocol.RefereeCount {
		node := planNode(RoleReferee, index, protocol.RefereeCount, maxLocalRefereeProcs)
		node.linkPort, node.apiPort = takePort(), takePort()
		d.addNode(node)
	}
	for index := range spec.CoordinatorCount {
		node := planNode(RoleCoordinator, index, spec.CoordinatorCount, maxLocalCoordinatorProcs)
		node.linkPort = takePort()
		d.addNode(node)
	}
	for index := range spec.WorkerCount {
		node := planNode(RoleWorker, index, spec.WorkerCount, maxLocalRefereeProcs)
		node.replicaIndex, node.linkPort = index%protocol.RefereeCount, takePort()
		node.name = FormatWorkerName(d.referees[node.replicaIndex].Name, index/protocol.RefereeCount)
		d.addNode(node)
	}
	for index := range spec.OperatorCount {
		node := planNode(RoleOperator, index, spec.OperatorCount, 0)
		node.keys = identity.GenerateKeyFile()
		d.addNode(node)
		failureDomain := formatName("domain", index%spec.FailureDomainCount, spec.FailureDomainCount)
		d.genesis.Operators = append(d.genesis.Operators, protocol.Admission{JoinRequest: protocol.NewJoinRequest(node.name,
			failureDomain, node.keys.SigningKey)})
	}
	return nil
}

// createTenant writes the credentials and the profile of a tenant, and adds it to the genesis.
func (c *Cluster) createTenant(d *deployment, name string) (*identity.ClientCredentials, error) {
	prefix := filepath.Join(c.Directory, clientsDirectoryName, name)
	if err := fileio.CreateDirectory(filepath.Dir(prefix), 0o700); err != nil {
		return nil, err
	}
	credentials, err := identity.CreateClientCredentials(name, prefix+".crt", prefix+".key")
	if err != nil {
		return nil, err
	}
	d.genesis.Tenants = append(d.genesis.Tenants, protocol.Party{Name: name, Key: credentials.Key.GetPublicKey()})
	if name == administratorName {
		return credentials, d.writeProfile(c.GetProfilePath(), GenesisFileName, clientsDirectoryName, name)
	}
	return credentials, d.writeProfile(prefix+".toml", filepath.Join("..", GenesisFileName), ".", name)
}
