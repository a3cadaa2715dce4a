package query

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

// maxUncoveredReleaseCount limits the released recovery data, of up to about 100 KB each, that replicas keep until
// a recorded backup covers the release.
const maxUncoveredReleaseCount = 256

// NeedsBackup reports whether anything waits for a recorded backup of signer: the erasure of an epoch, an operator that
// has left the pool and will destroy its key file, the deletion of released recovery data, or suspended tenants.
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
