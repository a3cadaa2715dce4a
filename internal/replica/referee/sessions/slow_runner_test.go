package sessions_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// Every follower's runner ignores the members, and reports progress.
func TestTwoCensoringRunnersCostLessThanThreeSeconds(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", isBusy), func(t *testing.T) {
			c := startCluster(t)
			if isBusy {
				c.SaturateProcessors()
			}
			c.Intercept = func(m *refereetest.Message) {
				m.IsDropped = refereetest.HasType[*message.DealResponse](m) && m.To != c.Leader.GetIdentityKey()
			}
			requireLatency(c, 1, 0, 3*time.Second)
			c.RequireEqual("the number of stalls", c.GetMetric(c.Leader, "referee_runner_stalls_total"), 2)
		})
	}
}

// Two members are silent, and a third needs 800 ms for each answer.
func TestSlowMemberCausesFewHedges(t *testing.T) {
	c := startCluster(t)
	c.Intercept = delayAnswers(c, silent, silent, newUniformDelays(800*time.Millisecond))
	requireFewHedges(t, c)
}

// The sessions of all runners outlast maxRunnerAge.
func TestSlowLinksBetweenAllReplicasCauseFewHedges(t *testing.T) {
	c := startCluster(t)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.KeyVerificationRequest](m) {
			m.Delay = 9 * time.Second
		}
	}
	requireFewHedges(t, c)
}

func requireFewHedges(t *testing.T, c *refereetest.Cluster) {
	t.Helper()
	const keyCount, maxHedgedCount = 16, 5
	c.Sent = nil
	offerLoad(c, keyCount, 0)
	var ids []string
	for _, assignment := range refereetest.ListSent[*message.Assignment](c) {
		ids = append(ids, assignment.Signed.Descriptor.SessionID.String())
	}
	slices.Sort(ids)
	hedged := make(map[string]bool)
	for index := 1; index < len(ids); index++ {
		if ids[index] == ids[index-1] {
			hedged[ids[index]] = true
		}
	}
	if len(hedged) == 0 || len(hedged) > maxHedgedCount {
		t.Fatalf("%d of %d sessions had a second runner, expected 1 to %d", len(hedged), keyCount, maxHedgedCount)
	}
}
