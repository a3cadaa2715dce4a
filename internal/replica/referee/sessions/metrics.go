package sessions

import "github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"

var (
	abortedSessionsMetric  = machine.NewMetric("referee_sessions_aborted_total", "Sessions that ended without a key.")
	peakOpenSessionsMetric = machine.NewMetric("referee_open_sessions_peak", "Most sessions that were open at once.")
	refusedRequestsMetric  = machine.NewMetric("referee_refused_requests_total",
		"Requests that were told to retry or were refused.")
	runnerStallsMetric = machine.NewMetric("referee_runner_stalls_total",
		"Disputes that another replica also ran, because a follower had stalled.")
	coordinatorStallsMetric = machine.NewMetric("referee_coordinator_stalls_total",
		"Sessions that were taken from a coordinator.")
)

// isDisputed reports whether the session's dispute runs, or is due and waits for a permit.
func (s *session) isDisputed() bool {
	return s.phase == phaseDisputed || s.phase == phaseDisputeQueued
}

func (m *manager) countDisputes() (count int) {
	for _, s := range m.sessions {
		if s.isDisputed() {
			count++
		}
	}
	return count
}

func (m *manager) addMetrics(query *machine.MetricsQuery) {
	if refused := m.checkAdmission(); refused != nil || m.pool.IsSettled {
		query.AddFlag("referee_can_issue", "1 if the pool and the disks allow new sessions.", refused == nil)
	}
	query.AddSample("referee_open_sessions", "Open sessions.", uint64(len(m.sessions)))
	query.AddSample("referee_session_limit", "Adaptive limit on sessions, disputes and signatures, in sessions.",
		uint64(m.limiter.GetLimit()))
	query.AddSample("referee_queued_requests", "Requests that wait for admission.", uint64(m.queuedCount))
	query.AddSample("referee_open_disputes", "Disputes that are running or queued.", uint64(m.countDisputes()))
}
