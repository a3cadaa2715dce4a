package referee_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// retireBesideAbsentOperators issues 12 keys to operators 0 to 6, and then admits eight others. It retires
// operator 0 while the holders 1 and 2 and the candidates in absentCandidates are offline.
func retireBesideAbsentOperators(t *testing.T, absentCandidates ...protocol.OperatorID) *refereetest.Cluster {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 7, CommitteeSize: 7, Threshold: 5,
		Settings: machine.Settings{LostAfter: time.Hour}})
	createGenerations(c, 12, 1)
	for index := range 8 {
		c.AdmitOperator(fmt.Sprint("candidate-", index))
	}
	c.Loop.Advance(10 * time.Second)
	disconnectOperators(c, record.AvailabilityOffline, append(absentCandidates, 1, 2)...)
	c.RequireSuccess(c.SubmitAction(&record.Retire{Operator: c.Genesis.Operators[0].Name}))
	return c
}

func waitForMovedKeys(c *refereetest.Cluster) {
	c.Helper()
	c.WaitUntil("every key has moved", 2*time.Minute, func() bool {
		return c.Leader.GetView().Registry.Operators[0].CountKeys() == 0
	})
	c.RequireEqual("the aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)
}

func TestRepairAtTheThresholdSkipsOfflineReplacements(t *testing.T) {
	waitForMovedKeys(retireBesideAbsentOperators(t, 7, 8))
}

// A draw skips at most a fifth of the 14 active operators, so some keys get operator 9.
func TestRepairWithoutAnOnlineReplacementWaitsWithoutSessions(t *testing.T) {
	c := retireBesideAbsentOperators(t, 7, 8, 9)
	c.Loop.Advance(2 * time.Minute)
	c.RequireEqual("the aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)
	if problems := fmt.Sprint(c.Leader.GetStatus().Problems); !strings.Contains(problems, "retirements wait for") ||
		strings.Contains(problems, "exempt-keys") {
		t.Fatalf("the problems are %s, expected a waiting retirement without the advice to exempt keys", problems)
	}
	disconnectOperators(c, record.AvailabilityOffline, 1, 2)
	waitForMovedKeys(c)
}

// disconnectOperators drops all messages of ids, and of no other operator, and waits until they have availability.
func disconnectOperators(c *refereetest.Cluster, availability record.Availability, ids ...protocol.OperatorID) {
	operators := c.Leader.GetView().Registry.Operators
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = slices.ContainsFunc(ids, func(id protocol.OperatorID) bool {
			return m.From == operators[id].SigningKey || m.To == operators[id].SigningKey
		})
	}
	c.WaitUntil(fmt.Sprint("the operators have availability ", availability), time.Minute, func() bool {
		return !slices.ContainsFunc(ids, func(id protocol.OperatorID) bool { return getAvailability(c, id) != availability })
	})
}
