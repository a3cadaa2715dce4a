package operator

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// listForkIndices returns the ledger size from which each known recovery continued. isFollowed is false if the operator
// has copied a recovery that it has yet to follow.
func (r *retention) listForkIndices() (forkIndices []uint64, isFollowed bool, err error) {
	if r.restartTerm > 0 {
		forkIndices = append(forkIndices, r.restoredSize)
	}
	isFollowed = true
	err = r.scanRows(retainedRecoveryPrefix, 0, func(value []byte) (bool, error) {
		_, decoded, err := decodeRetainedRecord(value)
		if recovery := record.GetRecovery(decoded.Body); recovery != nil {
			forkIndices, isFollowed = append(forkIndices, recovery.Size), isFollowed && recovery.RestartTerm <= r.restartTerm
		}
		return true, err
	})
	if err != nil {
		return nil, false, fmt.Errorf("read retained recoveries: %w", err)
	}
	return forkIndices, isFollowed, nil
}
