package replication

import (
	"errors"
	"log/slog"

	"github.com/fuller-keyforge/keyforge/internal/kv"
)

// Storage is the disk of one replica. Simulations use two kv.Memory stores.
type Storage struct{ Log, State kv.Store }

// OpenStorage opens the Pebble stores in dataDirectory/log and dataDirectory/state.
func OpenStorage(dataDirectory string, logger *slog.Logger) (Storage, error) {
	return Storage{}, errors.ErrUnsupported
}

// Close closes both stores. Stop the Node and close its loop first.
func (s Storage) Close() error { return nil }

// Bootstrap prepares the empty storage of a new cluster; only `init` calls it, for each replica.
// writeGenesis writes the state machine's initial state, identically on all replicas.
func Bootstrap(storage Storage, clusterID [32]byte, writeGenesis func(kv.ReadWriter) error) error {
	return errors.ErrUnsupported
}

// Status describes a replica.
type Status struct {
	Leadership
	// Running reports whether the replica has rejoined and takes part in Raft.
	Running bool
	// WaitingFor says in words why the replica cannot serve. It is empty if it can.
	WaitingFor                        string
	AppliedIndex, LastIndex, LogBytes uint64
}

// Node is one replica.
type Node struct{}

// NewNode reads the storage. It invokes no callback.
func NewNode(config Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Start loads the state machine, if the disk holds a state, and begins to rejoin.
func (n *Node) Start() error { return nil }

// Stop cancels timers and releases snapshots. No callback runs afterwards.
func (n *Node) Stop() {}

// HandleMessage processes a message from a peer, and owns it afterwards.
func (n *Node) HandleMessage(from ReplicaID, message []byte) {}

// HandleConnect and HandleDisconnect are optional hints that speed up rejoin and failover.
func (n *Node) HandleConnect(peer ReplicaID) {}

// HandleDisconnect reports that the last link to peer has closed.
func (n *Node) HandleDisconnect(peer ReplicaID) {}

// Propose replicates command. Unless it returns an error, it calls done once: with the result of
// Apply, after a quorum has synced the command, or with ErrLeadershipLost. Commands apply in call order.
func (n *Node) Propose(command []byte, done func(result any, err error)) error { return nil }

// RequestReadBarrier calls done(nil) once the local state includes every command committed before
// the call, or with ErrUnavailable or ErrOverloaded within two seconds. It works on any replica.
func (n *Node) RequestReadBarrier(done func(error)) {}

// GetStatus describes the replica.
func (n *Node) GetStatus() Status { return Status{} }
