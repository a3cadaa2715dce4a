package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 4, tableAuditIndex lists the events of the first head.auditIndexSize entries by scope. Each
// record indexes a few earlier ones until none is left, and a query reads the entries that the index lacks.

// maxBackfillCount bounds the entries that one record indexes.
const maxBackfillCount = 128

// The first byte of a scope.
const (
	scopeKeyRequests byte = iota
	scopeTenantRequests
	scopeEnrollments
	scopeRecoveries
)

// newAuditPrefix returns the common prefix of the rows of a scope. name has fewer than 256 bytes.
func newAuditPrefix(scope byte, name string) []byte {
	return slices.Clip(append(tableAuditIndex.newKey([]byte{scope, byte(len(name))}), name...))
}

func (t *transaction) indexEvent(index uint64, entry *record.Record) {
	var prefixes [][]byte
	switch event := auditlog.NewEvent(index, entry.Time, entry.Body); {
	case event == nil:
	case event.IsAuthorization():
		prefixes = [][]byte{newAuditPrefix(scopeKeyRequests, string(event.PublicKey)),
			newAuditPrefix(scopeTenantRequests, event.Tenant)}
	case event.Kind == auditlog.KindRecovery:
		prefixes = [][]byte{newAuditPrefix(scopeRecoveries, "")}
	default:
		prefixes = [][]byte{newAuditPrefix(scopeEnrollments, event.Tenant)}
	}
	for _, prefix := range prefixes {
		t.insertIndexRow(binary.BigEndian.AppendUint64(prefix, index), uint64(entry.Time))
	}
}

// extendAuditIndex follows the mutation of entry, which is the record at t.index.
func (t *transaction) extendAuditIndex(entry *record.Record) error {
	view := t.view
	if !view.HasVersion4Rules() {
		return nil
	}
	for end := min(view.auditIndexSize+maxBackfillCount, t.index); view.auditIndexSize < end; view.auditIndexSize++ {
		earlier, err := view.GetRecord(view.auditIndexSize)
		if errors.Is(err, ErrRow) { // No rule depends on the index. The queries that read this entry report the error.
			return nil
		}
		if err != nil {
			return err
		}
		t.indexEvent(view.auditIndexSize, earlier)
	}
	if view.auditIndexSize == t.index {
		t.indexEvent(t.index, entry)
		view.auditIndexSize++
	}
	return nil
}

// ListAuditEvents returns all events of filter from startIndex to before nextIndex, in ledger order. They are at most
// limit, which is positive, and may be none. The listing is complete once nextIndex is at least v.Size.
func (v *View) ListAuditEvents(
	filter *auditlog.Filter, startIndex uint64, limit int,
) (events []*auditlog.Event, nextIndex uint64, err error) {
	nextIndex = max(startIndex, 1)
	if nextIndex < v.auditIndexSize {
		var indices []uint64
		if indices, nextIndex, err = v.searchAuditIndex(filter, nextIndex, limit); err != nil {
			return nil, 0, err
		}
		for _, index := range indices {
			entry, err := v.GetRecord(index)
			if err != nil {
				return nil, 0, err
			}
			events = append(events, auditlog.NewEvent(index, entry.Time, entry.Body))
		}
	}
	if nextIndex < v.auditIndexSize || nextIndex >= v.Size || len(events) == limit {
		return events, nextIndex, nil
	}
	endIndex := min(nextIndex+auditlog.PageSpan, v.Size)
	err = scanRows(v, tableEntries.newIndexKey(nextIndex), tableEntries.newIndexKey(endIndex),
		func(entry *record.Record) bool {
			if event := auditlog.NewEvent(nextIndex, entry.Time, entry.Body); filter.MatchesEvent(event) {
				events = append(events, event)
			}
			nextIndex++
			return len(events) < limit
		})
	if err == nil && nextIndex < endIndex && len(events) < limit {
		err = newMissingRowError(tableEntries.newIndexKey(nextIndex))
	}
	return events, nextIndex, err
}

// searchAuditIndex is ListAuditEvents for the indexed entries, and returns ledger indices.
func (v *View) searchAuditIndex(
	filter *auditlog.Filter, startIndex uint64, limit int,
) (indices []uint64, nextIndex uint64, err error) {
	prefixes := [][]byte{newAuditPrefix(scopeTenantRequests, filter.Tenant), newAuditPrefix(scopeRecoveries, "")}
	if len(filter.PublicKey) > 0 {
		prefixes[0] = newAuditPrefix(scopeKeyRequests, string(filter.PublicKey))
	}
	if filter.IncludesEnrollments {
		prefixes = append(prefixes, newAuditPrefix(scopeEnrollments, filter.Tenant))
	}
	nextIndex = v.auditIndexSize
	for _, prefix := range prefixes {
		rowCount, maxLength := 0, len(indices)+limit
		err = cmp.Or(err, v.reader.Scan(binary.BigEndian.AppendUint64(prefix, startIndex),
			binary.BigEndian.AppendUint64(prefix, nextIndex), func(key, value []byte) (bool, error) {
				index := binary.BigEndian.Uint64(bytes.TrimPrefix(key, prefix))
				if rowCount == auditlog.PageSpan || len(indices) == maxLength {
					nextIndex = index
					return false, nil
				}
				rowCount++
				// Times do not ascend across leaders, so each row is compared.
				var recordTime indexRow
				err := decodeRow(key, value, &recordTime)
				if !record.Timestamp(recordTime).ToTime().Before(filter.Since) {
					indices = append(indices, index)
				}
				return true, err
			}))
	}
	slices.Sort(indices)
	if len(indices) > limit {
		nextIndex = min(nextIndex, indices[limit])
	}
	count, _ := slices.BinarySearch(indices, nextIndex)
	return indices[:count], nextIndex, err
}

// HasTenant reports whether any certificate, revoked or not, has had the tenant name.
func (r *Registry) HasTenant(name string) bool { return len(r.listIdentities(name)) > 0 }
