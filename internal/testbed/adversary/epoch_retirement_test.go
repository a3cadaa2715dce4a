package adversary

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// No session names epoch 1. A key names epoch 2 until its reshare, and epoch 3 stays current.
func TestEpochIsRetirableOnlyAfterItsSuccessorAndItsLastReference(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	protocoltest.Require(c.Operators[0].RotateEpoch())
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 10*time.Second))
	protocoltest.Require(c.Operators[0].RotateEpoch())
	c.Loop.Advance(5 * time.Second)
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), time.Minute))
	c.Loop.Advance(time.Minute)

	view := c.Leader.GetView()
	// An epoch is retirable at the indices after its entry in startIndices, up to its entry in retirementIndices.
	startIndices := map[uint32]uint64{2: c.GetKey(c.Leader, "vault").Session.CloseIndex}
	retirementIndices := make(map[uint32]uint64)
	for index := uint64(1); index < view.Size; index++ {
		switch body := protocoltest.Require(view.GetRecord(index)).Body.(type) {
		case *record.RegisterEpoch:
			if body.Operator == 0 && body.Keys.Epoch == 2 {
				startIndices[1] = index
			}
		case *record.RetireEpoch:
			if body.Operator == 0 {
				retirementIndices[body.Epoch] = index
			}
		}
	}
	c.RequireEqual("the retired epoch count", len(retirementIndices), 2)
	for epoch := uint32(1); epoch <= 4; epoch++ {
		for index := uint64(1); index <= view.Size; index++ {
			expected := startIndices[epoch] < index && index <= retirementIndices[epoch]
			if actual := protocoltest.Require(isEpochRetirable(view, record.EpochID{Epoch: epoch}, index)); actual != expected {
				t.Errorf("isEpochRetirable is %t for epoch %d at index %d, expected %t", actual, epoch, index, expected)
			}
		}
	}
}
