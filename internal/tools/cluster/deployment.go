package cluster

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/refereed"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Default parameters of a cluster.
const (
	DefaultCommitteeSize = 31
	DefaultThreshold     = 21

	maxConcurrentWrites = 16
)

// plannedNode is everything that goes into one node's directory.
type plannedNode struct {
	name string
	role Role
	// root is the directory of the cluster or bundle that holds the node.
	root string
	// host is where peers reach the node, and listenHost what it binds.
	host, listenHost  string
	linkPort, apiPort int
	telemetryAddress  string
	maxProcs          int
	// keys is written to key.json. If it is nil, keyFile names a file that the machine has.
	keys    *identity.KeyFile
	keyFile string
	// certificate holds publicKey, as PEM. Both are set in advance for a replica that generated its own key.
	certificate  []byte
	publicKey    signature.PublicKey
	sealedSecret string
	// replicaIndex is that of a worker's replica in the genesis.
	replicaIndex int
}

// deployment is a cluster that is not on disk yet.
type deployment struct {
	genesis       *protocol.Genesis
	refereeSecret identity.Secret
	nodes         []*plannedNode
	referees      []config.Peer
	coordinators  []config.Peer
}

func generateClusterID() protocol.ClusterID {
	var id protocol.ClusterID
	rand.Read(id[:])
	return id
}

// newDeployment completes genesis with the format version and a new VRF key.
func newDeployment(genesis protocol.Genesis) *deployment {
	d := &deployment{genesis: &genesis, refereeSecret: identity.GenerateSecret()}
	genesis.FormatVersion = protocol.GenesisFormatVersion
	genesis.VRFKey = (&identity.KeyFile{RefereeSecret: &d.refereeSecret}).DeriveVRFKey().GetPublicKey()
	return d
}

// addNode adds node. It generates the keys of a server, and extends the genesis with a referee or a coordinator.
func (d *deployment) addNode(node *plannedNode) {
	d.nodes = append(d.nodes, node)
	if node.role == RoleOperator {
		return
	}
	if node.certificate == nil {
		node.keys = identity.GenerateKeyFile()
		node.publicKey = node.keys.SigningKey.GetPublicKey()
	}
	if node.role == RoleWorker {
		return
	}
	party := protocol.Party{Name: node.name, Key: node.publicKey}
	peer := config.Peer{Name: node.name, Address: joinAddress(node.host, node.linkPort)}
	if node.role == RoleReferee {
		peer.APIAddress = joinAddress(node.host, node.apiPort)
		d.genesis.Referees, d.referees = append(d.genesis.Referees, party), append(d.referees, peer)
	} else {
		d.genesis.Coordinators, d.coordinators = append(d.genesis.Coordinators, party), append(d.coordinators, peer)
	}
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// checkFailureDomains returns an error unless a committee exists in which no failure domain has
// more members than may fail.
func checkFailureDomains(genesis *protocol.Genesis) error {
	maxPerDomain := state.GetDomainLimit(genesis)
	counts := make(map[string]int)
	eligibleCount := 0
	for _, admission := range genesis.Operators {
		counts[admission.FailureDomain]++
		if counts[admission.FailureDomain] <= maxPerDomain {
			eligibleCount++
		}
	}
	if eligibleCount < int(genesis.CommitteeSize) {
		return fmt.Errorf("with at most %d members per failure domain, the pool's %d failure domains supply %d members "+
			"and a committee needs %d",
			maxPerDomain, len(counts), eligibleCount, genesis.CommitteeSize)
	}
	return nil
}

// writeNodes writes the directory of every node.
func (d *deployment) writeNodes() error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for _, node := range d.nodes {
		group.Go(func() error { return d.writeNode(node) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.writeDelegations()
}

func (d *deployment) writeNode(node *plannedNode) error {
	directory := filepath.Join(node.root, node.role.getDirectoryName(), node.name)
	dataDirectory := filepath.Join(directory, dataDirectoryName)
	if err := fileio.CreateDirectory(dataDirectory, 0o700); err != nil {
		return err
	}
	if node.role == RoleReferee {
		if err := errors.Join(refereed.Initialize(dataDirectory, d.genesis), d.addRefereeSecret(node)); err != nil {
			return err
		}
	}
	if node.keys != nil {
		node.keyFile = keyFileName
		if err := identity.CreateKeyFile(filepath.Join(directory, keyFileName), node.keys); err != nil {
			return err
		}
	}
	return config.WriteFile(filepath.Join(directory, configFileName), d.buildConfig(node))
}

// addRefereeSecret puts the secret into a generated key file, or seals it for a replica that has its own.
func (d *deployment) addRefereeSecret(node *plannedNode) error {
	if node.keys != nil {
		node.keys.RefereeSecret = &d.refereeSecret
		return nil
	}
	sealed, err := identity.SealSecret(node.publicKey, d.refereeSecret)
	node.sealedSecret = hex.EncodeToString(sealed[:])
	return err
}

// signGenesis signs only if signers are a quorum.
func (d *deployment) signGenesis(signers ...signature.Signer) error {
	if len(signers) < int(d.genesis.AdministratorQuorum) {
		return nil
	}
	return d.genesis.SignWith(signers...)
}

func (d *deployment) buildConfig(node *plannedNode) any {
	common := config.Node{
		Name:      node.name,
		Genesis:   filepath.Join("..", "..", GenesisFileName),
		KeyFile:   node.keyFile,
		MaxProcs:  uint16(node.maxProcs),
		Telemetry: config.Telemetry{Listen: node.telemetryAddress},
	}
	listen := joinAddress(node.listenHost, node.linkPort)
	switch node.role {
	case RoleReferee:
		return &config.Referee{
			Node: common, DataDirectory: dataDirectoryName, Listen: listen, SealedSecret: node.sealedSecret,
			APIListen: joinAddress(node.listenHost, node.apiPort), APIHosts: []string{node.host}, Referees: d.referees,
		}
	case RoleCoordinator:
		return &config.Coordinator{Node: common, Listen: listen, Referees: d.listRefereeLinks()}
	case RoleWorker:
		return &config.Worker{Node: common, Replica: d.genesis.Referees[node.replicaIndex].Name, Listen: listen,
			Referees: d.listRefereeLinks()}
	default:
		return &config.Operator{Node: common, DataDirectory: dataDirectoryName, Referees: d.listRefereeLinks(),
			Coordinators: d.coordinators}
	}
}

// listRefereeLinks returns the referees without their API addresses.
func (d *deployment) listRefereeLinks() []config.Peer {
	peers := make([]config.Peer, len(d.referees))
	for index, peer := range d.referees {
		peers[index] = config.Peer{Name: peer.Name, Address: peer.Address}
	}
	return peers
}

// writeProfile writes the profile of the client name to path. The profile refers to genesisPath,
// and to NAME.crt, NAME.key and NAME.checkpoint in credentialDirectory, all relative to path.
func (d *deployment) writeProfile(path, genesisPath, credentialDirectory, name string) error {
	prefix := filepath.Join(credentialDirectory, name)
	profile := &config.Profile{Genesis: genesisPath, Certificate: prefix + ".crt", PrivateKey: prefix + ".key",
		CheckpointFile: prefix + ".checkpoint"}
	for _, peer := range d.referees {
		profile.Endpoints = append(profile.Endpoints, peer.APIAddress)
	}
	return config.WriteFile(path, profile)
}

// writeRefereeRoots writes the replicas' root certificates, which curl needs as --cacert.
func (d *deployment) writeRefereeRoots(directory string) error {
	var bundle []byte
	for _, node := range d.nodes {
		bundle = append(bundle, node.certificate...)
		if node.role == RoleReferee && node.keys != nil {
			replica, err := identity.New(node.keys.SigningKey)
			if err != nil {
				return err
			}
			bundle = append(bundle, replica.EncodeRootCertificate()...)
		}
	}
	return fileio.ReplaceFile(filepath.Join(directory, RefereeRootFileName), bundle, 0o644)
}
