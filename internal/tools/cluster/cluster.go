// Package cluster creates the files of a cluster and runs its nodes as child processes.
//
// A development cluster and a machine's bundle have the same layout:
//
//	genesis.json
//	ROLEs/NAME/config.toml
//	ROLEs/NAME/key.json
//	ROLEs/NAME/data/
//	ROLEs/NAME/node.log
//
// All paths inside are relative, so the directory can be moved.
package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// Names of files in a cluster's directory.
const (
	GenesisFileName     = "genesis.json"
	ManifestFileName    = "cluster.json"
	ProfileFileName     = "client.toml"
	RefereeRootFileName = "referee-ca.pem"

	configFileName       = "config.toml"
	keyFileName          = "key.json"
	dataDirectoryName    = "data"
	logFileName          = "node.log"
	lockFileName         = ".lock"
	clientsDirectoryName = "clients"
)

// Role is a node's role, and the keyforge command group that runs it.
type Role string

// The roles of nodes.
const (
	RoleReferee     Role = "referee"
	RoleCoordinator Role = "coordinator"
	RoleOperator    Role = "operator"
	// RoleWorker is that of a replica's separate worker. Its commands are below those of RoleReferee.
	RoleWorker Role = "worker"
)

var allRoles = []Role{RoleReferee, RoleCoordinator, RoleWorker, RoleOperator}

func (r Role) getDirectoryName() string { return string(r) + "s" }

// Node describes one daemon. Its paths are absolute. Fields that a role lacks are empty.
type Node struct {
	Name             string `json:"name"`
	Role             Role   `json:"role"`
	FailureDomain    string `json:"failure_domain,omitempty"`
	Config           string `json:"config"`
	KeyFile          string `json:"key_file"`
	DataDirectory    string `json:"data_directory"`
	LogFile          string `json:"log_file"`
	Address          string `json:"address,omitempty"`
	APIAddress       string `json:"api_address,omitempty"`
	TelemetryAddress string `json:"telemetry_address,omitempty"`
}

// GetCommand returns the command that runs the node with the keyforge program at executable.
func (n *Node) GetCommand(executable string) []string {
	if n.Role == RoleWorker {
		return []string{executable, string(RoleReferee), string(n.Role), "run", "--config", n.Config}
	}
	return []string{executable, string(n.Role), "run", "--config", n.Config}
}

// IsOperatorWithoutKey reports whether the node is an operator whose key file does not exist, as after its retirement.
func (n *Node) IsOperatorWithoutKey() bool {
	_, err := os.Stat(n.KeyFile)
	return n.Role == RoleOperator && n.KeyFile != "" && errors.Is(err, fs.ErrNotExist)
}

// Cluster is an open cluster directory. It holds the directory's lock until Close.
type Cluster struct {
	// Directory is absolute.
	Directory string
	Genesis   *protocol.Genesis
	// Nodes lists referees, coordinators, workers and operators, each in the order of their names.
	Nodes []*Node

	// resources are the directory's lock and any port reservations.
	resources []io.Closer
}

// ContainsCluster reports whether directory holds a cluster or a bundle.
func ContainsCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, GenesisFileName))
	return err == nil
}

// OpenBundle opens the bundle of one machine.
func OpenBundle(directory string) (*Cluster, error) {
	if !ContainsCluster(directory) {
		return nil, fmt.Errorf("%s is not a bundle: it has no %s", directory, GenesisFileName)
	}
	return openDirectory(directory, func(*Cluster) error { return nil })
}

// openDirectory locks directory, calls prepare, and reads the genesis and the nodes' files.
func openDirectory(directory string, prepare func(*Cluster) error) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	lock, err := fileio.TryLockFile(filepath.Join(directory, lockFileName))
	if errors.Is(err, fileio.ErrLocked) {
		return nil, fmt.Errorf("the cluster in %s is already running: %w", directory, fileio.ErrLocked)
	} else if err != nil {
		return nil, err
	}
	c := &Cluster{Directory: directory, resources: []io.Closer{lock}}
	if err = prepare(c); err == nil {
		err = c.readNodes()
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close releases the directory and the reserved ports. It stops no process.
func (c *Cluster) Close() {
	for _, resource := range c.resources {
		resource.Close()
	}
	c.resources = nil
}

// ListNodes returns the nodes that have one of roles.
func (c *Cluster) ListNodes(roles ...Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !slices.Contains(roles, node.Role) })
}

// GetGenesisPath returns the path of the genesis file.
func (c *Cluster) GetGenesisPath() string { return filepath.Join(c.Directory, GenesisFileName) }

func (c *Cluster) readNodes() (err error) {
	if c.Genesis, err = config.LoadGenesis(c.GetGenesisPath()); err != nil {
		return err
	}
	failureDomains := make(map[string]string, len(c.Genesis.Operators))
	for _, admission := range c.Genesis.Operators {
		failureDomains[admission.Name] = admission.FailureDomain
	}
	c.Nodes = nil
	for _, role := range allRoles {
		roleDirectory := filepath.Join(c.Directory, role.getDirectoryName())
		entries, err := os.ReadDir(roleDirectory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if entry.Type().IsRegular() {
				continue
			}
			node, err := readNode(role, filepath.Join(roleDirectory, entry.Name()))
			if err != nil {
				return err
			}
			node.FailureDomain = failureDomains[node.Name]
			c.Nodes = append(c.Nodes, node)
		}
	}
	if len(c.Nodes) == 0 {
		return fmt.Errorf("%s holds no nodes: expected ROLEs/NAME/%s files", c.Directory, configFileName)
	}
	return nil
}

func readNode(role Role, directory string) (*Node, error) {
	node := &Node{Role: role, Config: filepath.Join(directory, configFileName), LogFile: filepath.Join(directory,
		logFileName)}
	var common config.Node
	var err error
	switch role {
	case RoleReferee:
		var file config.Referee
		err = config.DecodeFile(node.Config, &file)
		common, node.DataDirectory, node.Address, node.APIAddress = file.Node, file.DataDirectory, file.Listen, file.APIListen
	case RoleCoordinator:
		var file config.Coordinator
		err = config.DecodeFile(node.Config, &file)
		// A coordinator has no state. Its directory stays empty, so that tools can treat all nodes alike.
		common, node.DataDirectory, node.Address = file.Node, filepath.Join(directory, dataDirectoryName), file.Listen
	case RoleWorker:
		var file config.Worker
		err = config.DecodeFile(node.Config, &file)
		common, node.DataDirectory, node.Address = file.Node, filepath.Join(directory, dataDirectoryName), file.Listen
	case RoleOperator:
		var file config.Operator
		err = config.DecodeFile(node.Config, &file)
		common, node.DataDirectory = file.Node, file.DataDirectory
	}
	node.Name, node.KeyFile, node.TelemetryAddress = common.Name, common.KeyFile, common.Telemetry.Listen
	return node, err
}

// writeManifest writes cluster.json, which lists each node with the command that restarts it and
// with getPID(node).
func (c *Cluster) writeManifest(executable string, getPID func(*Node) int) error {
	type entry struct {
		*Node
		PID     int      `json:"pid"`
		Command []string `json:"command"`
	}
	entries := make([]entry, len(c.Nodes))
	for index, node := range c.Nodes {
		entries[index] = entry{node, getPID(node), node.GetCommand(executable)}
	}
	return writeJSON(map[string]any{"nodes": entries}, ManifestFileName, c.Directory)
}
