package pool

import (
	"maps"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	probeInterval = 100 * time.Millisecond
	// probeTimeout is how long a connected operator leaves requests for a heartbeat unanswered before it is offline.
	probeTimeout = 5 * probeInterval
	// suspicionTimeout is how long an operator is probed after the leader's last request about it.
	suspicionTimeout = time.Second
	// lossValidity is how long failed possession checks support an observation.
	lossValidity = 10 * time.Second
	// proofTimeout is how long a lost operator that answers is awaited to pass or fail a possession check.
	proofTimeout = 7 * time.Second
	// returnTimeout is how long an operator may answer while the ledger shows it offline before that is a problem.
	returnTimeout = 30 * time.Second
)

// observer is a replica's own view of the operators that the leader suspects or that the ledger shows absent.
type observer struct {
	*Context
	peerSizes *machine.PeerSizes
	// clock advances by probeInterval per round of probes, so neither a pause nor the wall clock moves it.
	clock    time.Duration
	subjects map[protocol.OperatorID]*subject
	// answerStarts holds the last time at which this replica found each operator absent, on clock. It advances while
	// no leader could record a return.
	answerStarts map[protocol.OperatorID]time.Duration
	dealProbes   map[protocol.OperatorID]*dealProbe
	firstEpochs  map[protocol.OperatorID]*firstEpoch
	// signatureExpiries holds the time on clock until which each operator has shown that it can deal.
	signatureExpiries map[protocol.OperatorID]time.Duration
	// isVerifyingEpoch holds the operators whose first epoch is being verified.
	isVerifyingEpoch map[protocol.OperatorID]bool

	// registry and trackedSize describe the last view that judgeDraws has seen.
	registry      *state.Registry
	trackedSize   uint64
	refusedRanges []refusedRange
	// omissions is the last value that was published.
	omissions machine.OmittedReturns
}

// subject is the state of one probed operator. Its times are on observer.clock.
type subject struct {
	// silenceStart is the time of the first round of probes after the last heartbeat.
	silenceStart time.Duration
	// outageDuration is the part of that silence during which the pool could not witness.
	outageDuration time.Duration
	// nextProbeTime is 0, for the next round, while the ledger shows the operator absent.
	nextProbeTime            time.Duration
	suspicionEnd, lossExpiry time.Duration
	hasAnswered              bool
	// judgedSize is the ledger size up to which the draws that skip the operator are accepted or refused.
	judgedSize uint64
	// skippedDuration is how long the operator has answered while the ledger showed it absent.
	skippedDuration time.Duration
	// possession is the result of this replica's checks. A lost operator counts as offline unless it has failed.
	possession machine.PossessionStatus
	// proofWait is how long a lost operator has answered without such a result.
	proofWait time.Duration
}

func (s *subject) isAwaitingProof(operator *state.Operator) bool {
	return operator.Availability == record.AvailabilityLost && s.possession == machine.PossessionUnknown &&
		s.proofWait < proofTimeout
}

// StartObserver starts the machine by which every replica confirms the absences that the leader wants to record, and
// refuses the draws that skip an operator which answers.
func StartObserver(c *Context) {
	view := c.GetView()
	o := &observer{Context: c, peerSizes: machine.TrackPeerSizes(c), subjects: make(map[protocol.OperatorID]*subject),
		answerStarts: make(map[protocol.OperatorID]time.Duration), firstEpochs: make(map[protocol.OperatorID]*firstEpoch),
		dealProbes: make(map[protocol.OperatorID]*dealProbe), trackedSize: view.GetSize(),
		isVerifyingEpoch: make(map[protocol.OperatorID]bool), signatureExpiries: make(map[protocol.OperatorID]time.Duration)}
	for _, operator := range view.GetRegistry().Operators {
		if operator.Availability != record.AvailabilityOnline {
			o.startProbes(operator.ID).judgedSize = 0 // A leader may have skipped it before this process started.
		}
	}
	machine.HandleMessage(c, machine.RoleReplica, o.handleRequest)
	machine.HandleMessage(c, machine.RoleOperator, o.handleHeartbeat)
	machine.HandleMessage(c, machine.RoleOperator, o.handleEpochRegistration)
	machine.HandleMessage(c, machine.RoleOperator, o.handleDealProbeResponse)
	machine.HandleEvent(c, o.probeAbsentMembers)
	machine.HandleEvent(c, o.handleOverduePads)
	machine.HandleEvent(c, o.handleConnect)
	machine.HandleEvent(c, o.handleProposal)
	machine.HandleEvent(c, o.handlePossession)
	machine.HandleEvent(c, o.addStatus)
	machine.HandleEvent(c, func(machine.TermStarted) {
		o.Publish(o.omissions)
		o.republishDealers()
	})
	machine.HandleEvent(c, func(machine.Committed) { o.judgeDraws() })
	machine.HandleEvent(c, func(machine.LedgerReplaced) { o.judgeDraws() })
	o.Schedule(probeInterval, o.probeSubjects)
}

func (o *observer) startProbes(id protocol.OperatorID) *subject {
	if o.subjects[id] == nil {
		o.subjects[id] = &subject{silenceStart: o.clock + probeInterval, judgedSize: o.trackedSize}
	}
	return o.subjects[id]
}

// getAnswerStart presumes that an operator has always answered, unless this replica has found it absent.
func (o *observer) getAnswerStart(id protocol.OperatorID) time.Duration {
	if answerStart, found := o.answerStarts[id]; found {
		return answerStart
	}
	return -2 * refusalDelay
}

// isStarting reports whether operators are still connecting to this process, so that silence means nothing.
func (o *observer) isStarting() bool { return o.clock < liveness.ElectionGrace }

func (o *observer) isSilent(operator *state.Operator, s *subject) bool {
	return !o.isStarting() && (!o.IsConnected(operator.SigningKey) || o.clock-s.silenceStart >= probeTimeout)
}

func (o *observer) isExpired(s *subject) bool {
	return o.clock-s.silenceStart-s.outageDuration >= max(o.Settings.LostAfter, probeTimeout)
}

// canPoolWitness reports whether a quorum of witnesses reaches this replica. Otherwise an operator's silence may be an
// outage of the pool or of this replica's network, and nobody could store the record of its loss.
func (o *observer) canPoolWitness() bool {
	return o.GetWitnessCondition().Shortage == nil && o.HasReadLease()
}

func (o *observer) probeSubjects() {
	o.Schedule(probeInterval, o.probeSubjects)
	o.clock += probeInterval
	view := o.GetView()
	for _, operator := range o.listProbedOperators(view.GetRegistry()) {
		o.probeDealer(operator)
		s := o.subjects[operator.ID]
		if s == nil {
			continue
		}
		if operator.IsRemoved() || operator.Availability == record.AvailabilityOnline && o.clock > s.suspicionEnd &&
			s.findUnjudgedRange(view, operator).IsEmpty() {
			delete(o.subjects, operator.ID)
			continue
		}
		o.probeSubject(operator, s)
	}
	o.reportReturns()
	o.judgeDraws()
}

// listProbedOperators returns the subjects and the operators with a deal probe, in ascending order. Every operator that
// the ledger shows absent is a subject.
func (o *observer) listProbedOperators(registry *state.Registry) (operators []*state.Operator) {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(o.subjects)), maps.Keys(o.dealProbes))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if operator := registry.FindOperator(id); operator != nil {
			operators = append(operators, operator)
		}
	}
	return operators
}

func (o *observer) probeSubject(operator *state.Operator, s *subject) {
	// A leader that is briefly late suspects the whole pool, so an online operator gets one probe per probeTimeout.
	isOnline := operator.Availability == record.AvailabilityOnline
	if !isOnline {
		s.nextProbeTime = 0
	}
	if o.clock >= s.nextProbeTime && o.IsConnected(operator.SigningKey) {
		if isOnline {
			s.nextProbeTime = o.clock + probeTimeout
		}
		o.Send(operator.SigningKey, new(message.HeartbeatRequest))
	}
	// Another machine checks the shares of lost operators for the leader.
	checksShares := !o.IsLeader(o.ReplicaIndex)
	isLost, isSilent := operator.Availability == record.AvailabilityLost, o.isSilent(operator, s)
	if !isLost || isSilent || !checksShares {
		s.proofWait = 0
	} else if s.hasAnswered {
		o.Publish(machine.ReturnSuspected{Operator: operator.ID, IsFirst: s.proofWait == 0})
		s.proofWait += probeInterval
	}
	_, hasLeader := o.GetLeader()
	_, wasAbsent := o.answerStarts[operator.ID]
	switch {
	case isSilent || o.isDealerSilent(operator.ID, probeTimeout) ||
		isLost && (!checksShares || s.possession == machine.PossessionFailed):
		o.answerStarts[operator.ID], s.skippedDuration, s.proofWait = o.clock, 0, min(s.proofWait, probeInterval)
	case isOnline:
		s.skippedDuration = 0
	case hasLeader && o.hasAnswered(operator, s) && !s.isAwaitingProof(operator):
		s.skippedDuration += probeInterval
	case wasAbsent:
		o.answerStarts[operator.ID] += probeInterval
	}
	if !o.canPoolWitness() && o.clock > s.silenceStart {
		s.outageDuration += probeInterval
	}
	if !isLost && o.isExpired(s) {
		o.Publish(machine.OperatorExpired{Operator: operator.ID})
	}
}

func (o *observer) handleHeartbeat(from machine.Peer, _ *message.Heartbeat) {
	if s := o.subjects[from.Operator.ID]; s != nil {
		s.silenceStart, s.outageDuration, s.hasAnswered = max(o.clock+probeInterval, s.nextProbeTime), 0, true
	}
}

// handleConnect ignores the first links of a process: a restart must not grant the leader another refusalDelay.
func (o *observer) handleConnect(peer machine.Connected) {
	if peer.Role != machine.RoleOperator {
		return
	}
	if !o.isStarting() {
		o.answerStarts[peer.Operator.ID] = o.clock
	}
	if s := o.subjects[peer.Operator.ID]; s != nil {
		s.nextProbeTime = 0 // The last probe may have been lost with the previous link.
	}
	if o.dealProbes[peer.Operator.ID] != nil { // Its return waits for the answer.
		o.sendDealProbe(peer.Operator)
	}
}

// handleProposal records the absences that this replica has found as the leader.
func (o *observer) handleProposal(event machine.Proposed) {
	if body, hasAbsences := event.Body.(*record.SetObservedAvailability); hasAbsences {
		for _, transition := range body.Transitions {
			if transition.Availability != record.AvailabilityOnline {
				o.answerStarts[transition.Operator] = o.clock
			}
		}
	}
}

func (o *observer) handlePossession(event machine.PossessionObserved) {
	s := o.subjects[event.Operator]
	if s == nil {
		return
	}
	s.possession = event.Status
	if event.Status != machine.PossessionFailed {
		s.lossExpiry = 0
		return
	}
	if event.IsLost {
		s.lossExpiry = o.clock + lossValidity
	}
	o.answerStarts[event.Operator] = o.clock
}

// handleRequest signs only with a ledger as long as two peers have signed. A leader could otherwise keep this replica
// at a state in which current holders appear to have lost their shares.
func (o *observer) handleRequest(from machine.Peer, request *message.ObservationRequest) {
	if !o.IsLeader(from.Index) {
		return
	}
	if len(o.observeAbsences(request)) == 0 {
		return
	}
	sendObservation := func(err error) {
		observation := record.Observation{Signer: uint8(o.ReplicaIndex), LedgerSize: o.GetView().GetSize(),
			Absences: o.observeAbsences(request)}
		if err == nil && len(observation.Absences) > 0 {
			observation.Signature = o.SigningKey.Sign(observation.ComputeDigest(o.Genesis.ClusterID))
			o.Send(from.Key, &message.ObservationResponse{Observation: observation})
		}
	}
	if o.GetView().GetSize() >= o.peerSizes.GetRequiredSize() {
		sendObservation(nil)
	} else {
		o.RequestReadBarrier(sendObservation)
	}
}

// observeAbsences starts to probe the request's operators, and returns the absences that this replica has found itself.
func (o *observer) observeAbsences(request *message.ObservationRequest) (absences []record.Transition) {
	for _, absence := range request.Absences {
		operator := o.GetView().GetRegistry().FindOperator(absence.Operator)
		if operator == nil {
			continue
		}
		s := o.startProbes(operator.ID)
		s.suspicionEnd = o.clock + suspicionTimeout
		observed := o.observeAvailability(operator, s)
		if observed != record.AvailabilityOnline {
			o.answerStarts[operator.ID] = o.clock
		} else if absence.Availability == record.AvailabilityLost {
			o.Publish(machine.LossSuspected{Operator: operator.ID})
		}
		absence.Availability = min(absence.Availability, observed)
		if absence.Availability > operator.Availability {
			absences = append(absences, absence)
		}
	}
	return absences
}

func (o *observer) observeAvailability(operator *state.Operator, s *subject) record.Availability {
	switch {
	case o.isStarting():
		return record.AvailabilityOnline
	case o.canPoolWitness() && (o.isExpired(s) || o.clock < s.lossExpiry):
		return record.AvailabilityLost
	case o.isSilent(operator, s) || o.isDealerSilent(operator.ID, dealProbeTimeout):
		return record.AvailabilityOffline
	}
	return record.AvailabilityOnline
}

func (o *observer) addStatus(replica *status.Replica) {
	var names []string
	for _, operator := range o.listProbedOperators(o.GetView().GetRegistry()) {
		if s := o.subjects[operator.ID]; s != nil && s.skippedDuration > returnTimeout {
			names = append(names, operator.Name)
		}
	}
	if len(names) > 0 {
		replica.AddProblem(status.Degraded, "check their links to the leader; if those work, restart the leader",
			"draws skip as offline %s this replica: %s",
			protocol.FormatCount(len(names), "operator that answers", "operators that answer"), protocol.FormatNames(names))
	}
}
