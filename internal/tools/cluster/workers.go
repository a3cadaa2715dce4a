package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// FormatWorkerName returns the name of the worker with index among those that a new cluster gives replicaName.
func FormatWorkerName(replicaName string, index int) string {
	return formatName(replicaName+"-worker", index, protocol.MaxWorkerCount)
}

func (n *plannedNode) newDelegation(genesis *protocol.Genesis) protocol.Delegation {
	return protocol.NewDelegation(genesis, n.replicaIndex, n.keys.SigningKey, joinAddress(n.host, n.linkPort))
}

// writeDelegations lists each worker beside its replica's key file.
func (d *deployment) writeDelegations() error {
	replicas := slices.DeleteFunc(slices.Clone(d.nodes), func(node *plannedNode) bool { return node.role != RoleReferee })
	for _, node := range d.nodes {
		if node.role != RoleWorker {
			continue
		}
		replica := replicas[node.replicaIndex]
		directory := config.GetWorkerDirectory(filepath.Join(replica.root, RoleReferee.getDirectoryName(), replica.name,
			configFileName), replica.name)
		if err := config.WriteDelegation(directory, node.name, node.newDelegation(d.genesis)); err != nil {
			return err
		}
	}
	return nil
}

// listDelegationFiles returns those of all replicas in the directory.
func (c *Cluster) listDelegationFiles() (paths []string) {
	for _, replica := range c.ListNodes(RoleReferee) {
		for _, worker := range c.ListNodes(RoleWorker) {
			path := config.GetDelegationPath(config.GetWorkerDirectory(replica.Config, replica.Name), worker.Name)
			if _, err := os.Stat(path); err == nil {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// WorkerSpec describes a worker to add to a replica.
type WorkerSpec struct {
	Name string
	// Address is the HOST:PORT at which other nodes reach the worker. TelemetryAddress may be empty.
	Address, TelemetryAddress string
	// OutputDirectory receives the worker's bundle, and must not exist.
	OutputDirectory string
}

// AddWorker writes the bundle of a new worker, and then lists it for the replica with settings.
func AddWorker(settings *config.Referee, spec WorkerSpec) error {
	genesis, err := config.LoadGenesis(settings.Genesis)
	if err != nil {
		return err
	}
	replicaIndex := protocol.FindPartyByName(genesis.Referees, settings.Name)
	listed, err := config.ReadDelegations(settings.WorkerDirectory)
	_, isListed := listed[spec.Name]
	_, outputErr := os.Lstat(spec.OutputDirectory)
	switch err = errors.Join(err, protocol.ValidateName("the worker's name", spec.Name),
		config.ValidateWorkerAddress("the worker's address", spec.Address)); {
	case err != nil:
		return err
	case replicaIndex < 0:
		return fmt.Errorf("the genesis lists no referee %q", settings.Name)
	case isListed:
		return fmt.Errorf("%s already has a worker %q", settings.Name, spec.Name)
	case len(listed) == protocol.MaxWorkerCount:
		return fmt.Errorf("%s has %d workers, which is the limit", settings.Name, len(listed))
	case !errors.Is(outputErr, fs.ErrNotExist):
		return fmt.Errorf("%s already exists: name a new output directory", spec.OutputDirectory)
	}
	d := &deployment{genesis: genesis, referees: settings.Referees}
	node := &plannedNode{name: spec.Name, role: RoleWorker, root: spec.OutputDirectory, replicaIndex: replicaIndex,
		telemetryAddress: spec.TelemetryAddress}
	host, port, _ := net.SplitHostPort(spec.Address)
	node.host = host
	node.linkPort, _ = strconv.Atoi(port)
	d.addNode(node)
	if err = fileio.CreateDirectory(spec.OutputDirectory, 0o700); err == nil {
		err = errors.Join(d.writeNode(node), writeJSON(genesis, GenesisFileName, spec.OutputDirectory))
	}
	if err == nil {
		err = config.WriteDelegation(settings.WorkerDirectory, spec.Name, node.newDelegation(genesis))
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(spec.OutputDirectory))
	}
	return nil
}

// RemoveWorker revokes the worker with name of the replica with settings.
func RemoveWorker(settings *config.Referee, name string) error {
	if err := protocol.ValidateName("the worker's name", name); err != nil {
		return err
	}
	err := os.Remove(config.GetDelegationPath(settings.WorkerDirectory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has no worker %q in %s", settings.Name, name, settings.WorkerDirectory)
	} else if err != nil {
		return err
	}
	return fileio.SyncDirectory(settings.WorkerDirectory)
}
