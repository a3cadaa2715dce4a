package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// findUsedApprovals returns the key of the row for the verified approvals of r, and the ledger index in that row or 0.
// The key is nil if the ledger does not consume them.
func findUsedApprovals(view *View, r *record.SpendingRequest, enrollment *Enrollment) ([]byte, uint64, error) {
	if r.Approvals == nil || !view.Rules.ConsumesApprovals {
		return nil, 0, nil
	}
	digest := r.Approvals.ComputeUseDigest(view.Genesis.ClusterID, enrollment.Chain.Root.RecoveryKey, &r.Authorization)
	var usedIndex table.IndexRow
	key := table.UsedApprovals.NewKey(digest[:])
	_, err := view.Rows.FindRow(key, &usedIndex)
	return key, uint64(usedIndex), err
}

// checkUnusedApprovals returns the key of the row that consumes the verified approvals of r, or nil if there is none.
func checkUnusedApprovals(view *View, r *record.SpendingRequest, enrollment *Enrollment) ([]byte, error) {
	key, usedIndex, err := findUsedApprovals(view, r, enrollment)
	if usedIndex > 0 && err == nil {
		return nil, newRejection(ErrInvalid, "the approvals were used at ledger index %d; repeat that record's request ID "+
			"before its authorization expires, or create and approve a new request", usedIndex)
	}
	return key, err
}

// FindApprovalUse returns the ledger index of the record that has consumed the approvals of r, or 0. isUnused is set if
// another record could still use them. r must have passed FindRepeatedRequest.
func (v *View) FindApprovalUse(r *record.SpendingRequest) (usedIndex uint64, isUnused bool, err error) {
	enrollment, err := v.GetEnrollment(r.Tenant)
	if err != nil {
		return 0, false, err
	}
	key, usedIndex, err := findUsedApprovals(v, r, enrollment)
	return usedIndex, key != nil && usedIndex == 0, err
}

func prepareConsumeApprovals(view *View, r *record.SpendingRequest, command *Command) (mutation, error) {
	if !view.Rules.ConsumesApprovals {
		return nil, newRejection(ErrInvalid, "a record that consumes approvals needs protocol version 7")
	}
	enrollment, _, err := checkSpendingRequest(view, r, command)
	if err != nil {
		return nil, err
	}
	if isRecorded, err := view.Rows.FindRow(newRequestKey(r), new(table.IndexRow)); err != nil {
		return nil, err
	} else if !isRecorded {
		return nil, newRejection(ErrUnknownTarget, "request ID %x has no record", r.Authorization.RequestID)
	}
	key, err := checkUnusedApprovals(view, r, enrollment)
	return func(t *transaction) { t.insertIndexRow(key, t.index) }, err
}
