package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Intervals that referees and their peers agree on.
const (
	// HeartbeatInterval is how often the leader requests a Heartbeat from an operator of a small pool.
	HeartbeatInterval = 300 * time.Millisecond
	// MaxHeartbeatInterval is that of a large pool.
	MaxHeartbeatInterval = 3 * time.Second
	// AnnouncementInterval is how often the leader repeats its LeaderAnnouncement to replicas and coordinators.
	AnnouncementInterval = time.Second
)

const maxEndpointCount = 10_000

// LeaderAnnouncement tells a peer that the sender leads the referee. Peers follow the highest
// term, unless LeaderReports contradict it, and answer each one of their leader with a Heartbeat.
type LeaderAnnouncement struct {
	Term uint64
	// PoolSize is the argument of ComputeHeartbeatInterval for the receiver. It is 0 unless that is an operator.
	PoolSize uint32
	// SendTime is on the leader's monotonic clock, in nanoseconds.
	SendTime uint64
}

// Transcode implements wire.Value.
func (m *LeaderAnnouncement) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.PoolSize)
	wire.Uint(c, &m.SendTime)
}

// ComputeHeartbeatInterval limits a pool to 150 heartbeats a second, as far as MaxHeartbeatInterval allows. The leader
// asks the members of a late session sooner.
func ComputeHeartbeatInterval(poolSize uint32) time.Duration {
	return min(max(time.Duration(poolSize)*time.Second/150, HeartbeatInterval), MaxHeartbeatInterval)
}

// LeaderQuery asks a replica for its leader. An operator or coordinator sends it if two replicas announce themselves.
type LeaderQuery struct{}

// Transcode implements wire.Value.
func (*LeaderQuery) Transcode(*wire.Codec) {}

// LeaderReport responds to a LeaderQuery.
type LeaderReport struct {
	// Leader is a key of the genesis, or zero if the replica knows no leader.
	Leader signature.PublicKey
}

// Transcode implements wire.Value.
func (m *LeaderReport) Transcode(c *wire.Codec) { c.Fixed(m.Leader[:]) }

// Endpoint is the address at which a node accepts links.
type Endpoint struct {
	Key     signature.PublicKey
	Address string
	// PrecedesRecovery is not encoded. It is set if a recorded or awaited recovery follows Address, which may
	// therefore be that of a lost machine.
	PrecedesRecovery bool
}

// Transcode implements wire.Value.
func (e *Endpoint) Transcode(c *wire.Codec) {
	c.Fixed(e.Key[:])
	c.String(&e.Address, record.MaxAddressSize)
}

// Directory lists the addresses that the ledger holds, which override a peer's configuration.
// The leader sends it to a peer whose Heartbeat names another revision, which is a hash of the content.
type Directory struct {
	Revision  uint64
	Endpoints []Endpoint
	// Operators lists the signing keys that may connect. It is sent only to coordinators.
	Operators []signature.PublicKey
}

// Transcode implements wire.Value.
func (m *Directory) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Revision)
	wire.List(c, &m.Endpoints, maxEndpointCount)
	wire.ListFunc(c, &m.Operators, protocol.MaxPoolSize, func(key *signature.PublicKey, c *wire.Codec) { c.Fixed(key[:]) })
}

// Heartbeat tells the leader that an operator or coordinator is running, and what it knows.
// The leader responds only with what is out of date.
type Heartbeat struct {
	// DirectoryRevision is that of the latest Directory received since the sender started, or 0.
	DirectoryRevision uint64
	// Registration is the latest one received since the sender started. It is zero for a coordinator.
	Registration Registration
	// AnnouncementTime is the SendTime of the LeaderAnnouncement that it answers, or 0.
	AnnouncementTime uint64
	// CheckedIndex is a ledger index up to which an operator has checked its outcomes for offenses, or 0.
	CheckedIndex uint64
	// LossTerm is the restart term of the last resort in the ledger to which CheckedIndex refers, or 0.
	LossTerm uint64
}

// Transcode implements wire.Value.
func (m *Heartbeat) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.DirectoryRevision)
	m.Registration.Transcode(c)
	wire.Uint(c, &m.AnnouncementTime)
	wire.Uint(c, &m.CheckedIndex)
	wire.Uint(c, &m.LossTerm)
}

// CoordinatorNoticeInterval is the time between two CoordinatorNotice messages.
const CoordinatorNoticeInterval = 5 * time.Second

// CoordinatorNotice is sent to the leader while an operator has no link to some coordinator, and once when that ends.
// It affects only the status.
type CoordinatorNotice struct {
	// IsConnected is set if the operator has a link to any coordinator.
	IsConnected bool
	// Unreachable holds the 1-based indices in the genesis of those without a link, among the first 64.
	Unreachable protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *CoordinatorNotice) Transcode(c *wire.Codec) {
	c.Bool(&m.IsConnected)
	wire.Uint(c, &m.Unreachable)
}

// Membership is an operator's state in the pool.
type Membership uint8

// The states of an operator. The zero value means unknown.
const (
	MembershipActive Membership = iota + 1
	// MembershipRetiring operators are not drawn, but serve until their keys have moved.
	MembershipRetiring
	MembershipRetired
	MembershipEjected
)

// Registration is an operator's committed entry in the registry.
type Registration struct {
	Membership Membership
	// Epoch is the latest registered epoch, or 0 if there is none. Epochs start at 1.
	Epoch uint32
	// ExchangeKey is the Diffie-Hellman key of Epoch. It lets an operator detect that its key file holds another secret.
	ExchangeKey [32]byte
	// RetiredEpoch is the highest epoch whose secret may be erased, with those of all earlier epochs, or 0.
	RetiredEpoch uint32
}

// Transcode implements wire.Value.
func (m *Registration) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Membership)
	wire.Uint(c, &m.Epoch)
	c.Fixed(m.ExchangeKey[:])
	wire.Uint(c, &m.RetiredEpoch)
}

// EpochRegistration asks the leader to register the sender's next epoch. The operator syncs the
// secret first, and repeats the message until a Registration names the epoch. The leader then
// reshares keys off the earlier epochs and retires them.
type EpochRegistration struct {
	Keys protocol.EpochKeys
	// Rotation is set for a secret that was created for a rotation of the pool.
	Rotation *record.RotationClaim
}

// Transcode implements wire.Value.
func (m *EpochRegistration) Transcode(c *wire.Codec) {
	m.Keys.Transcode(c)
	wire.Optional(c, &m.Rotation)
}
