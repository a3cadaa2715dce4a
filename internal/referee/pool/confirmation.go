package pool

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
)

// observationRequestInterval separates the repetitions of an unchanged request.
const observationRequestInterval = liveness.TickInterval

// requestObservations asks the followers to confirm the suspected absences.
func (p *monitor) requestObservations(suspected []record.Transition) {
	isRepetition := slices.Equal(suspected, p.suspected)
	if p.suspected = suspected; len(suspected) == 0 {
		clear(p.observations[:])
		return
	}
	if isRepetition && p.Now() < p.nextObservationRequestTime {
		return
	}
	p.nextObservationRequestTime = p.Now() + observationRequestInterval
	for index, replica := range p.Genesis.Referees {
		if index != p.ReplicaIndex && p.IsConnected(replica.Key) {
			p.Send(replica.Key, &message.ObservationRequest{Absences: suspected})
		}
	}
}

func (p *monitor) handleObservation(from machine.Peer, response *message.ObservationResponse) {
	if len(p.suspected) > 0 && int(response.Signer) == from.Index &&
		p.GetView().VerifyObservation(&response.Observation) == nil {
		p.observations[from.Index] = &response.Observation
		p.updateAvailability()
	}
}

// confirmTransitions lowers each transition to what a quorum has observed, and drops those without an effect.
// It also returns the observations that the ledger needs for the result.
func (p *monitor) confirmTransitions(
	view Ledger, transitions []record.Transition,
) (confirmed []record.Transition, observations []record.Observation) {
	ownIndex := 0
	for index, observation := range p.observations {
		if index == p.ReplicaIndex {
			ownIndex = len(observations)
			observation = &record.Observation{Signer: uint8(index), LedgerSize: view.GetSize(), Absences: transitions}
		}
		if observation != nil {
			observations = append(observations, *observation)
		}
	}
	tally, hasAbsence := view.TallyObservations(observations), false
	for _, transition := range transitions {
		if transition.Availability != record.AvailabilityOnline {
			transition.Availability = min(transition.Availability, tally.GetConfirmed(transition.Operator))
			if transition.Availability <= view.GetRegistry().Operators[transition.Operator].Availability {
				continue
			}
			hasAbsence = true
		}
		confirmed = append(confirmed, transition)
	}
	if !hasAbsence {
		return confirmed, nil
	}
	own := &observations[ownIndex]
	own.Signature = p.SigningKey.Sign(own.ComputeDigest(p.Genesis.ClusterID))
	return confirmed, observations
}
