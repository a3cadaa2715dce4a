package validity

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// ExtendAuthority applies encoded record.SignedActions, each of which must be the next authority change and have the
// signatures of a quorum of the administrators before it. It skips the changes up to authority.Number.
// With an error, it returns the authority before the invalid change.
func ExtendAuthority(authority *protocol.Authority, signedChanges ...[]byte) (*protocol.Authority, error) {
	for _, encoded := range signedChanges {
		encoded = bytes.Clone(encoded) // The authority outlives the caller's buffer.
		var signed record.SignedAction
		if err := wire.Decode(encoded, &signed); err != nil {
			return authority, fmt.Errorf("authority change: %w", err)
		}
		change, isChange := signed.Action.(*record.ChangeAuthority)
		if !isChange {
			return authority, fmt.Errorf("the action is a %T, expected an authority change", signed.Action)
		}
		if change.Number <= authority.Number {
			continue
		}
		digest := signed.ComputeDigest(authority.Genesis.ClusterID)
		if err := authority.VerifyAdministratorQuorum(digest, signed.Approvals); err != nil {
			return authority, fmt.Errorf("authority change %d: %w", change.Number, err)
		}
		next, err := authority.ApplyChange(&change.AuthorityChange, encoded)
		if err != nil {
			return authority, err
		}
		authority = next
	}
	return authority, nil
}

// LearnAuthority advances tracker by the valid prefix of signedChanges, which may come from anyone.
func LearnAuthority(tracker *protocol.AuthorityTracker, signedChanges [][]byte) {
	next, _ := ExtendAuthority(tracker.GetAuthority(), signedChanges...)
	tracker.AdvanceTo(next)
}
