package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

var (
	honestJob = job{sessionCost, 30 * time.Millisecond, 20 * time.Millisecond}
	// Silent members cost 275 ms in timers.
	silentJob   = job{sessionCost, 200 * time.Millisecond, 320 * time.Millisecond}
	disputedJob = job{sessionCost, 430 * time.Millisecond, 350 * time.Millisecond}
	// slowDiskJob waits for ten syncs of 200 ms.
	slowDiskJob = job{sessionCost, 200 * time.Millisecond, 2300 * time.Millisecond}
	ecdsaJob    = job{heavyCost, 800 * time.Millisecond, 50 * time.Millisecond}

	honestWorkload   = newWorkload(32, honestJob)
	silentWorkload   = newWorkload(32, silentJob)
	disputedWorkload = newWorkload(32, disputedJob)
	// fleetWorkload completes 1,100 sessions a second.
	fleetWorkload   = newWorkload(220, silentJob)
	smallWorkload   = newWorkload(2, job{sessionCost, 150 * time.Millisecond, 20 * time.Millisecond})
	distantWorkload = workload{coreCount: 32, distance: 100 * time.Millisecond,
		sources: []source{{job: job{sessionCost, 30 * time.Millisecond, 600 * time.Millisecond}, flow: "large"}}}
)

// runSeeds calls test with three models.
func runSeeds(t *testing.T, name string, test func(*testing.T, *model)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			test(t, newModel(seed))
		})
	}
}

func requireResult(t *testing.T, r result, minGoodput float64, samples []time.Duration, maxP99 time.Duration) {
	t.Helper()
	p99 := findP99(samples)
	t.Logf("goodput %.2f, p99 %v, at most %d running", r.goodput, p99, r.maxRunningCount)
	if r.goodput < minGoodput || p99 > maxP99 {
		t.Errorf("expected a goodput of at least %.2f, and a p99 of at most %v", minGoodput, maxP99)
	}
}

func TestLimitConvergesToPeakRateWithBoundedLatency(t *testing.T) {
	for name, workloads := range map[string][]workload{
		"honest":                 {honestWorkload},
		"silent members":         {silentWorkload},
		"fleet":                  {fleetWorkload},
		"every session disputed": {disputedWorkload},
		"long round trip":        {distantWorkload},
		"timers as long as the target": {honestWorkload, newWorkload(32, job{sessionCost, 200 * time.Millisecond,
			370 * time.Millisecond})},
		"two cores":               {smallWorkload},
		"disputes start and stop": {honestWorkload, disputedWorkload, honestWorkload},
		"round trip grows":        {honestWorkload, distantWorkload},
		"cores are removed":       {honestWorkload, smallWorkload},
	} {
		for _, hasSmallFlow := range []bool{false, true} {
			runSeeds(t, fmt.Sprint(name, ", hasSmallFlow=", hasSmallFlow), func(t *testing.T, m *model) {
				for _, w := range workloads {
					if hasSmallFlow {
						w = w.addSource(source{job: w.sources[0].job, flow: "small", rate: 1})
					}
					m.runWorkload(w, time.Minute)
					r := m.runWorkload(w, 30*time.Second)
					requireResult(t, r, 0.9, r.durations["large"], time.Second)
				}
			})
		}
	}
}

func TestBottleneckThatTheLoadSignalMissesHasABoundedQueue(t *testing.T) {
	for _, hiddenPercent := range []int{100, 40, 15} {
		runSeeds(t, fmt.Sprint(hiddenPercent), func(t *testing.T, m *model) {
			w := honestWorkload
			w.hiddenPercent = hiddenPercent
			for _, w.coreCount = range []int{32, 8} {
				r := m.runWorkload(w, 20*time.Second)
				requireResult(t, r, 0.9, r.durations["large"], 5*time.Second)
				r = m.runWorkload(w, 20*time.Second)
				requireResult(t, r, 0.9, r.durations["large"], 1500*time.Millisecond)
			}
		})
	}
}

func TestLimitFollowsASuddenRiseOfTheCost(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		m.runWorkload(newWorkload(32, job{sessionCost, 70 * time.Millisecond, 50 * time.Millisecond}), 10*time.Second)
		for _, maxP99 := range []time.Duration{2 * time.Second, time.Second} {
			r := m.runWorkload(silentWorkload, 5*time.Second)
			requireResult(t, r, 0.8, r.durations["large"], maxP99)
		}
	})
}

func TestStallLeavesNoLongQueue(t *testing.T) {
	for name, w := range map[string]workload{"honest": honestWorkload, "silent members": silentWorkload} {
		runSeeds(t, name, func(t *testing.T, m *model) {
			m.runWorkload(w, 10*time.Second)
			stalled := w
			stalled.isStalled = true
			m.runWorkload(stalled, 2*time.Second)
			m.runWorkload(w, time.Second)
			r := m.runWorkload(w, 5*time.Second)
			requireResult(t, r, 0.9, r.durations["large"], 1500*time.Millisecond)
		})
	}
}

func TestSlowDisksDoNotCollapseTheLimit(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		m.runWorkload(silentWorkload, 10*time.Second)
		for _, minGoodput := range []float64{0.5, 0.75} {
			r := m.runWorkload(newWorkload(32, slowDiskJob), 20*time.Second)
			requireResult(t, r, minGoodput, r.durations["large"], slowDiskJob.fixedDelay+time.Second)
		}
		m.runWorkload(silentWorkload, 10*time.Second)
		r := m.runWorkload(silentWorkload, 10*time.Second)
		requireResult(t, r, 0.9, r.durations["large"], time.Second)
	})
}

// The sessions that run at the onset are delayed only in part, so they would give a base that is too low.
func TestSlowDisksKeepMostOfTheRateFromTheirOnset(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := newWorkload(32, job{sessionCost, 75 * time.Millisecond, 150 * time.Millisecond}).addTenants()
		w.speedSpread = 0.2
		m.runWorkload(w, 12*time.Second)
		w.extraDelay, w.delayPerRequest = 1700*time.Millisecond, 800*time.Microsecond
		r := m.runWorkload(w, 30*time.Second)
		requireResult(t, r, 0.6, r.durations["large"], 2*w.extraDelay)
	})
}

// runVerySlowDisks makes a session of 250 ms take 3.5 s, as two syncs of 200 ms per commit do. It returns the workload
// without that delay.
func (m *model) runVerySlowDisks() (result, workload) {
	w := newWorkload(32, job{sessionCost, 75 * time.Millisecond, 150 * time.Millisecond}).addTenants()
	w.speedSpread = 0.2
	m.runWorkload(w, 12*time.Second)
	slow := w
	slow.extraDelay, slow.delayPerRequest = 3100*time.Millisecond, 800*time.Microsecond
	return m.runWorkload(slow, 30*time.Second), w
}

func TestVerySlowDisksKeepMostOfTheRateFromTheirOnset(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		r, _ := m.runVerySlowDisks()
		requireResult(t, r, 0.55, r.durations["large"], 6*time.Second)
	})
}

func TestEndOfSlowDisksLeavesNoLongQueue(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		_, w := m.runVerySlowDisks()
		m.runWorkload(w, 5*time.Second)
		r := m.runWorkload(w, 5*time.Second)
		requireResult(t, r, 0.7, r.durations["large"], time.Second)
	})
}

// As with slow disks, all sessions become late beside idle cores. Only the commits stay fast.
func TestSuddenSlowMachineIsNotTakenForSlowDisks(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := newWorkload(32, job{sessionCost, 75 * time.Millisecond, 150 * time.Millisecond}).addTenants()
		w.speedSpread = 0.2
		m.runWorkload(w, 12*time.Second)
		w.slowMachine = slowMachine{requestFraction: 1, maxRate: 100}
		if r := m.runWorkload(w, 30*time.Second); r.maxRunningCount > MaxLimit/2 {
			t.Errorf("%d sessions ran at once, expected at most %d", r.maxRunningCount, MaxLimit/2)
		}
	})
}

func TestSlowDisksBesideOtherProgramsDoNotCollapseTheLimit(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := newWorkload(32, slowDiskJob)
		w.hasForeignLoad = true
		m.runWorkload(w, 2*time.Minute)
		r := m.runWorkload(w, time.Minute)
		requireResult(t, r, 0.5, r.durations["large"], 5*slowDiskJob.fixedDelay/2)
	})
}

func TestFleetServesSeventyPercentOfItsCapacityFromAColdStart(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := workload{coreCount: 220, sources: []source{{job: silentJob, flow: "large", rate: 770}}}
		r := m.runWorkload(w, 5*time.Second)
		requireResult(t, r, 0.6, r.latencies["large"], 2*time.Second)
		r = m.runWorkload(w, 20*time.Second)
		requireResult(t, r, 0.68, r.latencies["large"], 400*time.Millisecond)
	})
}

func TestSmallTenantIsServedFromItsFirstRequestDuringAnOverload(t *testing.T) {
	for name, w := range map[string]workload{"honest": honestWorkload, "silent members": silentWorkload} {
		runSeeds(t, name, func(t *testing.T, m *model) {
			small := source{job: w.sources[0].job, flow: "small", rate: 4}
			m.runWorkload(workload{coreCount: 32, sources: []source{small}}, time.Minute)
			r := m.runWorkload(w.addSource(small), 20*time.Second)
			requireResult(t, r, 0.85, r.latencies["small"], 900*time.Millisecond) // That includes the rise of the limit.
		})
	}
}

func TestHeavyClassWithManyTenantsStarvesNoSessions(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := silentWorkload.addSource(source{job: silentJob, flow: "small", rate: 4})
		for number := range 50 {
			w = w.addSource(source{job: ecdsaJob, flow: fmt.Sprint("ecdsa-", number)})
		}
		m.runWorkload(w, 10*time.Second)
		r := m.runWorkload(w, 20*time.Second)
		requireResult(t, r, 0.9, r.latencies["small"], time.Second)
		share := float64(len(r.durations["large"])) * silentJob.cpuTime.Seconds() / 20 / float64(w.coreCount)
		t.Logf("share %.2f", share)
		if share < 0.2 || share > 0.8 {
			t.Errorf("sessions got %.2f of the processor time, expected 0.2 to 0.8", share)
		}
	})
}

func TestBackgroundClassFillsTheSpareCapacity(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		repair := job{Cost{Weight: 1, Target: 150 * time.Millisecond}, 200 * time.Millisecond, 60 * time.Millisecond}
		w := workload{coreCount: 32, sources: []source{{job: repair, flow: "repair", priority: PriorityRepair},
			{job: silentJob, flow: "small", rate: 4}}}
		m.runWorkload(w, 5*time.Second)
		r := m.runWorkload(w, 30*time.Second)
		requireResult(t, r, 0.9, r.latencies["small"], 500*time.Millisecond)
	})
}

// addTenants returns w with four tenants that saturate it.
func (w workload) addTenants() workload {
	for _, flow := range []string{"second", "third", "fourth"} {
		w = w.addSource(source{job: w.sources[0].job, flow: flow})
	}
	return w
}

// runSlowMachine returns the goodput relative to the slow machine's capacity. That is below half of the others'.
func (m *model) runSlowMachine(fixedDelay time.Duration, requestFraction float64) result {
	const coreCount, maxRate = 220, 500
	w := newWorkload(coreCount, job{sessionCost, 200 * time.Millisecond, fixedDelay}).addTenants()
	w.speedSpread, w.slowMachine = 0.3, slowMachine{requestFraction, maxRate}
	m.runWorkload(w, 10*time.Second)
	r := m.runWorkload(w, time.Minute)
	r.goodput /= maxRate * w.sources[0].cpuTime.Seconds() / coreCount
	return r
}

// With ten faulty members in a committee, a session waits for its slowest honest member.
func TestOneSlowMachineKeepsItsPeakRateWithABoundedQueue(t *testing.T) {
	for _, fixedDelay := range []time.Duration{150 * time.Millisecond, 320 * time.Millisecond} {
		for requestFraction, maxP99 := range map[float64]time.Duration{0.4: 1600 * time.Millisecond,
			1: 1100 * time.Millisecond} {
			runSeeds(t, fmt.Sprint(fixedDelay, ",", requestFraction), func(t *testing.T, m *model) {
				r := m.runSlowMachine(fixedDelay, requestFraction)
				requireResult(t, r, 0.9, r.durations["large"], maxP99)
			})
		}
	}
}

func TestKnownIssueSlowMachineLengthensTheTail(t *testing.T) {
	knownissue.Bug{Name: "slow-machine-lengthens-the-tail"}.ExpectFailure(t, func() error {
		if p99 := findP99(newModel(0).runSlowMachine(150*time.Millisecond, 0.1).durations["large"]); p99 > time.Second {
			return fmt.Errorf("the p99 is %v, expected at most 1s", p99)
		}
		return nil
	})
}

func TestColdBurstReachesTheFullRateWithinThreeSeconds(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := fleetWorkload.addTenants()
		w.speedSpread = 0.3
		m.runWorkload(w, 3*time.Second)
		r := m.runWorkload(w, 5*time.Second)
		requireResult(t, r, 0.85, r.durations["large"], time.Second)
	})
}

// Pauses take a fifth of the time, and make an unloaded session almost as long as its target.
func TestNoisyFleetWithFixedCostsReachesItsPeakRate(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		w := newWorkload(60, job{sessionCost, 100 * time.Millisecond, 250 * time.Millisecond}).addTenants()
		w.pauseRate, w.fixedPercent, w.hiddenPercent, w.speedSpread = 1, 60, 30, 0.3
		m.runWorkload(w, 10*time.Second)
		r := m.runWorkload(w, 30*time.Second)
		requireResult(t, r, 0.75, r.durations["large"], 1600*time.Millisecond)
	})
}

// runSlowMembers returns the latencies of 150 requests a second once slow members add 570 ms to each. For 3 s, dealers
// lack the signed pads of those members, and a session takes onsetCPUTime.
func (m *model) runSlowMembers(onsetCPUTime time.Duration) []time.Duration {
	w := workload{coreCount: 32, sources: []source{{flow: "large", rate: 150}}}
	runJob := func(cpuTime, fixedDelay, duration time.Duration) []time.Duration {
		w.sources[0].job = job{sessionCost, cpuTime, fixedDelay} // It also applies to the queued requests.
		return m.runWorkload(w, duration).latencies["large"]
	}
	runJob(90*time.Millisecond, 30*time.Millisecond, 10*time.Second)
	return append(runJob(onsetCPUTime, 600*time.Millisecond, 3*time.Second),
		runJob(150*time.Millisecond, 600*time.Millisecond, 42*time.Second)...)
}

func TestLimitHasRoomForASuddenDelayAtTheCurrentRate(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		if p99 := findP99(m.runSlowMembers(150 * time.Millisecond)); p99 > 2*time.Second {
			t.Errorf("the p99 is %v, expected at most 2s", p99)
		}
	})
}

// Sessions cost a quarter more than the cores supply, for 3 s.
func TestLimitOutlastsABriefRiseOfTheCost(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		if p99 := findP99(m.runSlowMembers(270 * time.Millisecond)); p99 > 2500*time.Millisecond {
			t.Errorf("the p99 is %v, expected at most 2.5s", p99)
		}
	})
}

func TestKnownIssueOnsetOfSlowMembersBuildsABacklog(t *testing.T) {
	knownissue.Bug{Name: "onset-of-slow-members"}.ExpectFailure(t, func() error {
		if p99 := findP99(newModel(0).runSlowMembers(400 * time.Millisecond)); p99 > 2500*time.Millisecond {
			return fmt.Errorf("the p99 is %v, expected at most 2.5s", p99)
		}
		return nil
	})
}

// The delays are those of a fleet whose keys took 620 ms at a limit of 230, and 950 ms at 500.
func TestNoisyFleetWithBusyReplicasNearsItsPeakRate(t *testing.T) {
	const duration = 30 * time.Second
	w := newWorkload(220, job{sessionCost, 20 * time.Millisecond, 280 * time.Millisecond})
	w.delayPerRequest, w.fixedPercent, w.pauseRate = 1200*time.Microsecond, 80, 0.3
	m := newModel(0)
	m.runWorkload(w, 20*time.Second)
	if rate := float64(len(m.runWorkload(w, duration).durations["large"])) / duration.Seconds(); rate < 500 {
		t.Errorf("the rate is %.0f a second at a limit of %d, expected at least 500", rate, m.GetLimit())
	}
}

// The delays are those of worst-cost on one machine, where a key took 450 ms at a limit of 28, and 650 ms at 80. The
// utilization was about 80% at both. A busy pool's least goal of 460 ms is near those timers.
func TestWorstCostDoesNotKeepTheLimitLow(t *testing.T) {
	const duration, minRate = 27 * time.Second, 110
	measureRate := func(poolPercent int) float64 {
		m := newModel(0)
		m.runWorkload(workload{coreCount: 32, sources: []source{{job: honestJob, flow: "large", rate: 20}}}, 3*time.Second)
		w := newWorkload(220, job{sessionCost, 20 * time.Millisecond, 340 * time.Millisecond})
		w.delayPerRequest = 3850 * time.Microsecond
		w.fixedPercent, w.fixedPoolPercent, w.hiddenPercent = BusyPercent, poolPercent, 100
		m.runWorkload(w, 3*time.Second)
		return float64(len(m.runWorkload(w, duration).durations["large"])) / duration.Seconds()
	}
	for _, poolPercent := range []int{0, BusyPercent} {
		if rate := measureRate(poolPercent); rate < minRate {
			t.Errorf("the rate beside a pool at %d%% is %.0f a second, expected at least %d", poolPercent, rate, minRate)
		}
	}
}

// At fixed limits of 32, 64, 96 and 128, this model issues 58, 94, 103 and 101 keys a second, and worst-cost on real
// processes 57, 98, 107 and 108.
func TestKnownIssueWorstCostDelaysASmallTenant(t *testing.T) {
	w := newWorkload(32, job{sessionCost, 290 * time.Millisecond, 430 * time.Millisecond})
	w.hiddenPercent, w.speedSpread = 16, 0.2
	w = w.addSource(source{job: w.sources[0].job, flow: "small", rate: 4})
	knownissue.Bug{Name: "worst-cost-delays-a-small-tenant"}.ExpectFailure(t, func() error {
		if p99 := findP99(newModel(0).runWorkload(w, 30*time.Second).latencies["small"]); p99 > time.Second {
			return fmt.Errorf("the small tenant's p99 is %v, expected at most 1s", p99)
		}
		return nil
	})
}
