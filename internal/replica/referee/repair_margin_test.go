package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// loseOperators drops all messages of ids, and of no other operator, and waits until the ledger shows them lost.
func loseOperators(c *refereetest.Cluster, ids ...protocol.OperatorID) {
	disconnectOperators(c, record.AvailabilityLost, ids...)
}

func countLiveHolders(c *refereetest.Cluster, vaultID string) int {
	return c.Leader.GetView().Registry.CountLiveHolders(c.GetKey(c.Leader, vaultID).Session.Members)
}

func TestKeyThatIsIssuedBelowTheMarginIsRepaired(t *testing.T) {
	c := startRepairCluster(t, 9)
	createGenerations(c, 4, 1)
	var lost []protocol.OperatorID
	for id := range protocol.OperatorID(3) { // A draw skips only one of them.
		lost = append(lost, id)
		loseOperators(c, lost...)
		c.Loop.Advance(time.Minute)
	}
	c.RequireEqual("the keys that await a repair", c.GetMetric(c.Leader, "referee_keys_awaiting_repair")+
		c.GetMetric(c.Leader, "referee_keys_below_threshold"), 0)
	for index, repairCount := 0, 0; repairCount < 3; index++ {
		vaultID := fmt.Sprint("new-", index)
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), 30*time.Second))
		if countLiveHolders(c, vaultID) == 5 {
			c.WaitUntil("the key has the margin", 15*time.Second, func() bool { return countLiveHolders(c, vaultID) == 6 })
			repairCount++
		} else if index >= 20 {
			t.Fatalf("%d keys were issued below the margin, expected 3", repairCount)
		}
		c.Loop.Advance(5 * time.Second)
	}
	c.RequireEqual("the keys below the margin", c.GetMetric(c.Leader, "referee_keys_below_margin"), 0)
}

func TestKeyThatARepairLeavesBelowTheMarginIsReported(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 11, CommitteeSize: 10, Threshold: 7,
		Settings: machine.Settings{LostAfter: 20 * time.Second}})
	createGenerations(c, 1, 1)
	var lost []protocol.OperatorID
	for _, member := range c.GetKey(c.Leader, "0").Session.Members[:3] {
		lost = append(lost, member.Operator)
	}
	loseOperators(c, lost...)
	c.Loop.Advance(2 * time.Minute)
	c.RequireEqual("the live holders after the repair", countLiveHolders(c, "0"), 8)
	c.RequireEqual("the keys below the margin", c.GetMetric(c.Leader, "referee_keys_below_margin"), 1)
	c.WaitUntil("status reports the key", 0, func() bool {
		return hasLeaderProblem(c, "1 key has fewer than 9 live holders") &&
			hasLeaderProblem(c, "1 key waits for an eligible replacement")
	})
}
