// Package sessions admits key requests, opens their sessions and drives them to an issue or an abort.
package sessions

import (
	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

// manager holds nothing durable: the next leader rebuilds it from the ledger and from the clients' retries.
type manager struct {
	*machine.Context
	arbiter *dispute.Arbiter
	queue   admission.Queue[*request]
	// limiter bounds the sessions that work toward unanimity, and disputeLimiter the running disputes. A session that
	// waits for a member counts against neither.
	limiter, disputeLimiter *admission.Limiter
	idleDetector            *admission.IdleDetector
	// registry is the one whose availabilities the arbiter has seen.
	registry *ledger.Registry
	// requests holds, by vault hash, every request that is queued, in a session or between two.
	requests     map[protocol.Digest]*request
	requestCount uint64
	// cancelByRequest holds the cancel function of each waiter.
	cancelByRequest map[*machine.KeyRequest]func()
	sessions        map[protocol.SessionID]*openSession
	// wasRefusing is whether checkAdmission failed at the last tick.
	wasRefusing bool
	statistics  map[protocol.OperatorID]*operatorStatistics

	attempts       *machine.AttemptClock
	pool           *machine.PoolCondition
	reachability   machine.Reachability
	replicaReports *machine.ReplicaReports
	// authorityNumber is that of the last authority against which the open sessions were checked.
	authorityNumber uint32
}

// Start starts the leader's machine.
func Start(c *machine.Context) {
	m := &manager{
		Context:         c,
		limiter:         admission.NewLimiter(0),
		disputeLimiter:  admission.NewLimiter(dkg.MinComplaintWindow),
		idleDetector:    admission.NewIdleDetector(),
		requests:        make(map[protocol.Digest]*request),
		cancelByRequest: make(map[*machine.KeyRequest]func()),
		sessions:        make(map[protocol.SessionID]*openSession),
		statistics:      make(map[protocol.OperatorID]*operatorStatistics),
		attempts:        machine.TrackAttempts(c),
		pool:            machine.TrackPoolCondition(c),
		reachability:    machine.TrackReachability(c),
		replicaReports:  machine.TrackReplicaReports(c),
	}
	m.startArbiter()
	machine.HandleEvent(c, m.resumeSessions)
	machine.HandleEvent(c, m.submitRequest)
	machine.HandleEvent(c, m.cancelRequest)
	machine.HandleEvent(c, m.handleTick)
	machine.HandleEvent(c, m.handleCommit)
	machine.HandleEvent(c, m.addStatus)
	machine.HandleEvent(c, m.addMetrics)
	machine.HandleEvent(c, m.describeRequest)
	machine.HandleMessage(c, machine.RoleReplica, m.handleApproval)
	machine.HandleStop(c, m.cancelRequests)
}

func (m *manager) handleTick(machine.Tick) {
	m.limiter.ExpireStalled(m.Now())
	m.disputeLimiter.ExpireStalled(m.Now())
	m.arbiter.StartQueuedDisputes()
	m.refuseWaitersIfUnavailable()
	m.openSessions()
}

func (m *manager) handleCommit(event machine.Committed) {
	for index := range event.Results {
		switch result := &event.Results[index]; {
		case result.ClosedSession != nil:
			m.finishSession(result)
		case result.Session != nil:
			m.startSession(result.Session, false)
		case result.Verdict != nil:
			m.arbiter.HandleEjection(m.GetView().Registry.Operators[result.Verdict.Operator].SigningKey)
		default:
			m.abortAfterReplicaChange()
		}
	}
	if registry := m.GetView().Registry; registry != m.registry {
		m.registry = registry
		m.arbiter.HandleAvailabilityChange()
	}
	m.openSessions()
}
