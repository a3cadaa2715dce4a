package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestBackgroundWorkFillsOnlyTheCapacityThatClientsLeave(t *testing.T) {
	cost := Cost{Weight: 1, Target: 400 * time.Millisecond}
	for _, distance := range []time.Duration{0, 80 * time.Millisecond} {
		create := job{cost, 80 * time.Millisecond, 20*time.Millisecond + 6*distance}
		reshare := job{cost, 140 * time.Millisecond, 30*time.Millisecond + 8*distance}
		repair := source{job: reshare, flow: "repair", priority: PriorityRepair, isBackground: true}
		idle := workload{coreCount: 32, distance: distance}
		clients := idle.addSource(source{job: create, flow: "creates", rate: 2})
		runWorkload := func(w workload) result {
			m := newModel(1)
			m.runWorkload(w, 15*time.Second)
			return m.runWorkload(w, 20*time.Second)
		}
		if goodput := runWorkload(idle.addSource(repair)).goodput; goodput < 0.9 {
			t.Errorf("at distance %v, the goodput without clients is %.2f, expected at least 0.9", distance, goodput)
		}
		baseline := findP99(runWorkload(clients).latencies["creates"])
		for hasForeignLoad, minGoodput := range map[bool]float64{false: 0.72, true: 0.5} {
			clients.hasForeignLoad = hasForeignLoad
			shared := runWorkload(clients.addSource(repair))
			if p99 := findP99(shared.latencies["creates"]); shared.goodput < minGoodput || p99 > baseline*3/2 {
				t.Errorf("at distance %v and with foreign load %t, the goodput is %.2f and the creates' p99 %v; expected at "+
					"least %.2f, and at most 1.5 times %v", distance, hasForeignLoad, shared.goodput, p99, minGoodput, baseline)
			}
		}
	}
}

func TestBackgroundWorkPrecedesBulkRequests(t *testing.T) {
	j := job{Cost{Weight: 1, Target: 400 * time.Millisecond}, 100 * time.Millisecond, 30 * time.Millisecond}
	r := newModel(1).runWorkload(workload{coreCount: 16, sources: []source{{job: j, flow: "creates", rate: 2},
		{job: j, flow: "bulk", priority: PriorityBulk},
		{job: j, flow: "repair", priority: PriorityRepair, isBackground: true}}}, 10*time.Second)
	if repairCount, bulkCount := len(r.durations["repair"]), len(r.durations["bulk"]); repairCount < 2*bulkCount {
		t.Errorf("%d repairs and %d bulk requests complete, expected mostly repairs", repairCount, bulkCount)
	}
}

func TestPacingEndsAMinuteAfterTheLastClient(t *testing.T) {
	cost := Cost{Weight: 1, Target: 400 * time.Millisecond}
	repairs := workload{coreCount: 32}.addSource(source{job: job{cost, 140 * time.Millisecond, 30 * time.Millisecond},
		flow: "repair", priority: PriorityRepair, isBackground: true})
	m := newModel(1)
	m.runWorkload(repairs.addSource(source{job: job{cost, 80 * time.Millisecond, 20 * time.Millisecond}, flow: "creates",
		rate: 2}), 15*time.Second)
	m.runWorkload(repairs, 30*time.Second)
	paced := m.runWorkload(repairs, 20*time.Second).goodput
	m.runWorkload(repairs, 15*time.Second)
	if goodput := m.runWorkload(repairs, 20*time.Second).goodput; goodput < max(paced+0.02, 0.9) {
		t.Errorf("the goodput is %.2f and then %.2f, expected a rise by 0.02, to at least 0.9", paced, goodput)
	}
}

// The replicas report backgroundPercent at less than a third of their highest rate, while the pool has idle cores.
func TestBackgroundWorkFillsReplicasWithFixedCosts(t *testing.T) {
	runSeeds(t, "seed", func(t *testing.T, m *model) {
		j := job{sessionCost, 100 * time.Millisecond, 250 * time.Millisecond}
		w := workload{coreCount: 60, pauseRate: 1, fixedPercent: 70, hiddenPercent: 30, speedSpread: 0.3}.
			addSource(source{job: j, flow: "repair", priority: PriorityRepair, isBackground: true})
		unpaced := newModel(1)
		unpaced.runWorkload(w, 15*time.Second)
		peak := unpaced.runWorkload(w, 20*time.Second).goodput
		w = w.addSource(source{job: j, flow: "creates", rate: 2})
		m.runWorkload(w, 15*time.Second)
		r := m.runWorkload(w, 20*time.Second)
		if r.goodput < 0.8*peak {
			t.Errorf("the goodput is %.2f beside clients, expected at least 80%% of %.2f", r.goodput, peak)
		}
	})
}

// Each request of the model can use all of 8 cores, as a session's 31 members use all cores of one machine.
func TestKnownIssueRepairDelaysCreatesOnSharedCores(t *testing.T) {
	create := job{sessionCost, 80 * time.Millisecond, 20 * time.Millisecond}
	reshare := job{sessionCost, 140 * time.Millisecond, 30 * time.Millisecond}
	clients := workload{coreCount: 8}.addSource(source{job: create, flow: "creates", rate: 1})
	measureP99 := func(w workload) time.Duration {
		m := newModel(1)
		m.runWorkload(w, 15*time.Second)
		return findP99(m.runWorkload(w, time.Minute).latencies["creates"])
	}
	knownissue.Bug{Name: "repair delays creates"}.ExpectFailure(t, func() error {
		baseline := measureP99(clients)
		p99 := measureP99(clients.addSource(source{job: reshare, flow: "repair", priority: PriorityRepair,
			isBackground: true}))
		if p99 > baseline*3/2 {
			return fmt.Errorf("the creates' p99 is %v beside a repair, expected at most 1.5 times %v", p99, baseline)
		}
		return nil
	})
}
