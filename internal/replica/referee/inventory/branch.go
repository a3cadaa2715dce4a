package inventory

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// A recovery starts a branch. Its Size and Root name the fork, and its RestartTerm orders it among the other branches.
// journal/recovery-branches.md has the rules.

// overlapSize is the number of the ledger's own entries that every inventory covers. It finds the lost keys of a
// recovery before protocol version 4, which no record names.
const overlapSize = 1 << 12

// overlapRecordCount is the number of the ledger's own retained records that every collection covers.
const overlapRecordCount = 1 << 10

// findOverlapIndex returns the ledger index from which a collection covers the first size entries. No record names a
// fork by a compromised replica, and its abandoned branch can be the shorter one. The overlap ends at a recovery, which
// has collected the earlier records, and at a change of node keys, because replaced keys must certify nothing.
func findOverlapIndex(view Ledger, size uint64) (uint64, error) {
	var indices []uint64
	for span, startIndex := uint64(overlapSize), size; startIndex > 0 && len(indices) <= overlapRecordCount; span *= 2 {
		startIndex, indices = size-min(size, span), nil
		if err := view.ScanRetainedEntries(startIndex, func(retained *ledger.RetainedEntry) bool {
			if retained.Index < size {
				indices = append(indices, retained.Index)
			}
			return retained.Index < size
		}); err != nil {
			return 0, err
		}
	}
	for position, index := range slices.Backward(indices) {
		entry, err := view.GetRecord(index)
		if err != nil {
			return 0, err
		}
		if len(indices)-position > overlapRecordCount || record.GetRecovery(entry.Body) != nil ||
			replacesNodeKeys(entry.Body) {
			return index + 1, nil
		}
	}
	if view.GetGenesis().ProtocolVersion < protocol.Version4 { // The first retained record selects that version.
		return slices.Min(append(indices, size)), nil
	}
	return 1, nil
}

func replacesNodeKeys(body record.Body) bool {
	if signed, isAction := body.(*record.SignedAction); isAction {
		change, isChange := signed.Action.(*record.ChangeAuthority)
		return isChange && len(change.Nodes) > 0
	}
	return false
}

// listRecoveries returns the recoveries that any operator has returned.
func (c *collection) listRecoveries() (recoveries []*record.RecoverReferee) {
	for _, returned := range c.records {
		if recovery := record.GetRecovery(returned.Body); recovery != nil {
			recoveries = append(recoveries, recovery)
		}
	}
	return recoveries
}

// decodeRestartTerm returns 0 unless entry holds a recovery. It verifies nothing, because replaced keys may have
// certified the entry, and an operator that overstates its branch hides only its own shares.
func decodeRestartTerm(entry *record.CertifiedEntry) uint64 {
	var decoded record.Record
	if wire.Decode(entry.Entry, &decoded) != nil || record.GetRecovery(decoded.Body) == nil {
		return 0
	}
	return record.GetRecovery(decoded.Body).RestartTerm
}

// findLatestRestartTerm returns the highest term of the recorded, returned and pending recoveries, or 0.
func (r *restorer) findLatestRestartTerm() uint64 {
	term := r.GetView().GetLatestRecovery().RestartTerm
	for _, recovery := range r.collection.listRecoveries() {
		term = max(term, recovery.RestartTerm)
	}
	if r.pending != nil {
		term = max(term, r.pending.action.RestartTerm)
	}
	return term
}

// findInventoryStart returns the ledger index from which an operator can hold shares that the ledger lacks.
func (c *collection) findInventoryStart() (uint64, error) {
	view := c.GetView()
	latest, size := view.GetLatestRecovery(), view.GetSize()
	startIndex, lowestTerm := size-min(size-1, overlapSize), latest.RestartTerm
	for _, s := range c.sources {
		if s.isComplete && s.restartTerm < latest.RestartTerm { // The operator is still on an abandoned branch.
			startIndex, lowestTerm = min(startIndex, c.startIndex, latest.Size), min(lowestTerm, s.restartTerm)
		}
	}
	recoveries := c.listRecoveries()
	for _, recovery := range recoveries {
		if recovery.RestartTerm <= latest.RestartTerm {
			continue
		}
		isExtended, err := extendsCheckpoint(view, recovery.Size, recovery.Root)
		if err != nil {
			return 0, err
		}
		if !isExtended { // The operators' branch may have left this ledger at any earlier recovery.
			lowestTerm = 0
		}
	}
	for _, recovery := range recoveries {
		if recovery.RestartTerm > lowestTerm {
			startIndex = min(startIndex, recovery.Size)
		}
	}
	return startIndex, nil
}

func extendsCheckpoint(view Ledger, size uint64, root protocol.Digest) (bool, error) {
	prefix, err := view.ComputePrefixCheckpoint(size)
	if errors.Is(err, ledger.ErrNotFound) {
		return false, nil
	}
	return err == nil && prefix.Root == root, err
}

// findRecoveryTime returns the time of the ledger's latest recovery, or 0.
func findRecoveryTime(view Ledger) (record.Timestamp, error) {
	index := view.GetLatestRecovery().Index
	if index == 0 {
		return 0, nil
	}
	recovery, err := view.GetRecord(index)
	if err != nil {
		return 0, err
	}
	return recovery.Time, nil
}

// mayOmitOperators reports whether this or an earlier recovery has continued from before protocol version 4. The
// operators that were admitted between its backup and that version cannot connect, and no record names them.
func (c *collection) mayOmitOperators() (bool, error) {
	view, lowestSize := c.GetView(), c.restoredSize
	if !view.HasVersion4Rules() {
		return true, nil
	}
	for _, recovery := range c.listRecoveries() {
		lowestSize = min(lowestSize, recovery.Size)
	}
	return view.HasRetentionGapAt(lowestSize)
}

// findMissingBackupSize returns the size of a returned backup that the ledger does not extend, or 0. It disregards one
// that was recorded before the ledger's latest recovery, whose administrators have accepted that. Its time
// decides that only without enough reports in backupCounts, which operators send from protocol version 5.
func (c *collection) findMissingBackupSize(backupCounts map[protocol.Digest]int) (missingSize uint64, err error) {
	view := c.GetView()
	recoveryTime, err := findRecoveryTime(view)
	if err != nil {
		return 0, err
	}
	for _, returned := range c.records {
		backup, isBackup := returned.Body.(*record.Backup)
		if !isBackup {
			continue
		}
		recorded := backup.GetRecordedPrefix()
		if backupCounts[recorded.Root] <= int(c.Genesis.CommitteeSize-c.Genesis.Threshold) && returned.Time < recoveryTime {
			continue
		}
		isExtended, err := extendsCheckpoint(view, recorded.Size, recorded.Root)
		if err != nil {
			return 0, err
		}
		if !isExtended {
			missingSize = max(missingSize, recorded.Size)
		}
	}
	return missingSize, nil
}
