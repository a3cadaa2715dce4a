package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

var (
	sessionCost = Cost{Weight: 1, Target: 400 * time.Millisecond}
	heavyCost   = Cost{Weight: 4, Target: time.Second}
)

// fixture is a limiter in virtual time, and the Load that it sees.
type fixture struct {
	*Limiter
	loop   eventloop.Virtual
	isBusy bool
	// isRefusable applies to the work of enqueueWork.
	isRefusable bool
	distance    time.Duration
}

func newFixture() *fixture {
	f := new(fixture)
	f.Limiter = NewLimiter(&f.loop, f, 0, func(step func()) { f.loop.Schedule(0, step) })
	return f
}

func (f *fixture) IsBusy() bool               { return f.isBusy }
func (f *fixture) GetDistance() time.Duration { return f.distance }

// enqueueWork returns permitCount new permits, of which those that the limit allows are running.
func (f *fixture) enqueueWork(flow string, cost Cost, priority Priority, permitCount int) (permits []*Permit) {
	for range permitCount {
		work := Work{Flow: flow, Cost: cost, IsRefusable: f.isRefusable}
		permits = append(permits, f.EnqueueWork(work, priority, func() {}))
	}
	f.loop.Advance(0)
	return permits
}

func requireRunningCount(t *testing.T, permits []*Permit, expectedCount int) {
	t.Helper()
	running := slices.DeleteFunc(slices.Clone(permits), func(p *Permit) bool { return p.state < stateRunning })
	if len(running) != expectedCount {
		t.Fatalf("%d of %d permits are running, expected %d", len(running), len(permits), expectedCount)
	}
}

func TestUnusedLimitDoesNotChange(t *testing.T) {
	f := newFixture()
	for _, latency := range []time.Duration{time.Millisecond, 2 * time.Second} {
		for range 100 {
			p := f.enqueueWork("tenant", sessionCost, PriorityLive, 1)[0]
			f.loop.Advance(latency)
			p.Release()
		}
		if f.GetLimit() != InitialLimit {
			t.Fatalf("the limit is %d after a latency of %v, expected %d", f.GetLimit(), latency, InitialLimit)
		}
	}
}

func TestLateWorkRaisesNoLimitThatNothingWaitsFor(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		c := &controller{limit: InitialLimit, capacityFactor: 1}
		for range InitialLimit {
			c.addSample(sample{weight: 1, startLoad: 24, lateness: 2, isLimitInUse: true, hasBacklog: hasBacklog})
		}
		if hasRisen := c.limit > InitialLimit; hasRisen != hasBacklog {
			t.Errorf("with hasBacklog=%t, the limit goes from %d to %.0f", hasBacklog, InitialLimit, c.limit)
		}
	}
}

func TestLimitCountsWeightsAndDiscountsTheTimeInTransit(t *testing.T) {
	requireRunningCount(t, newFixture().enqueueWork("tenant", heavyCost, PriorityLive, 100), InitialLimit/4)
	f := newFixture()
	f.distance = 3 * localDuration / roundTripCount
	requireRunningCount(t, f.enqueueWork("tenant", sessionCost, PriorityLive, 1000), 4*InitialLimit)
}

func TestFlowBelowItsFairShareDoesNotWait(t *testing.T) {
	f := newFixture()
	requireRunningCount(t, f.enqueueWork("large", sessionCost, PriorityLive, 1000), InitialLimit)
	requireRunningCount(t, f.enqueueWork("large", sessionCost, PriorityDue, 10), 0)
	bulk := f.enqueueWork("small", sessionCost, PriorityBulk, 1)
	requireRunningCount(t, bulk, 0)
	requireRunningCount(t, f.enqueueWork("small", sessionCost, PriorityDue, 1), 1)
	requireRunningCount(t, f.enqueueWork("small", sessionCost, PriorityLive, 100), InitialLimit/2-2)
	requireRunningCount(t, bulk, 1) // It has taken one start in its turn.
	requireRunningCount(t, f.enqueueFlows(sessionCost, 100), maxOverdraftFactor*InitialLimit-3*InitialLimit/2)
}

// enqueueFlows returns one live permit for each of flowCount new flows.
func (f *fixture) enqueueFlows(cost Cost, flowCount int) (permits []*Permit) {
	for number := range flowCount {
		permits = append(permits, f.enqueueWork(fmt.Sprint("tenant-", number), cost, PriorityLive, 1)...)
	}
	return permits
}

func (f *fixture) advanceTicks(duration time.Duration) {
	const tickInterval = 50 * time.Millisecond
	for range duration / tickInterval {
		f.loop.Advance(tickInterval)
		f.HandleTick()
		f.loop.Advance(0)
	}
}

func TestManyFlowsOfOneClassLeaveAnotherItsShare(t *testing.T) {
	f := newFixture()
	requireRunningCount(t, f.enqueueFlows(heavyCost, 1000), maxOverdraftFactor*InitialLimit/heavyCost.Weight)
	requireRunningCount(t, f.enqueueWork("keys", sessionCost, PriorityLive, 100), InitialLimit/2)
}

func TestOverdueWorkOfACongestedClusterKeepsItsCapacityAndLowersTheLimit(t *testing.T) {
	f := newFixture()
	f.RecordUtilization(100)
	permits := f.enqueueFlows(sessionCost, 200)
	f.advanceTicks(time.Minute)
	requireRunningCount(t, permits, maxOverdraftFactor*InitialLimit)
	if f.GetLimit() >= InitialLimit {
		t.Errorf("the limit is %d, expected less than %d", f.GetLimit(), InitialLimit)
	}
	for _, p := range permits {
		p.Cancel()
	}
	if f.total != (usage{}) || len(f.classes) != 0 || f.queue.length != 0 || f.running.Len() != 0 {
		t.Errorf("usage %+v, %d classes and %d queued permits remain, expected none", f.total, len(f.classes), f.queue.length)
	}
}

func TestOverdueWorkOfAnIdleClusterBlocksOnlyItsOwnFlow(t *testing.T) {
	for name, isRefusable := range map[string]bool{"sessions": false, "refusable work": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.isRefusable = isRefusable
			stalled, others := f.enqueueWork("stalled", sessionCost, PriorityLive, 200), f.enqueueFlows(sessionCost, 150)
			f.advanceTicks(time.Minute)
			requireRunningCount(t, stalled, InitialLimit)
			requireRunningCount(t, others, len(others))
			requireRunningCount(t, f.enqueueWork("healthy", sessionCost, PriorityLive, 100), InitialLimit)
		})
	}
}

func TestLateSessionsKeepTheirCapacityForLongerThanRefusableWork(t *testing.T) {
	for isRefusable, expectedCount := range map[bool]int{false: 0, true: InitialLimit} {
		f := newFixture()
		f.isRefusable = isRefusable
		f.enqueueWork("late", sessionCost, PriorityLive, InitialLimit)
		others := f.enqueueWork("other", sessionCost, PriorityBulk, 100)
		f.advanceTicks(3 * time.Second)
		requireRunningCount(t, others, expectedCount)
		f.advanceTicks(time.Second)
		requireRunningCount(t, others, InitialLimit)
	}
}

func TestNewLimiterContinuesAtTheGivenLimitWithinItsBounds(t *testing.T) {
	for limit, expected := range map[int]int{MinLimit: InitialLimit, 500: 500, 10 * MaxLimit: MaxLimit} {
		if actual := NewLimiter(nil, nil, limit, nil).GetLimit(); actual != expected {
			t.Errorf("the limit for %d is %d, expected %d", limit, actual, expected)
		}
	}
}

func TestSaturationFollowsTheMedianWithHysteresis(t *testing.T) {
	actual := []bool{IsSaturated(FindMedianUtilization(nil), true),
		IsSaturated(FindMedianUtilization([]int{100, 0, 0, 100, 0}), true),
		IsSaturated(FindMedianUtilization([]int{0, 85, 80}), false), IsSaturated(75, false), IsSaturated(75, true)}
	if expected := []bool{false, false, true, false, true}; !slices.Equal(actual, expected) {
		t.Fatalf("the results are %v, expected %v", actual, expected)
	}
}
