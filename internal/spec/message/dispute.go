package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// DelayReport (from a coordinator) tells the leader that answers are missing after a grace period. The unanimous
// attempt continues until the leader starts a dispute.
type DelayReport struct {
	SessionID protocol.SessionID
	// Dealings omits those of an earlier report.
	Dealings []protocol.Dealing
	// WaitMilliseconds is how long the missing answers are worth waiting for, if cores are not idle.
	WaitMilliseconds uint16
}

// Transcode implements wire.Value.
func (m *DelayReport) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	wire.Uint(c, &m.WaitMilliseconds)
}

// DisputeAssignment (from the leader) makes a replica a runner of a dispute. A repeated one adds its dealings, and
// asks for the result again.
type DisputeAssignment struct {
	Signed   *protocol.SignedDescriptor
	Dealings []protocol.Dealing
	// Approval is the leader's signature of protocol.ComputeRunnerDigest for a follower, or nil.
	Approval *protocol.Approval
}

// Transcode implements wire.Value.
func (m *DisputeAssignment) Transcode(c *wire.Codec) {
	transcodeSigned(c, &m.Signed)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	wire.Optional(c, &m.Approval)
}

// RunnerApprovalRequest (from a leader that runs a dispute itself) asks a follower to approve it as the runner.
type RunnerApprovalRequest struct {
	SessionID protocol.SessionID
	Context   protocol.Digest
}

// Transcode implements wire.Value.
func (m *RunnerApprovalRequest) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.Context[:])
}

// RunnerApprovalResponse responds to a RunnerApprovalRequest.
type RunnerApprovalResponse struct {
	SessionID protocol.SessionID
	Approval  protocol.Approval
}

// Transcode implements wire.Value.
func (m *RunnerApprovalResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Approval.Transcode(c)
}

// DisputeProgress is a runner's heartbeat to the leader.
type DisputeProgress struct {
	SessionID protocol.SessionID
	// MissingDealers sent no dealing, and MissingMembers no acknowledgement.
	MissingDealers, MissingMembers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *DisputeProgress) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.MissingDealers)
	wire.Uint(c, &m.MissingMembers)
}

// DisputeResult carries a key from its runner to the leader. The ledger verifies its signatures.
type DisputeResult struct {
	SessionID     protocol.SessionID
	Record        protocol.KeyRecord
	Recovery      *protocol.Recovery
	Verifications []protocol.Approval
}

// Transcode implements wire.Value.
func (m *DisputeResult) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Record.Transcode(c)
	wire.Optional(c, &m.Recovery)
	wire.List(c, &m.Verifications, protocol.VerificationQuorum)
}

func transcodeReplicaIndex(c *wire.Codec, index *uint8) {
	wire.Uint(c, index)
	if c.IsDecoding() && *index >= protocol.RefereeCount {
		c.Fail("replica index is %d, expected 0 to %d", *index, protocol.RefereeCount-1)
	}
}

// DealingRejection follows an acknowledgement that leaves out dealings which the runner itself has sent. It ends the
// member's complaint window for them: it has no evidence against their dealers.
type DealingRejection struct {
	SessionID protocol.SessionID
	Dealers   protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *DealingRejection) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Dealers)
}

// AnswerNotice tells other replicas that an operator has answered late, so that they wait for it again.
type AnswerNotice struct{ Operator signature.PublicKey }

// Transcode implements wire.Value.
func (m *AnswerNotice) Transcode(c *wire.Codec) { c.Fixed(m.Operator[:]) }
