package state

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 5, an exemption covers the retirements that began in the ledger prefix that its signers saw.
// So its effect depends neither on its own ledger index nor on the order in which a recovery reinstates records.

// exemptionHistory is derived from the action records, because the tables of earlier versions lack these values.
type exemptionHistory struct {
	registry *Registry
	// retirementIndices holds, by operator name, the ledger index of each retirement that is not immediate.
	retirementIndices map[string]uint64
	// signedSizes holds, by issue index, the largest ledger size that an exemption of the generation names. That of a
	// record.ExemptKeys is its own ledger index.
	signedSizes map[uint64]uint64
}

// loadExemptionHistory is complete for the operators with a status up to maxStatus. It reads the actions in reverse
// order, and stops at the earliest of their retirements, which no earlier exemption covers.
func (v *View) loadExemptionHistory(maxStatus Status) (*exemptionHistory, error) {
	indices, err := v.ListActionIndices()
	if err != nil {
		return nil, err
	}
	isMissing := make(map[string]bool)
	for _, operator := range v.Registry.Operators {
		if operator.Status != StatusActive && operator.Status <= maxStatus {
			isMissing[operator.Name] = true
		}
	}
	history := &exemptionHistory{v.Registry, make(map[string]uint64), make(map[uint64]uint64)}
	for _, index := range slices.Backward(indices) {
		if len(isMissing) == 0 {
			break
		}
		entry, err := v.GetRecord(index)
		if err != nil {
			return nil, err
		}
		signed, isAction := entry.Body.(*record.SignedAction)
		if !isAction { // Before protocol version 6, the table also holds each record.RequestRedraw.
			continue
		}
		switch action := signed.Action.(type) {
		case *record.Retire:
			if !action.Immediate {
				history.retirementIndices[action.Operator] = index
				delete(isMissing, action.Operator)
			}
		case *record.RetireOperators:
			for _, name := range action.Operators { // The action has skipped those that had left before.
				if departure, err := v.GetDeparture(v.Registry.FindOperatorByName(name).ID); err != nil {
					return nil, err
				} else if departure.LedgerIndex == index && !action.Immediate {
					history.retirementIndices[name] = index
					delete(isMissing, name)
				}
			}
		case *record.ExemptKeys:
			history.addExemption(action, index)
		case *record.ExemptBranchKeys:
			history.addExemption(&action.ExemptKeys, action.Size)
		}
	}
	return history, nil
}

func (h *exemptionHistory) addExemption(e *record.ExemptKeys, signedSize uint64) {
	for _, issueIndex := range e.IssueIndices {
		h.signedSizes[issueIndex] = max(h.signedSizes[issueIndex], signedSize)
	}
}

// findCoveredMembers returns the members of committee whose retirements began below signedSize.
func (h *exemptionHistory) findCoveredMembers(
	committee []record.EpochID, signedSize uint64,
) (members protocol.IndexSet) {
	for index, member := range committee {
		if startIndex, isFound := h.retirementIndices[h.registry.Operators[member.Operator].Name]; isFound &&
			startIndex < signedSize {
			members.Add(protocol.Index(index + 1))
		}
	}
	return members
}

// findExemptGeneration returns the generation that an exemption names by issueIndex, or nil if it is listed for
// pruning. It reads the listing last, because the row can be pruned between the two reads.
func (v *View) findExemptGeneration(issueIndex uint64) (*ClosedSession, error) {
	closed := new(ClosedSession)
	readErr := v.Rows.ReadRow(table.ClosedSessions.NewIndexKey(issueIndex), closed)
	if isListed, err := v.IsListed(issueIndex); isListed || err != nil {
		return nil, err
	}
	return closed, readErr
}

// ExtendsCoverage reports whether e, which must be valid, covers a member that the ledger's exemptions do not.
func (v *View) ExtendsCoverage(e *record.ExemptBranchKeys) (bool, error) {
	history, err := v.loadExemptionHistory(StatusEjected)
	if err != nil {
		return false, err
	}
	for _, issueIndex := range e.IssueIndices {
		closed, err := v.findExemptGeneration(issueIndex)
		if err != nil {
			return false, err
		} else if closed == nil {
			continue
		}
		covered := history.findCoveredMembers(closed.Members, history.signedSizes[issueIndex])
		if history.findCoveredMembers(closed.Members, e.Size)&^covered != 0 {
			return true, nil
		}
	}
	return false, nil
}

// checkExemptionCoverage refuses a valid e that names a current generation and covers none of its members. Such an
// exemption would never have an effect.
func checkExemptionCoverage(view *View, e *record.ExemptBranchKeys) error {
	if !view.Rules.LimitsExemptions {
		return nil
	}
	history, err := view.loadExemptionHistory(StatusEjected)
	if err != nil {
		return err
	}
	for _, issueIndex := range e.IssueIndices {
		closed, err := view.findExemptGeneration(issueIndex)
		if err != nil {
			return err
		}
		if closed != nil && closed.IsCurrent() && history.findCoveredMembers(closed.Members, e.Size) == 0 {
			return newRejection(ErrInvalid, "no holder of the key at ledger index %d was retiring when the exemption was "+
				"proposed; run `keyforge admin retire` first, and then `keyforge admin exempt-keys` again", issueIndex)
		}
	}
	return nil
}
