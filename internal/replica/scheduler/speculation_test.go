package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// newLargeFlowFixture has a flow "large" with many waiting sessions, and a limit that leaves room for speculations.
func newLargeFlowFixture() *fixture {
	f := newFixture()
	f.limit = MaxLimit * unitsPerSession
	for range 100 {
		f.ReserveCapacity(Work{Flow: "large", Cost: disputeCost}, 0)
	}
	return f
}

func (f *fixture) reportUtilization(percent, reportCount int) {
	for range reportCount {
		f.RecordUtilization(percent)
		f.loop.Advance(0)
	}
}

func TestSaturatedClusterSpeculatesOnlyForSmallFlows(t *testing.T) {
	f := newLargeFlowFixture()
	f.reportUtilization(100, 10)
	large := f.enqueueWork("large", disputeCost, PrioritySpeculation, 50)
	requireRunningCount(t, large, 0)
	requireRunningCount(t, f.enqueueWork("small", disputeCost, PrioritySpeculation, 8), reservedSpeculationCount)
	f.reportUtilization(10, 10)
	requireRunningCount(t, large, len(large))
}

func TestSpeculationStaysWithinTheLimitAndYieldsToRequests(t *testing.T) {
	f := newFixture()
	speculations := f.enqueueWork("tenant", disputeCost, PrioritySpeculation, 50)
	requireRunningCount(t, speculations, InitialLimit/disputeCost.Weight+1)
	requests := f.enqueueWork("tenant", sessionCost, PriorityLive, 50)
	for _, p := range speculations[len(speculations)-InitialLimit/disputeCost.Weight-1:] {
		p.Cancel()
	}
	f.loop.Advance(0)
	requireRunningCount(t, requests, InitialLimit)
	requireRunningCount(t, speculations, 0)
}

func TestSpeculationTakesFewerCoresWhileRequestsQueue(t *testing.T) {
	for queuedCount, expectedCount := range []int{initialSpeculationLimit - reservedSpeculationCount, 0} {
		f := newLargeFlowFixture()
		for range queuedCount {
			f.EnqueueWork(Work{Cost: sessionCost, CanStart: func() bool { return false }}, PriorityLive, nil)
		}
		f.reportUtilization(60, 1)
		requireRunningCount(t, f.enqueueWork("large", disputeCost, PrioritySpeculation, 50), expectedCount)
	}
}

func TestUnusedSpeculationLimitDoesNotGrow(t *testing.T) {
	f := newLargeFlowFixture()
	f.reportUtilization(0, 100)
	requireRunningCount(t, f.enqueueWork("large", disputeCost, PrioritySpeculation, 50),
		initialSpeculationLimit-reservedSpeculationCount)
}

func TestNewestSpeculationStartsFirst(t *testing.T) {
	f := newLargeFlowFixture()
	permits := f.enqueueWork("large", disputeCost, PrioritySpeculation, 50)
	runningCount := initialSpeculationLimit - reservedSpeculationCount
	requireRunningCount(t, permits[len(permits)-runningCount:], runningCount)
}

// The demand for speculation is unlimited, each one occupies half a core, and a report is two intervals old.
func TestSpeculationSettlesAtTheIdleCoresOfAnyMachine(t *testing.T) {
	for _, coreCount := range []int{8, 32, 200} {
		for _, basePercent := range []int{10, 40, 70} {
			f, random := newLargeFlowFixture(), rand.New(rand.NewPCG(1, 1))
			percents := []int{basePercent, basePercent}
			for range 100 {
				permits := f.enqueueWork("large", disputeCost, PrioritySpeculation, 400)
				percents = append(percents, min(basePercent+50*f.speculation.runningCount/coreCount+random.IntN(11)-5, 100))
				f.RecordUtilization(percents[len(percents)-3])
				for _, p := range permits {
					p.Cancel()
				}
				f.loop.Advance(200 * time.Millisecond)
			}
			settled := percents[len(percents)/2:]
			slices.Sort(settled)
			if low, high := settled[len(settled)/4], settled[len(settled)*3/4]; low < 65 || high > 95 {
				t.Errorf("%d cores, %d%% for other work: the quartiles of the utilization are %d%% and %d%%, expected about %d%%",
					coreCount, basePercent, low, high, busyPercent)
			}
		}
	}
}

func TestSpeculationDelayGrowsWithTheUtilizationUnlessWorkQueues(t *testing.T) {
	for percent, expected := range map[int]time.Duration{50: 0, 65: maxSpeculationDelay / 2, 90: maxSpeculationDelay} {
		f := newFixture()
		f.reportUtilization(percent, 20*utilizationReportCount)
		if delay := f.ComputeSpeculationDelay().Round(time.Millisecond); delay != expected {
			t.Errorf("the delay at %d%% is %v, expected %v", percent, delay, expected)
		}
		f.enqueueWork("tenant", sessionCost, PriorityLive, 100)
		if delay := f.ComputeSpeculationDelay(); delay != 0 {
			t.Errorf("the delay at %d%% with a backlog is %v, expected 0", percent, delay)
		}
	}
}
