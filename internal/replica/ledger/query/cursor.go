package query

import (
	"bytes"
	"encoding/binary"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ReadBranch describes the ledger's lossy recoveries.
func (v *View) ReadBranch() (record.Branch, error) {
	latest := v.GetLatestLoss()
	if latest.Index == 0 {
		return record.Branch{}, nil
	}
	branchID := latest.GetBranchID()
	branch := record.Branch{ID: binary.BigEndian.Uint64(branchID[:])%record.MaxBranchID + 1}
	if v.AuditIndexSize < latest.Index { // An earlier recovery may not be indexed yet.
		return branch, nil
	}
	branch.CommonSize = latest.Size
	prefix := table.NewAuditPrefix(table.ScopeRecoveries, "")
	err := v.Rows.Scan(prefix, binary.BigEndian.AppendUint64(prefix, latest.Index), func(key, _ []byte) (bool, error) {
		entry, err := v.GetRecord(binary.BigEndian.Uint64(bytes.TrimPrefix(key, prefix)))
		if err != nil {
			return false, err
		}
		if recovery := record.GetLossyRecovery(entry.Body); recovery != nil {
			branch.CommonSize = min(branch.CommonSize, recovery.Size)
		}
		return true, nil
	})
	return branch, err
}
