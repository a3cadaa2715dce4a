package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The messages of threshold ECDSA must never be logged: with a cached setup, they reveal a share.

// AttemptNumber names one ECDSA attempt of a run.
type AttemptNumber struct {
	RunID    RunID
	Sequence uint32
}

// GetRunID implements RunMessage.
func (a *AttemptNumber) GetRunID() RunID { return a.RunID }

// Transcode implements wire.Value.
func (a *AttemptNumber) Transcode(c *wire.Codec) {
	c.Fixed(a.RunID[:])
	wire.Uint(c, &a.Sequence)
}

// ECDSAJoinRequest asks a holder for a new join, which replaces those with a lower Sequence.
type ECDSAJoinRequest struct {
	NonceRequest
	Sequence uint32
}

// GetScheme implements JoinRequest.
func (m *ECDSAJoinRequest) GetScheme() protocol.Scheme { return protocol.SchemeECDSA }

// Transcode implements wire.Value.
func (m *ECDSAJoinRequest) Transcode(c *wire.Codec) {
	m.NonceRequest.Transcode(c)
	wire.Uint(c, &m.Sequence)
}

// ECDSAJoinResponse is a holder's commitment to a nonce.
type ECDSAJoinResponse struct {
	AttemptNumber
	Commitment dkls.Digest
	// CachedPeers lists the members with which the holder has both setups, and RefusedPeers those with which it caches
	// none. They are only hints.
	CachedPeers, RefusedPeers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *ECDSAJoinResponse) Transcode(c *wire.Codec) {
	m.AttemptNumber.Transcode(c)
	c.Fixed(m.Commitment[:])
	wire.Uint(c, &m.CachedPeers)
	wire.Uint(c, &m.RefusedPeers)
}

// ECDSASetupRequest asks a holder to offer setups to those of Peers with which it has none, and to repeat its
// ECDSAJoinResponse whenever that changes.
type ECDSASetupRequest struct {
	AttemptNumber
	Peers protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *ECDSASetupRequest) Transcode(c *wire.Codec) {
	m.AttemptNumber.Transcode(c)
	wire.Uint(c, &m.Peers)
}

// ECDSAPart is one pair's message. Peer is the offset of the signer at the pair's other end.
type ECDSAPart struct {
	Peer    uint8
	Content []byte
}

// Transcode implements wire.Value.
func (p *ECDSAPart) Transcode(c *wire.Codec) {
	wire.Uint(c, &p.Peer)
	c.Bytes(&p.Content, dkls.MaxPartSize)
}

// ECDSAParts precedes the ECDSARequest or the ECDSAAnswer of Step with some of its parts, which exceed one frame.
type ECDSAParts struct {
	AttemptNumber
	Step dkls.Step
	// Parts ascends by Peer.
	Parts []ECDSAPart
}

// Transcode implements wire.Value.
func (m *ECDSAParts) Transcode(c *wire.Codec) {
	m.AttemptNumber.Transcode(c)
	m.Step.Transcode(c)
	wire.List(c, &m.Parts, dkls.MaxCommitteeSize)
}

// ECDSARequest is a dkls.Request without its parts.
type ECDSARequest struct {
	AttemptNumber
	Step      dkls.Step
	Attempt   *dkls.Attempt
	Envelopes []dkls.Envelope
}

// Transcode implements wire.Value.
func (m *ECDSARequest) Transcode(c *wire.Codec) {
	m.AttemptNumber.Transcode(c)
	m.Step.Transcode(c)
	wire.Optional(c, &m.Attempt)
	wire.List(c, &m.Envelopes, dkls.MaxCommitteeSize)
}

// ECDSAAnswer is a dkls.Answer without its parts, and with only its first evidence.
type ECDSAAnswer struct {
	AttemptNumber
	Step              dkls.Step
	Envelope          *dkls.Envelope
	Evidence          *dkls.Evidence
	UndecodableAuthor uint8
}

// Transcode implements wire.Value.
func (m *ECDSAAnswer) Transcode(c *wire.Codec) {
	m.AttemptNumber.Transcode(c)
	m.Step.Transcode(c)
	wire.Optional(c, &m.Envelope)
	wire.Optional(c, &m.Evidence)
	wire.Uint(c, &m.UndecodableAuthor)
}

// ECDSAProgress says that a member is still receiving a request, or computing its answer.
type ECDSAProgress struct {
	AttemptNumber
}

// ECDSAEvidenceSubmission is SigningEvidenceSubmission for ECDSA. A member that finds the evidence also sends it.
type ECDSAEvidenceSubmission struct {
	Evidence protocol.ECDSAEvidence
}

// Transcode implements wire.Value.
func (m *ECDSAEvidenceSubmission) Transcode(c *wire.Codec) { m.Evidence.Transcode(c) }

// GetAccusedKey implements SignerAccusation.
func (m *ECDSAEvidenceSubmission) GetAccusedKey() signature.PublicKey {
	return m.Evidence.GetAccusedKey()
}

// BuildConviction implements SignerAccusation.
func (m *ECDSAEvidenceSubmission) BuildConviction() record.Conviction {
	return &record.ConvictECDSASigner{Evidence: m.Evidence}
}

// SetupExchange carries an offer or a reply between two operators. It names the recipient on its way to a coordinator,
// which relays it with the name of the sender.
type SetupExchange struct {
	Peer  signature.PublicKey
	Offer *dkls.SetupOffer
	Reply *dkls.SetupReply
}

// Transcode implements wire.Value.
func (m *SetupExchange) Transcode(c *wire.Codec) {
	c.Fixed(m.Peer[:])
	wire.Optional(c, &m.Offer)
	wire.Optional(c, &m.Reply)
}
