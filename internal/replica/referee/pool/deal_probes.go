package pool

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// dealProbeTimeout is how long an operator leaves deal probes unanswered before it is offline, despite its heartbeats.
// It also separates the probes of an operator that answers them and keeps missing sessions.
const dealProbeTimeout = 3 * time.Second

// recentSignatureAge is the time for which a signature in a disputed session replaces a deal probe.
const recentSignatureAge = time.Second

// dealProbe is the state of one operator's deal probes. Its times are on observer.clock.
type dealProbe struct {
	// silenceStart is the time of the first round of probes after the last answer.
	silenceStart time.Duration
	// nextStartTime is when a missed session may start probes again, after an answer.
	nextStartTime time.Duration
	hasAnswered   bool
	// owesPads is the last value of machine.PadsOverdue. It counts as silence, whatever else the operator answers.
	owesPads bool
	// isBlocked is the last value that was published.
	isBlocked bool
}

// dealerChanged tells the leader's monitor whether this replica's deal probes keep an operator from being online.
type dealerChanged struct {
	operator  protocol.OperatorID
	isBlocked bool
}

// probeAbsentMembers starts deal probes for the members that left no signature in the closed sessions. Each replica
// reads them from its own ledger. A leader can falsify the list, which only causes probes.
func (o *observer) probeAbsentMembers(event machine.Committed) {
	for _, result := range event.Results {
		if result.ClosedSession != nil && result.ClosedSession.State != state.SessionUnanimous {
			answering := selectAnsweringMembers(&result)
			for index, member := range result.ClosedSession.Members {
				if answering.Contains(protocol.Index(index + 1)) {
					o.signatureExpiries[member.Operator] = o.clock + recentSignatureAge
				} else if o.clock >= o.signatureExpiries[member.Operator] {
					o.startDealProbes(member.Operator)
				}
			}
		}
	}
}

func selectAnsweringMembers(result *state.Result) (members protocol.IndexSet) {
	switch body := result.Command.Body.(type) {
	case *record.Issue:
		for _, acknowledgement := range body.Key.Dispute.Acknowledgements {
			members.Add(acknowledgement.Member)
		}
	case *record.Abort:
		if result.Session.Generation == 0 { // A reshare's headers are those of the previous committee.
			for _, header := range body.Headers {
				members.Add(header.Dealer)
			}
		}
	}
	return members
}

func (o *observer) startDealProbes(id protocol.OperatorID) {
	if o.dealProbes[id] == nil {
		o.dealProbes[id] = &dealProbe{silenceStart: o.clock + probeInterval}
	}
}

// hasAnswered reports whether the operator has answered every kind of probe that it is sent.
func (o *observer) hasAnswered(operator *state.Operator, s *subject) bool {
	if operator.GetCurrentEpoch() == nil {
		return s.hasAnswered
	}
	probe := o.dealProbes[operator.ID]
	return s.hasAnswered && probe != nil && probe.hasAnswered && !probe.owesPads
}

// isDealerSilent reports whether the operator has left deal probes unanswered for at least timeout, or owes pads.
func (o *observer) isDealerSilent(id protocol.OperatorID, timeout time.Duration) bool {
	probe := o.dealProbes[id]
	return probe != nil && (o.clock-probe.silenceStart >= timeout || probe.owesPads)
}

// probeDealer runs one round for an operator. Probes continue until an answer, and for as long as draws may skip it.
func (o *observer) probeDealer(operator *state.Operator) {
	s := o.subjects[operator.ID]
	isSkipped := operator.Availability != record.AvailabilityOnline ||
		s != nil && !s.findUnjudgedRange(o.GetView(), operator).IsEmpty()
	isFinished := operator.IsRemoved() || operator.GetCurrentEpoch() == nil
	if isSkipped && !isFinished {
		o.startDealProbes(operator.ID)
	}
	probe := o.dealProbes[operator.ID]
	switch {
	case probe == nil:
		return
	case isFinished:
	case !o.IsConnected(operator.SigningKey):
		probe.silenceStart, probe.hasAnswered = o.clock+probeInterval, false
	case isSkipped || !probe.hasAnswered:
		o.sendDealProbe(operator)
	default:
		probe.silenceStart, isFinished = o.clock+probeInterval, o.clock >= probe.nextStartTime && !probe.owesPads
	}
	if isFinished {
		o.publishDealer(operator.ID, probe, false)
		delete(o.dealProbes, operator.ID)
		return
	}
	o.updateDealer(operator, probe)
}

func (o *observer) sendDealProbe(operator *state.Operator) {
	registration := newRegistration(operator)
	o.Send(operator.SigningKey, &message.DealProbe{Epoch: registration.Epoch, ExchangeKey: registration.ExchangeKey})
}

func (o *observer) handleDealProbeResponse(from machine.Peer, _ *message.DealProbeResponse) {
	if probe := o.dealProbes[from.Operator.ID]; probe != nil {
		probe.silenceStart, probe.nextStartTime, probe.hasAnswered = o.clock+probeInterval, o.clock+dealProbeTimeout, true
		o.updateDealer(from.Operator, probe)
	}
}

func (o *observer) handleOverduePads(event machine.PadsOverdue) {
	if operator := o.GetView().GetRegistry().FindOperator(event.Operator); operator != nil {
		o.startDealProbes(operator.ID)
		o.dealProbes[operator.ID].owesPads = event.IsOverdue
		o.updateDealer(operator, o.dealProbes[operator.ID])
	}
}

// updateDealer blocks an offline operator until its first answer, so that a new leader does not return a broken one.
func (o *observer) updateDealer(operator *state.Operator, probe *dealProbe) {
	o.publishDealer(operator.ID, probe, o.isDealerSilent(operator.ID, dealProbeTimeout) ||
		operator.Availability == record.AvailabilityOffline && !probe.hasAnswered)
}

func (o *observer) publishDealer(id protocol.OperatorID, probe *dealProbe, isBlocked bool) {
	if probe.isBlocked != isBlocked {
		probe.isBlocked = isBlocked
		o.Publish(dealerChanged{id, isBlocked})
	}
}

// republishDealers informs the monitor of a new term.
func (o *observer) republishDealers() {
	for id, probe := range o.dealProbes {
		if probe.isBlocked {
			o.Publish(dealerChanged{id, true})
		}
	}
}
