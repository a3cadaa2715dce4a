package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Counters are totals since the genesis, except for OpenSessions.
type Counters struct {
	// Keys counts issued vaults, and Reshares their later generations.
	Keys, Reshares uint64
	// PinnedKeys counts the issued vaults with a pin.
	PinnedKeys uint64
	// Sessions of both kinds, by state.
	OpenSessions, UnanimousSessions, DisputedSessions, AbortedSessions uint64
	// StoredBytes is the size of the keys and values of the log, its indices and the recovery data,
	// as first written and before the store's own overhead.
	StoredBytes uint64
}

// head is the scalar state, which is stored with every entry.
type head struct {
	// ProtocolVersion is that of the next session.
	ProtocolVersion protocol.Version
	// HolderChangeIndex is the ledger index of the last change of any operator's IsLiveHolder, or 0.
	HolderChangeIndex uint64
	Counters          Counters

	highestVersion protocol.Version
	// AuditIndexSize is the number of entries that table.AuditIndex covers.
	AuditIndexSize uint64
	// VaultChangeIndexSize is the number of entries whose closings and redraws it covers.
	VaultChangeIndexSize uint64
	// currentKeyIndexSize is the number of entries that table.CurrentKeys covers.
	currentKeyIndexSize uint64
	// hasClosingIndex is set once table.PendingClosings and closedUnpinnedCount cover all closings.
	hasClosingIndex     bool
	closedUnpinnedCount uint64
	// missingVersion is the lowest selected version that the stored head's writer lacked, or 0. It is not stored.
	missingVersion protocol.Version
}

// headRow is the stored form of head.
type headRow struct {
	head
	size          uint64
	genesisDigest protocol.Digest
}

func (h *headRow) Transcode(c *wire.Codec) {
	c.Version(record.FormatVersion)
	c.Fixed(h.genesisDigest[:])
	wire.Uint(c, &h.ProtocolVersion)
	wire.Uint(c, &h.highestVersion)
	n := &h.Counters
	for _, field := range [...]*uint64{&h.size, &h.HolderChangeIndex, &n.Keys, &n.Reshares,
		&n.OpenSessions, &n.UnanimousSessions, &n.DisputedSessions, &n.AbortedSessions, &n.StoredBytes} {
		wire.Uint(c, field)
	}
	if h.hasVersionFields(c, protocol.Version4) {
		wire.Uint(c, &n.PinnedKeys)
		wire.Uint(c, &h.AuditIndexSize)
	}
	// Earlier builds cannot decode this field, so they neither open nor copy the state.
	if h.hasVersionFields(c, protocol.Version5) {
		c.Version(uint8(protocol.Version5))
	}
	if h.hasVersionFields(c, protocol.Version6) {
		wire.Uint(c, &h.VaultChangeIndexSize)
		wire.Uint(c, &h.currentKeyIndexSize)
		c.Bool(&h.hasClosingIndex)
		wire.Uint(c, &h.closedUnpinnedCount)
	}
}

// View is the log and the state at one size. It is immutable, safe for concurrent use, and needs no closing.
//
// It reads the live store and hides what later entries add, so a long export pins no snapshot.
// The exceptions are stated where they apply: each shows a later committed state, never an earlier one.
type View struct {
	log.Log
	head
	// Rules are those of the next record.
	Rules    *Rules
	Genesis  *protocol.Genesis
	Registry *Registry

	vaultCache  *vaultCache
	checkedKeys *checkedKeys
	summary     *summary
	retention   retentionState
	// latestRecovery is of any kind, and latestLoss is lossy.
	latestRecovery, latestLoss Recovery
	witnessSets                []*WitnessSet
	vaultHashKey               protocol.Secret
	// encodeBuffer is used only by Apply.
	encodeBuffer []byte
	// startCheck is set only during Replay.
	startCheck func(func() error)
}

// FindActionIndex returns the ledger index at which action was applied. It may be beyond the view.
func (v *View) FindActionIndex(action *record.SignedAction) (uint64, error) {
	digest := action.ComputeDigest(v.Genesis.ClusterID)
	return v.Rows.FindIndex(table.Actions.NewKey(digest[:]), "action")
}

// GetEpochKeys returns the operator and the keys of an epoch, retired or not.
func (v *View) GetEpochKeys(id record.EpochID) (*Operator, *protocol.EpochKeys, error) {
	if operator := v.Registry.FindOperator(id.Operator); operator != nil {
		if epoch := operator.FindEpoch(id.Epoch); epoch != nil {
			return operator, &epoch.Keys, nil
		}
		var row epochRow
		if found, err := v.Rows.FindRow(newEpochKey(id), &row); found || err != nil {
			return operator, &row.Keys, err
		}
	}
	return nil, nil, fmt.Errorf("epoch %d of operator %d: %w", id.Epoch, id.Operator, table.ErrNotFound)
}
