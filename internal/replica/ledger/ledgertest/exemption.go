package ledgertest

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// NewExemption returns the action that exempts the generations at issueIndices of view, for its protocol version.
func NewExemption(view *ledger.View, issueIndices ...uint64) record.Action {
	exemption := record.ExemptKeys{IssueIndices: issueIndices}
	if !view.Rules.BindsExemptionsToRoot {
		return &exemption
	}
	return &record.ExemptBranchKeys{ExemptKeys: exemption, Size: view.Size, Root: view.ComputeCheckpoint().Root}
}
