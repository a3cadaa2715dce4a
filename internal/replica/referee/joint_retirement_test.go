package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestConsecutiveRetirementsReshareAKeyOnce(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 14, CommitteeSize: 7, Threshold: 5})
	createGenerations(c, 1, 1)
	members := c.GetKey(c.Leader, "0").Session.Members
	for _, member := range members {
		c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[member.Operator].Name}))
		c.Loop.Advance(time.Second) // The command waits for the confirmation of each retirement.
	}
	c.WaitUntil("every member is retired", time.Minute, func() bool {
		return !slices.ContainsFunc(members, func(member record.EpochID) bool {
			return !c.Leader.GetView().Registry.Operators[member.Operator].IsRemoved()
		})
	})
	c.RequireEqual("the generation", int(c.GetKey(c.Leader, "0").Session.Generation), 1)
}
