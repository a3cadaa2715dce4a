package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Assignment (from the leader) asks a coordinator to run a session.
type Assignment struct {
	Signed *protocol.SignedDescriptor
	// SkippedDealers are the dealers of a reshare that are ejected or offline.
	SkippedDealers protocol.IndexSet
}

func transcodeSigned(c *wire.Codec, signed **protocol.SignedDescriptor) {
	if c.IsDecoding() {
		*signed = new(protocol.SignedDescriptor)
	}
	(*signed).Transcode(c)
}

// Transcode implements wire.Value.
func (m *Assignment) Transcode(c *wire.Codec) {
	transcodeSigned(c, &m.Signed)
	wire.Uint(c, &m.SkippedDealers)
}

// Release (from the leader) ends a coordinator's part in a session.
type Release struct {
	SessionID protocol.SessionID
	// Disputed asks the coordinator to hand over its dealings in a DisputeRequest.
	Disputed bool
}

// Transcode implements wire.Value.
func (m *Release) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Bool(&m.Disputed)
}

// DealRequest (from a coordinator) announces a session to its dealers and members.
type DealRequest struct {
	Signed *protocol.SignedDescriptor
}

// Transcode implements wire.Value.
func (m *DealRequest) Transcode(c *wire.Codec) { transcodeSigned(c, &m.Signed) }

// EarlyDealRequest (from the leader) asks a member to send Coordinator its dealing, half a
// round trip before the coordinator's DealRequest can.
type EarlyDealRequest struct {
	DealRequest
	Coordinator signature.PublicKey
}

// Transcode implements wire.Value.
func (m *EarlyDealRequest) Transcode(c *wire.Codec) {
	m.DealRequest.Transcode(c)
	c.Fixed(m.Coordinator[:])
}

// DealResponse carries an operator's dealing to the coordinator or the runner that asked for it.
type DealResponse struct {
	SessionID protocol.SessionID
	Dealing   protocol.Dealing
	// IsEarly marks the response to an EarlyDealRequest.
	IsEarly bool
}

// Transcode implements wire.Value.
func (m *DealResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	transcodeHintedDealing(&m.Dealing, c)
	c.Bool(&m.IsEarly)
}

func transcodeHintedDealing(dealing *protocol.Dealing, c *wire.Codec) {
	dealing.Transcode(c)
	dealing.Hints.Transcode(c)
}

// JointProposal (from a coordinator) asks a member to check the sum of all dealings and endorse it.
type JointProposal struct {
	SessionID  protocol.SessionID
	Transcript protocol.Transcript
	Check      protocol.CombinationCheck
}

// Transcode implements wire.Value.
func (m *JointProposal) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Transcript.Transcode(c)
	m.Transcript.Hints.Transcode(c)
	m.Check.Transcode(c)
}

// Endorsement is a member's signature of a proposal's joint digest.
type Endorsement struct {
	SessionID protocol.SessionID
	Signature signature.Signature
	// Basis is the result of protocol.Receiver.SignEndorsementBasis.
	Basis signature.Signature
}

// Transcode implements wire.Value.
func (m *Endorsement) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	c.Fixed(m.Signature[:])
	c.Fixed(m.Basis[:])
}

// Refusal tells a coordinator that a member does not endorse its proposal. Any node that holds the proposal's
// dealings answers with SignedDealings.
type Refusal struct {
	SessionID protocol.SessionID
}

// Transcode implements wire.Value.
func (m *Refusal) Transcode(c *wire.Codec) { c.Fixed(m.SessionID[:]) }

// SignedDealings holds the dealings that a JointProposal sums. The coordinator sends it to one replica before the
// proposal, and both send it to a member that refuses.
type SignedDealings struct {
	Signed   *protocol.SignedDescriptor
	Dealings []protocol.Dealing
}

// Transcode implements wire.Value.
func (m *SignedDealings) Transcode(c *wire.Codec) {
	transcodeSigned(c, &m.Signed)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
}

// CertificateSubmission carries a unanimous certificate from a coordinator to the leader.
type CertificateSubmission struct {
	SessionID   protocol.SessionID
	Certificate protocol.Certificate
	Basis       protocol.CertificateBasis
}

// Transcode implements wire.Value.
func (m *CertificateSubmission) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Certificate.Transcode(c)
	m.Certificate.TranscodeHints(c)
	m.Basis.TranscodeHinted(c)
}

// NewDraft returns the draft of the certificate's key.
func (m *CertificateSubmission) NewDraft() *protocol.KeyDraft {
	return &protocol.KeyDraft{Certificate: &m.Certificate, Basis: m.Basis}
}

// DisputeRequest hands a session that cannot be unanimous from its coordinator to the leader.
type DisputeRequest struct {
	SessionID protocol.SessionID
	Dealings  []protocol.Dealing
}

// Transcode implements wire.Value.
func (m *DisputeRequest) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
}

// DisputeUpdate (from a runner) tells an operator what a dispute needs from it. It is self-contained and idempotent.
type DisputeUpdate struct {
	Signed *protocol.SignedDescriptor
	// NeedDealing asks the operator for its dealing.
	NeedDealing bool
	// Held lists the dealers whose dealings the runner serves. An acknowledgement accepts no others.
	Held protocol.IndexSet
	// Dealings are those to check and acknowledge. They carry their hints.
	Dealings []protocol.Dealing
	// Headers are those of dealings to acknowledge by a protocol.PadCombination.
	Headers []protocol.Header
	// Recipients, unless empty, asks the operator to justify its dealing for these members.
	Recipients protocol.IndexSet
	// AllowUnsigned permits a justification of which only the receipt is signed.
	AllowUnsigned bool
	// Approval is nil, or another replica's signature of protocol.ComputeRunnerDigest. A dealer
	// ignores Recipients without it.
	Approval *protocol.Approval
}

// Transcode implements wire.Value.
func (m *DisputeUpdate) Transcode(c *wire.Codec) {
	transcodeSigned(c, &m.Signed)
	c.Bool(&m.NeedDealing)
	wire.Uint(c, &m.Held)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	c.Bool(&m.AllowUnsigned)
	wire.Uint(c, &m.Recipients)
	wire.List(c, &m.Headers, protocol.MaxCommitteeSize)
	wire.Optional(c, &m.Approval)
}

// AcknowledgementSubmission carries a member's acknowledgement to a runner.
type AcknowledgementSubmission struct {
	SessionID       protocol.SessionID
	Acknowledgement protocol.Acknowledgement
}

// Transcode implements wire.Value.
func (m *AcknowledgementSubmission) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Acknowledgement.Transcode(c)
	m.Acknowledgement.Basis.Transcode(c)
}

// JustificationSubmission carries a dealer's justification to a runner.
type JustificationSubmission struct {
	SessionID     protocol.SessionID
	Justification protocol.Justification
}

// Transcode implements wire.Value.
func (m *JustificationSubmission) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	transcodeHintedJustification(&m.Justification, c)
}

func transcodeHintedJustification(justification *protocol.Justification, c *wire.Codec) {
	justification.Transcode(c)
	c.Bytes(&justification.Hints, protocol.MaxJustificationSize)
}

// SessionQuery (from a dealer) asks a replica whether a session is open. Only a SessionConfirmation answers it.
type SessionQuery struct {
	SessionID protocol.SessionID
	OpenIndex uint64
}

// Transcode implements wire.Value.
func (m *SessionQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.OpenIndex)
}

// SessionConfirmation says that a session was open after its query arrived.
type SessionConfirmation struct{ SessionQuery }

// EvidenceSubmission carries evidence to the leader. An operator resends it until EvidenceSettled.
type EvidenceSubmission struct {
	// Culprit is whom the sender expects to be convicted. It only lets the leader skip repeated evidence.
	Culprit  signature.PublicKey
	Evidence protocol.Evidence
}

// Transcode implements wire.Value.
func (m *EvidenceSubmission) Transcode(c *wire.Codec) {
	c.Fixed(m.Culprit[:])
	m.Evidence.Transcode(c)
}

// EvidenceSettled (from the leader) says that the ledger holds a verdict against Culprit.
type EvidenceSettled struct {
	Culprit signature.PublicKey
}

// Transcode implements wire.Value.
func (m *EvidenceSettled) Transcode(c *wire.Codec) { c.Fixed(m.Culprit[:]) }

// LateHeader gives the leader a signed header that a session's closing record does not list.
// An operator resends it until LateHeaderSettled.
type LateHeader struct {
	SessionID protocol.SessionID
	Header    protocol.Header
}

// Transcode implements wire.Value.
func (m *LateHeader) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Header.Transcode(c)
}

// HeaderID names a dealer's header in one session.
type HeaderID struct {
	SessionID protocol.SessionID
	Dealer    protocol.Index
}

// GetHeaderID returns the ID that settles the message.
func (m *LateHeader) GetHeaderID() HeaderID { return HeaderID{m.SessionID, m.Header.Dealer} }

// LateHeaderSettled (from the leader) says that the ledger holds the operator's late header, or a verdict against its
// dealer.
type LateHeaderSettled struct {
	HeaderID
}

// Transcode implements wire.Value.
func (m *LateHeaderSettled) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	wire.Uint(c, &m.Dealer)
}
