package query

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ListAuditEvents returns all events of filter from startIndex to before nextIndex, in ledger order. They are at most
// limit, which is positive, and may be none. The listing is complete once nextIndex is at least v.Size.
func (v *View) ListAuditEvents(
	filter *auditlog.Filter, startIndex uint64, limit int,
) (events []*auditlog.Event, nextIndex uint64, err error) {
	indices, nextIndex, err := v.listEntryIndices(filter, false, startIndex, limit)
	if err != nil {
		return nil, 0, err
	}
	for _, index := range indices {
		entry, err := v.GetRecord(index)
		if err != nil {
			return nil, 0, err
		}
		event, err := v.DescribeEntry(index, entry)
		if err != nil {
			return nil, 0, err
		}
		events = append(events, event)
	}
	return events, nextIndex, nil
}

// ListRecordedLinks returns the links of tenant's credential chain after link 0, in ledger order.
func (v *View) ListRecordedLinks(tenant string) (links []protocol.ChainLink, _ error) {
	appendLink := func(entry *record.Record) bool {
		if body, isLink := entry.Body.(*record.ExtendChain); isLink && body.Chain.Root.Tenant == tenant {
			links = append(links, body.Chain.GetHighestLink())
		}
		return true
	}
	prefix, indexedSize := table.NewAuditPrefix(table.ScopeEnrollments, tenant), max(v.AuditIndexSize, 1)
	if err := v.Rows.Scan(prefix, binary.BigEndian.AppendUint64(bytes.Clone(prefix), indexedSize),
		func(key, _ []byte) (bool, error) {
			entry, err := v.GetRecord(binary.BigEndian.Uint64(bytes.TrimPrefix(key, prefix)))
			return err == nil && appendLink(entry), err
		}); err != nil {
		return nil, err
	}
	err := table.ScanRows(v.Rows, table.Entries.NewIndexKey(indexedSize), table.Entries.NewIndexKey(v.Size), appendLink)
	return links, err
}

// listEntryIndices is ListAuditEvents for ledger indices. includesKeys adds the key records of filter.Tenant, and needs
// filter.IncludesVaultChanges.
func (v *View) listEntryIndices(
	filter *auditlog.Filter, includesKeys bool, startIndex uint64, limit int,
) (indices []uint64, nextIndex uint64, err error) {
	nextIndex = max(startIndex, 1)
	if nextIndex < v.getIndexedSize(filter) {
		if indices, nextIndex, err = v.searchAuditIndex(filter, includesKeys, nextIndex, limit); err != nil {
			return nil, 0, err
		}
	}
	if nextIndex < v.getIndexedSize(filter) || nextIndex >= v.Size || len(indices) == limit {
		return indices, nextIndex, nil
	}
	endIndex := min(nextIndex+auditlog.PageSpan, v.Size)
	var entryErr error
	err = table.ScanRows(v.Rows, table.Entries.NewIndexKey(nextIndex), table.Entries.NewIndexKey(endIndex),
		func(entry *record.Record) bool {
			var isMatch bool
			if isMatch, entryErr = v.matchesEntry(filter, includesKeys, entry); isMatch {
				indices = append(indices, nextIndex)
			}
			nextIndex++
			return len(indices) < limit && entryErr == nil
		})
	if err = cmp.Or(err, entryErr); err == nil && nextIndex < endIndex && len(indices) < limit {
		err = table.NewMissingRowError(table.Entries.NewIndexKey(nextIndex))
	}
	return indices, nextIndex, err
}

func (v *View) matchesEntry(filter *auditlog.Filter, includesKeys bool, entry *record.Record) (bool, error) {
	if id, isIssue := record.GetIssuedSessionID(entry.Body); isIssue && includesKeys {
		_, vault, err := v.FindIssuedVault(id)
		return err == nil && vault.Owner.Tenant == filter.Tenant, err
	}
	event, err := v.DescribeEntry(0, entry)
	return filter.MatchesEvent(event), err
}

// getIndexedSize returns the number of entries for which table.AuditIndex has all events of filter.
func (v *View) getIndexedSize(filter *auditlog.Filter) uint64 {
	if filter.IncludesVaultChanges {
		return min(v.AuditIndexSize, v.VaultChangeIndexSize)
	}
	return v.AuditIndexSize
}

// searchAuditIndex is listEntryIndices for the indexed entries.
func (v *View) searchAuditIndex(
	filter *auditlog.Filter, includesKeys bool, startIndex uint64, limit int,
) (indices []uint64, nextIndex uint64, err error) {
	prefixes := [][]byte{table.NewAuditPrefix(table.ScopeTenantRequests, filter.Tenant),
		table.NewAuditPrefix(table.ScopeRecoveries, "")}
	if len(filter.PublicKey) > 0 {
		prefixes[0] = table.NewAuditPrefix(table.ScopeKeyRequests, string(filter.PublicKey))
	}
	if filter.IncludesEnrollments {
		prefixes = append(prefixes, table.NewAuditPrefix(table.ScopeEnrollments, filter.Tenant))
	}
	if filter.IncludesVaultChanges {
		prefixes = append(prefixes, table.NewAuditPrefix(table.ScopeRestarts, ""))
	}
	if filter.IncludesVaultChanges && len(filter.PublicKey) > 0 {
		prefixes = append(prefixes, table.NewAuditPrefix(table.ScopeKeyChanges, string(filter.PublicKey)))
	} else if filter.IncludesVaultChanges {
		prefixes = append(prefixes, table.NewAuditPrefix(table.ScopeTenantChanges, filter.Tenant))
	}
	if includesKeys {
		prefixes = append(prefixes, table.NewAuditPrefix(table.ScopeTenantKeys, filter.Tenant))
	}
	nextIndex = v.getIndexedSize(filter)
	for _, prefix := range prefixes {
		rowCount, maxLength := 0, len(indices)+limit
		err = cmp.Or(err, v.Rows.Scan(binary.BigEndian.AppendUint64(prefix, startIndex),
			binary.BigEndian.AppendUint64(prefix, nextIndex), func(key, value []byte) (bool, error) {
				index := binary.BigEndian.Uint64(bytes.TrimPrefix(key, prefix))
				if rowCount == auditlog.PageSpan || len(indices) == maxLength {
					nextIndex = index
					return false, nil
				}
				rowCount++
				// Times do not ascend across leaders, so each row is compared.
				var recordTime table.IndexRow
				err := table.DecodeRow(key, value, &recordTime)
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
