package ledger_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (f fixture) newRotatedRegistration(epoch uint32, rotationID protocol.Digest) *record.RegisterEpoch {
	registration := f.newRegistration(0, epoch)
	registration.Rotation = record.SignRotationClaim(f.Genesis.ClusterID, protocoltest.NewKey(f.Genesis.Operators[0].Name),
		rotationID, &registration.Keys)
	return registration
}

func TestPendingRotationAcceptsOnlyAnEpochThatNamesIt(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
	var rotationIDs [2]protocol.Digest
	for index := range rotationIDs {
		f.CommitBody(f.SignAction(new(record.RotatePool)))
		rotationIDs[index] = protocoltest.Require(f.GetView().GetRotationID())
	}
	f.requireRejection(t, f.newRegistration(0, 2), state.ErrStale)
	f.requireRejection(t, f.newRegistration(0, 9), state.ErrStale)
	earlier, current := f.newRotatedRegistration(2, rotationIDs[0]), f.newRotatedRegistration(3, rotationIDs[1])
	f.requireRejection(t, earlier, state.ErrStale)
	earlier.Rotation.RotationID = rotationIDs[1]
	f.requireRejection(t, earlier, state.ErrInvalid)
	earlier.Rotation = current.Rotation
	f.requireRejection(t, earlier, state.ErrInvalid)
	f.CommitBody(current)
	f.CommitBody(f.newRegistration(0, 4))
	f.CommitBody(f.newRotatedRegistration(5, protocol.Digest{1})) // A recovery can lose an uncertified rotation.
}

func TestEarlierVersionsRejectARotationClaim(t *testing.T) {
	f := newFixture(4, 4, 3)
	f.requireRejection(t, f.newRotatedRegistration(2, protocol.Digest{}), state.ErrInvalid)
}
