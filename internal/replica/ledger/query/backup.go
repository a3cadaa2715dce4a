package query

import (
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// maxUncoveredReleaseCount limits the released recovery data, of up to about 100 KB each, that replicas keep until
// a recorded backup covers the release.
const maxUncoveredReleaseCount = 256

// maxUncoveredListCount limits the entries, of about 600 KB per list, that replicas keep until a recorded backup covers
// their record.PruneList. Every operator stores each record of a backup, so those must stay rare.
const maxUncoveredListCount = 128

// HasUncoveredList reports whether any pruning waits for a recorded backup of signer. NeedsBackup waits for a backlog.
func (v *View) HasUncoveredList(signer signature.PublicKey) (bool, error) {
	backupSize, sizeErr := v.GetCoveredBackupSize(signer)
	listCount, err := v.CountPendingLists(backupSize, 1)
	return listCount > 0, cmp.Or(sizeErr, err)
}

// NeedsBackup reports whether anything waits for a recorded backup of signer: the erasure of an epoch, an operator that
// has left the pool and will destroy its key file, a backlog of released recovery data or of prune lists, or suspended
// tenants.
func (v *View) NeedsBackup(signer signature.PublicKey) (bool, error) {
	if !v.Rules.ErasesEpochs {
		return false, nil
	}
	backupSize, err := v.GetCoveredBackupSize(signer)
	if err != nil {
		return false, err
	}
	if v.GetLatestLoss().Index >= max(backupSize, 1) {
		return true, nil
	}
	if hasBacklog, err := v.hasReleaseBacklog(backupSize); hasBacklog || err != nil {
		return hasBacklog, err
	}
	if listCount, err := v.CountPendingLists(backupSize, maxUncoveredListCount); listCount == maxUncoveredListCount ||
		err != nil {
		return err == nil, err
	}
	states, err := v.ListEpochStatesAt(backupSize, v.Registry.Operators)
	return slices.ContainsFunc(states, func(epoch state.EpochState) bool { return epoch.NeedsBackup }), err
}

func (v *View) hasReleaseBacklog(backupSize uint64) (bool, error) {
	releaseCount := 0
	start, end := table.Releases.NewIndexKey(min(backupSize, v.Size)), table.Releases.NewIndexKey(v.Size)
	err := v.Rows.Scan(start, end, func(_, _ []byte) (bool, error) {
		releaseCount++
		return releaseCount < maxUncoveredReleaseCount, nil
	})
	return releaseCount == maxUncoveredReleaseCount, err
}
