package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxListedSessionCount bounds the sessions in one message.
const MaxListedSessionCount = 16384

// RunnerApprovalRequest (from a leader whose own worker runs a session) asks a follower to approve it as the runner.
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

// SessionProgress is the state of a running session.
type SessionProgress struct {
	SessionID protocol.SessionID
	// MissingMembers have not answered the runner's latest round.
	MissingMembers protocol.IndexSet
	// IsDisputed is set once the runner has sent a member bodies, or has requested a justification.
	IsDisputed bool
}

// Transcode implements wire.Value.
func (p *SessionProgress) Transcode(c *wire.Codec) {
	c.Fixed(p.SessionID[:])
	wire.Uint(c, &p.MissingMembers)
	c.Bool(&p.IsDisputed)
}

// ProgressReport is a replica's heartbeat to the leader, for all sessions that its workers run.
type ProgressReport struct{ Sessions []SessionProgress }

// Transcode implements wire.Value.
func (m *ProgressReport) Transcode(c *wire.Codec) { wire.List(c, &m.Sessions, MaxListedSessionCount) }

// SessionResult carries a key from its runner's replica to the leader. The ledger verifies its signatures.
type SessionResult struct {
	SessionID     protocol.SessionID
	Record        protocol.KeyRecord
	RecoveryData  *protocol.RecoveryData
	Verifications []protocol.Approval
	// LateDealers is that of FinalDraft.
	LateDealers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *SessionResult) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Record.Transcode(c)
	m.Record.Hints.Transcode(c)
	wire.Optional(c, &m.RecoveryData)
	wire.List(c, &m.Verifications, protocol.VerificationQuorum)
	wire.Uint(c, &m.LateDealers)
}

// SessionStatus (from a replica) tells its worker what the ledger and the judge know about a session.
type SessionStatus struct {
	SessionID protocol.SessionID
	// Number grows with each change.
	Number                         uint32
	EjectedDealers, EjectedMembers protocol.IndexSet
	// OfflineDealers lists those that the ledger records as offline. The runner does not wait for their justifications.
	OfflineDealers protocol.IndexSet
	// IsHeld is set while evidence that names the session is being judged or proposed.
	IsHeld bool
	// Approval is that of DisputeUpdate.
	Approval *protocol.Approval
}

// Transcode implements wire.Value.
func (m *SessionStatus) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Number)
	wire.Uint(c, &m.EjectedDealers)
	wire.Uint(c, &m.EjectedMembers)
	wire.Uint(c, &m.OfflineDealers)
	c.Bool(&m.IsHeld)
	wire.Optional(c, &m.Approval)
}

// WorkerAssignment (from a replica) makes one of its workers the runner of a session.
type WorkerAssignment struct {
	SessionStatus
	// Signed and SkippedDealers are those of Assignment.
	Signed         *protocol.SignedDescriptor
	SkippedDealers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *WorkerAssignment) Transcode(c *wire.Codec) {
	m.SessionStatus.Transcode(c)
	transcodeSigned(c, &m.Signed)
	wire.Uint(c, &m.SkippedDealers)
}

// Release (from a replica) ends a runner's part in a session.
type Release struct {
	SessionID protocol.SessionID
	// RecordedDealers lists the dealers whose dealings, as the runner holds them, are in the issued key.
	RecordedDealers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *Release) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.RecordedDealers)
}

// FinalDraft (from a runner) tells its replica that every complaint window of a draft has ended. The replica sends the
// key to the leader once it has both signatures.
type FinalDraft struct {
	SessionID   protocol.SessionID
	DraftDigest protocol.Digest
	// StatusNumber is that of the latest SessionStatus. The replica ignores the draft if it has sent a later one.
	StatusNumber uint32
	// LateDealers missed the grace period for dealings.
	LateDealers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *FinalDraft) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.DraftDigest[:])
	wire.Uint(c, &m.StatusNumber)
	wire.Uint(c, &m.LateDealers)
}

// AbortReason says why a session ended without a key. No reason is an offense.
type AbortReason uint8

// Reasons for an abort.
const (
	// AbortTooFewDealers means that fewer than t dealers qualified in time.
	AbortTooFewDealers AbortReason = iota + 1
	// AbortInvalidKey means that the qualified dealings sum to no valid key, which takes more than f faulty members.
	AbortInvalidKey
)

// SessionAbort (from a runner) tells its replica that it has dropped a session without a key.
type SessionAbort struct {
	SessionID protocol.SessionID
	Reason    AbortReason
	// Headers are the verified headers that the runner holds, in ascending index order.
	Headers []protocol.Header
	// MissingDealers sent no dealing or no requested justification, and MissingMembers no acknowledgement.
	MissingDealers, MissingMembers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *SessionAbort) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Reason)
	wire.List(c, &m.Headers, protocol.MaxCommitteeSize)
	wire.Uint(c, &m.MissingDealers)
	wire.Uint(c, &m.MissingMembers)
}

// StallNotice (from a runner) tells its replica that t dealers have not qualified in the usual time. It replaces the
// previous one, and the session continues.
type StallNotice struct {
	SessionID protocol.SessionID
	// FailingMembers have answered without accepting t dealings, or have left a request open for 1.6 s. An
	// empty set withdraws the previous notice.
	FailingMembers protocol.IndexSet
	// Headers is that of SessionAbort. Every member would report each header that an abort's record lacks.
	Headers []protocol.Header
}

// Transcode implements wire.Value.
func (m *StallNotice) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.FailingMembers)
	wire.List(c, &m.Headers, protocol.MaxCommitteeSize)
}

// StallReport carries a StallNotice from its runner's replica to the leader.
type StallReport struct{ StallNotice }

// RunnerEvidence (from a runner) gives its replica evidence about a session that it runs.
type RunnerEvidence struct {
	EvidenceSubmission
	// Accuser is the member that sent the evidence, or zero if the runner has found it.
	Accuser signature.PublicKey
}

// Transcode implements wire.Value.
func (m *RunnerEvidence) Transcode(c *wire.Codec) {
	m.EvidenceSubmission.Transcode(c)
	c.Fixed(m.Accuser[:])
}

// RunnerStatistics counts a runner's work.
type RunnerStatistics struct {
	Sessions, Disputes uint64
	// Accusations counts missing-share complaints: served dealings that a member's last acknowledgement left out.
	Accusations uint64
	// Justifications counts those that were verified.
	Justifications uint64
}

// Transcode implements wire.Value.
func (s *RunnerStatistics) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Sessions)
	wire.Uint(c, &s.Disputes)
	wire.Uint(c, &s.Accusations)
	wire.Uint(c, &s.Justifications)
}
