package message

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// RunID is random. It names one coordinator's work on one request.
type RunID [16]byte

// RunMessage passes between a coordinator and a holder in one run.
type RunMessage interface {
	Message
	GetRunID() RunID
}

// JoinRequest asks a holder to join a run.
type JoinRequest interface {
	RunMessage
	GetScheme() protocol.Scheme
	// GetSigningRequest returns what authorizes the run.
	GetSigningRequest() *NonceRequest
}

// SignerAccusation is evidence against a signer, in either scheme.
type SignerAccusation interface {
	Message
	// GetAccusedKey returns the signing key that the evidence convicts, if it is valid.
	GetAccusedKey() signature.PublicKey
	BuildConviction() record.Conviction
}

// NonceRequest asks a holder to join a run of ROAST.
type NonceRequest struct {
	RunID RunID
	// Request holds a record.SpendingRequest.
	Request record.CertifiedEntry
	// Salt opens the authorization's digest of Context.Message.
	Salt    protocol.Digest
	Context protocol.SigningContext
}

// Transcode implements wire.Value.
func (m *NonceRequest) Transcode(c *wire.Codec) {
	c.Fixed(m.RunID[:])
	m.Request.Transcode(c)
	c.Fixed(m.Salt[:])
	m.Context.Transcode(c)
}

// GetRunID implements RunMessage.
func (m *NonceRequest) GetRunID() RunID { return m.RunID }

// GetScheme implements JoinRequest.
func (m *NonceRequest) GetScheme() protocol.Scheme { return protocol.SchemeSchnorr }

// GetSigningRequest implements JoinRequest.
func (m *NonceRequest) GetSigningRequest() *NonceRequest { return m }

// SigningAssignment asks a coordinator for a SigningResult.
type SigningAssignment struct {
	Request NonceRequest
	// Holders has the signing key of each member in index order, or zero for a removed operator.
	Holders []signature.PublicKey
	// Committee is empty for a Schnorr key. For an ECDSA key it is Holders including the removed operators.
	Committee []signature.PublicKey
	// Coordinator is the recipient's key in the genesis.
	Coordinator signature.PublicKey
	// Spares is empty unless the cluster is busy. A Schnorr run asks these holders only once another one is late.
	Spares protocol.IndexSet
}

// Transcode implements wire.Value.
func (m *SigningAssignment) Transcode(c *wire.Codec) {
	m.Request.Transcode(c)
	for _, keys := range []*[]signature.PublicKey{&m.Holders, &m.Committee} {
		wire.ListFunc(c, keys, protocol.MaxCommitteeSize, func(key *signature.PublicKey, c *wire.Codec) { c.Fixed(key[:]) })
	}
	c.Fixed(m.Coordinator[:])
	wire.Uint(c, &m.Spares)
}

// SigningResult is the signature of a run.
type SigningResult struct {
	RunID     RunID
	Signature [64]byte
	// RecoveryID is that of dkls.Signature, and 0 for a Schnorr signature.
	RecoveryID uint8
}

// Transcode implements wire.Value.
func (m *SigningResult) Transcode(c *wire.Codec) {
	c.Fixed(m.RunID[:])
	c.Fixed(m.Signature[:])
	wire.Uint(c, &m.RecoveryID)
}

// NonceResponse is a holder's public nonce for its next attempt in a run.
type NonceResponse struct {
	RunID RunID
	Nonce frost.PublicNonce
}

// Transcode implements wire.Value.
func (m *NonceResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.RunID[:])
	c.Bytes(&m.Nonce.Points, 2*maxPublicKeySize)
	c.Bytes(&m.Nonce.Hints, 2*group.HintSize)
}

// GetRunID implements RunMessage.
func (m *NonceResponse) GetRunID() RunID { return m.RunID }

// PartialRequest asks a signer of an attempt for its partial signature.
type PartialRequest struct {
	RunID   RunID
	Attempt protocol.SigningAttempt
	// Hints concatenates those of the nonces.
	Hints []byte
	// OmitsNextNonce asks for a response without a nonce. The signer draws one if the NonceRequest is repeated.
	OmitsNextNonce bool
}

// Transcode implements wire.Value.
func (m *PartialRequest) Transcode(c *wire.Codec) {
	c.Fixed(m.RunID[:])
	m.Attempt.Transcode(c)
	c.Bytes(&m.Hints, 2*group.HintSize*protocol.MaxCommitteeSize)
	c.Bool(&m.OmitsNextNonce)
}

// GetRunID implements RunMessage.
func (m *PartialRequest) GetRunID() RunID { return m.RunID }

// PartialResponse responds to a PartialRequest.
type PartialResponse struct {
	Partial protocol.PartialSignature
	Next    NonceResponse
}

// Transcode implements wire.Value.
func (m *PartialResponse) Transcode(c *wire.Codec) {
	m.Partial.Transcode(c)
	m.Next.Transcode(c)
}

// GetRunID implements RunMessage.
func (m *PartialResponse) GetRunID() RunID { return m.Next.RunID }

// SigningEvidenceSubmission goes from a coordinator to every replica, and to holders, which repeat it to them if the
// verdict is late. Each follower repeats it to the leader. A replica whose ledger has a verdict against the signer
// responds to a coordinator with EvidenceSettled.
type SigningEvidenceSubmission struct {
	Evidence protocol.SigningEvidence
}

// Transcode implements wire.Value.
func (m *SigningEvidenceSubmission) Transcode(c *wire.Codec) { m.Evidence.Transcode(c) }

// GetAccusedKey implements SignerAccusation.
func (m *SigningEvidenceSubmission) GetAccusedKey() signature.PublicKey { return m.Evidence.SigningKey }

// BuildConviction implements SignerAccusation.
func (m *SigningEvidenceSubmission) BuildConviction() record.Conviction {
	return &record.ConvictSigner{Evidence: m.Evidence}
}
