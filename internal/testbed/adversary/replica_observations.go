package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
)

const (
	// observationAge is how long the replica keeps observations before it records them. An operator has usually
	// returned by then.
	observationAge = 5 * time.Second
	// maxSuspectCount limits the operators about which the replica asks.
	maxSuspectCount = 16
)

// collectObservations asks all followers whether operators are absent, and starved ones whether they are lost.
func (r *Replica) collectObservations(view *ledger.View) {
	for _, party := range r.Genesis.Referees {
		availability := record.AvailabilityOffline
		if r.isStarving() && slices.Contains(r.followers, party.Key) {
			availability = record.AvailabilityLost
		}
		request := new(message.ObservationRequest)
		for _, operator := range view.Registry.Operators[:min(len(view.Registry.Operators), maxSuspectCount)] {
			request.Absences = append(request.Absences, record.Transition{Operator: operator.ID, Availability: availability})
		}
		if party.Name != r.Name {
			r.Network.Send(party.Key, request)
		}
	}
}

// keepObservation records, after observationAge, the absences on which observation agrees with another follower's.
func (r *Replica) keepObservation(observation record.Observation) {
	previous := r.observation
	r.observation = &observation
	if previous == nil || previous.Signer == observation.Signer {
		return
	}
	r.observation = nil
	for _, absence := range observation.Absences { // The node would record their return at once.
		if r.keepsObservations {
			r.ignoredUntil[absence.Operator] = r.Loop.Now() + observationAge + attackInterval
		}
	}
	r.Loop.Schedule(observationAge, func() { r.recordAbsences(*previous, observation) })
}

func (r *Replica) recordAbsences(observations ...record.Observation) {
	view := r.node.GetView()
	own := record.Observation{Signer: r.index, LedgerSize: view.Size, Absences: observations[0].Absences}
	own.Signature = r.keys.SigningKey.Sign(own.ComputeDigest(r.Genesis.ClusterID))
	absences := &record.SetObservedAvailability{Observations: append(observations, own)}
	slices.SortFunc(absences.Observations, func(a, b record.Observation) int { return cmp.Compare(a.Signer, b.Signer) })
	tally := view.TallyObservations(absences.Observations)
	for _, absence := range own.Absences {
		operator := view.Registry.FindOperator(absence.Operator)
		if operator != nil && operator.Availability < absence.Availability &&
			tally.GetConfirmed(operator.ID) >= absence.Availability {
			absences.Transitions = append(absences.Transitions, absence)
		}
	}
	if r.isActive && len(absences.Transitions) > 0 &&
		r.node.GetReplica().Propose(wire.Encode(r.newCommand(absences)), func(any, error) {}) == nil {
		r.reportAttack("commit-old-observations", cheat.StageInjected)
	}
}
