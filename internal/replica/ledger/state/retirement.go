package state

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// ExemptKey is a current generation, with the members whose retirements do not wait for it.
type ExemptKey struct {
	committee     []record.EpochID
	ExemptMembers protocol.IndexSet
}

// FindRetiringMembers returns the indices of the members of committee in StatusRetiring.
func (r *Registry) FindRetiringMembers(committee []record.EpochID) (members protocol.IndexSet) {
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
	if err != nil || !view.Rules.DrainsRetirements {
		return retire, err
	}
	exemptKeys, err := view.LoadExemptKeys()
	if err != nil {
		return nil, err
	}
	if err := view.checkSessionCounts(); err != nil {
		return nil, err
	}
	operator := view.Registry.Operators[r.Operator]
	if keyCount, sessionCount := operator.countReferences(exemptKeys); keyCount > 0 || sessionCount > 0 {
		return nil, newRejection(ErrEpochInUse, "%d keys and %d open sessions name operator %s", keyCount, sessionCount,
			operator.Name)
	}
	return retire, nil
}

// countReferences counts the keys without an exemption for the operator, and the open sessions, that name it.
func (o *Operator) countReferences(exemptKeys map[uint64]ExemptKey) (keyCount, sessionCount int64) {
	keyCount = o.CountKeys()
	for _, key := range exemptKeys {
		if index := FindMember(key.committee, o.ID); index != 0 && key.ExemptMembers.Contains(index) {
			keyCount--
		}
	}
	for _, epoch := range o.Epochs {
		sessionCount += epoch.GetSessionCount()
	}
	return keyCount, sessionCount
}

// ListDueRetirements returns a record for each retiring operator that no open session and only exempt keys name. It may
// reflect entries beyond the view.
func (v *View) ListDueRetirements() (retirements []*record.CompleteRetirement, err error) {
	exemptKeys, err := v.LoadExemptKeys()
	if err != nil {
		return nil, err
	}
	for _, operator := range v.Registry.Operators {
		if operator.Status != StatusRetiring {
			continue
		}
		if keyCount, sessionCount := operator.countReferences(exemptKeys); keyCount <= 0 && sessionCount == 0 {
			retirements = append(retirements, &record.CompleteRetirement{Operator: operator.ID, ScanSize: v.Size})
		}
	}
	return retirements, nil
}

// LoadExemptKeys returns the current generations with an exemption and a retiring member, by issue index. They may be
// beyond the view.
func (v *View) LoadExemptKeys() (map[uint64]ExemptKey, error) {
	var issueIndices []uint64
	err := table.ScanTable(v.Rows, table.Exemptions, func(row *table.IndexRow) {
		issueIndices = append(issueIndices, uint64(*row))
	})
	if err != nil {
		return nil, err
	}
	keys := make(map[uint64]ExemptKey)
	for _, issueIndex := range issueIndices {
		if issueIndex >= v.Size { // The registry may lack its members.
			break
		}
		closed, err := v.findExemptGeneration(issueIndex)
		if err != nil {
			return nil, err
		} else if closed == nil {
			continue
		}
		if members := v.Registry.FindRetiringMembers(closed.Members); closed.IsCurrent() && members != 0 {
			keys[issueIndex] = ExemptKey{closed.Members, members}
		}
	}
	if len(keys) == 0 || !v.Rules.LimitsExemptions {
		return keys, nil
	}
	history, err := v.loadExemptionHistory(StatusRetiring)
	if err != nil {
		return nil, err
	}
	for issueIndex, key := range keys {
		key.ExemptMembers = history.findCoveredMembers(key.committee, history.signedSizes[issueIndex])
		keys[issueIndex] = key
	}
	return keys, nil
}

func prepareExemptKeys(view *View, e *record.ExemptKeys) (mutation, error) {
	switch {
	case !view.Rules.DrainsRetirements:
		return nil, newRejection(ErrInvalid, "an exemption needs protocol version 3")
	case view.Rules.BindsExemptionsToRoot:
		return nil, newRejection(ErrInvalid, "from protocol version 4, an exemption must name the ledger's root; sign a "+
			"new one with the current `keyforge admin exempt-keys`")
	}
	return prepareExemption(view, e, view.Size)
}

func prepareExemptBranchKeys(view *View, e *record.ExemptBranchKeys) (mutation, error) {
	if !view.Rules.BindsExemptionsToRoot {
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
		if _, err := view.Rows.FindRow(table.ClosedSessions.NewIndexKey(issueIndex), &closed); err != nil {
			return nil, err
		}
		isListed, err := view.IsListed(issueIndex)
		if err != nil {
			return nil, err
		}
		if issueIndex >= size || !closed.State.IsIssued() && !isListed {
			return nil, newRejection(ErrUnknownTarget, "no key was issued at ledger index %d", issueIndex)
		}
	}
	return func(t *transaction) {
		for _, issueIndex := range e.IssueIndices {
			t.writeRow(table.Exemptions.NewIndexKey(issueIndex), (*table.IndexRow)(&issueIndex))
		}
	}, nil
}
