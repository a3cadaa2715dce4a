// Package replication replicates a state machine over five referee replicas with
// Raft, and keeps it correct when up to two of them restart with an old or empty disk.
//
// A Node is deterministic: it reaches the world only through the ports in its Config.
// All its methods must be called inside Config.Loop, and it invokes all callbacks
// there, never before the method that registered them has returned.
// docs/referee.md specifies the rejoin rule.
package replication

import (
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// ReplicaID identifies a replica: its index in the genesis plus one. Zero means none.
type ReplicaID uint8

const (
	// ReplicaCount is the fixed number of replicas.
	ReplicaCount = 5
	// QuorumSize is the number of replicas that commit an entry.
	QuorumSize = ReplicaCount/2 + 1
	// MaxCommandSize is the largest command that Propose accepts, in bytes.
	MaxCommandSize = 4 << 20
	// MaxMessageSize bounds the messages passed to Config.Send, in bytes, provided that
	// no key-value pair of the state machine exceeds MaxCommandSize.
	MaxMessageSize = MaxCommandSize + 2<<20
	// ReservedKeyPrefix starts the keys of Storage.State that the state machine must not use.
	ReservedKeyPrefix = 0xff
)

var (
	// ErrNotLeader means that the command was not proposed: this replica is not a ready leader.
	ErrNotLeader = errors.New("this replica is not the leader")
	// ErrOverloaded means that the request was refused because too many are outstanding.
	ErrOverloaded = errors.New("too many outstanding replication requests")
	// ErrLeadershipLost means that the command may or may not be committed by a later leader.
	ErrLeadershipLost = errors.New("leadership was lost before the command was applied")
	// ErrCommandFailed is wrapped by an error of Apply that has changed nothing, and that all replicas may share. If a
	// quorum shares it, they skip the command, and its proposal ends with this error.
	ErrCommandFailed = errors.New("the command has failed without an effect")
	// ErrUnavailable means that this replica is rejoining or cannot reach a leader with a quorum.
	ErrUnavailable = errors.New("this replica cannot confirm that its state is current")
)

// StateMachine is the replicated application. It keeps its state in Storage.State,
// which it may read at any time between Load and Unload, and writes only in Apply and in a Rebuild.
type StateMachine interface {
	// Load rebuilds in-memory state from the store. Start calls it unless the disk is
	// empty, and it is called again after each state transfer.
	Load() error
	// Unload announces that a state transfer is about to overwrite the store.
	Unload()
	// CheckSuccessor returns an error unless state, a copy from a peer, holds every record of the loaded state.
	CheckSuccessor(state kv.Reader) error
	// NewRebuild prepares to extend the state to checkpoint. It fails if the state contradicts that.
	NewRebuild(checkpoint Checkpoint) (Rebuild, error)
	// ServeRebuild answers a peer's Rebuild with about maxBytes from the store, or returns nil. It runs outside the
	// loop, loaded or not.
	ServeRebuild(request []byte, maxBytes int) []byte
	// Apply executes a committed command. It must be deterministic. Consecutive commands
	// may share one batch. It may retain but not modify command. result goes to the
	// callback of Propose; a refused command is a result, because an error stops the node, unless it
	// is an ErrCommandFailed that a quorum shares.
	Apply(batch kv.ReadWriter, command []byte) (result any, err error)
	// HandleCommit announces that the writes of all earlier Apply calls are visible in the
	// store. It runs in the same loop callback as they did, before any Propose callback.
	HandleCommit()
}

// Leadership is a replica's knowledge of the current leader.
type Leadership struct {
	// Term is the Raft term.
	Term uint64
	// Leader is zero while no leader is known. It names the local replica only once that
	// has applied an entry of Term, and with it every command committed earlier.
	Leader ReplicaID
}

// Config holds the identity and the ports of a Node.
type Config struct {
	ID ReplicaID
	// Names holds the names used in logs and in Status, indexed by ReplicaID-1.
	Names [ReplicaCount]string
	// GenesisDigest must match the one that the storage was bootstrapped with.
	GenesisDigest [32]byte
	Loop          eventloop.Loop
	Storage       Storage
	StateMachine  StateMachine
	// Send transmits a message to an authenticated peer without blocking, and owns it
	// afterwards. It may lose, duplicate or reorder messages.
	Send func(to ReplicaID, message []byte)
	// SendOnAllLinks is Send for a message that must also reach a second process with the peer's key.
	SendOnAllLinks func(to ReplicaID, message []byte)
	// IsReceiving, if set, reports whether a message from a peer has partly arrived on a link that still delivers bytes.
	IsReceiving func(from ReplicaID) bool
	// SigningKey is the replica's identity key, and GetPublicKey returns the current one of a peer.
	SigningKey   *signature.PrivateKey
	GetPublicKey func(ReplicaID) signature.PublicKey
	// WallClock numbers the boot. Safety does not depend on it.
	WallClock func() time.Time
	// Random supplies the boot nonce and election jitter. It must differ between boots.
	Random io.Reader
	Logger *slog.Logger
	// OnLeadershipChange is called whenever the Leadership changes. When the local replica
	// loses leadership, it is called before the outstanding proposals fail.
	OnLeadershipChange func(Leadership)
	// OnAppend, if set, receives the commands that enter the local log. They may never commit.
	OnAppend func(commands [][]byte)
	// ExpandCommand, if set, returns prefix followed by the command of an Abbreviation, in a new slice, or nil.
	ExpandCommand func(prefix, abbreviated []byte, checksum uint32) []byte
	// IsSaturated, if set, reports whether the load takes all processor time, so that any leader would be slow.
	IsSaturated func() bool
	// IsSaturatedByOwnWork, if set, reports whether this replica limits the rate, so that larger batches raise it.
	IsSaturatedByOwnWork func() bool
	// GetProposalInterval, if set, returns a lower bound of the mean time between batches of proposals.
	GetProposalInterval func() time.Duration
	// Threshold is the number of operators that a session needs, and FaultLimit the number that may be faulty.
	Threshold, FaultLimit uint32
	// OnFailure is called once, when a storage or Apply error has stopped the node for
	// good. The process must exit.
	OnFailure func(error)
	// Limits may be left zero to select the defaults.
	Limits Limits
}

// Limits bounds the Raft log and the state transfer. A zero field selects its default.
type Limits struct {
	// MinLogBytes of applied entries stay in the log even if no replica needs them, unless the log grows fast.
	// The default is 64 MiB.
	MinLogBytes uint64
	// MaxLogBytes of applied entries stay in the log for a replica that is down. One that falls further behind copies
	// the whole state. The default is 4 GiB. Node.compactLog keeps more for one that catches up.
	MaxLogBytes uint64
	// MaxDegradedLogBytes replaces MaxLogBytes while two replicas are that far behind. The default is 8 GiB.
	MaxDegradedLogBytes uint64
	// ChunkBytes is the payload size at which a message is cut. The default and maximum is 1 MiB.
	ChunkBytes uint64
}

const maxChunkBytes = 1 << 20

func (l Limits) applyDefaults() Limits {
	if l.MinLogBytes == 0 {
		l.MinLogBytes = 64 << 20
	}
	if l.MaxLogBytes == 0 {
		l.MaxLogBytes = 4 << 30
	}
	if l.MaxDegradedLogBytes == 0 {
		l.MaxDegradedLogBytes = max(8<<30, l.MaxLogBytes)
	}
	if l.ChunkBytes == 0 || l.ChunkBytes > maxChunkBytes {
		l.ChunkBytes = maxChunkBytes
	}
	l.MinLogBytes = min(l.MinLogBytes, l.MaxLogBytes)
	return l
}
