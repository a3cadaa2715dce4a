package pool

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/quorum"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// observationRequestInterval separates the repetitions of an unchanged request.
const observationRequestInterval = liveness.TickInterval

type observationCollector = quorum.Collector[record.Observation]

// requestObservations asks the followers to confirm the suspected absences.
func (p *monitor) requestObservations(suspected []record.Transition) {
	isRepetition := slices.Equal(suspected, p.suspected)
	p.suspected = suspected
	if len(suspected) == 0 {
		p.observations = observationCollector{}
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
	if len(p.suspected) == 0 || int(response.Signer) != from.Index {
		return
	}
	approval := protocol.Approval{Signer: response.Signer, Signature: response.Signature}
	isValid := p.observations.AddSignature(p.GetView().GetAuthority(), response.Observation,
		response.ComputeDigest(p.Genesis.ClusterID), approval)
	if isValid {
		p.updateAvailability()
	}
}

// confirmTransitions lowers each transition to what a quorum has observed, and drops those without an effect.
// It also returns the observations that the ledger needs for the result.
func (p *monitor) confirmTransitions(
	view Ledger, transitions []record.Transition,
) (confirmed []record.Transition, observations []record.Observation) {
	// The leader signs its own observation only once the ledger needs it.
	all, signer := p.observations, uint8(p.ReplicaIndex)
	all.AddOwnSignature(record.Observation{Signer: signer, LedgerSize: view.GetSize(), Absences: transitions},
		protocol.Digest{}, protocol.Approval{Signer: signer})
	observations = all.ListStatements()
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
	own := &observations[slices.IndexFunc(observations, func(o record.Observation) bool { return o.Signer == signer })]
	own.Signature = p.SigningKey.Sign(own.ComputeDigest(p.Genesis.ClusterID))
	return confirmed, observations
}
