package sessions

import "github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"

var (
	abortedSessionsMetric  = machine.NewMetric("referee_sessions_aborted_total", "Sessions that ended without a key.")
	peakOpenSessionsMetric = machine.NewMetric("referee_open_sessions_peak", "Most sessions that were open at once.")
	refusedRequestsMetric  = machine.NewMetric("referee_refused_requests_total",
		"Requests that were told to retry or were refused.")
	runnerStallsMetric = machine.NewMetric("referee_runner_stalls_total",
		"Sessions that another replica also ran, because their runner had stalled.")
)

func (m *manager) countDisputes() (count int) {
	for _, s := range m.sessions {
		if s.progress.IsDisputed {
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
	query.AddSample("referee_session_limit", "Adaptive limit on sessions and signatures, in sessions.",
		uint64(m.limiter.GetLimit()))
	query.AddSample("referee_queued_requests", "Requests that wait for admission.", uint64(m.queuedCount))
	query.AddSample("referee_open_disputes", "Open sessions that are disputed.", uint64(m.countDisputes()))
}
