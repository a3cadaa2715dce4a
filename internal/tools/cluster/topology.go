package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Ports of a machine, as offsets from its first port.
const (
	defaultFirstPort       = 7400
	refereePortOffset      = 0   // links, client API, telemetry
	workerPortOffset       = 4   // links and telemetry
	coordinatorPortOffset  = 10  // links and telemetry of each coordinator
	operatorPortOffset     = 100 // telemetry of each operator
	maxMachineCoordinators = (operatorPortOffset - coordinatorPortOffset) / 2
	maxPort                = 65535

	defaultKeyDirectory = "keys"
	maxHostNameSize     = 253
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// Topology is the content of a topology file: who takes part in a new cluster, and on which
// machines. It refers to public files only. docs/deployment.md describes each key.
type Topology struct {
	CommitteeSize           uint8            `toml:"committee_size"`
	Threshold               uint8            `toml:"threshold"`
	ProtocolVersion         protocol.Version `toml:"protocol_version"`
	AcceptFailureDomainRisk bool             `toml:"accept_failure_domain_risk"`
	AdministratorQuorum     uint8            `toml:"administrator_quorum"`
	Administrators          []Client         `toml:"administrators"`
	Tenants                 []Client         `toml:"tenants"`
	Machines                []Machine        `toml:"machines"`
}

// Client is an administrator or a tenant in a topology.
type Client struct {
	Name        string `toml:"name"`
	Certificate string `toml:"certificate"`

	key signature.PublicKey
}

// Machine is one machine in a topology.
type Machine struct {
	Name          string `toml:"name"`
	Host          string `toml:"host"`
	ListenHost    string `toml:"listen_host"`
	TelemetryHost string `toml:"telemetry_host"`
	FirstPort     uint16 `toml:"first_port"`
	Referee       bool   `toml:"referee"`
	// RefereeCertificate is the public file of `keyforge referee new-key`. If it is empty, init generates the key.
	RefereeCertificate string `toml:"referee_certificate"`
	Coordinators       uint8  `toml:"coordinators"`
	// WorkerOf, if set, is the name of the machine whose replica has a separate worker on this one.
	WorkerOf string `toml:"worker_of"`
	// JoinRequests holds file name patterns that match the join requests of the machine's operators.
	JoinRequests []string `toml:"join_requests"`
	// KeyDirectory holds NAME.key.json for each operator, and the key file that belongs to RefereeCertificate.
	// It is a path on the machine, absolute or relative to the bundle.
	KeyDirectory string `toml:"key_directory"`

	operators          []protocol.JoinRequest
	refereeKey         signature.PublicKey
	refereeCertificate []byte
}

// LoadTopology reads a topology file with the certificates and join requests that it names, and
// checks that they make a viable cluster.
func LoadTopology(path string) (*Topology, error) {
	topology := new(Topology)
	if err := config.DecodeFile(path, topology); err != nil {
		return nil, err
	}
	topology.CommitteeSize = cmp.Or(topology.CommitteeSize, DefaultCommitteeSize)
	topology.Threshold = cmp.Or(topology.Threshold, DefaultThreshold)
	topology.ProtocolVersion = cmp.Or(topology.ProtocolVersion, protocol.LatestVersion)
	// The default quorum is a majority.
	topology.AdministratorQuorum = cmp.Or(topology.AdministratorQuorum, uint8(len(topology.Administrators)/2+1))
	err := topology.readReferencedFiles(filepath.Dir(path))
	if err == nil {
		err = cmp.Or(topology.validate(), topology.ProtocolVersion.CheckSessionSupport())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

func resolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

func (t *Topology) readReferencedFiles(directory string) error {
	for _, clients := range [][]Client{t.Administrators, t.Tenants} {
		for index := range clients {
			client := &clients[index]
			var err error
			if client.key, err = identity.ReadCertificateKey(resolvePath(directory, client.Certificate)); err != nil {
				return fmt.Errorf("certificate of %q: %w", client.Name, err)
			}
		}
	}
	for index := range t.Machines {
		if err := t.Machines[index].readRefereeCertificate(directory); err != nil {
			return fmt.Errorf("referee_certificate of machine %q: %w", t.Machines[index].Name, err)
		}
		machine := &t.Machines[index]
		machine.FirstPort = cmp.Or(machine.FirstPort, defaultFirstPort)
		if err := errors.Join(machine.readJoinRequests(directory), machine.validate()); err != nil {
			return fmt.Errorf("machine %q: %w", machine.Name, err)
		}
	}
	return nil
}

func (m *Machine) readJoinRequests(directory string) error {
	for _, pattern := range m.JoinRequests {
		paths, err := filepath.Glob(resolvePath(directory, pattern))
		if err != nil || len(paths) == 0 {
			return fmt.Errorf("the join_requests pattern %q matches no file", pattern)
		}
		for _, path := range paths {
			request, err := ReadJoinRequest(path)
			if err != nil {
				return err
			}
			m.operators = append(m.operators, *request)
		}
	}
	return nil
}

// ReadJoinRequest reads and verifies the join request that "keyforge operator init" wrote to path.
func ReadJoinRequest(path string) (*protocol.JoinRequest, error) {
	request := new(protocol.JoinRequest)
	if err := readJSON(path, "a join request", request); err != nil {
		return nil, err
	}
	if err := request.Verify(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return request, nil
}

func (m *Machine) readRefereeCertificate(directory string) (err error) {
	switch {
	case m.RefereeCertificate == "":
		return nil
	case !m.Referee:
		return errors.New("it needs referee = true")
	}
	m.refereeKey, m.refereeCertificate, err = identity.ReadRootCertificate(resolvePath(directory, m.RefereeCertificate))
	return err
}

func (m *Machine) isServer() bool { return m.Referee || m.Coordinators > 0 || m.WorkerOf != "" }

func (m *Machine) validate() error {
	for _, host := range []string{m.Host, m.ListenHost, m.TelemetryHost} {
		if host != "" && net.ParseIP(host) == nil && (len(host) > maxHostNameSize || !hostNamePattern.MatchString(host)) {
			return fmt.Errorf("%q is not a host: expected a DNS name or an IP address, without a port", host)
		}
	}
	switch {
	case m.isServer() && m.Host == "":
		return errors.New("host is required for a referee or a coordinator, and for a worker")
	case m.Coordinators > maxMachineCoordinators:
		return fmt.Errorf("coordinators is %d, expected at most %d", m.Coordinators, maxMachineCoordinators)
	case int(m.FirstPort)+operatorPortOffset+len(m.operators) > maxPort:
		return fmt.Errorf("first_port is %d, so the machine's ports would exceed %d", m.FirstPort, maxPort)
	case !m.isServer() && len(m.JoinRequests) == 0:
		return errors.New("it runs no node: set referee, coordinators or join_requests, or worker_of")
	}
	return protocol.ValidateName("name", m.Name)
}

func (t *Topology) validate() error {
	if err := t.validateWorkers(); err != nil {
		return err
	}
	d := t.planDeployment(protocol.ClusterID{}, "")
	if err := d.genesis.Validate(); err != nil {
		return err
	}
	owners := make(map[string]string)
	var conflicts []error
	claim := func(resource, owner string) {
		if previous, isTaken := owners[resource]; isTaken {
			conflicts = append(conflicts, fmt.Errorf("%s and %s both have the %s", previous, owner, resource))
		}
		owners[resource] = owner
	}
	for index, machine := range t.Machines {
		claim(fmt.Sprintf("machine name %q", machine.Name), fmt.Sprintf("machines[%d]", index))
		for _, request := range machine.operators {
			claim("signing key "+request.SigningKey.String(), request.Name)
		}
	}
	for _, node := range d.nodes {
		claim(fmt.Sprintf("node name %q", node.name), fmt.Sprintf("a %s on machine %s", node.role, filepath.Base(node.root)))
		if node.role != RoleOperator {
			claim("address "+joinAddress(node.host, node.linkPort), node.name)
		}
	}
	if len(conflicts) > 0 {
		return errors.Join(conflicts[:min(len(conflicts), maxReportedNodes)]...)
	}
	if err := checkSimilarNames(d.genesis); err != nil {
		return err
	}
	if err := checkFailureDomains(d.genesis); err != nil && !t.AcceptFailureDomainRisk {
		return fmt.Errorf("%w: add failure domains, or set accept_failure_domain_risk = true", err)
	}
	return nil
}

// findReplica returns the index in the genesis of the replica on the machine with name, or -1.
func (t *Topology) findReplica(name string) int {
	replicas := slices.DeleteFunc(slices.Clone(t.Machines), func(m Machine) bool { return !m.Referee })
	return slices.IndexFunc(replicas, func(m Machine) bool { return m.Name == name })
}

func (t *Topology) validateWorkers() error {
	workerCounts := make(map[string]int)
	for _, machine := range t.Machines {
		if machine.WorkerOf == "" {
			continue
		}
		if t.findReplica(machine.WorkerOf) < 0 {
			return fmt.Errorf("machine %q: worker_of is %q, expected the name of a machine with referee = true",
				machine.Name, machine.WorkerOf)
		}
		if workerCounts[machine.WorkerOf]++; workerCounts[machine.WorkerOf] > protocol.MaxWorkerCount {
			return fmt.Errorf("more than %d machines have worker_of = %q", protocol.MaxWorkerCount, machine.WorkerOf)
		}
	}
	return nil
}

func listParties(clients []Client) []protocol.Party {
	parties := make([]protocol.Party, len(clients))
	for index, client := range clients {
		parties[index] = protocol.Party{Name: client.Name, Key: client.key}
	}
	return parties
}

func (t *Topology) listJoinRequests() []protocol.JoinRequest {
	var requests []protocol.JoinRequest
	for _, machine := range t.Machines {
		requests = append(requests, machine.operators...)
	}
	return requests
}

// planDeployment generates the referees' and coordinators' keys. The admissions are still unsigned.
func (t *Topology) planDeployment(clusterID protocol.ClusterID, bundlesDirectory string) *deployment {
	d := newDeployment(protocol.Genesis{
		ClusterID: clusterID, ProtocolVersion: t.ProtocolVersion, CommitteeSize: t.CommitteeSize, Threshold: t.Threshold,
		AcceptFailureDomainRisk: t.AcceptFailureDomainRisk, AdministratorQuorum: t.AdministratorQuorum,
		Administrators: listParties(t.Administrators), Tenants: listParties(t.Tenants),
	})
	workerCounts := make(map[string]int)
	for _, machine := range t.Machines {
		planNode := func(name string, role Role, telemetryPort int) *plannedNode {
			return &plannedNode{
				name: name, role: role, root: filepath.Join(bundlesDirectory, machine.Name), host: machine.Host,
				listenHost:       machine.ListenHost,
				telemetryAddress: joinAddress(cmp.Or(machine.TelemetryHost, loopbackHost), telemetryPort),
			}
		}
		keyDirectory := resolvePath(filepath.Join("..", ".."), cmp.Or(machine.KeyDirectory, defaultKeyDirectory))
		if port := int(machine.FirstPort) + refereePortOffset; machine.Referee {
			node := planNode(fmt.Sprintf("referee-%d", len(d.referees)+1), RoleReferee, port+2)
			node.linkPort, node.apiPort = port, port+1
			if machine.RefereeCertificate != "" {
				name := strings.TrimSuffix(filepath.Base(machine.RefereeCertificate), ".crt")
				node.keyFile = filepath.Join(keyDirectory, name+".key.json")
				node.publicKey, node.certificate = machine.refereeKey, machine.refereeCertificate
			}
			d.addNode(node)
		}
		if port := int(machine.FirstPort) + workerPortOffset; machine.WorkerOf != "" {
			replicaIndex := t.findReplica(machine.WorkerOf)
			node := planNode(FormatWorkerName(fmt.Sprintf("referee-%d", replicaIndex+1), workerCounts[machine.WorkerOf]),
				RoleWorker, port+1)
			node.replicaIndex, node.linkPort = replicaIndex, port
			workerCounts[machine.WorkerOf]++
			d.addNode(node)
		}
		for index := range int(machine.Coordinators) {
			port := int(machine.FirstPort) + coordinatorPortOffset + 2*index
			node := planNode(fmt.Sprintf("coordinator-%d", len(d.coordinators)+1), RoleCoordinator, port+1)
			node.linkPort = port
			d.addNode(node)
		}
		for index, request := range machine.operators {
			node := planNode(request.Name, RoleOperator, int(machine.FirstPort)+operatorPortOffset+index)
			node.keyFile = filepath.Join(keyDirectory, request.Name+".key.json")
			d.addNode(node)
			d.genesis.Operators = append(d.genesis.Operators, protocol.Admission{JoinRequest: request})
		}
	}
	return d
}
