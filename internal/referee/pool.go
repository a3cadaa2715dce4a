package referee

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/statustext"
)

// settledPercent of the operators that the ledger shows online must reach a new leader before it opens sessions.
const settledPercent = 90

// newlyOfflinePeriod covers the grace periods of the sessions that were open when an operator was marked offline.
const newlyOfflinePeriod = 1500 * time.Millisecond

// poolMonitor keeps the ledger's availabilities in line with heartbeats, registers epochs, and tells
// operators and coordinators what the registry says about them.
type poolMonitor struct {
	*leader
	detector *liveness.Detector
	// registry is the one that the next four fields describe.
	registry                                *ledger.Registry
	operatorDirectory, coordinatorDirectory *message.Directory
	// onlineCount counts the drawable operators that are online, and liveCount those that are not lost.
	onlineCount, liveCount int
	// operators is indexed by operator ID.
	operators []*operatorState
	// coordinatorVersions holds the latest protocol version of each connected coordinator, by index in the genesis.
	coordinatorVersions []protocol.Version
	isProposing         bool
	suspicion           liveness.Suspicion
	// drawsOverdueMembers is set while suspicion is active and new draws do not skip its operators yet.
	drawsOverdueMembers bool
	isSettled           bool
}

// operatorState is what the leader has learned about an operator during its term.
type operatorState struct {
	// latestVersion is 0 before the first heartbeat.
	latestVersion     protocol.Version
	isRegistering     bool
	exclusionCount    uint64
	lateDealings      lateDealings
	possession        possessionState
	damper            liveness.Damper
	newlyOfflineUntil time.Duration
}

func newPoolMonitor(l *leader) *poolMonitor {
	p := &poolMonitor{leader: l, detector: liveness.NewDetector(l.loop.Now()), coordinatorVersions: make([]protocol.Version, len(l.genesis.Coordinators))}
	p.handleRegistry(l.getView().Registry)
	return p
}

// handleRegistry updates the derived state, and sends peers the changes that concern them.
func (p *poolMonitor) handleRegistry(registry *ledger.Registry) {
	previous, previousDirectory := p.registry, p.coordinatorDirectory
	if registry == previous {
		return
	}
	p.registry, p.onlineCount, p.liveCount = registry, 0, 0
	p.operatorDirectory, p.coordinatorDirectory = newDirectory(p.genesis, registry, false), newDirectory(p.genesis, registry, true)
	for len(p.operators) < len(registry.Operators) {
		p.operators = append(p.operators, new(operatorState))
	}
	for _, operator := range registry.Operators {
		if operator.IsDrawable() && operator.IsLiveHolder() {
			p.liveCount++
			if operator.Availability == record.AvailabilityOnline {
				p.onlineCount++
			}
		}
	}
	if previous == nil {
		return
	}
	for id, before := range previous.Operators {
		if after := registry.Operators[id]; after != before {
			if registration := newRegistration(after); registration != newRegistration(before) {
				p.sendMessage(after.SigningKey, &registration)
			}
		}
	}
	if p.coordinatorDirectory.Revision != previousDirectory.Revision {
		for _, coordinator := range p.genesis.Coordinators {
			p.sendMessage(coordinator.Key, p.coordinatorDirectory)
		}
	}
}

func (p *poolMonitor) handleOperatorHeartbeat(operator *ledger.Operator, heartbeat *message.Heartbeat) {
	p.detector.RecordHeartbeat(operator.ID)
	p.operators[operator.ID].latestVersion = heartbeat.LatestVersion
	if registration := newRegistration(operator); registration != heartbeat.Registration {
		p.sendMessage(operator.SigningKey, &registration)
	}
	if heartbeat.DirectoryRevision != p.operatorDirectory.Revision {
		p.sendMessage(operator.SigningKey, p.operatorDirectory)
	}
}

func (p *poolMonitor) handleCoordinatorHeartbeat(coordinator signature.PublicKey, heartbeat *message.Heartbeat) {
	p.coordinatorVersions[protocol.FindParty(p.genesis.Coordinators, coordinator)] = heartbeat.LatestVersion
	if heartbeat.DirectoryRevision != p.coordinatorDirectory.Revision {
		p.sendMessage(coordinator, p.coordinatorDirectory)
	}
}

func (p *poolMonitor) handleDisconnect(peer signature.PublicKey) {
	if operator := p.registry.FindOperatorByKey(peer); operator != nil {
		p.detector.RecordDisconnect(operator.ID)
	} else if index := protocol.FindParty(p.genesis.Coordinators, peer); index >= 0 {
		p.coordinatorVersions[index] = 0
	}
}

func (p *poolMonitor) isReachable(id protocol.OperatorID) bool {
	return p.detector.GetState(id) == liveness.Online
}

// updateAvailability proposes one record with every operator whose availability in the ledger is out of date.
func (p *poolMonitor) updateAvailability() {
	p.detector.Tick(p.loop.Now())
	p.updateSuspicion()
	if p.isProposing {
		return
	}
	lostBefore := record.NewTimestamp(p.options.WallClock().Add(-p.settings.LostAfter))
	version := p.getView().ProtocolVersion
	var transitions []record.Transition
	for _, operator := range p.registry.Operators {
		if operator.IsRemoved() || len(transitions) == record.MaxBatchSize {
			continue
		}
		if availability := p.computeAvailability(operator, version, lostBefore); availability != operator.Availability {
			if operator.Availability == record.AvailabilityOnline {
				p.operators[operator.ID].damper.RecordOffline(p.loop.Now())
				p.operators[operator.ID].newlyOfflineUntil = p.loop.Now() + newlyOfflinePeriod
			}
			transitions = append(transitions, record.Transition{Operator: operator.ID, Availability: availability})
		}
	}
	if len(transitions) == 0 {
		return
	}
	p.isProposing = true
	p.proposeRecord(&record.SetAvailability{Transitions: transitions}, func(err error) {
		if p.isProposing = false; err == nil {
			p.logTransitions(transitions)
		}
	})
}

// updateSuspicion suspects a failure if the average committee has a member that is overdue or has just
// been marked offline, as after the loss of a failure domain.
func (p *poolMonitor) updateSuspicion() {
	overdueCount, newlyOfflineCount := 0, 0
	for _, operator := range p.registry.Operators {
		switch isOnline := operator.Availability == record.AvailabilityOnline; {
		case !operator.IsDrawable():
		case isOnline && p.detector.IsOverdue(operator.ID):
			overdueCount++
		case !isOnline && p.loop.Now() < p.operators[operator.ID].newlyOfflineUntil:
			newlyOfflineCount++
		}
	}
	committeeSize := int(p.genesis.CommitteeSize)
	p.suspicion.Tick((overdueCount+newlyOfflineCount)*committeeSize >= max(p.onlineCount, 1))
	p.drawsOverdueMembers = p.suspicion.IsActive() && overdueCount*committeeSize >= p.onlineCount
}

func (p *poolMonitor) computeAvailability(operator *ledger.Operator, version protocol.Version, lostBefore record.Timestamp) record.Availability {
	state, link := p.operators[operator.ID], p.detector.GetState(operator.ID)
	// An operator that lacks the cluster's protocol version takes part in no session, so draws must skip it.
	isUsable := link == liveness.Online && state.latestVersion >= version && state.damper.IsReturnAllowed(p.loop.Now())
	isLost := operator.Availability == record.AvailabilityLost
	switch {
	case link == liveness.Unknown:
		return operator.Availability
	case state.possession.hasFailed, isLost && (!isUsable || !state.possession.isProven):
		return record.AvailabilityLost
	case isUsable:
		return record.AvailabilityOnline
	case operator.Availability == record.AvailabilityOffline && operator.AvailabilityTime < lostBefore:
		state.possession.isProven = false
		return record.AvailabilityLost
	}
	return record.AvailabilityOffline
}

func (p *poolMonitor) logTransitions(transitions []record.Transition) {
	var operators [record.AvailabilityLost + 1][]string
	for _, transition := range transitions {
		p.counters.AvailabilityTransitions++
		operators[transition.Availability] = append(operators[transition.Availability], p.registry.Operators[transition.Operator].Name)
	}
	for availability, names := range operators {
		if len(names) > 0 {
			p.logger.Info("availability changed", "availability", record.Availability(availability).String(), "operators", statustext.FormatNames(names))
		}
	}
}

// checkSettled reports whether enough operators have found this leader that new sessions would not become disputes.
func (p *poolMonitor) checkSettled() bool {
	if p.isSettled {
		return true
	}
	reachableCount := 0
	for _, operator := range p.registry.Operators {
		if operator.IsDrawable() && operator.Availability == record.AvailabilityOnline && p.isReachable(operator.ID) {
			reachableCount++
		}
	}
	p.isSettled = !p.detector.IsInGrace() || reachableCount >= int(p.genesis.Threshold) && 100*reachableCount >= settledPercent*p.onlineCount
	return p.isSettled
}

func isEjected(registry *ledger.Registry, key signature.PublicKey) bool {
	operator := registry.FindOperatorByKey(key)
	return operator != nil && operator.Status == ledger.StatusEjected
}

// isUnavailable reports whether the ledger expects no message from the operator.
func isUnavailable(operator *ledger.Operator) bool {
	return operator.IsRemoved() || operator.Availability != record.AvailabilityOnline
}

// listUnreachable returns the names of the operators of a committee that are removed or that the leader does not reach.
func (p *poolMonitor) listUnreachable(committee []record.EpochID) (names []string) {
	for _, member := range committee {
		if operator := p.registry.Operators[member.Operator]; operator.IsRemoved() || p.detector.GetState(operator.ID) == liveness.Offline {
			names = append(names, operator.Name)
		}
	}
	return names
}

// listUnavailableOperators returns the names of the drawable operators that are not online.
func (p *poolMonitor) listUnavailableOperators() (names []string) {
	for _, operator := range p.registry.Operators {
		if operator.IsDrawable() && isUnavailable(operator) {
			names = append(names, operator.Name)
		}
	}
	return names
}
