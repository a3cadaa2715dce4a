package state

import (
	"encoding/binary"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 4, table.AuditIndex lists the events of the first head.AuditIndexSize entries by scope. Each
// record indexes a few earlier ones until none is left, and a query reads the entries that the index lacks.

// maxBackfillCount bounds the entries that one record indexes.
const maxBackfillCount = 128

func (t *transaction) indexEvent(index uint64, entry *record.Record) {
	var prefixes [][]byte
	switch event := auditlog.NewEvent(index, entry.Time, entry.Body); {
	case event == nil:
	case event.IsAuthorization():
		prefixes = [][]byte{table.NewAuditPrefix(table.ScopeKeyRequests, string(event.PublicKey)),
			table.NewAuditPrefix(table.ScopeTenantRequests, event.Tenant)}
	case event.Kind == auditlog.KindRecovery:
		prefixes = [][]byte{table.NewAuditPrefix(table.ScopeRecoveries, "")}
	default:
		prefixes = [][]byte{table.NewAuditPrefix(table.ScopeEnrollments, event.Tenant)}
	}
	for _, prefix := range prefixes {
		t.insertIndexRow(binary.BigEndian.AppendUint64(prefix, index), uint64(entry.Time))
	}
}

// extendAuditIndex follows the mutation of entry, which is the record at t.index.
func (t *transaction) extendAuditIndex(entry *record.Record) error {
	view := t.view
	if !view.Rules.IndexesAuditEvents {
		return nil
	}
	for end := min(view.AuditIndexSize+maxBackfillCount, t.index); view.AuditIndexSize < end; view.AuditIndexSize++ {
		earlier, err := view.GetRecord(view.AuditIndexSize)
		if errors.Is(err, table.ErrRow) { // No rule depends on the index. The queries that read this entry report the error.
			return nil
		}
		if err != nil {
			return err
		}
		t.indexEvent(view.AuditIndexSize, earlier)
	}
	if view.AuditIndexSize == t.index {
		t.indexEvent(t.index, entry)
		view.AuditIndexSize++
	}
	return nil
}
