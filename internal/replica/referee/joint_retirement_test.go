package referee_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// retireCommittee retires the members of one key in turn, calls interrupt after the first, and returns the key's final
// generation.
func retireCommittee(t *testing.T, interrupt func(*refereetest.Cluster)) uint32 {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 14, CommitteeSize: 7, Threshold: 5})
	createGenerations(c, 1, 1)
	members := c.GetKey(c.Leader, "0").Session.Members
	for index, member := range members {
		c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[member.Operator].Name}))
		c.Loop.Advance(time.Second) // The command waits for the confirmation of each retirement.
		if index == 0 {
			interrupt(c)
		}
	}
	c.WaitUntil("every member is retired", time.Minute, func() bool {
		return !slices.ContainsFunc(members, func(member record.EpochID) bool {
			return !c.Leader.GetView().Registry.Operators[member.Operator].IsRemoved()
		})
	})
	return c.GetKey(c.Leader, "0").Session.Generation
}

func TestConsecutiveRetirementsReshareAKeyOnce(t *testing.T) {
	if generation := retireCommittee(t, func(*refereetest.Cluster) {}); generation != 1 {
		t.Fatalf("the generation is %d, expected 1", generation)
	}
}

func TestRetirementsReshareAKeyOnceAcrossAChangeOfLeader(t *testing.T) {
	if generation := retireCommittee(t, func(c *refereetest.Cluster) {
		c.RestartReplica(c.Leader)
		c.WaitForLeader()
		c.Loop.Advance(1900 * time.Millisecond) // The command finds the new leader.
	}); generation != 1 {
		t.Fatalf("the generation is %d, expected 1", generation)
	}
}

func TestKnownIssueInterruptedRetirementsReshareAKeyTwice(t *testing.T) {
	generation := retireCommittee(t, func(c *refereetest.Cluster) { c.Loop.Advance(3 * time.Second) })
	knownissue.Bug{Name: "interrupted-retirement-reshares-twice"}.ExpectFailure(t, func() error {
		if generation > 1 {
			return fmt.Errorf("the generation is %d, expected 1", generation)
		}
		return nil
	})
}
