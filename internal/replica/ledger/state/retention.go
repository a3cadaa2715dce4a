package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// From protocol version 4, the ledger indexes the records that operators copy.

// retentionState is stored with each retained record.
type retentionState struct {
	// endIndex follows the ledger index of the last retained record.
	endIndex uint64
	// latestRecovery is that of the last record.RecoverReferee.
	latestRecovery Recovery
}

func (s *retentionState) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.endIndex)
	s.latestRecovery.Transcode(c)
}

// RetainedEntry locates a retained record.
type RetainedEntry struct {
	Index uint64
	// Digest is the result of record.ComputeEntryDigest.
	Digest protocol.Digest
}

// Transcode implements wire.Value.
func (e *RetainedEntry) Transcode(c *wire.Codec) {
	wire.Uint(c, &e.Index)
	c.Fixed(e.Digest[:])
}

// GetRetentionEndIndex returns the ledger index after the last retained record, or 0 if there is none.
func (v *View) GetRetentionEndIndex() uint64 { return v.retention.endIndex }

// ScanRetainedEntries visits the retained records from startIndex on, in ledger order, until visit returns false.
func (v *View) ScanRetainedEntries(startIndex uint64, visit func(*RetainedEntry) bool) error {
	return table.ScanRows(v.Rows, table.Retained.NewIndexKey(min(startIndex, v.Size)), table.Retained.NewIndexKey(v.Size),
		visit)
}

// IsQuorumMember reports whether the operator counts toward a majority of the pool. An admitted operator does from its
// first epoch, because it may start long after its admission.
func (o *Operator) IsQuorumMember(genesis *protocol.Genesis) bool {
	return o.IsDrawable() || o.Status == StatusActive && int(o.ID) < len(genesis.Operators)
}

func (v *View) isRetained(body record.Body) bool {
	if v.Rules.RetainsOnlyCopiedRecords {
		return record.IsCopiedByOperators(body)
	}
	// Every operator would store the first epoch of every other one. Any backup with a key holds those before that key.
	if registration, isRegistration := body.(*record.RegisterEpoch); isRegistration &&
		int(registration.Operator) < len(v.Genesis.Operators) && v.Counters.Keys == 0 {
		return false
	}
	_, isBackup := body.(*record.Backup)
	return v.Rules.RetainsRecords && (isBackup || record.IsRetained(body))
}

// indexRetainedEntry follows the record's mutation, so that the selection of version 4 is retained too.
func (t *transaction) indexRetainedEntry(body record.Body, encoded []byte) {
	if t.view.isRetained(body) {
		t.writeRow(table.Retained.NewIndexKey(t.index), &RetainedEntry{t.index, record.ComputeEntryDigest(encoded)})
		t.view.retention.endIndex = t.index + 1
		t.writeRow(table.Retention.NewKey(nil), &t.view.retention)
	}
}

func (v *View) loadRetention() error {
	_, err := v.Rows.FindRow(table.Retention.NewKey(nil), &v.retention)
	return err
}
