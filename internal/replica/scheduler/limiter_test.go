package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

var (
	sessionCost = Cost{Weight: 1, Target: 140 * time.Millisecond}
	disputeCost = Cost{Weight: 3, Target: 280 * time.Millisecond}
)

// fixture is a limiter in virtual time, and the Load that it sees.
type fixture struct {
	*Limiter
	loop     eventloop.Virtual
	isBusy   bool
	distance time.Duration
}

func newFixture() *fixture {
	f := new(fixture)
	f.Limiter = NewLimiter(&f.loop, f, func(step func()) { f.loop.Schedule(0, step) })
	return f
}

func (f *fixture) IsBusy() bool               { return f.isBusy }
func (f *fixture) GetDistance() time.Duration { return f.distance }

// enqueueWork returns permitCount new permits, of which those that the limit allows are running.
func (f *fixture) enqueueWork(flow string, cost Cost, priority Priority, permitCount int) (permits []*Permit) {
	for range permitCount {
		permits = append(permits, f.EnqueueWork(Work{Flow: flow, Cost: cost}, priority, func() {}))
	}
	f.loop.Advance(0)
	return permits
}

func requireRunningCount(t *testing.T, permits []*Permit, expectedCount int) {
	t.Helper()
	running := slices.DeleteFunc(slices.Clone(permits), func(p *Permit) bool { return p.state != stateRunning })
	if len(running) != expectedCount {
		t.Fatalf("%d of %d permits are running, expected %d", len(running), len(permits), expectedCount)
	}
}

// workload models a cluster: each session needs cpuTime, shared fairly on coreCount cores, then waits for fixedDelay.
type workload struct {
	coreCount                     int
	cpuTime, fixedDelay, distance time.Duration
	cost                          Cost
	// isLoadHidden keeps the load signal idle, as for a bottleneck that is not a processor.
	isLoadHidden bool
}

func (w workload) computePeakRate() float64 { return float64(w.coreCount) / w.cpuTime.Seconds() }

type modelSession struct {
	permit             *Permit
	cpuLeft, delayLeft time.Duration
}

// model offers unlimited requests to a Limiter.
type model struct {
	*fixture
	sessions []*modelSession
	// hasSmallFlow adds one request of another flow per second.
	hasSmallFlow bool
}

// runWorkload returns the rate and the 99th percentile latency of the sessions that complete within duration.
func (m *model) runWorkload(w workload, duration time.Duration) (rate float64, p99 time.Duration) {
	const step, reportInterval = time.Millisecond, 200 * time.Millisecond
	var latencies []time.Duration
	var busyTime time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	m.distance = w.distance
	for end := m.loop.Now() + duration; m.loop.Now() < end; m.loop.Advance(step) {
		for m.HandleTick(); m.queue.length < 16; {
			// The spread of 20% keeps sessions from completing in lockstep.
			spread := w.cpuTime * time.Duration(random.IntN(41)-20) / 100
			s := &modelSession{cpuLeft: w.cpuTime + spread, delayLeft: w.fixedDelay}
			s.permit = m.EnqueueWork(Work{Cost: w.cost}, PriorityLive, func() { m.sessions = append(m.sessions, s) })
		}
		if m.hasSmallFlow && m.loop.Now()%time.Second == 0 {
			m.AcquirePermit(Work{Flow: "small", Cost: Cost{Target: w.cost.Target}}).Release()
		}
		runnableCount := 0
		for _, s := range m.sessions {
			if s.cpuLeft > 0 {
				runnableCount++
			}
		}
		busyTime += step * time.Duration(min(runnableCount, 1))
		if m.loop.Now()%reportInterval == 0 {
			percent := int(100 * busyTime / reportInterval)
			if w.isLoadHidden {
				percent = 0
			}
			m.RecordUtilization(percent)
			m.isBusy, busyTime = IsSaturated(percent, m.isBusy), 0
		}
		m.sessions = slices.DeleteFunc(m.sessions, func(s *modelSession) bool {
			if s.cpuLeft > 0 {
				s.cpuLeft -= step * time.Duration(w.coreCount) / time.Duration(runnableCount)
				return false
			}
			s.delayLeft -= step
			if s.delayLeft > 0 {
				return false
			}
			latencies = append(latencies, m.loop.Now()-s.permit.startTime)
			s.permit.Release()
			return true
		})
	}
	slices.Sort(latencies)
	return float64(len(latencies)) / duration.Seconds(), latencies[len(latencies)*99/100]
}

var (
	honestWorkload = workload{coreCount: 32, cpuTime: 30 * time.Millisecond, fixedDelay: 20 * time.Millisecond,
		cost: sessionCost}
	disputedWorkload = workload{coreCount: 32, cpuTime: 430 * time.Millisecond, fixedDelay: 350 * time.Millisecond,
		cost: disputeCost}
	distantWorkload = workload{coreCount: 32, cpuTime: 30 * time.Millisecond, fixedDelay: 600 * time.Millisecond,
		distance: 100 * time.Millisecond, cost: sessionCost}
	smallWorkload = workload{coreCount: 2, cpuTime: 150 * time.Millisecond, fixedDelay: 20 * time.Millisecond,
		cost: sessionCost}
)

func TestLimitConvergesToPeakRateWithBoundedLatency(t *testing.T) {
	for name, workloads := range map[string][]workload{
		"honest":                  {honestWorkload},
		"every session disputed":  {disputedWorkload},
		"long round trip":         {distantWorkload},
		"two cores":               {smallWorkload},
		"disputes start and stop": {honestWorkload, disputedWorkload, honestWorkload},
		"round trip grows":        {honestWorkload, distantWorkload},
		"cores are removed":       {honestWorkload, smallWorkload},
	} {
		for _, hasSmallFlow := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasSmallFlow=", hasSmallFlow), func(t *testing.T) {
				t.Parallel()
				m := &model{fixture: newFixture(), hasSmallFlow: hasSmallFlow}
				for phase, w := range workloads {
					m.runWorkload(w, time.Minute)
					rate, p99 := m.runWorkload(w, 30*time.Second)
					t.Logf("phase %d: %.0f%% of the peak rate, p99 %v, limit %d", phase, 100*rate/w.computePeakRate(), p99,
						m.GetLimit())
					if rate < 0.9*w.computePeakRate() || p99 > time.Second {
						t.Errorf("phase %d: rate %.0f/s, p99 %v; expected 90%% of %.0f/s within 1s", phase, rate, p99,
							w.computePeakRate())
					}
				}
			})
		}
	}
}

func TestBottleneckThatTheLoadSignalMissesHasABoundedQueue(t *testing.T) {
	m, w := &model{fixture: newFixture()}, honestWorkload
	w.isLoadHidden = true
	m.runWorkload(w, 10*time.Second)
	if rate, p99 := m.runWorkload(w, 10*time.Second); rate < 0.9*w.computePeakRate() || p99 > 1500*time.Millisecond {
		t.Errorf("rate %.0f/s, p99 %v; expected 90%% of %.0f/s within 1.5s", rate, p99, w.computePeakRate())
	}
}

func TestQueuesAreShortOnlyWhileASmallFlowGainsFromThat(t *testing.T) {
	m := &model{fixture: newFixture()}
	for _, m.hasSmallFlow = range []bool{false, true, false} {
		m.runWorkload(honestWorkload, smallFlowTimeout+3*time.Second)
		_, p99 := m.runWorkload(honestWorkload, time.Second)
		if (p99 < relaxedTargetFactor*sessionCost.Target) != m.hasSmallFlow {
			t.Errorf("with a small flow: %t, the p99 is %v", m.hasSmallFlow, p99)
		}
	}
}

func TestStalledWorkLowersTheLimitAndBlocksNothingForGood(t *testing.T) {
	f := newFixture()
	permits := f.enqueueWork("tenant", sessionCost, PriorityLive, 200)
	for range 5 {
		f.loop.Advance(expiryTimeout)
		f.HandleTick()
		f.loop.Advance(0)
	}
	requireRunningCount(t, permits, MinLimit)
	for _, p := range permits {
		p.Cancel()
	}
	if f.total != (usage{}) || len(f.flows) != 0 || f.queue.length != 0 {
		t.Fatalf("usage %+v, %d flows and %d queued permits remain, expected none", f.total, len(f.flows), f.queue.length)
	}
}

func TestUnusedLimitDoesNotChange(t *testing.T) {
	f := newFixture()
	for _, latency := range []time.Duration{time.Millisecond, 2 * time.Second} {
		for range 100 {
			p := f.AcquirePermit(Work{Cost: sessionCost})
			f.loop.Advance(latency)
			p.Release()
		}
		if f.GetLimit() != InitialLimit {
			t.Fatalf("the limit is %d after a latency of %v, expected %d", f.GetLimit(), latency, InitialLimit)
		}
	}
}

func TestLimitCountsWeightsAndDiscountsTheTimeInTransit(t *testing.T) {
	requireRunningCount(t, newFixture().enqueueWork("tenant", disputeCost, PriorityDue, 100), InitialLimit/3+1)
	f := newFixture()
	f.distance = 3 * localDuration / roundTripCount
	requireRunningCount(t, f.enqueueWork("tenant", sessionCost, PriorityLive, 1000), 4*InitialLimit)
}

func TestFlowBelowItsFairShareDoesNotWait(t *testing.T) {
	f := newFixture()
	requireRunningCount(t, f.enqueueWork("large", sessionCost, PriorityLive, 1000), InitialLimit)
	requireRunningCount(t, f.enqueueWork("large", disputeCost, PriorityDue, 10), 0)
	bulk := f.enqueueWork("small", sessionCost, PriorityBulk, 1)
	requireRunningCount(t, bulk, 0)
	requireRunningCount(t, f.enqueueWork("small", disputeCost, PriorityDue, 1), 1)
	requireRunningCount(t, f.enqueueWork("small", sessionCost, PriorityLive, 100), InitialLimit/2-disputeCost.Weight-1)
	requireRunningCount(t, bulk, 1) // It has taken one start in its turn.
	var others []*Permit
	for number := range 100 {
		others = append(others, f.enqueueWork(string(rune('A'+number)), sessionCost, PriorityLive, 1)...)
	}
	requireRunningCount(t, others, maxOverdraftFactor*InitialLimit-3*InitialLimit/2)
}

func TestReservationDelaysRequestsButNoDueWork(t *testing.T) {
	f := newFixture()
	for range InitialLimit {
		f.ReserveCapacity(Work{Flow: "tenant", Cost: disputeCost}, 0.5)
	}
	requireRunningCount(t, f.enqueueWork("tenant", sessionCost, PriorityLive, 1), 0)
	requireRunningCount(t, f.enqueueWork("tenant", disputeCost, PriorityDue, 1), 1)
}

func TestSaturationFollowsTheMedianWithHysteresis(t *testing.T) {
	actual := []bool{IsSaturated(FindMedianUtilization(nil), true),
		IsSaturated(FindMedianUtilization([]int{100, 0, 0, 100, 0}), true),
		IsSaturated(FindMedianUtilization([]int{0, 85, 80}), false), IsSaturated(75, false), IsSaturated(75, true)}
	if expected := []bool{false, false, true, false, true}; !slices.Equal(actual, expected) {
		t.Fatalf("the results are %v, expected %v", actual, expected)
	}
}
