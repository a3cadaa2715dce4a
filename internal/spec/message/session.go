package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Assignment (from the leader) asks a replica to run a session on one of its workers. A repeated one asks for the
// result again.
type Assignment struct {
	Signed *protocol.SignedDescriptor
	// SkippedDealers are the dealers of a reshare that are ejected or offline. The runner does not wait for them.
	SkippedDealers protocol.IndexSet
	// Approval is the leader's signature of protocol.ComputeRunnerDigest for a follower, or nil.
	Approval *protocol.Approval
	// UsesEmbeddedWorker is set if the leader runs the session in its own process, which may then abort it.
	UsesEmbeddedWorker bool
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
	wire.Optional(c, &m.Approval)
	c.Bool(&m.UsesEmbeddedWorker)
}

// DealRequest (from a runner) announces a session to its dealers and members.
type DealRequest struct {
	Signed *protocol.SignedDescriptor
}

// Transcode implements wire.Value.
func (m *DealRequest) Transcode(c *wire.Codec) { transcodeSigned(c, &m.Signed) }

// DealResponse carries an operator's dealing to the runner that asked for it.
type DealResponse struct {
	SessionID protocol.SessionID
	Dealing   protocol.Dealing
}

// Transcode implements wire.Value.
func (m *DealResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	transcodeHintedDealing(&m.Dealing, c)
}

func transcodeHintedDealing(dealing *protocol.Dealing, c *wire.Codec) {
	dealing.Transcode(c)
	dealing.Hints.Transcode(c)
	c.Fixed(dealing.PossessionHint[:])
	c.Fixed(dealing.SignatureHint[:])
}

// DisputeUpdate (from a runner) tells an operator what a session needs from it. It is idempotent.
type DisputeUpdate struct {
	// Signed is nil if the operator should have it. SessionID and Context then name the session.
	Signed    *protocol.SignedDescriptor
	SessionID protocol.SessionID
	Context   protocol.Digest
	// ExchangeProofs stands in for those of Signed.
	ExchangeProofs protocol.ExchangeProofs
	// NeedDealing asks the operator for its dealing.
	NeedDealing bool
	// Held lists the dealers whose dealings the runner serves. An acknowledgement accepts no others.
	Held protocol.IndexSet
	// Dealings are those to check and acknowledge. They carry their hints.
	Dealings []protocol.Dealing
	// Headers are those of dealings to acknowledge by protocol.CombinedPads.
	Headers []protocol.Header
	// UnusedHeaders are those of dealings that the key omits. The member answers them with an UnusedCombination.
	UnusedHeaders []protocol.Header
	// Recipients, unless empty, asks the operator to justify its dealing for these members.
	Recipients protocol.IndexSet
	// AllowUnsigned permits a justification of which only the receipt is signed.
	AllowUnsigned bool
	// Approval is nil, or another replica's signature of protocol.ComputeRunnerDigest. A dealer
	// ignores Recipients without it.
	Approval *protocol.Approval
	// Verifier, unless zero, is a worker that also gets the acknowledgement.
	Verifier signature.PublicKey
}

// Transcode implements wire.Value.
func (m *DisputeUpdate) Transcode(c *wire.Codec) {
	wire.Optional(c, &m.Signed)
	c.Fixed(m.SessionID[:])
	c.Fixed(m.Context[:])
	c.Fixed(m.Verifier[:])
	c.Bool(&m.NeedDealing)
	wire.Uint(c, &m.Held)
	wire.ListFunc(c, &m.Dealings, protocol.MaxCommitteeSize, transcodeHintedDealing)
	c.Bool(&m.AllowUnsigned)
	wire.Uint(c, &m.Recipients)
	wire.List(c, &m.Headers, protocol.MaxCommitteeSize)
	wire.List(c, &m.UnusedHeaders, protocol.MaxCommitteeSize)
	wire.Optional(c, &m.Approval)
	m.ExchangeProofs.Transcode(c)
}

// GetExchangeProofs returns the proofs that a complaint needs. The result is empty if the update has none.
func (m *DisputeUpdate) GetExchangeProofs() protocol.ExchangeProofs {
	if len(m.ExchangeProofs) == 0 && m.Signed != nil {
		return m.Signed.ExchangeProofs
	}
	return m.ExchangeProofs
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

// DealingRejection follows an acknowledgement that leaves out dealings which the runner has sent. It ends the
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

// UnusedCombination lets a runner check a member's shares of the dealings of DisputeUpdate.UnusedHeaders. It needs no
// signature, because it only spares its sender an audit.
type UnusedCombination struct {
	SessionID protocol.SessionID
	Claim     protocol.CombinationClaim
}

// Transcode implements wire.Value.
func (m *UnusedCombination) Transcode(c *wire.Codec) {
	c.Fixed(m.SessionID[:])
	m.Claim.Transcode(c)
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
	c.Fixed(justification.ReceiptHint[:])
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
