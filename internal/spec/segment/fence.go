package segment

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// VerifyFence checks that signed is a record.Fence that a quorum of the current administrators has signed, and returns
// its term.
func VerifyFence(source protocol.AuthoritySource, signed *record.SignedAction) (term uint64, err error) {
	fence, isFence := signed.Action.(*record.Fence)
	if !isFence {
		return 0, fmt.Errorf("the action is a %T, expected a fence", signed.Action)
	}
	if fence.Term == 0 {
		return 0, errors.New("the term of the fence is 0, expected at least 1")
	}
	authority := source.GetAuthority()
	digest := signed.ComputeDigest(authority.Genesis.ClusterID)
	if err := authority.VerifyAdministratorQuorum(digest, signed.Approvals); err != nil {
		return 0, fmt.Errorf("fence of term %d: %w", fence.Term, err)
	}
	return fence.Term, nil
}
