package referee_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// startFullSizeCluster returns a cluster with default settings, and the 31 members of the key of vault "0".
func startFullSizeCluster(t *testing.T, operatorCount int) (*refereetest.Cluster, []protocol.Member) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: operatorCount, CommitteeSize: 31, Threshold: 21})
	createGenerations(c, 1, 1)
	return c, c.GetKey(c.Leader, "0").Descriptor.Members
}

func retireMember(c *refereetest.Cluster, member protocol.Member) {
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[member.Operator].Name}))
}

func TestGracefulRetirementsLeaveAThresholdOfHonestShares(t *testing.T) {
	for faultyCount, retiredCount := range map[int]int{10: 1, 6: 5} {
		t.Run(fmt.Sprintf("%d faulty, %d retired", faultyCount, retiredCount), func(t *testing.T) {
			c, members := startFullSizeCluster(t, 31+retiredCount)
			var stopped []protocol.Member
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = protocol.FindIndex(stopped, m.From) != 0 ||
					protocol.FindIndex(members[:faultyCount], m.From) != 0 && refereetest.HasType[*message.DealResponse](m)
			}
			for _, member := range members[31-retiredCount:] {
				retireMember(c, member)
				c.WaitUntil("the operator is retired", 20*time.Second, func() bool {
					return c.Leader.GetView().Registry.Operators[member.Operator].Status == state.StatusRetired
				})
				stopped = append(stopped, member)
			}
			generation := c.GetKey(c.Leader, "0").Session.Generation
			c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "0", generation), 20*time.Second))
		})
	}
}

func TestAbortedResharesAllHaveTheSameMembers(t *testing.T) {
	c, members := startFullSizeCluster(t, 40)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = protocol.FindIndex(members[:11], m.From) != 0 && refereetest.HasType[*message.DealResponse](m)
	}
	c.Sent = nil
	retireMember(c, members[10])
	protocoltest.Require(c.Operators[members[0].Operator].RotateEpoch())
	c.Loop.Advance(20 * time.Second)
	sessionIDs, operatorIDs := make(map[protocol.SessionID]bool), make(map[protocol.OperatorID]bool)
	for _, request := range refereetest.ListSent[*message.DealRequest](c) {
		sessionIDs[request.Signed.Descriptor.SessionID] = true
		for _, member := range request.Signed.Descriptor.Members {
			operatorIDs[member.Operator] = true
		}
	}
	if len(sessionIDs) < 2 || len(operatorIDs) != 31 {
		t.Fatalf("%d sessions name %d operators, expected at least 2 and exactly 31", len(sessionIDs), len(operatorIDs))
	}
	replaced := slices.DeleteFunc(members, func(member protocol.Member) bool { return operatorIDs[member.Operator] })
	c.RequireEqual("the count of replaced members", len(replaced), 1)
}

func TestNineHoldersWithOldKeyFilesAreReportedAndRepaired(t *testing.T) {
	c, members := startFullSizeCluster(t, 31)
	// The first key is at its limit of reshares. The second is not, so the holders can prove it again at once.
	for generation := range uint32(3) {
		c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "0", generation), 5*time.Second))
	}
	c.CreateKeys(c.Leader, 1)
	for _, member := range members[:9] {
		c.RestoreOperator(member.Operator)
	}
	c.WaitUntil("status reports the failures", 30*time.Second, func() bool { return hasLeaderProblem(c, "possession") })
	c.WaitUntil("the key is reshared", time.Minute, func() bool { return c.Leader.GetView().Counters.Reshares >= 5 })
	c.Loop.Advance(3 * time.Second)
	key := c.GetKey(c.Leader, "0")
	c.RequireSharing(c.ExportShares(key.Record.PublicKey), key.Record.PublicKey, key.Session.Generation, 31)
}
