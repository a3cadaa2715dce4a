package pool

import (
	"maps"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// settledPercent of the operators that the ledger shows online must reach a new leader before it opens sessions.
// minSettledPercent suffices after a tick without another one: the rest may have failed with the last leader.
const (
	settledPercent    = 90
	minSettledPercent = 67
)

var availabilityTransitionsMetric = machine.NewMetric("referee_availability_transitions_total",
	"Changes between online, offline and lost.")

func (p *monitor) handleTick(machine.Tick) {
	p.detector.Tick(p.Now())
	for _, id := range p.detector.TakeLateOperators() {
		p.watchOperator(id)
	}
	for _, operator := range p.listWatchedOperators() {
		p.publishReachability(operator.ID)
		if !p.needsWatching(operator) {
			delete(p.watched, operator.ID)
		}
	}
	p.publishCondition()
	p.updateAvailability()
	p.continueAnnouncements()
}

// listWatchedOperators returns the watched operators of the registry in ascending order.
func (p *monitor) listWatchedOperators() (operators []*state.Operator) {
	for _, id := range slices.Sorted(maps.Keys(p.watched)) {
		if operator := p.registry.FindOperator(id); operator != nil {
			operators = append(operators, operator)
		}
	}
	return operators
}

// needsWatching reports whether time alone can change the operator's reachability, or require a transition.
func (p *monitor) needsWatching(operator *state.Operator) bool {
	if operator.IsRemoved() {
		return !p.detector.IsPunctual(operator.ID) && p.detector.GetState(operator.ID) != liveness.Offline
	}
	return !p.detector.IsPunctual(operator.ID) || operator.Availability != record.AvailabilityOnline ||
		p.isReturnReported(operator.ID) || p.computeAvailability(operator) != record.AvailabilityOnline
}

func (p *monitor) handlePossessionChange(event machine.PossessionChanged) {
	p.watchOperator(event.Operator).possession = event.Status
}

// handleDealerChange may precede the first registry of the term.
func (p *monitor) handleDealerChange(event dealerChanged) {
	p.watchOperator(event.operator).isDealerBlocked = event.isBlocked
}

// publishReachability publishes the operator's state if it has changed, and reports whether it has.
func (p *monitor) publishReachability(id protocol.OperatorID) bool {
	state := p.detector.GetState(id)
	if state == p.operators[id].reachability {
		return false
	}
	p.adjustCounts(p.registry.Operators[id], -1)
	p.operators[id].reachability, p.operators[id].reachabilityTime, p.reachabilityChangeTime = state, p.Now(), p.Now()
	p.adjustCounts(p.registry.Operators[id], 1)
	p.Publish(machine.ReachabilityChanged{Operator: id, State: state})
	return true
}

func (p *monitor) publishCondition() {
	condition := machine.PoolCondition{OnlineCount: p.onlineCount, IsInGrace: p.detector.IsInGrace(),
		IsSettled: p.isSettled()}
	if condition != p.condition {
		p.condition = condition
		p.Publish(condition)
	}
}

// isSettled reports whether enough operators have found this leader that new sessions would not become disputes.
func (p *monitor) isSettled() bool {
	if p.condition.IsSettled {
		return true
	}
	percent := settledPercent
	if p.Now()-p.reachabilityChangeTime >= liveness.TickInterval {
		percent = minSettledPercent
	}
	return !p.detector.IsInGrace() || p.reachableCount >= int(p.Genesis.Threshold) &&
		100*p.reachableCount >= percent*p.onlineCount
}

// updateAvailability proposes one record with every operator whose availability in the ledger is out of date.
func (p *monitor) updateAvailability() {
	view := p.GetView()
	var transitions, suspected []record.Transition
	for _, operator := range p.listWatchedOperators() {
		if operator.IsRemoved() || max(len(transitions), len(suspected)) == record.MaxBatchSize {
			continue
		}
		transition := record.Transition{Operator: operator.ID, Availability: p.computeAvailability(operator)}
		if operator.Availability == record.AvailabilityOnline && !p.operators[operator.ID].absenceLimit.IsAllowed(p.Now()) {
			continue
		}
		if transition.Availability != operator.Availability {
			transitions = append(transitions, transition)
		}
		// The followers start to observe an overdue operator, so that their timeouts end with the leader's.
		if p.detector.IsOverdue(operator.ID) {
			transition.Availability = max(transition.Availability, record.AvailabilityOffline)
		}
		if transition.Availability > operator.Availability {
			suspected = append(suspected, transition)
		}
	}
	p.requestObservations(suspected)
	transitions, observations := p.confirmTransitions(view, transitions)
	if len(transitions) > 0 && !p.isProposing {
		p.proposeTransitions(transitions, observations)
	}
}

func (p *monitor) proposeTransitions(transitions []record.Transition, observations []record.Observation) {
	for _, transition := range transitions {
		if p.registry.Operators[transition.Operator].Availability == record.AvailabilityOnline {
			state := p.operators[transition.Operator]
			state.absenceLimit.RecordAbsence(p.Now())
		}
	}
	unobserved := record.SetAvailability{Transitions: transitions}
	var body record.Body = &unobserved
	if len(observations) > 0 {
		body = &record.SetObservedAvailability{SetAvailability: unobserved, Observations: observations}
	}
	p.isProposing = true
	p.ProposeRecord(body, func(err error) {
		p.isProposing = false
		if err == nil {
			p.logTransitions(transitions)
		} else {
			p.observations = observationCollector{} // A replica's key may have been replaced.
		}
	})
}

func (p *monitor) computeAvailability(operator *state.Operator) record.Availability {
	state, link := p.operators[operator.ID], p.detector.GetState(operator.ID)
	hasReturned := p.isReturnReported(operator.ID)
	isUsable := link == liveness.Online || hasReturned
	isLost := operator.Availability == record.AvailabilityLost
	state.isExpired = state.isExpired && !isUsable
	switch {
	case hasReturned: // Followers report a lost operator only once it has proved its shares to them.
		return record.AvailabilityOnline
	case link == liveness.Unknown && !isUsable:
		return operator.Availability
	case state.possession == machine.PossessionFailed, state.isExpired,
		isLost && (!isUsable || state.possession != machine.PossessionProven):
		return record.AvailabilityLost
	case isUsable && (isLost || !state.isDealerBlocked): // No record leads from lost to offline.
		return record.AvailabilityOnline
	}
	return record.AvailabilityOffline
}

func (p *monitor) logTransitions(transitions []record.Transition) {
	var operators [record.AvailabilityLost + 1][]string
	for _, transition := range transitions {
		p.RecordMetric(availabilityTransitionsMetric, 1)
		operators[transition.Availability] = append(operators[transition.Availability],
			p.registry.Operators[transition.Operator].Name)
	}
	for availability, names := range operators {
		if len(names) > 0 {
			p.Logger.Info("availability changed", "availability", record.Availability(availability).String(), "operators",
				protocol.FormatNames(names))
		}
	}
}
