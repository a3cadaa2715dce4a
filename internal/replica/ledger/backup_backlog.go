package ledger

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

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
	if v.HasVersion4Rules() && len(v.Registry.ListVerdicts(max(backupSize, 1)-1, 1)) > 0 {
		return true, nil
	}
	for indexedTable, remainingCount := range map[table]int{
		tableReleases: maxUncoveredReleaseCount, tableRetained: maxUncoveredRetainedCount,
	} {
		start, end := indexedTable.newIndexKey(min(backupSize, v.Size)), indexedTable.newIndexKey(v.Size)
		err := v.reader.Scan(start, end, func(_, _ []byte) (bool, error) {
			remainingCount--
			return remainingCount > 0, nil
		})
		if remainingCount == 0 || err != nil {
			return err == nil, err
		}
	}
	enrollments, err := v.ListEnrollments()
	isUncovered := func(enrollment *Enrollment) bool { return enrollment.ChainIndex >= max(backupSize, 1) }
	if err != nil || slices.ContainsFunc(enrollments, isUncovered) {
		return err == nil, err
	}
	return v.hasRetainedClosing(backupSize)
}

// hasRetainedClosing is false before protocol version 5, where no recovery reinstates a closing.
func (v *View) hasRetainedClosing(startIndex uint64) (isFound bool, err error) {
	if !v.HasVersion5Rules() {
		return false, nil
	}
	scanErr := v.ScanRetainedEntries(startIndex, func(entry *RetainedEntry) bool {
		var retained *record.Record
		retained, err = v.GetRecord(entry.Index)
		isFound = err == nil && record.GetClosedKey(retained.Body) != nil
		return err == nil && !isFound
	})
	return isFound, cmp.Or(scanErr, err)
}
