package message

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxFeedLength is the most ledger entries that one OutcomeFeed covers.
const MaxFeedLength = 4096

// OutcomeFeed (from a follower) gives its worker with DutyFanOut the next certified ledger entries. A feed that does
// not continue the previous one replaces it.
type OutcomeFeed struct {
	// Start is the ledger index of the first entry.
	Start uint64
	// Frontier and Leaves are the results of log.Log.ReadWindowHashes.
	Frontier, Leaves record.Proof
	// Claims holds the encoded record.OutcomeClaim of each entry that closes a session, with all fields.
	Claims [][]byte
	// Checkpoint is certified, and ends with these entries. It is nil if a further feed precedes it.
	Checkpoint *record.Checkpoint
	// NewKeyIntervalMs replaces MinOutcomeBatchInterval before a batch with a new key, if it is shorter.
	NewKeyIntervalMs uint16
}

// Transcode implements wire.Value.
func (m *OutcomeFeed) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Start)
	c.Bytes((*[]byte)(&m.Frontier), record.MaxProofSize)
	c.Bytes((*[]byte)(&m.Leaves), MaxFeedLength*tlog.HashSize)
	wire.ListFunc(c, &m.Claims, MaxFeedLength, func(claim *[]byte, c *wire.Codec) { c.Bytes(claim, maxOutcomeSize) })
	wire.Optional(c, &m.Checkpoint)
	wire.Uint(c, &m.NewKeyIntervalMs)
}

// OutcomeReferral (from a worker) tells an operator to send this request to the worker's replica instead.
type OutcomeReferral struct{ OutcomeRequest }
