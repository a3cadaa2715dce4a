package validity

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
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

// LearnAuthority advances tracker by the valid prefix of signedChanges, which may come from anyone. It records a
// conflict if one of them is a valid alternative to a change that tracker holds.
func LearnAuthority(tracker *protocol.AuthorityTracker, signedChanges [][]byte) {
	known := tracker.GetAuthority()
	next, _ := ExtendAuthority(known, signedChanges...)
	tracker.AdvanceTo(next)
	if tracker.GetConflictNumber() == 0 {
		if alternative := FindAlternativeAuthority(known, signedChanges); alternative != nil {
			tracker.RecordConflict(alternative.Number)
		}
	}
}

// FindAlternativeAuthority returns the result of the first of signedChanges that differs from the change of known with
// its number, or nil unless that is validly signed. It verifies at most one change.
func FindAlternativeAuthority(known *protocol.Authority, signedChanges [][]byte) *protocol.Authority {
	for _, encoded := range signedChanges {
		var signed record.SignedAction
		if wire.Decode(encoded, &signed) != nil {
			return nil
		}
		change, isChange := signed.Action.(*record.ChangeAuthority)
		if !isChange || change.Number == 0 || change.Number > known.Number {
			return nil
		}
		own := known.FindByNumber(change.Number)
		if bytes.Equal(wire.Encode(own.Change), wire.Encode(&change.AuthorityChange)) {
			continue
		}
		alternative, err := ExtendAuthority(own.Previous, encoded)
		if err != nil {
			return nil
		}
		return alternative
	}
	return nil
}
