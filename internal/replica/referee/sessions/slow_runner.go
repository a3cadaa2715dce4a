package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
)

const (
	// A runner that reports progress is slow after minSlowRunnerAge plus slowRunnerDistanceCount distances, or after
	// slowRunnerFactor times the lower quartile of the latest runDurationCount sessions if that is longer.
	minSlowRunnerAge        = 1200 * time.Millisecond
	slowRunnerDistanceCount = 16
	slowRunnerFactor        = 4
	runDurationCount        = 32
	// Up to minHedgeCount sessions, plus one in hedgeDivisor of the open ones, get another runner for being slow.
	minHedgeCount = 4
	hedgeDivisor  = 16
	// maxRunnerAge replaces a slow runner whatever the number of hedges. An honest one has usually aborted by then.
	// That does not apply within slowReportLifetime of another replica's report of a session of half that age: one of the
	// two is honest, so the links or the members are slow.
	maxRunnerAge       = 8 * time.Second
	slowReportLifetime = 2 * time.Second
)

// superviseRunner takes a runner's report of progress. A faulty runner can report that forever, so a slow one is
// hedged. Slow members are the usual cause, though, and a second runner only adds to their load, so few sessions are
// hedged at once.
func (m *manager) superviseRunner(s *session, runner *scheduler.Task) {
	runner.RestartTimeout()
	age, minAge := runner.GetAge(), minSlowRunnerAge+slowRunnerDistanceCount*m.GetDistance()
	if age >= max(minAge, maxRunnerAge)/2 {
		m.slowReportExpiries[runner.Worker] = m.Now() + slowReportLifetime
	}
	if !runner.IsAwaited() || age < minAge {
		return
	}
	hasRoom := s.isHedged || m.hedgedCount < minHedgeCount+len(m.sessions)/hedgeDivisor
	if age >= max(minAge, maxRunnerAge) && !m.isAnotherRunnerSlow(runner.Worker) ||
		hasRoom && age >= slowRunnerFactor*m.runDurations.FindLowerQuartile() {
		if !s.isHedged {
			s.isHedged = true
			m.hedgedCount++
		}
		runner.StartHedge()
	}
}

func (m *manager) isAnotherRunnerSlow(replica int) bool {
	for other, expiry := range m.slowReportExpiries {
		if other != replica && m.Now() < expiry {
			return true
		}
	}
	return false
}
