package transport

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Role is a peer's role, which selects the limits of its links.
type Role uint8

// The roles of nodes.
const (
	RoleOperator Role = iota
	RoleCoordinator
	RoleReferee
	RoleWorker
)

// String returns the role's name in lower case.
func (r Role) String() string { return [...]string{"operator", "coordinator", "referee", "worker"}[r] }

// Limits bounds what one peer can make an endpoint read or hold.
type Limits struct {
	// MaxFrameSize is the size limit of a message from the peer. A larger one closes the link.
	MaxFrameSize int
	// MaxQueueSize is the limit on unsent bytes per link. Reaching it closes the link.
	MaxQueueSize int
	// BytesPerSecond and MessagesPerSecond limit reading from all links of the peer together.
	// The excess is delayed, never dropped.
	BytesPerSecond    rate.Limit
	MessagesPerSecond rate.Limit
}

// GetLimits returns the limits that apply to a peer with this role.
func (r Role) GetLimits() Limits {
	return [...]Limits{
		RoleOperator: {MaxFrameSize: 1 << 20, MaxQueueSize: 16 << 20, BytesPerSecond: 16 << 20, MessagesPerSecond: 5_000},
		RoleCoordinator: {MaxFrameSize: 4 << 20, MaxQueueSize: 32 << 20, BytesPerSecond: 256 << 20,
			MessagesPerSecond: 50_000},
		RoleReferee: {MaxFrameSize: 64 << 20, MaxQueueSize: 64 << 20, BytesPerSecond: rate.Inf,
			MessagesPerSecond: rate.Inf},
		RoleWorker: {MaxFrameSize: 16 << 20, MaxQueueSize: 64 << 20, BytesPerSecond: 256 << 20, MessagesPerSecond: 50_000},
	}[r]
}

// The rate limits of a replica at an operator.
const (
	replicaBytesPerSecond    = 64 << 20
	replicaMessagesPerSecond = 5_000
	// Each of its workers has a quarter of that.
	workerBytesPerSecond    = replicaBytesPerSecond / 4
	workerMessagesPerSecond = replicaMessagesPerSecond / 4
)

// signerBytesPerSecond is the rate limit of an operator at a coordinator. An ECDSA signer uploads 1.6 MB per attempt.
const signerBytesPerSecond = 128 << 20

// Peer is a node that an endpoint dials.
type Peer struct {
	Name    string
	Key     signature.PublicKey
	Role    Role
	Address string
	// FallbackAddress, if not empty, is dialed while Address fails.
	FallbackAddress string
}

// Options configures an Endpoint.
type Options struct {
	Identity *identity.Identity
	// ClusterID must be equal at both ends of a link.
	ClusterID protocol.ClusterID
	// Listen is the HOST:PORT on which to accept links. Empty accepts none.
	Listen string
	// SourceHost is the local IP address of dialed links. Empty lets the kernel choose.
	SourceHost string
	// Authorize returns the role of an inbound peer, or an error that is sent to that peer as the
	// reason for the refusal. It is called concurrently, and is required if Listen is set.
	Authorize func(signature.PublicKey) (Role, error)
	// HandleProbe, if set, receives the key of an authorized peer that has called ProbeReplica, and returns the protocol
	// version of the local ledger. It is called concurrently.
	HandleProbe func(signature.PublicKey) protocol.Version
	// IsOperator limits the rate of links from replicas, which then carry no replication, and makes idle
	// links silent. It must be set if the peers assign this node RoleOperator.
	IsOperator bool
	// PoolSize, at an operator, is the approximate number of operators that dial the same peers.
	PoolSize int
	// IsCoordinator raises the rate limit of links from operators.
	IsCoordinator bool
	// IsReplica dials a peer again once it has been silent for restartCheckInterval, to detect its restart.
	IsReplica bool
	// DialRelay, if set, connects to the link port of a peer through another node. It is used while direct dials fail.
	DialRelay func(context.Context, Peer) (net.Conn, error)
	// OnDialed, if set, receives the Name and Address of each peer that was dialed without a relay. It must not block.
	OnDialed func(name, address string)
	// RelayListener, if set, accepts the connections that other nodes relay to this one.
	RelayListener net.Listener
	// MaxHandshakeCount bounds the memory and the file descriptors that unauthenticated peers hold.
	MaxHandshakeCount int
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// KeepaliveInterval is required, and must be equal at both ends.
	KeepaliveInterval time.Duration
	// handshakeTimeout, unless 0, replaces the constant of that name in a test that delays handshakes.
	handshakeTimeout time.Duration
}
