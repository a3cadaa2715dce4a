// Package record defines the entries of the ledger, its checkpoints and its Merkle proofs. Package ledger applies
// records, and package validity verifies them for everyone else. docs/formats.md specifies the encodings.
package record

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// FormatVersion is the first byte of every record, command and checkpoint, and of the stored head.
const FormatVersion = 1

// Limits that decoding enforces.
const (
	// MaxBatchSize limits the elements of a SetAvailability or ReleaseRecoveryData record.
	MaxBatchSize = 4096
	// MaxAbortReasonSize limits Abort.Reason, in bytes.
	MaxAbortReasonSize = 512
	// MaxRecordSize bounds the encoding of every record that decodes.
	MaxRecordSize = 256 << 10
)

// Timestamp is a time in milliseconds since the Unix epoch.
type Timestamp uint64

// NewTimestamp truncates t to milliseconds.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(max(t.UnixMilli(), 0)) }

// ToTime returns the timestamp in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// String returns the RFC 3339 form.
func (t Timestamp) String() string { return t.ToTime().Format("2006-01-02T15:04:05.000Z07:00") }

// Body is the content of a record: a pointer to one of the types in bodyKinds.
type Body interface{ wire.Value }

// Record is one entry of the Merkle log. It is public: it holds no tenant's vault ID.
type Record struct {
	// Time is the clock of the leader that proposed the record. It need not be monotonic.
	Time Timestamp
	Body Body
}

// Transcode implements wire.Value.
func (r *Record) Transcode(c *wire.Codec) {
	c.Version(FormatVersion)
	wire.Uint(c, &r.Time)
	body := selectVariant(r.Body)
	bodyKinds.Transcode(c, &body)
	if !c.IsDecoding() {
		return
	}
	if extended, isVariant := body.(variant); isVariant {
		body = extended.getBase()
	}
	r.Body = body
}

// Genesis is the record at index 0. It binds the log to the genesis file, and cannot be proposed.
type Genesis struct {
	Digest protocol.Digest
}

// Transcode implements wire.Value.
func (g *Genesis) Transcode(c *wire.Codec) { c.Fixed(g.Digest[:]) }
