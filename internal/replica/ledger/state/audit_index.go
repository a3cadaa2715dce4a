package state

import (
	"encoding/binary"
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 4, table.AuditIndex lists the events of a prefix of the entries by scope. Each record indexes
// a few earlier ones until none is left, and a query reads the entries that the index lacks. Version 6 adds vault
// changes and keys in the same way, with their own prefix.

// maxBackfillCount bounds the entries that one record indexes.
const maxBackfillCount = 128

// DescribeEntry is auditlog.NewEvent, and sets the tenant of a vault change.
func (v *View) DescribeEntry(index uint64, entry *record.Record) (*auditlog.Event, error) {
	event := auditlog.NewEvent(index, entry.Time, entry.Body)
	if event == nil || !event.IsVaultChange() {
		return event, nil
	}
	if len(event.AuthorizedBy) > 0 {
		event.Tenant = v.Registry.FindTenantByKey(signature.PublicKey(event.AuthorizedBy)).Name
		return event, nil
	}
	vault, err := v.FindVaultByPublicKey(event.PublicKey)
	if err != nil {
		return nil, err
	}
	event.Tenant = vault.Owner.Tenant // A replayed ledger has no owner, and a reinstated closing no request.
	if tenant := v.Registry.FindTenantByKey(vault.Closing.Request.TenantKey); tenant != nil {
		event.Tenant = tenant.Name
	}
	return event, nil
}

func listAuditPrefixes(entry *record.Record) ([][]byte, error) {
	switch event := auditlog.NewEvent(0, entry.Time, entry.Body); {
	case event == nil || event.IsVaultChange():
		return nil, nil
	case event.IsAuthorization():
		return [][]byte{table.NewAuditPrefix(table.ScopeKeyRequests, string(event.PublicKey)),
			table.NewAuditPrefix(table.ScopeTenantRequests, event.Tenant)}, nil
	case event.Kind == auditlog.KindRecovery:
		return [][]byte{table.NewAuditPrefix(table.ScopeRecoveries, "")}, nil
	case event.Kind == auditlog.KindRestart:
		return [][]byte{table.NewAuditPrefix(table.ScopeRestarts, "")}, nil
	default:
		return [][]byte{table.NewAuditPrefix(table.ScopeEnrollments, event.Tenant)}, nil
	}
}

// FindIssuedVault returns the result of GetSessionOutline, and the vault, for the session of a recorded key.
func (v *View) FindIssuedVault(id protocol.SessionID) (*Session, *Vault, error) {
	openIndex, err := v.Rows.FindIndex(table.SessionIDs.NewKey(id[:]), "session")
	if err != nil {
		return nil, nil, err
	}
	session, err := v.GetSessionOutline(openIndex)
	if err != nil {
		return nil, nil, err
	}
	vault, err := v.GetVault(session.VaultHash)
	return session, vault, err
}

func (t *transaction) listVaultChangePrefixes(entry *record.Record) (_ [][]byte, err error) {
	if id, isIssue := record.GetIssuedSessionID(entry.Body); isIssue {
		vault := t.issuedVault
		if t.view.VaultChangeIndexSize < t.index {
			if _, vault, err = t.view.FindIssuedVault(id); err != nil {
				return nil, err
			}
		}
		return [][]byte{table.NewAuditPrefix(table.ScopeTenantKeys, vault.Owner.Tenant)}, nil
	}
	event, err := t.view.DescribeEntry(0, entry)
	if event == nil || !event.IsVaultChange() {
		return nil, err
	}
	return [][]byte{table.NewAuditPrefix(table.ScopeKeyChanges, string(event.PublicKey)),
		table.NewAuditPrefix(table.ScopeTenantChanges, event.Tenant)}, nil
}

// extendAuditIndex follows the mutation of entry, which is the record at t.index.
func (t *transaction) extendAuditIndex(entry *record.Record) (err error) {
	view := t.view
	if view.Rules.IndexesAuditEvents {
		err = t.extendIndexedPrefix(&view.AuditIndexSize, entry, listAuditPrefixes)
	}
	if view.Rules.IndexesVaultChanges && err == nil {
		err = t.extendIndexedPrefix(&view.VaultChangeIndexSize, entry, t.listVaultChangePrefixes)
	}
	return err
}

// extendIndexedPrefix writes a row under each of listPrefixes for the entries from *indexedSize on, and advances that.
func (t *transaction) extendIndexedPrefix(
	indexedSize *uint64, latest *record.Record, listPrefixes func(*record.Record) ([][]byte, error),
) error {
	for end := min(*indexedSize+maxBackfillCount, t.index); *indexedSize < end || *indexedSize == t.index; *indexedSize++ {
		var prefixes [][]byte
		var err error
		entry := latest
		if *indexedSize < t.index {
			entry, err = t.view.GetRecord(*indexedSize)
		}
		if err == nil {
			prefixes, err = listPrefixes(entry)
		}
		if errors.Is(err, table.ErrRow) { // No rule depends on the index. The queries that read this entry report the error.
			return nil
		}
		if err != nil {
			return err
		}
		for _, prefix := range prefixes {
			t.insertIndexRow(binary.BigEndian.AppendUint64(prefix, *indexedSize), uint64(entry.Time))
		}
	}
	return nil
}
