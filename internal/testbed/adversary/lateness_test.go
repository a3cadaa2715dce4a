package adversary

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

var lateSessionCount = flag.Int("late-session-count", 0, "the number of sessions per row of TestMeasureLateMembers")

// runnerWork counts the messages between runners and operators.
type runnerWork struct {
	acknowledgementCount, justificationCount, bodyCount, updateByteCount int
}

// measureLateSession runs a session in which each answer of operator i takes delays[i] longer.
func (c *colludingCluster) measureLateSession(delays []time.Duration) (cost sessionCost, work runnerWork) {
	c.Helper()
	delayByKey := make(map[signature.PublicKey]time.Duration)
	for index, delay := range delays {
		delayByKey[c.Genesis.Operators[index].SigningKey] = delay
	}
	c.Intercept = func(m *refereetest.Message) {
		if c.interceptMessage(m); m.IsDropped {
			return
		}
		switch content := m.Content.(type) {
		case *message.DisputeUpdate:
			work.bodyCount += len(content.Dealings)
			work.updateByteCount += len(message.Append(nil, content))
			return
		case *message.AcknowledgementSubmission:
			work.acknowledgementCount++
		case *message.JustificationSubmission:
			work.justificationCount++
		case *message.DealResponse, *message.DealingRejection:
		default:
			return
		}
		m.Delay += delayByKey[m.From]
	}
	cost = c.measureSession()
	c.Loop.Advance(time.Second)
	c.Sent = nil
	return cost, work
}

// startLateCluster returns a cluster whose dealers hold pads, and in which f operators have behavior, unless that is
// empty.
func startLateCluster(t *testing.T, faultLimit int, behavior cheat.Behavior, isBusy bool) *colludingCluster {
	c := startColludingCluster(t, faultLimit, floodParameters)
	if isBusy {
		c.SaturateProcessors()
	}
	if c.plan.Groups[0].Behavior = behavior; behavior == "" {
		c.plan.Groups = nil
		clear(c.colluders)
	}
	c.measureLateSession(nil)
	return c
}

// With -v and -late-session-count, it logs the mean work per session. In each one, every operator is late with the
// given probability, by 30 to 600 ms per answer.
func TestMeasureLateMembers(t *testing.T) {
	if *lateSessionCount == 0 {
		t.Skip("-late-session-count is 0")
	}
	for _, behavior := range []cheat.Behavior{cheat.AccusationFlood, cheat.SelectivelySilent, ""} {
		for _, isBusy := range []bool{true, false} {
			for _, probability := range []float64{0, 0.1, 0.3} {
				t.Run(fmt.Sprintf("%s,busy=%t,%v", behavior, isBusy, probability), func(t *testing.T) {
					logLateSessions(startLateCluster(t, 10, behavior, isBusy), probability)
				})
			}
		}
	}
}

func logLateSessions(c *colludingCluster, probability float64) {
	random, count := rand.New(rand.NewPCG(1, 1)), *lateSessionCount
	var total runnerWork
	var latencies []time.Duration
	excludedCount := 0
	for range count {
		delays := make([]time.Duration, len(c.Operators))
		for index := range delays {
			if delay := time.Duration(30+random.IntN(570)) * time.Millisecond; random.Float64() < probability {
				delays[index] = delay
			}
		}
		cost, work := c.measureLateSession(delays)
		total = runnerWork{total.acknowledgementCount + work.acknowledgementCount,
			total.justificationCount + work.justificationCount, total.bodyCount + work.bodyCount,
			total.updateByteCount + work.updateByteCount}
		latencies, excludedCount = append(latencies, cost.latency), excludedCount+cost.excludedCount
	}
	slices.Sort(latencies)
	c.Logf("%s: %d acknowledgements, %d justifications, %d bodies, %d KB of updates; %d excluded in all; "+
		"median %d ms, maximum %d ms", c.Name(), total.acknowledgementCount/count, total.justificationCount/count,
		total.bodyCount/count, total.updateByteCount/count/1000, excludedCount, latencies[count/2].Milliseconds(),
		latencies[count-1].Milliseconds())
}

// newLateDelays makes three honest operators late by different times.
func newLateDelays() []time.Duration {
	return []time.Duration{7: 120 * time.Millisecond, 8: 220 * time.Millisecond, 9: 320 * time.Millisecond}
}

func TestFloodExcludesNoLateHonestDealer(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		t.Run(fmt.Sprint("busy=", isBusy), func(t *testing.T) {
			c := startLateCluster(t, 3, cheat.AccusationFlood, isBusy)
			cost, _ := c.measureLateSession(newLateDelays())
			requireNoExclusion(c, cost)
		})
	}
}

// A runner cannot tell a member that waits for a processor from a silent one.
func TestKnownIssueLateHonestDealerIsLeftOut(t *testing.T) {
	c := startLateCluster(t, 3, "", false)
	knownissue.Bug{Name: "late-honest-dealer-is-left-out"}.ExpectFailure(t, func() error {
		if cost, _ := c.measureLateSession([]time.Duration{9: 320 * time.Millisecond}); cost.excludedCount > 0 {
			return fmt.Errorf("%d honest dealers are left out, expected 0", cost.excludedCount)
		}
		return nil
	})
}

// The first late dealings reach the members in one batch. Later sessions wait for them. Fewer than f members are
// late, because the runner takes exactly f missing dealings for silence.
func TestLateMembersCostABusyRunnerOneMoreRoundAtMost(t *testing.T) {
	c := startLateCluster(t, 4, cheat.AccusationFlood, true)
	_, expected := c.measureLateSession(nil)
	_, work := c.measureLateSession(newLateDelays())
	c.RequireEqual("the number of acknowledgements", work.acknowledgementCount, 2*expected.acknowledgementCount)
	c.RequireEqual("the number of bodies", work.bodyCount, 3*len(c.Operators))
	for range 4 {
		_, work = c.measureLateSession(newLateDelays())
	}
	if work != expected {
		t.Fatalf("the work is %+v, expected %+v as without late members", work, expected)
	}
}

// The slow member deals, and then gets the headers and the request to justify together.
func TestSlowMemberDelaysAFloodByTwoAnswers(t *testing.T) {
	const delay = 200 * time.Millisecond
	c := startLateCluster(t, 3, cheat.AccusationFlood, true)
	prompt, _ := c.measureLateSession(nil)
	for range 3 {
		cost, _ := c.measureLateSession([]time.Duration{9: delay})
		if limit := prompt.latency + 2*delay; cost.latency > limit || cost.excludedCount > 0 {
			t.Fatalf("the cost is %+v, expected at most %v and no exclusion", cost, limit)
		}
	}
}
