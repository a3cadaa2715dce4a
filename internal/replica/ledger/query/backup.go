package query

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NeedsBackup reports whether the erasure of an epoch waits for a backup of signer. So does an operator that has left
// the pool, before it destroys its key file, and so do a new operator, a backlog and the selection of version 4.
func (v *View) NeedsBackup(signer signature.PublicKey) (bool, error) {
	if !v.Rules.ErasesEpochs {
		return false, nil
	}
	backupSize, err := v.GetCoveredBackupSize(signer)
	if err != nil {
		return false, err
	}
	if lossIndex := v.GetLatestLoss().Index; v.Rules.SuspendsTenants && lossIndex >= max(backupSize, 1) {
		return true, nil // Suspended tenants wait for it.
	}
	if hasGap, err := v.HasRetentionGapAt(backupSize); hasGap || err != nil {
		return hasGap, err
	}
	if hasBacklog, err := v.hasBackupBacklog(backupSize); hasBacklog || err != nil {
		return hasBacklog, err
	}
	if admissionCount, err := v.CountRetainedAdmissions(backupSize); admissionCount > 0 || err != nil {
		return admissionCount > 0, err
	}
	for _, operator := range v.Registry.Operators {
		if joinIndex, err := v.FindJoinIndex(operator); joinIndex >= max(backupSize, 1) || err != nil {
			return err == nil, err
		}
	}
	states, err := v.ListEpochStatesAt(backupSize, v.Registry.Operators)
	return slices.ContainsFunc(states, func(epoch state.EpochState) bool { return epoch.NeedsBackup }), err
}

// Nodes keep some data until a recorded backup covers it. From these counts on, that data calls for one.
const (
	// maxUncoveredReleaseCount limits the released recovery data on replicas, of up to about 100 KB each.
	maxUncoveredReleaseCount = 256
	// maxUncoveredRetainedCount limits the certified closings on operators, of about 1 KB each.
	maxUncoveredRetainedCount = 1024
)

// hasBackupBacklog reports whether the entries from backupSize on hold too much of that data, a verdict or a closing.
// Until a backup covers one of those, the API returns it only on the word of a quorum of operators.
// The activation of a credential chain counts too, because a reshare that pins a key waits likewise.
func (v *View) hasBackupBacklog(backupSize uint64) (bool, error) {
	if v.Rules.RetainsRecords && len(v.Registry.ListVerdicts(max(backupSize, 1)-1, 1)) > 0 {
		return true, nil
	}
	for indexedTable, remainingCount := range map[table.Table]int{
		table.Releases: maxUncoveredReleaseCount, table.Retained: maxUncoveredRetainedCount,
	} {
		start, end := indexedTable.NewIndexKey(min(backupSize, v.Size)), indexedTable.NewIndexKey(v.Size)
		err := v.Rows.Scan(start, end, func(_, _ []byte) (bool, error) {
			remainingCount--
			return remainingCount > 0, nil
		})
		if remainingCount == 0 || err != nil {
			return err == nil, err
		}
	}
	enrollments, err := v.ListEnrollments()
	isUncovered := func(enrollment *state.Enrollment) bool { return enrollment.ChainIndex >= max(backupSize, 1) }
	if err != nil || slices.ContainsFunc(enrollments, isUncovered) {
		return err == nil, err
	}
	return v.hasRetainedClosing(backupSize)
}

// hasRetainedClosing is false before protocol version 5, where no recovery reinstates a closing.
func (v *View) hasRetainedClosing(startIndex uint64) (isFound bool, err error) {
	if !v.Rules.ReinstatesClosings {
		return false, nil
	}
	scanErr := v.ScanRetainedEntries(startIndex, func(entry *state.RetainedEntry) bool {
		var retained *record.Record
		retained, err = v.GetRecord(entry.Index)
		isFound = err == nil && record.GetClosedKey(retained.Body) != nil
		return err == nil && !isFound
	})
	return isFound, cmp.Or(scanErr, err)
}
