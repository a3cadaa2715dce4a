package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// Limits of the outcome stream.
const (
	// OutcomePollTimeout is how long a replica holds an OutcomeRequest before it sends an empty batch.
	// A replica that has no leader, or has not applied the requested index, does not respond.
	OutcomePollTimeout = 2 * time.Second
	// MaxOutcomeBatchCount is the most outcomes in one OutcomeBatch.
	MaxOutcomeBatchCount = 64
	// MaxConfirmationCount is the most sessions in one ShareConfirmation.
	MaxConfirmationCount = 256

	maxOutcomeSize          = 1 << 20
	maxCheckpointSize       = 1 << 10
	maxConsistencyProofSize = 4 << 10
	maxPublicKeySize        = 33
)

// OutcomeRequest asks any replica for the next outcomes of the sessions in which the sender was a
// member or a dealer, and of the reshares that superseded them. The replica responds with one
// OutcomeBatch, so the operator controls the flow.
type OutcomeRequest struct {
	// StreamID is random per operator process. A request replaces the last one with the same ID.
	StreamID uint64
	// After is the Through of the last batch that the operator has processed, or 0.
	After uint64
	// PinnedSize is the size of the operator's latest checkpoint, or 0.
	PinnedSize uint64
	// AcceptsAbbreviated allows OutcomeBatch.Abbreviated.
	AcceptsAbbreviated bool
}

// Transcode implements wire.Value.
func (m *OutcomeRequest) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.StreamID)
	wire.Uint(c, &m.After)
	wire.Uint(c, &m.PinnedSize)
	c.Bool(&m.AcceptsAbbreviated)
}

// OutcomeBatch holds all of an operator's outcomes whose ledger index is above Request.After and at most Through.
type OutcomeBatch struct {
	Request OutcomeRequest
	Through uint64
	// HasMore is set if the replica has further outcomes for the operator.
	HasMore bool
	// Outcomes holds encodings of protocol.Outcome in ledger order. A replica encodes each one once for all members.
	Outcomes [][]byte
	// Abbreviated holds the other outcomes. An operator that cannot expand one repeats the request without
	// AcceptsAbbreviated.
	Abbreviated []protocol.AbbreviatedOutcome
	// Checkpoint is the encoding of a signed ledger checkpoint. It is empty in most batches:
	// a stream carries one in its first batch, and then every few seconds if the ledger has grown.
	Checkpoint []byte
	// ConsistencyProof shows that Checkpoint extends the ledger of Request.PinnedSize.
	ConsistencyProof []byte
}

// Transcode implements wire.Value.
func (m *OutcomeBatch) Transcode(c *wire.Codec) {
	m.Request.Transcode(c)
	wire.Uint(c, &m.Through)
	c.Bool(&m.HasMore)
	wire.ListFunc(c, &m.Outcomes, MaxOutcomeBatchCount, func(outcome *[]byte, c *wire.Codec) {
		c.Bytes(outcome, maxOutcomeSize)
	})
	wire.List(c, &m.Abbreviated, MaxOutcomeBatchCount)
	c.Bytes(&m.Checkpoint, maxCheckpointSize)
	c.Bytes(&m.ConsistencyProof, maxConsistencyProofSize)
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

// OutcomeResponse responds to an OutcomeQuery.
type OutcomeResponse struct {
	QueryID [8]byte
	// Outcome is nil if the ledger has no such key. Its members may not include the operator.
	Outcome *protocol.Outcome
}

// Transcode implements wire.Value.
func (m *OutcomeResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.QueryID[:])
	wire.Optional(c, &m.Outcome)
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
