package ledger

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 5, an exemption covers the retirements that began in the ledger prefix that its signers saw.
// So its effect depends neither on its own ledger index nor on the order in which a recovery reinstates records.

// exemptionHistory is derived from the action records, because the tables of earlier versions lack these values.
type exemptionHistory struct {
	registry *Registry
	// retirementIndices holds, by operator name, the ledger index of each record.Retire that is not immediate.
	retirementIndices map[string]uint64
	// signedSizes holds, by issue index, the largest ledger size that an exemption of the generation names. That of a
	// record.ExemptKeys is its own ledger index.
	signedSizes map[uint64]uint64
}

func (v *View) loadExemptionHistory() (*exemptionHistory, error) {
	indices, err := v.ListActionIndices()
	if err != nil {
		return nil, err
	}
	history := &exemptionHistory{v.Registry, make(map[string]uint64), make(map[uint64]uint64)}
	for _, index := range indices {
		signed, err := getBody[*record.SignedAction](v, index, "action")
		if err != nil {
			return nil, err
		}
		switch action := signed.Action.(type) {
		case *record.Retire:
			if !action.Immediate {
				history.retirementIndices[action.Operator] = index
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

// extendsCoverage reports whether e, which must be valid, covers a member that the ledger's exemptions do not.
func (v *View) extendsCoverage(e *record.ExemptBranchKeys) (bool, error) {
	history, err := v.loadExemptionHistory()
	if err != nil {
		return false, err
	}
	for _, issueIndex := range e.IssueIndices {
		var closed ClosedSession
		if err := v.readRow(tableClosedSessions.newIndexKey(issueIndex), &closed); err != nil {
			return false, err
		}
		covered := history.findCoveredMembers(closed.Members, history.signedSizes[issueIndex])
		if history.findCoveredMembers(closed.Members, e.Size)&^covered != 0 {
			return true, nil
		}
	}
	return false, nil
}
