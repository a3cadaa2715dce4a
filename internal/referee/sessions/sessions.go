// Package sessions admits key requests, opens their sessions and drives them to an issue or an abort.
package sessions

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// manager holds nothing durable: the next leader rebuilds it from the ledger and from the clients' retries.
type manager struct {
	*machine.Context
	queue admission.Queue[*request]
	// limiter bounds the sessions that work toward unanimity, and disputeLimiter the running disputes. A session that
	// waits for a member counts against neither.
	limiter, disputeLimiter *admission.Limiter
	idleDetector            *admission.IdleDetector
	// registry is the one whose availabilities the open sessions were checked against.
	registry *ledger.Registry
	// requests holds, by vault hash, every request that is queued, in a session or between two.
	requests     map[protocol.Digest]*request
	requestCount uint64
	// cancelByRequest holds the cancel function of each waiter.
	cancelByRequest       map[*machine.KeyRequest]func()
	sessions              map[protocol.SessionID]*session
	coordinators, runners workerPool
	// hadUnresponsiveMember refers to the last dispute of the leader's own Runner.
	hadUnresponsiveMember bool
	// disputeQueue holds the sessions whose dispute has not started, by ascending dueTime.
	disputeQueue []*session
	queueTimer   eventloop.Timer
	// disputeCount counts the sessions in phaseDisputed.
	disputeCount        int
	earlyDealingLimiter *rate.Limiter
	// resultDelay is the time from an assignment to the coordinator's first message, progressDelay that between a
	// runner's messages, and disputeDelay a dispute's duration.
	resultDelay, progressDelay, disputeDelay dkg.DelayEstimator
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
		Context:             c,
		limiter:             admission.NewLimiter(0),
		disputeLimiter:      admission.NewLimiter(dkg.MinComplaintWindow),
		idleDetector:        admission.NewIdleDetector(),
		requests:            make(map[protocol.Digest]*request),
		cancelByRequest:     make(map[*machine.KeyRequest]func()),
		sessions:            make(map[protocol.SessionID]*session),
		statistics:          make(map[protocol.OperatorID]*operatorStatistics),
		attempts:            machine.TrackAttempts(c),
		pool:                machine.TrackPoolCondition(c),
		reachability:        machine.TrackReachability(c),
		replicaReports:      machine.TrackReplicaReports(c),
		coordinators:        newWorkerPool(c.Genesis.Coordinators),
		runners:             newWorkerPool(c.Genesis.Referees),
		earlyDealingLimiter: rate.NewLimiter(earlySessionsPerSecond, earlySessionsPerSecond),
	}
	m.getLocalRunner().isConnected = true
	machine.HandleEvent(c, func(machine.TermStarted) {
		for _, party := range slices.Concat(c.Genesis.Coordinators, c.Genesis.Referees) {
			if c.IsConnected(party.Key) {
				m.handleConnect(party.Key)
			}
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) { m.handleConnect(peer.Key) })
	machine.HandleEvent(c, m.handleDisconnect)
	machine.HandleEvent(c, func(event machine.JudgmentStarted) { m.holdSession(event.SessionID) })
	machine.HandleEvent(c, func(event machine.JudgmentFinished) { m.releaseSession(event.SessionID) })
	machine.HandleEvent(c, func(event disputeStarted) { m.hadUnresponsiveMember = event.hasUnresponsiveMember })
	machine.HandleEvent(c, m.handleRunnerAbort)
	handleSessionMessage(m, machine.RoleCoordinator, m.handleCertificate)
	handleSessionMessage(m, machine.RoleCoordinator, m.handleDelayReport)
	handleSessionMessage(m, machine.RoleCoordinator, m.handleDisputeRequest)
	handleSessionMessage(m, machine.RoleReplica, m.handleProgress)
	handleSessionMessage(m, machine.RoleReplica, m.handleResult)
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
	machine.HandleStop(c, func() {
		for _, s := range m.sessions {
			s.phase = phaseFinished // A pending verification calls back also after the term.
		}
	})
}

func handleSessionMessage[M message.Message](m *manager, role machine.Role, handle func(signature.PublicKey, M)) {
	machine.HandleMessage(m.Context, role, func(from machine.Peer, received M) {
		handle(from.Key, received)
		m.openSessions() // A delayed session has freed its permit.
	})
}

func (m *manager) handleTick(machine.Tick) {
	m.limiter.ExpireStalled(m.Now())
	m.disputeLimiter.ExpireStalled(m.Now())
	m.startQueuedDisputes()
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
			m.handleEjection(m.GetView().Registry.Operators[result.Verdict.Operator].SigningKey)
		default:
			m.abortAfterReplicaChange()
		}
	}
	if registry := m.GetView().Registry; registry != m.registry {
		m.registry = registry
		m.handleAvailabilityChange()
	}
	m.openSessions()
}
