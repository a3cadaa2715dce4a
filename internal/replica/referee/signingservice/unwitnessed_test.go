package signingservice_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func dropPieces(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }

func TestNothingIsSignedWithoutWitnesses(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.requireSignature(time.Second)
	f.Sent, f.Intercept = nil, dropPieces
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), 3*time.Second),
		refusal.TooFewOperators)
	f.Loop.Advance(4 * time.Second)
	size := f.Leader.GetView().Size
	f.RequireRefusal(f.WaitForCall(f.startSignature(f.newRequest(protocol.PurposeSign)), 0), refusal.TooFewOperators)
	f.RequireEqual("the ledger size", int(f.Leader.GetView().Size), int(size))
	f.RequireEqual("the assignment count", len(refereetest.ListSent[*message.SigningAssignment](f.Cluster)), 0)
	f.Intercept = nil
	f.Loop.Advance(2 * time.Second)
	f.requireSignature(time.Second)
}

func TestNoClockIsReadForAnUncertifiedEnrollment(t *testing.T) {
	f := &fixture{Cluster: refereetest.StartCluster(t, refereetest.Options{})}
	f.createVault()
	f.Intercept = dropPieces
	f.enrollCredential()
	f.Loop.Advance(5 * time.Second)
	f.RequireEqual("the report count", len(refereetest.ListSent[*message.ClockReport](f.Cluster)), 0)
	f.Intercept = nil
	f.WaitUntil("a replica reports its clock", 2*time.Second, func() bool {
		return len(refereetest.ListSent[*message.ClockReport](f.Cluster)) > 0
	})
}
