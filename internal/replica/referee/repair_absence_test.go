package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// Operator 0 is gone for good, so its keys lack a dealer. Operator 1 is offline while those keys begin to move.
func TestKeysWithAnOfflineMemberAreRepairedLast(t *testing.T) {
	for _, doesReturn := range []bool{true, false} {
		t.Run(fmt.Sprint("returns=", doesReturn), func(t *testing.T) {
			c := startRepairCluster(t, 12)
			createGenerations(c, 16, 1)
			absent := c.Genesis.Operators[:2]
			c.Intercept = func(m *refereetest.Message) {
				for _, operator := range absent {
					m.IsDropped = m.IsDropped || m.From == operator.SigningKey || m.To == operator.SigningKey
				}
			}
			c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
				return getAvailability(c, 1) == record.AvailabilityOffline
			})
			before := c.Leader.GetView().Counters
			c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: absent[0].Name, Immediate: true}))
			c.WaitUntil("a key has moved", 15*time.Second, func() bool { return c.Leader.GetView().Counters.Reshares > 0 })
			if doesReturn {
				absent = absent[:1]
			}
			c.WaitUntil("every key has moved", 15*time.Second, func() bool {
				return c.Leader.GetView().Registry.Operators[0].CountKeys() == 0
			})
			var keptCount, disputedCount int
			var lastOtherIndex, firstKeptIndex uint64 = 0, c.Leader.GetView().Size
			for index := range 16 {
				session := c.GetKey(c.Leader, fmt.Sprint(index)).Session
				if session.Generation == 0 {
					continue
				}
				previous := protocoltest.Require(c.Leader.GetView().GetSession(session.Previous.OpenIndex))
				if state.FindMember(previous.Members, 1) != 0 {
					keptCount, firstKeptIndex = keptCount+1, min(firstKeptIndex, session.OpenIndex)
					disputedCount += countIf(session.State == state.SessionDisputed)
				} else {
					lastOtherIndex = max(lastOtherIndex, session.OpenIndex)
				}
			}
			if keptCount == 0 || lastOtherIndex == 0 || !doesReturn && firstKeptIndex < lastOtherIndex {
				t.Fatalf("%d reshares keep the member, the first at ledger index %d; expected some, after the others at %d",
					keptCount, firstKeptIndex, lastOtherIndex)
			}
			c.RequireEqual("the disputed reshares that keep the member", disputedCount, keptCount*countIf(!doesReturn))
			c.RequireEqual("the aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions-before.AbortedSessions), 0)
		})
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// Operator 0 retires while operator 1 is offline, and so signs no pads.
func TestKnownIssueRepairWithAnOfflineMemberNeedsEncryptions(t *testing.T) {
	c := startRepairCluster(t, 12)
	createGenerations(c, 16, 1)
	offline := c.Genesis.Operators[1].SigningKey
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == offline || m.To == offline }
	c.WaitUntil("the operator is offline", 5*time.Second, func() bool {
		return getAvailability(c, 1) == record.AvailabilityOffline
	})
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[0].Name}))
	c.WaitUntil("every key has moved", 15*time.Second, func() bool {
		return c.Leader.GetView().Registry.Operators[0].CountKeys() == 0
	})
	knownissue.Bug{Name: "repair with an offline member"}.ExpectFailure(t, func() error {
		if count := c.GetMetric(c.Leader, "referee_encrypted_justifications_total"); count > 0 {
			return fmt.Errorf("%d reshares have %d justifications by verifiable encryption, expected none",
				c.Leader.GetView().Counters.Reshares, count)
		}
		return nil
	})
}
