package admission

import (
	"slices"
	"testing"
	"time"
)

// workload models a cluster: each session needs cpuTime, shared fairly on coreCount cores, then waits for fixedDelay.
type workload struct {
	coreCount  int
	cpuTime    time.Duration
	fixedDelay time.Duration
	kind       Kind
}

func (w workload) computePeakRate() float64 { return float64(w.coreCount) / w.cpuTime.Seconds() }

type modelSession struct {
	permit             *Permit
	start              time.Duration
	cpuLeft, delayLeft time.Duration
}

// model offers unlimited requests to a Limiter, in virtual time.
type model struct {
	limiter  *Limiter
	now      time.Duration
	sessions []*modelSession
}

// runWorkload returns the rate and the 99th percentile latency of the sessions that complete within duration.
func (m *model) runWorkload(w workload, duration time.Duration) (rate float64, p99 time.Duration) {
	const step = time.Millisecond
	var latencies []time.Duration
	for end := m.now + duration; m.now < end; m.now += step {
		m.limiter.ExpireStalled(m.now)
		for m.limiter.HasCapacity() {
			// The spread of 20% keeps sessions from completing in lockstep.
			spread := w.cpuTime * time.Duration(len(latencies)*7%21+len(m.sessions)*5%21-20) / 100
			m.sessions = append(m.sessions, &modelSession{m.limiter.Acquire(m.now), m.now, w.cpuTime + spread, w.fixedDelay})
		}
		runnableCount := 0
		for _, session := range m.sessions {
			if session.cpuLeft > 0 {
				runnableCount++
			}
		}
		m.sessions = slices.DeleteFunc(m.sessions, func(session *modelSession) bool {
			if session.cpuLeft > 0 {
				session.cpuLeft -= step * time.Duration(w.coreCount) / time.Duration(runnableCount)
				return false
			}
			if session.delayLeft -= step; session.delayLeft > 0 {
				return false
			}
			m.limiter.Release(session.permit, w.kind, m.now)
			latencies = append(latencies, m.now-session.start)
			return true
		})
	}
	slices.Sort(latencies)
	return float64(len(latencies)) / duration.Seconds(), latencies[len(latencies)*99/100]
}

var (
	honestWorkload   = workload{coreCount: 32, cpuTime: 30 * time.Millisecond, fixedDelay: 20 * time.Millisecond}
	disputedWorkload = workload{coreCount: 32, cpuTime: 430 * time.Millisecond, fixedDelay: 350 * time.Millisecond,
		kind: KindDealing}
	distantWorkload = workload{coreCount: 32, cpuTime: 30 * time.Millisecond, fixedDelay: 600 * time.Millisecond}
	smallWorkload   = workload{coreCount: 2, cpuTime: 150 * time.Millisecond, fixedDelay: 20 * time.Millisecond}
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
		t.Run(name, func(t *testing.T) {
			m := &model{limiter: NewLimiter(0)}
			for phase, w := range workloads {
				m.runWorkload(w, time.Minute)
				rate, p99 := m.runWorkload(w, 30*time.Second)
				t.Logf("phase %d: %.0f%% of the peak rate, p99 %v, limit %d", phase, 100*rate/w.computePeakRate(), p99,
					m.limiter.GetLimit())
				if rate < 0.9*w.computePeakRate() || p99 > time.Second {
					t.Errorf("phase %d: rate %.0f/s, p99 %v; expected 90%% of %.0f/s within 1s", phase, rate, p99, w.computePeakRate())
				}
			}
		})
	}
}

func TestStalledSessionsReleaseBoundedCapacity(t *testing.T) {
	limiter := NewLimiter(0)
	var permits []*Permit
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		limiter.ExpireStalled(now)
		for limiter.HasCapacity() {
			permits = append(permits, limiter.Acquire(now))
		}
	}
	if len(permits) <= InitialLimit || len(permits) > maxStalledCount+4*InitialLimit {
		t.Fatalf("%d sessions started, expected more than %d and at most %d", len(permits), InitialLimit,
			maxStalledCount+4*InitialLimit)
	}
	for _, permit := range permits {
		limiter.Cancel(permit)
	}
	if count := limiter.CountActive(); count != 0 || limiter.stalledCount != 0 {
		t.Fatalf("%d active and %d stalled sessions remain, expected none", count, limiter.stalledCount)
	}
}

func TestUnusedLimitDoesNotGrow(t *testing.T) {
	limiter := NewLimiter(0)
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		limiter.Release(limiter.Acquire(now), KindComplete, now+30*time.Millisecond)
	}
	if limiter.GetLimit() != InitialLimit {
		t.Fatalf("limit is %d, expected %d", limiter.GetLimit(), InitialLimit)
	}
}
