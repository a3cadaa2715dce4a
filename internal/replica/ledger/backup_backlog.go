package ledger

// Nodes keep some data until a recorded backup covers it. From these counts on, that data calls for one.
const (
	// maxUncoveredReleaseCount limits the released recovery data on replicas, of up to about 100 KB each.
	maxUncoveredReleaseCount = 256
	// maxUncoveredRetainedCount limits the certified closings on operators, of about 1 KB each.
	maxUncoveredRetainedCount = 1024
)

// hasBackupBacklog reports whether the entries from backupSize on hold too much of that data, or a verdict. Until a
// backup covers a verdict, the API returns it only on the word of a quorum of operators.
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
	return false, nil
}
