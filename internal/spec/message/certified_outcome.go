package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// CertifiedOutcomeRequest is an OutcomeRequest for a CertifiedOutcomeBatch.
type CertifiedOutcomeRequest struct {
	OutcomeRequest
	// Audit, if set, asks at once for the outcomes that another replica has omitted.
	Audit *OutcomeAudit
	// IdlePoolSize is the argument of ComputePollTimeout. It is 0 while the operator expects an outcome.
	IdlePoolSize uint32
}

// Transcode implements wire.Value.
func (m *CertifiedOutcomeRequest) Transcode(c *wire.Codec) {
	m.OutcomeRequest.Transcode(c)
	wire.Optional(c, &m.Audit)
	wire.Uint(c, &m.IdlePoolSize)
}

// ComputePollTimeout returns how long a replica holds the request before it sends an empty batch. That limits an idle
// pool to 50 polls a second, as far as maxOutcomePollTimeout allows.
func (m *CertifiedOutcomeRequest) ComputePollTimeout() time.Duration {
	return min(max(time.Duration(m.IdlePoolSize)*20*time.Millisecond, OutcomePollTimeout), maxOutcomePollTimeout)
}

// OutcomeAudit restricts a batch to the ledger indices up to Limit that are not in KnownIndices, which ascend.
type OutcomeAudit struct {
	Limit        uint64
	KnownIndices []uint64
}

// Transcode implements wire.Value.
func (a *OutcomeAudit) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Limit)
	wire.UintList(c, &a.KnownIndices, MaxAuditedOutcomeCount)
}

// CertifiedOutcomes holds closing records that share one checkpoint and one proof.
type CertifiedOutcomes struct {
	Checkpoint record.Checkpoint
	// Claims holds encodings of record.OutcomeClaim in ledger order. A replica encodes each one once for all members.
	Claims [][]byte
	// BatchProof shows that Checkpoint contains Claims.
	BatchProof record.Proof
	// ConsistencyProof leads to Checkpoint from PinnedRoot, the replica's root at the request's PinnedSize.
	PinnedRoot       protocol.Digest
	ConsistencyProof record.Proof
}

// Transcode implements wire.Value.
func (m *CertifiedOutcomes) Transcode(c *wire.Codec) {
	m.Checkpoint.Transcode(c)
	wire.ListFunc(c, &m.Claims, MaxOutcomeBatchCount, func(claim *[]byte, c *wire.Codec) {
		c.Bytes(claim, maxOutcomeSize)
	})
	c.Bytes((*[]byte)(&m.BatchProof), MaxOutcomeBatchCount*record.MaxProofSize)
	c.Fixed(m.PinnedRoot[:])
	c.Bytes((*[]byte)(&m.ConsistencyProof), record.MaxProofSize)
}

// DecodeClaims decodes Claims.
func (m *CertifiedOutcomes) DecodeClaims() ([]*record.OutcomeClaim, error) {
	claims := make([]*record.OutcomeClaim, len(m.Claims))
	for index, encoded := range m.Claims {
		claims[index] = new(record.OutcomeClaim)
		if err := wire.Decode(encoded, claims[index]); err != nil {
			return nil, err
		}
	}
	return claims, nil
}

// CertifiedOutcomeBatch holds an operator's outcomes whose ledger index is above Request.After and at most Through.
// Nothing proves that it holds all of them, so the operator audits the range with a second replica.
type CertifiedOutcomeBatch struct {
	Request OutcomeRequest
	Through uint64
	CertifiedOutcomes
}

// HasMore reports whether the checkpoint has entries after Through.
func (m *CertifiedOutcomeBatch) HasMore() bool { return m.Through+1 < m.Checkpoint.Size }

// Transcode implements wire.Value.
func (m *CertifiedOutcomeBatch) Transcode(c *wire.Codec) {
	m.Request.Transcode(c)
	wire.Uint(c, &m.Through)
	m.CertifiedOutcomes.Transcode(c)
}

// CertifiedOutcomeQuery is an OutcomeQuery for a CertifiedOutcomeResponse.
type CertifiedOutcomeQuery struct {
	OutcomeQuery
	// PinnedSize, unless it is 0, asks for the response's ConsistencyProof.
	PinnedSize uint64
	// ProvenIndex, unless it is 0, asks for the response's InclusionProof of that ledger index.
	ProvenIndex uint64
}

// Transcode implements wire.Value.
func (m *CertifiedOutcomeQuery) Transcode(c *wire.Codec) {
	m.OutcomeQuery.Transcode(c)
	wire.Uint(c, &m.PinnedSize)
	wire.Uint(c, &m.ProvenIndex)
}

// CertifiedOutcomeResponse has one claim, or none if the replica's ledger has no such key.
type CertifiedOutcomeResponse struct {
	QueryID [8]byte
	CertifiedOutcomes
	// InclusionProof leads to Checkpoint from the entry at the query's ProvenIndex, which may be pruned.
	InclusionProof record.Proof
}

// Transcode implements wire.Value.
func (m *CertifiedOutcomeResponse) Transcode(c *wire.Codec) {
	c.Fixed(m.QueryID[:])
	m.CertifiedOutcomes.Transcode(c)
	c.Bytes((*[]byte)(&m.InclusionProof), record.MaxProofSize)
}
