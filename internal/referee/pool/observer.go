package pool

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/status"
)

const (
	probeInterval = 100 * time.Millisecond
	// probeTimeout is how long a connected operator leaves requests for a heartbeat unanswered before it is offline.
	probeTimeout = 5 * probeInterval
	// suspicionTimeout is how long an operator is probed after the leader's last request about it.
	suspicionTimeout = time.Second
	// lossValidity is how long failed possession checks support an observation.
	lossValidity = 10 * time.Second
	// possessionDelay is how long a lost operator answers before followers check it. An honest leader needs less.
	possessionDelay = 10 * time.Second
	// returnTimeout is how long an operator may answer while the ledger shows it offline before that is a problem.
	returnTimeout = 30 * time.Second
)

// observer is a replica's own view of the operators that the leader suspects or that the ledger shows absent.
type observer struct {
	*machine.Context
	// clock advances by probeInterval per round of probes, so neither a pause nor the wall clock moves it.
	clock       time.Duration
	subjects    map[protocol.OperatorID]*subject
	firstEpochs map[protocol.OperatorID]*firstEpoch
	omissions   machine.OmittedReturns
	// isCheckingReturns withholds signatures of new keys while a subject with mayHaveReturned may be connecting.
	isCheckingReturns bool
}

// subject is the state of one probed operator. Its times are on observer.clock.
type subject struct {
	// silenceStart is the time of the first round of probes after the last heartbeat.
	silenceStart time.Duration
	// answerStart is the time of the last round in which the operator was silent or the ledger showed it online.
	// It advances while no leader could record a return.
	answerStart              time.Duration
	suspicionEnd, lossExpiry time.Duration
	// lostAnswerDuration is how long the operator has answered while lost, and isProven whether it has proved its
	// shares meanwhile. It then counts as offline.
	lostAnswerDuration time.Duration
	isProven           bool
	// mayHaveReturned is set until the first heartbeat of an operator that was offline when this process started.
	mayHaveReturned bool
}

// StartObserver starts the machine by which every replica confirms the absences that the leader wants to record.
func StartObserver(c *machine.Context) {
	o := &observer{Context: c, subjects: make(map[protocol.OperatorID]*subject),
		firstEpochs: make(map[protocol.OperatorID]*firstEpoch)}
	for _, operator := range c.GetView().Registry.Operators {
		if operator.Availability == record.AvailabilityOffline && !operator.IsRemoved() && c.GetView().HasVersion3Rules() {
			o.getSubject(operator.ID).mayHaveReturned, o.isCheckingReturns = true, true
		}
	}
	if o.isCheckingReturns {
		o.Schedule(0, o.publishOmissions)
	}
	machine.HandleMessage(c, machine.RoleReplica, o.handleRequest)
	machine.HandleMessage(c, machine.RoleOperator, o.handleHeartbeat)
	machine.HandleMessage(c, machine.RoleOperator, o.handleEpochRegistration)
	machine.HandleEvent(c, o.handleLoss)
	machine.HandleEvent(c, func(event machine.ReturnObserved) { o.getSubject(event.Operator).isProven = event.IsProven })
	machine.HandleEvent(c, o.addStatus)
	machine.HandleEvent(c, func(machine.TermStarted) { o.publishOmissions() })
	machine.HandleEvent(c, func(machine.Committed) {
		if o.hasCurrentOmission() {
			o.updateOmissions()
		}
	})
	o.Schedule(probeInterval, o.probeSubjects)
}

func (o *observer) getSubject(id protocol.OperatorID) *subject {
	if o.subjects[id] == nil {
		o.subjects[id] = &subject{silenceStart: o.clock + probeInterval, answerStart: o.clock}
	}
	return o.subjects[id]
}

func (o *observer) probeSubjects() {
	o.Schedule(probeInterval, o.probeSubjects)
	o.clock += probeInterval
	view := o.GetView()
	for _, operator := range view.Registry.Operators {
		s, isOffline := o.subjects[operator.ID], operator.Availability == record.AvailabilityOffline
		isLost := operator.Availability == record.AvailabilityLost && view.HasVersion3Rules() && !o.IsLeader(o.ReplicaIndex)
		if operator.IsRemoved() || !isOffline && !isLost && (s == nil || o.clock > s.suspicionEnd) {
			delete(o.subjects, operator.ID)
			continue
		}
		s = o.getSubject(operator.ID)
		if view.HasVersion3Rules() && !o.IsLeader(o.ReplicaIndex) && o.IsConnected(operator.SigningKey) {
			o.Send(operator.SigningKey, new(message.HeartbeatRequest))
		}
		isSilent := o.clock-s.silenceStart >= probeTimeout
		if !isLost || isSilent {
			s.lostAnswerDuration, s.isProven = 0, false
		} else if s.lostAnswerDuration += probeInterval; s.lostAnswerDuration >= possessionDelay {
			o.Publish(machine.ReturnSuspected{Operator: operator.ID, IsFirst: s.lostAnswerDuration == possessionDelay})
		}
		if !isOffline && !s.isProven || isSilent {
			s.answerStart = o.clock
		} else if _, hasLeader := o.GetLeader(); !hasLeader {
			s.answerStart += probeInterval
		}
		if o.isExpired(s) {
			o.Publish(machine.OperatorExpired{Operator: operator.ID})
		}
	}
	o.reportReturns()
	if o.isCheckingReturns && o.clock >= liveness.ElectionGrace {
		o.updateOmissions()
		o.isCheckingReturns = false
		o.publishOmissions()
	}
}

func (o *observer) isExpired(s *subject) bool {
	return o.clock-s.silenceStart >= max(o.Settings.LostAfter, probeTimeout)
}

func (o *observer) handleHeartbeat(from machine.Peer, heartbeat *message.Heartbeat) {
	if s := o.subjects[from.Operator.ID]; s != nil && heartbeat.LatestVersion >= o.GetView().ProtocolVersion {
		s.silenceStart = o.clock + probeInterval
		if s.mayHaveReturned && o.clock <= refusalDelay { // A restart must not grant the leader another refusalDelay.
			s.answerStart = o.clock - refusalDelay - probeInterval
		}
		s.mayHaveReturned = false
	}
}

func (o *observer) handleLoss(event machine.LossObserved) {
	if s := o.subjects[event.Operator]; s != nil {
		if s.lossExpiry = 0; event.IsLost {
			s.lossExpiry = o.clock + lossValidity
		}
	}
}

func (o *observer) handleRequest(from machine.Peer, request *message.ObservationRequest) {
	view := o.GetView()
	if !o.IsLeader(from.Index) || !view.HasVersion3Rules() {
		return
	}
	observation := record.Observation{Signer: uint8(o.ReplicaIndex), LedgerSize: view.Size}
	for _, absence := range request.Absences {
		operator := view.Registry.FindOperator(absence.Operator)
		if operator == nil {
			continue
		}
		s := o.getSubject(operator.ID)
		s.suspicionEnd = o.clock + suspicionTimeout
		observed := o.observeAvailability(operator, s)
		if absence.Availability == record.AvailabilityLost && observed == record.AvailabilityOnline {
			o.Publish(machine.LossSuspected{Operator: operator.ID})
		}
		if absence.Availability = min(absence.Availability, observed); absence.Availability > operator.Availability {
			observation.Absences = append(observation.Absences, absence)
		}
	}
	if len(observation.Absences) > 0 {
		observation.Signature = o.SigningKey.Sign(observation.ComputeDigest(o.Genesis.ClusterID))
		o.Send(from.Key, &message.ObservationResponse{Observation: observation})
	}
}

func (o *observer) observeAvailability(operator *ledger.Operator, s *subject) record.Availability {
	switch {
	case o.clock < liveness.ElectionGrace: // Operators are still connecting to this process.
		return record.AvailabilityOnline
	case o.isExpired(s) || o.clock < s.lossExpiry:
		return record.AvailabilityLost
	case !o.IsConnected(operator.SigningKey) || o.clock-s.silenceStart >= probeTimeout:
		return record.AvailabilityOffline
	}
	return record.AvailabilityOnline
}

func (o *observer) addStatus(replica *status.Replica) {
	var names []string
	for _, operator := range o.GetView().Registry.Operators {
		if s := o.subjects[operator.ID]; s != nil && o.clock-s.answerStart > returnTimeout {
			names = append(names, operator.Name)
		}
	}
	if len(names) > 0 {
		replica.AddProblem(status.Degraded, "check their links to the leader; if those work, restart the leader",
			"draws skip %d operators as offline that answer this replica: %s", len(names), protocol.FormatNames(names))
	}
}
