package query

import (
	"cmp"

	"github.com/fuller-keyforge/keyforge/internal/replica/auditlog"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ListVaultEventIndices is ListAuditEvents for the ledger indices of a tenant's auditlog.VaultEvent records. It reads
// no entry that the audit index covers.
func (v *View) ListVaultEventIndices(
	tenant string, startIndex uint64, limit int,
) (indices []uint64, nextIndex uint64, err error) {
	filter := &auditlog.Filter{Tenant: tenant, IncludesVaultChanges: true}
	return v.listEntryIndices(filter, true, startIndex, limit)
}

// DescribeVaultEvent returns the event at one of those indices. session is set for the record of a key.
func (v *View) DescribeVaultEvent(index uint64) (event *auditlog.VaultEvent, session *state.Session, _ error) {
	entry, err := v.GetRecord(index)
	if err != nil {
		return nil, nil, err
	}
	var vault *state.Vault
	if id, isIssue := record.GetIssuedSessionID(entry.Body); isIssue {
		if session, vault, err = v.FindIssuedVault(id); err != nil {
			return nil, nil, err
		}
	}
	event, publicKey := auditlog.NewVaultEvent(index, entry.Time, entry.Body,
		cmp.Or(session, new(state.Session)).Generation)
	if len(publicKey) > 0 {
		vault, err = v.FindVaultByPublicKey(publicKey)
	}
	if vault != nil {
		event.VaultID = vault.Owner.VaultID
	}
	return event, session, err
}
