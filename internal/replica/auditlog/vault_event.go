package auditlog

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The kinds that only a VaultEvent has. It also has those of an Event, except the changes of spending keys.
const (
	KindIssued   Kind = "issued"
	KindReshared Kind = "reshared"
	// KindSigned replaces KindSign.
	KindSigned Kind = "signed"
	// KindReopened replaces KindReopening.
	KindReopened Kind = "reopened"
)

// VaultEventKinds lists the values of VaultEvent.Kind.
var VaultEventKinds = []Kind{KindIssued, KindReshared, KindSigned, KindExport, KindRedraw, KindClosing, KindReopened,
	KindClosed, KindRecovery, KindRestart}

// VaultEvent tells a tenant that one of its vaults has changed or signed.
type VaultEvent struct {
	// Cursor resumes a listing after this event.
	Cursor      uint64 `json:"cursor,string"`
	LedgerIndex uint64 `json:"ledger_index"`
	// Time comes from the clock of the leader that proposed the record. LedgerIndex defines the order.
	Time time.Time `json:"time"`
	Kind Kind      `json:"kind"`
	// VaultID is empty for KindRecovery and KindRestart.
	VaultID string `json:"vault_id,omitempty"`
	// Generation is that of KindReshared.
	Generation uint32 `json:"generation,omitempty"`
	// RequestID is that of KindSigned or KindExport.
	RequestID wire.Hex `json:"request_id,omitempty"`
}

// NewVaultEvent describes the record at index, or returns nil for a record of another kind. The caller sets the vault
// ID: that of publicKey or, for a *record.Issue, that of its session, which has generation.
func NewVaultEvent(
	index uint64, recordTime record.Timestamp, body record.Body, generation uint32,
) (event *VaultEvent, publicKey []byte) {
	event = &VaultEvent{LedgerIndex: index, Time: recordTime.ToTime().UTC(), Kind: KindIssued}
	if _, isIssue := record.GetIssuedSessionID(body); isIssue {
		if generation > 0 {
			event.Kind, event.Generation = KindReshared, generation
		}
		return event, nil
	}
	audited := NewEvent(index, recordTime, body)
	if audited == nil || !(&Filter{Tenant: audited.Tenant, IncludesVaultChanges: true}).MatchesEvent(audited) {
		return nil, nil
	}
	switch event.Kind, event.RequestID = audited.Kind, audited.RequestID; audited.Kind {
	case KindSign:
		event.Kind = KindSigned
	case KindReopening:
		event.Kind = KindReopened
	}
	return event, audited.PublicKey
}
