package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestRotationsBelowTheMarginKeepTheLimitPerKey(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 1, 1)
	loseOperators(c, 1, 2)
	for range 6 {
		protocoltest.Require(c.Operators[0].RotateEpoch())
		c.Loop.Advance(70 * time.Second)
	}
	c.RequireEqual("the generation", int(c.GetKey(c.Leader, "0").Session.Generation), 3)
}

// Operator 0 becomes lost by failing possession checks, and then rotates.
func TestLostHolderCausesFewResharesADay(t *testing.T) {
	c := startRepairCluster(t, 7)
	createGenerations(c, 3, 1)
	loseOperators(c, 1)
	disconnect := c.Intercept
	failProofs(c, func(_ *state.Session, member record.EpochID) bool { return member.Operator == 0 })
	fail := c.Intercept
	c.Intercept = func(m *refereetest.Message) { fail(m); disconnect(m) }
	rotate := func(count int) (generation int) {
		for range count {
			c.Loop.Advance(70 * time.Second)
			protocoltest.Require(c.Operators[0].RotateEpoch())
		}
		c.Loop.Advance(70 * time.Second)
		c.RequireEqual("the availability", int(getAvailability(c, 0)), int(record.AvailabilityLost))
		return int(c.GetKey(c.Leader, "0").Session.Generation)
	}
	generation := rotate(3)
	c.RequireEqual("the generation after further rotations", rotate(3), generation)
}

func TestStatusForgetsPossessionFailuresOnceTheHolderHasItsShares(t *testing.T) {
	c := startRepairCluster(t, 7)
	const keyCount = 40
	createGenerations(c, keyCount, 4)
	failProofs(c, func(_ *state.Session, member record.EpochID) bool { return member.Operator == 0 })
	c.Loop.Advance(time.Minute)
	if count := len(c.Leader.GetStatus().FailedHolders); count < keyCount/2 {
		t.Fatalf("%d keys have failures, expected at least %d", count, keyCount/2)
	}
	c.Intercept = nil
	c.WaitUntil("status reports no failure", 15*time.Second, func() bool { return !hasLeaderProblem(c, "possession") })
	c.RequireEqual("the reshare count", int(c.Leader.GetView().Counters.Reshares), 3*keyCount)
}

func TestLimitOnEpochRetirementsIsReportedAndEndsAtAPoolRotation(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for range 35 {
		protocoltest.Require(c.Operators[0].RotateEpoch())
		c.Loop.Advance(2 * time.Second)
	}
	c.RequireEqual("the live epoch count", len(c.Leader.GetView().Registry.Operators[0].Epochs), 4)
	description := fmt.Sprint("one of its epochs a day: ", c.Genesis.Operators[0].Name)
	if !hasLeaderProblem(c, description) {
		t.Errorf("the problems are %v, expected %q", c.Leader.GetStatus().Problems, description)
	}
	c.RequireSuccess(c.SubmitAction(new(record.RotatePool)))
	c.WaitUntil("one secret remains", 3*time.Minute, func() bool {
		c.TakeBackup()
		c.Loop.Advance(10 * time.Second)
		return len(c.KeyFiles[c.Genesis.Operators[0].Name].Epochs) == 1
	})
	if hasLeaderProblem(c, description) {
		t.Errorf("the problems are %v after the erasure", c.Leader.GetStatus().Problems)
	}
}
