package erasure

// backupConfirmation tracks whether a quorum of operators has stored the latest record.Backup. Erasures wait for that,
// so that every recovery learns that a shorter ledger may need erased secrets.
type backupConfirmation struct {
	// endIndex follows the ledger index of the record. It is fixed for each size, so that later records delay no erasure.
	size, endIndex uint64
	isConfirmed    bool
}

func (n *notifier) updateBackupConfirmation(backupSize uint64) {
	// The store can hold backupSize before the view holds its record, so the first refresh leaves endIndex unset.
	if n.backup.size != backupSize {
		n.backup = backupConfirmation{size: backupSize}
	} else if n.backup.endIndex == 0 {
		n.backup.endIndex = n.GetView().GetRetentionEndIndex()
	}
	// Operators retain no record before protocol version 4.
	n.backup.isConfirmed = n.GetView().GetRetentionEndIndex() == 0 ||
		n.backup.endIndex > 0 && n.CheckRetention(n.backup.endIndex) == nil
}
