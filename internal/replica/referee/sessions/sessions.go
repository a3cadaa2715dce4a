// Package sessions admits key requests, opens their sessions and drives them to an issue or an abort.
package sessions

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// manager holds nothing durable: the next leader rebuilds it from the ledger and from the clients' retries.
type manager struct {
	*Context
	limiter *scheduler.Limiter
	// uncertified is in ledger order.
	uncertified []uncertifiedKey
	// registry is the one whose availabilities the open sessions were checked against.
	registry *state.Registry
	// requests holds, by vault hash, every request that is queued, in a session or between two.
	requests     map[protocol.Digest]*request
	requestCount uint64
	waiters      map[*machine.KeyRequest]waiter
	waiterCount  uint64
	sessions     map[protocol.SessionID]*session
	// queuedCount counts the requests that wait for a session, and localCount the sessions in the leader's process.
	queuedCount, localCount int
	runners                 *scheduler.Pool
	// runDurations samples the runners' times to a result, and hedgedCount counts the sessions with isHedged.
	runDurations scheduler.Window
	hedgedCount  int
	// slowReportExpiries is indexed by replica, and explained with slowReportLifetime.
	slowReportExpiries [protocol.RefereeCount]time.Duration
	// wasRefusing is whether checkAdmission failed at the last tick.
	wasRefusing bool
	statistics  map[protocol.OperatorID]*operatorStatistics

	keyChecks      keyCheckBatch
	attempts       *machine.AttemptClock
	pool           *machine.PoolCondition
	reachability   machine.Reachability
	replicaReports *machine.ReplicaReports
	// authorityNumber is that of the last authority against which the open sessions were checked.
	authorityNumber uint32
}

// Start starts the leader's machine.
func Start(c *Context, limiter *scheduler.Limiter) {
	m := &manager{
		Context:        c,
		limiter:        limiter,
		requests:       make(map[protocol.Digest]*request),
		waiters:        make(map[*machine.KeyRequest]waiter),
		sessions:       make(map[protocol.SessionID]*session),
		statistics:     make(map[protocol.OperatorID]*operatorStatistics),
		runDurations:   scheduler.NewWindow(runDurationCount),
		attempts:       machine.TrackAttempts(c),
		pool:           machine.TrackPoolCondition(c),
		reachability:   machine.TrackReachability(c),
		replicaReports: machine.TrackReplicaReports(c),
	}
	m.runners = scheduler.NewPool(c, c, protocol.RefereeCount, m.getRunnerLink)
	machine.HandleEvent(c, m.handleDisconnect)
	machine.HandleEvent(c, m.handleHold)
	machine.HandleEvent(c, m.handleRunnerAbort)
	machine.HandleMessage(c, machine.RoleReplica, m.handleProgress)
	machine.HandleMessage(c, machine.RoleReplica, m.handleResult)
	machine.HandleMessage(c, machine.RoleReplica, m.handleStall)
	machine.HandleEvent(c, m.resumeSessions)
	machine.HandleEvent(c, m.submitRequest)
	machine.HandleEvent(c, m.cancelRequest)
	machine.HandleEvent(c, func(machine.Tick) { m.refuseWaitersIfUnavailable() })
	machine.HandleEvent(c, m.publishAwaitedMembers)
	machine.HandleEvent(c, m.handleCommit)
	machine.HandleEvent(c, m.releaseCertifiedPermits)
	// This is a separate step, so that the waiters which handleCommit has answered are gone.
	machine.HandleEvent(c, m.endRevokedRequests)
	machine.HandleEvent(c, m.addStatus)
	machine.HandleEvent(c, m.addMetrics)
	machine.HandleEvent(c, m.describeRequest)
	machine.HandleMessage(c, machine.RoleReplica, m.handleApproval)
	machine.HandleStop(c, m.cancelRequests)
	machine.HandleStop(c, func() {
		for _, s := range m.sessions {
			s.phase = phaseFinished // A pending verification calls back also after the term.
		}
	})
}

func (m *manager) handleCommit(event machine.Committed) {
	for index := range event.Results {
		switch result := &event.Results[index]; {
		case result.ClosedSession != nil:
			m.finishSession(result)
		case result.Session != nil:
			m.startSession(result.Session, false)
		case result.Verdict == nil:
			m.abortAfterReplicaChange()
		}
	}
	if registry := m.GetView().GetRegistry(); registry != m.registry {
		m.registry = registry
		for _, s := range m.listRunningSessions() {
			m.checkRedraw(s)
		}
	}
}
