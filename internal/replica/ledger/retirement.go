package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// CountKeys returns the number of current generations that name the operator. It can be newer than the view.
func (o *Operator) CountKeys() (keyCount int64) {
	for _, epoch := range o.Epochs {
		keyCount += epoch.GetKeyCount()
	}
	return keyCount
}

// prepareDrainedRetirement requires, from protocol version 3, that only exempt keys still name the operator.
func prepareDrainedRetirement(view *View, r *record.CompleteRetirement) (mutation, error) {
	retire, err := prepareCompleteRetirement(view, r)
	if err != nil || !view.HasVersion3Rules() {
		return retire, err
	}
	exemptKeys, err := view.loadExemptKeys()
	if err != nil {
		return nil, err
	}
	operator := view.Registry.Operators[r.Operator]
	keyCount, sessionCount := operator.CountKeys(), int64(0)
	for _, closed := range exemptKeys {
		if FindMember(closed.Members, operator.ID) != 0 {
			keyCount--
		}
	}
	for _, epoch := range operator.Epochs {
		sessionCount += epoch.GetSessionCount()
	}
	if keyCount > 0 || sessionCount > 0 {
		return nil, newRejection(ErrEpochInUse, "%d keys and %d open sessions name operator %s", keyCount, sessionCount,
			operator.Name)
	}
	return retire, nil
}

// loadExemptKeys returns the current generations that retirements do not wait for, by issue index.
// They may be beyond the view.
func (v *View) loadExemptKeys() (map[uint64]*ClosedSession, error) {
	var issueIndices []uint64
	err := scanTable(v, tableExemptions, func(row *indexRow) { issueIndices = append(issueIndices, uint64(*row)) })
	if err != nil {
		return nil, err
	}
	keys := make(map[uint64]*ClosedSession)
	for _, issueIndex := range issueIndices {
		closed := new(ClosedSession)
		if err := v.readRow(tableClosedSessions.newIndexKey(issueIndex), closed); err != nil {
			return nil, err
		}
		if closed.IsCurrent() {
			keys[issueIndex] = closed
		}
	}
	return keys, nil
}

func prepareExemptKeys(view *View, e *record.ExemptKeys) (mutation, error) {
	switch {
	case !view.HasVersion3Rules():
		return nil, newRejection(ErrInvalid, "an exemption needs protocol version 3")
	case view.HasVersion4Rules():
		return nil, newRejection(ErrInvalid, "from protocol version 4, an exemption must name the ledger's root; sign a "+
			"new one with the current `keyforge admin exempt-keys`")
	}
	return prepareExemption(view, e, view.Size)
}

func prepareExemptBranchKeys(view *View, e *record.ExemptBranchKeys) (mutation, error) {
	if !view.HasVersion4Rules() {
		return nil, newRejection(ErrInvalid, "an exemption that names the ledger's root needs protocol version 4")
	}
	if err := view.requirePrefix(e.Size, e.Root, "take the indices from `keyforge status` again"); err != nil {
		return nil, err
	}
	return prepareExemption(view, &e.ExemptKeys, e.Size)
}

// prepareExemption requires indices below size. It accepts a superseded generation, because a key may move while
// administrators sign.
func prepareExemption(view *View, e *record.ExemptKeys, size uint64) (mutation, error) {
	for _, issueIndex := range e.IssueIndices {
		var closed ClosedSession
		if _, err := view.findRow(tableClosedSessions.newIndexKey(issueIndex), &closed); err != nil {
			return nil, err
		}
		if issueIndex >= size || !closed.State.IsIssued() {
			return nil, newRejection(ErrUnknownTarget, "no key was issued at ledger index %d", issueIndex)
		}
	}
	return func(t *transaction) {
		for _, issueIndex := range e.IssueIndices {
			t.writeRow(tableExemptions.newIndexKey(issueIndex), (*indexRow)(&issueIndex))
		}
	}, nil
}
