package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// exemptKey is a current generation, with the members whose retirements do not wait for it.
type exemptKey struct {
	committee     []record.EpochID
	exemptMembers protocol.IndexSet
}

func (r *Registry) findRetiringMembers(committee []record.EpochID) (members protocol.IndexSet) {
	for index, member := range committee {
		if r.Operators[member.Operator].Status == StatusRetiring {
			members.Add(protocol.Index(index + 1))
		}
	}
	return members
}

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
	for _, key := range exemptKeys {
		if index := FindMember(key.committee, operator.ID); index != 0 && key.exemptMembers.Contains(index) {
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

// loadExemptKeys returns the current generations with an exemption and a retiring member, by issue index. They may be
// beyond the view.
func (v *View) loadExemptKeys() (map[uint64]exemptKey, error) {
	var issueIndices []uint64
	err := scanTable(v, tableExemptions, func(row *indexRow) { issueIndices = append(issueIndices, uint64(*row)) })
	if err != nil {
		return nil, err
	}
	keys := make(map[uint64]exemptKey)
	for _, issueIndex := range issueIndices {
		if issueIndex >= v.Size { // The registry may lack its members.
			break
		}
		var closed ClosedSession
		if err := v.readRow(tableClosedSessions.newIndexKey(issueIndex), &closed); err != nil {
			return nil, err
		}
		if members := v.Registry.findRetiringMembers(closed.Members); closed.IsCurrent() && members != 0 {
			keys[issueIndex] = exemptKey{closed.Members, members}
		}
	}
	if len(keys) == 0 || !v.HasVersion5Rules() {
		return keys, nil
	}
	history, err := v.loadExemptionHistory(StatusRetiring)
	if err != nil {
		return nil, err
	}
	for issueIndex, key := range keys {
		key.exemptMembers = history.findCoveredMembers(key.committee, history.signedSizes[issueIndex])
		keys[issueIndex] = key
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
