package segment

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// GetFenceTerm returns the term of a record.Fence or of a last resort, which is its own fence.
func GetFenceTerm(signed *record.SignedAction) (term uint64, isFence bool) {
	switch action := signed.Action.(type) {
	case *record.Fence:
		return action.Term, true
	case *record.RecoverLedger:
		return action.RestartTerm, action.AcceptsLoss
	}
	return 0, false
}

// VerifyFence checks that signed is a fence that a quorum of the current administrators has signed, and returns its
// term.
func VerifyFence(source protocol.AuthoritySource, signed *record.SignedAction) (term uint64, err error) {
	term, isFence := GetFenceTerm(signed)
	if !isFence {
		return 0, fmt.Errorf("the action is a %T, expected a fence", signed.Action)
	}
	if term == 0 {
		return 0, errors.New("the term of the fence is 0, expected at least 1")
	}
	authority := source.GetAuthority()
	digest := signed.ComputeDigest(authority.Genesis.ClusterID)
	if err := authority.VerifyAdministratorQuorum(digest, signed.Approvals); err != nil {
		return 0, fmt.Errorf("fence of term %d: %w", term, err)
	}
	return term, nil
}
