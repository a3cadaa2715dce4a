// Package pool keeps the ledger's availabilities in line with heartbeats, registers epochs, and tells peers who
// leads and what the registry says about them.
package pool

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

type monitor struct {
	*Context
	term     uint64
	detector *liveness.Detector

	// registry is the one that the next five fields describe.
	registry                                *state.Registry
	operatorDirectory, coordinatorDirectory *message.Directory
	// onlineCount counts the drawable operators that are online, and reachableCount those of them that reach this leader.
	onlineCount, reachableCount int
	// poolSize counts the operators that are not removed.
	poolSize int

	// A round of announcements started at announcementTime, and has reached the operators below announcedCount.
	announcementTime time.Duration
	announcedCount   int

	// operators is indexed by operator ID.
	operators []*operatorState
	// watched holds the operators that each tick examines. The others are removed, or online and punctual.
	watched     map[protocol.OperatorID]bool
	isProposing bool
	// suspected is the last list of absences that the followers were asked to confirm.
	suspected                  []record.Transition
	nextObservationRequestTime time.Duration
	// observations holds each follower's last verified response.
	observations  observationCollector
	returnReports [protocol.RefereeCount]receivedReport
	// abortingSessions holds the open indices of the refused sessions whose Abort is proposed.
	abortingSessions map[uint64]bool
	// reachabilityChangeTime is that of the last ReachabilityChanged.
	reachabilityChangeTime time.Duration
	// condition is the last one that was published.
	condition machine.PoolCondition
	aborts    abortStreak
}

// operatorState is what the leader has learned about an operator during its term.
type operatorState struct {
	// isRegistering is set while a registration from the operator itself is in progress, and isForwarding while one from
	// the replica at that index is. No sender can thereby keep the leader from the registration of another.
	isRegistering bool
	isForwarding  [protocol.RefereeCount]bool
	// reachability is the last state that was published, at reachabilityTime.
	reachability     liveness.State
	reachabilityTime time.Duration
	possession       machine.PossessionStatus
	// isExpired is set if the operator has been silent for Settings.LostAfter.
	isExpired bool
	// isDealerBlocked is the last value of dealerChanged.
	isDealerBlocked bool
	clock           operatorClock
	absenceLimit    liveness.AbsenceLimit
	// forkNoticeExpiry is forkNoticeLifetime after the last message.ForkNotice.
	forkNoticeExpiry time.Duration
	// coordinatorNoticeExpiry is the time until which coordinatorNotice describes the operator's links.
	coordinatorNoticeExpiry time.Duration
	coordinatorNotice       message.CoordinatorNotice
}

// Start starts the leader's machine.
func Start(c *Context) {
	p := &monitor{Context: c, detector: liveness.NewDetector(c.Now()), abortingSessions: make(map[uint64]bool),
		watched: make(map[protocol.OperatorID]bool)}
	machine.HandleEvent(c, p.startTerm)
	machine.HandleEvent(c, p.handleTick)
	machine.HandleEvent(c, func(machine.AnnouncementDue) { p.announceToOtherRoles() })
	machine.HandleEvent(c, p.expediteHeartbeats)
	machine.HandleEvent(c, func(machine.Committed) { p.handleRegistry(p.GetView().GetRegistry()) })
	machine.HandleEvent(c, func(peer machine.Connected) {
		p.sendAnnouncement(peer.Key, peer.Role == machine.RoleOperator)
	})
	machine.HandleEvent(c, p.handleDisconnect)
	machine.HandleEvent(c, p.handlePossessionChange)
	machine.HandleEvent(c, func(event machine.OperatorExpired) { p.watchOperator(event.Operator).isExpired = true })
	machine.HandleEvent(c, p.handleDealerChange)
	machine.HandleEvent(c, p.recordAborts)
	machine.HandleEvent(c, p.addStatus)
	machine.HandleEvent(c, p.addLinkProblem)
	machine.HandleEvent(c, p.addReadinessProblems)
	machine.HandleEvent(c, p.addClockProblem)
	machine.HandleEvent(c, p.addForkProblem)
	machine.HandleEvent(c, p.addCoordinatorLinkProblem)
	machine.HandleMessage(c, machine.RoleOperator, p.recordCoordinatorNotice)
	machine.HandleMessage(c, machine.RoleOperator, p.recordForkNotice)
	machine.HandleMessage(c, machine.RoleOperator, p.recordClockSample)
	machine.HandleMessage(c, machine.RoleReplica, p.handleObservation)
	machine.HandleEvent(c, func(event ownReport) { p.handleReturnReport(p.ReplicaIndex, event.ReturnReport) })
	machine.HandleMessage(c, machine.RoleReplica, func(from machine.Peer, report *message.ReturnReport) {
		p.handleReturnReport(from.Index, report)
	})
	machine.HandleMessage(c, machine.RoleOperator, p.handleOperatorHeartbeat)
	machine.HandleMessage(c, machine.RoleOperator, p.handleEpochRegistration)
	machine.HandleMessage(c, machine.RoleCoordinator, p.handleCoordinatorHeartbeat)
}

func (p *monitor) startTerm(event machine.TermStarted) {
	p.term = event.Term
	p.recordMissingLinks()
	p.handleRegistry(p.GetView().GetRegistry())
	p.announceToOtherRoles()
	p.announceToOperators(len(p.registry.Operators))
	p.announcementTime, p.announcedCount = p.Now(), 0
}

// recordMissingLinks denies the grace period to the operators that have failed with or before the last leader. If more
// than a third lack a link, this replica may have just started, and they are still connecting.
func (p *monitor) recordMissingLinks() {
	var missing []protocol.OperatorID
	poolSize := 0
	for _, operator := range p.GetView().GetRegistry().Operators {
		if operator.IsUnavailable() {
			continue
		}
		poolSize++
		if !p.IsConnected(operator.SigningKey) {
			missing = append(missing, operator.ID)
		}
	}
	if 100*(poolSize-len(missing)) >= minSettledPercent*poolSize {
		for _, id := range missing {
			p.detector.RecordDisconnect(id)
		}
	}
}

func (p *monitor) addOperators(operatorCount int) {
	for len(p.operators) < operatorCount {
		p.operators = append(p.operators, new(operatorState))
	}
}

// watchOperator must accompany each change that can affect the operator's availability.
func (p *monitor) watchOperator(id protocol.OperatorID) *operatorState {
	p.addOperators(int(id) + 1)
	p.watched[id] = true
	return p.operators[id]
}

// handleRegistry updates the derived state, and sends peers the changes that concern them. A registry shares the
// operators that are unchanged with its predecessor.
func (p *monitor) handleRegistry(registry *state.Registry) {
	previous := p.registry
	if registry == previous {
		return
	}
	p.registry = registry
	hasNewDirectory := previous == nil || !slices.Equal(previous.Addresses, registry.Addresses)
	for id, after := range registry.Operators {
		var before *state.Operator
		if previous != nil && id < len(previous.Operators) {
			before = previous.Operators[id]
		}
		if after != before {
			hasNewDirectory = hasNewDirectory || before == nil || before.IsRemoved() != after.IsRemoved()
			p.handleOperatorChange(before, after)
		}
	}
	p.detector.SetPoolSize(uint32(p.poolSize))
	p.publishCondition()
	if hasNewDirectory {
		p.updateDirectories()
	}
}

// handleOperatorChange takes a nil before for an operator that is new to the monitor.
func (p *monitor) handleOperatorChange(before, after *state.Operator) {
	p.watchOperator(after.ID)
	if before != nil {
		p.adjustCounts(before, -1)
		if registration := newRegistration(after); registration != newRegistration(before) {
			p.Send(after.SigningKey, &registration)
		}
	}
	p.adjustCounts(after, 1)
	p.publishReachability(after.ID)
}

// adjustCounts adds delta to each count that includes operator.
func (p *monitor) adjustCounts(operator *state.Operator, delta int) {
	if !operator.IsRemoved() {
		p.poolSize += delta
	}
	if operator.IsDrawable() && operator.Availability == record.AvailabilityOnline {
		p.onlineCount += delta
		if p.operators[operator.ID].reachability == liveness.Online {
			p.reachableCount += delta
		}
	}
}

func (p *monitor) updateDirectories() {
	previous := p.coordinatorDirectory
	p.operatorDirectory, p.coordinatorDirectory = NewDirectory(p.Genesis, p.registry, false),
		NewDirectory(p.Genesis, p.registry, true)
	if previous != nil && p.coordinatorDirectory.Revision != previous.Revision {
		for _, coordinator := range p.Genesis.Coordinators {
			p.Send(coordinator.Key, p.coordinatorDirectory)
		}
	}
}

func (p *monitor) handleOperatorHeartbeat(from machine.Peer, heartbeat *message.Heartbeat) {
	operator := from.Operator
	p.detector.RecordHeartbeat(operator.ID)
	if sendTime := heartbeat.AnnouncementTime; sendTime != 0 && sendTime <= uint64(p.Now()) {
		p.detector.RecordRoundTrip(operator.ID, p.Now()-time.Duration(sendTime))
	}
	if p.publishReachability(operator.ID) {
		p.publishCondition()
	}
	p.requestClockSample(operator)
	if registration := newRegistration(operator); registration != heartbeat.Registration {
		p.Send(operator.SigningKey, &registration)
	}
	if heartbeat.DirectoryRevision != p.operatorDirectory.Revision {
		p.Send(operator.SigningKey, p.operatorDirectory)
	}
}

func (p *monitor) handleCoordinatorHeartbeat(from machine.Peer, heartbeat *message.Heartbeat) {
	if heartbeat.DirectoryRevision != p.coordinatorDirectory.Revision {
		p.Send(from.Key, p.coordinatorDirectory)
	}
}

func (p *monitor) handleDisconnect(peer machine.Disconnected) {
	if peer.Role == machine.RoleOperator {
		p.detector.RecordDisconnect(peer.Operator.ID)
		p.watchOperator(peer.Operator.ID)
		p.publishReachability(peer.Operator.ID)
	}
}
