package query

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// CountRetainedAdmissions counts the retained admissions from ledger index startIndex on.
func (v *View) CountRetainedAdmissions(startIndex uint64) (admissionCount int, err error) {
	if len(v.Registry.Operators) == len(v.Genesis.Operators) {
		return 0, nil
	}
	var indices []uint64
	err = v.ScanRetainedEntries(startIndex, func(retained *state.RetainedEntry) bool {
		indices = append(indices, retained.Index)
		return true
	})
	for _, index := range indices {
		entry, err := v.GetRecord(index)
		if err != nil {
			return 0, err
		}
		if _, isAdmit := entry.Body.(*record.Admit); isAdmit {
			admissionCount++
		}
	}
	return admissionCount, err
}

// HasActionBefore reports whether one of the first size entries holds signed.
func (v *View) HasActionBefore(signed *record.SignedAction, size uint64) (bool, error) {
	var index table.IndexRow
	digest := signed.ComputeDigest(v.Genesis.ClusterID)
	isFound, err := v.Rows.FindRow(table.Actions.NewKey(digest[:]), &index)
	return isFound && uint64(index) < size, err
}

// HasRetentionGap reports whether the latest recorded backup predates the selection of protocol version 4. A restore
// would then lose the records in between, which no operator retains.
func (v *View) HasRetentionGap() (hasGap bool, err error) {
	backupSize, err := v.GetBackupSize()
	if err != nil {
		return false, err
	}
	return v.HasRetentionGapAt(backupSize)
}
