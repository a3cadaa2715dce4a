package query

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// IsIdempotentAction reports whether IsRedundantAction applies to the kind of body. It does not to a record.MoveNode,
// which voids earlier proposals, or to a record.ChooseBranch, which an operator follows only once.
func IsIdempotentAction(body record.Body) bool {
	if signed, isAction := body.(*record.SignedAction); isAction {
		switch signed.Action.(type) {
		case *record.SetProtocolVersion, *record.ExemptKeys, *record.ExemptBranchKeys:
			return true
		}
	}
	return false
}

// IsRedundantAction reports whether command is a valid action whose permanent effect the ledger has from other actions.
// CheckCommand accepts it, because stored ledgers hold such records.
func (v *View) IsRedundantAction(command *state.Command) (isRedundant bool, err error) {
	signed, isAction := command.Body.(*record.SignedAction)
	if !isAction || !v.Rules.ForbidsDowngrades {
		return false, nil
	}
	switch action := signed.Action.(type) {
	case *record.SetProtocolVersion:
		isRedundant = action.Version == v.ProtocolVersion
	case *record.ExemptKeys:
		isRedundant, err = v.hasExemptions(action.IssueIndices)
	case *record.ExemptBranchKeys:
		isRedundant, err = v.hasExemptions(action.IssueIndices)
		if isRedundant && v.CheckCommand(command) == nil {
			ExtendsCoverage, err := v.ExtendsCoverage(action)
			return !ExtendsCoverage && err == nil, err
		}
	}
	return isRedundant && v.CheckCommand(command) == nil, err
}

func (v *View) hasExemptions(issueIndices []uint64) (bool, error) {
	for _, issueIndex := range issueIndices {
		isFound, err := v.Rows.FindRow(table.Exemptions.NewIndexKey(issueIndex), new(table.IndexRow))
		if !isFound || err != nil {
			return false, err
		}
	}
	return true, nil
}
