package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Limits of the outcome stream.
const (
	// OutcomePollTimeout is the least result of CertifiedOutcomeRequest.ComputePollTimeout.
	// A replica that has no leader, or has not applied the requested index, does not respond.
	OutcomePollTimeout    = 2 * time.Second
	maxOutcomePollTimeout = 8 * time.Second
	// MaxOutcomeBatchCount is the most outcomes in one CertifiedOutcomeBatch.
	MaxOutcomeBatchCount = 64
	// MaxOutcomeBatchBytes ends a batch after the outcome that reaches it.
	MaxOutcomeBatchBytes = 1 << 20
	// MinOutcomeBatchInterval follows a batch with all outcomes, so that a busy operator gets several per message.
	MinOutcomeBatchInterval = 500 * time.Millisecond
	// MaxAuditedOutcomeCount is the most known indices in one OutcomeAudit.
	MaxAuditedOutcomeCount = 1024
	// MaxConfirmationCount is the most sessions in one ShareConfirmation.
	MaxConfirmationCount = 256

	maxOutcomeSize   = 1 << 20
	maxPublicKeySize = 33
)

// OutcomeRequest asks any replica for the next outcomes of the sessions in which the sender was a
// member or a dealer, and of the reshares that superseded them. The replica responds with one
// CertifiedOutcomeBatch, so the operator controls the flow.
type OutcomeRequest struct {
	// StreamID is random per operator process. A request replaces the last one with the same ID.
	StreamID uint64
	// After is the Through of the last batch that the operator has processed, or 0.
	After uint64
	// PinnedSize is the size of the operator's latest checkpoint, or 0.
	PinnedSize uint64
	// AcceptsAbbreviated allows claims with a record.OmittedHeaders.
	AcceptsAbbreviated bool
	// HistorySize is the ledger size at which the operator started with an empty disk, or 0. The batch omits each
	// generation that a reshare below that size has superseded, if the operator was a member and no justification's
	// recipient. The operator is a dealer of that reshare, so it learns the key's pin from a later outcome.
	HistorySize uint64
}

// Transcode implements wire.Value.
func (m *OutcomeRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StreamID)
	wire.Uint(c, &m.After)
	wire.Uint(c, &m.PinnedSize)
	c.Bool(&m.AcceptsAbbreviated)
	wire.Uint(c, &m.HistorySize)
}

// OutcomeQuery asks any replica for the current generation of a key. The read is linearizable.
type OutcomeQuery struct {
	// QueryID is random, so that a delayed response to an earlier query cannot answer this one.
	QueryID [8]byte
	// PublicKey has the RFC 9591 encoding.
	PublicKey []byte
}

// Transcode implements wire.Value.
func (m *OutcomeQuery) Transcode(c *wire.Codec) {
	c.Fixed(m.QueryID[:])
	c.Bytes(&m.PublicKey, maxPublicKeySize)
}

// ShareConfirmation tells the leader that the sender, a recipient of these sessions' recovery data,
// has a valid ordinary share and no longer needs that data. Losing it costs only disk space, so an
// operator sends it once after deriving the share, and again after a PossessionChallenge for it.
type ShareConfirmation struct {
	Sessions []protocol.SessionID
}

// Transcode implements wire.Value.
func (m *ShareConfirmation) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &m.Sessions, MaxConfirmationCount, func(id *protocol.SessionID, c *wire.Codec) { c.Fixed(id[:]) })
}
