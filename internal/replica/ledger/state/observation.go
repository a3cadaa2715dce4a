package state

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// MaxObservationAge is the number of ledger entries after which an observation has expired.
const MaxObservationAge = 1 << 14

// ObservationTally holds, for each operator, the availability that each replica has observed.
type ObservationTally map[protocol.OperatorID][protocol.RefereeCount]record.Availability

// TallyObservations leaves out expired observations, and those from before an operator's last transition.
// The observations must have passed VerifyObservation.
func (v *View) TallyObservations(observations []record.Observation) ObservationTally {
	tally := make(ObservationTally)
	for _, observation := range observations {
		if observation.LedgerSize > v.Size || v.Size-observation.LedgerSize > MaxObservationAge {
			continue
		}
		for _, absence := range observation.Absences {
			if operator := v.Registry.FindOperator(absence.Operator); operator != nil &&
				operator.AvailabilityIndex < observation.LedgerSize {
				observed := tally[operator.ID]
				observed[observation.Signer] = absence.Availability
				tally[operator.ID] = observed
			}
		}
	}
	return tally
}

// GetConfirmed returns the highest availability that record.ObservationQuorum replicas have observed.
// Lost includes offline.
func (t ObservationTally) GetConfirmed(operator protocol.OperatorID) record.Availability {
	observed := t[operator]
	slices.Sort(observed[:])
	return observed[len(observed)-record.ObservationQuorum]
}

// VerifyObservation checks the signer and the signature.
func (v *View) VerifyObservation(observation *record.Observation) error {
	return v.GetAuthority().VerifyReplicaApprovals(1, observation.ComputeDigest(v.Genesis.ClusterID),
		[]protocol.Approval{{Signer: observation.Signer, Signature: observation.Signature}})
}

func prepareSetObservedAvailability(view *View, s *record.SetObservedAvailability, command *Command) (mutation, error) {
	if !view.Rules.RequiresObservations {
		return nil, newRejection(ErrInvalid, "observations need protocol version 3")
	}
	for index := range s.Observations {
		observation := &s.Observations[index]
		if index > 0 && observation.Signer <= s.Observations[index-1].Signer {
			return nil, newRejection(ErrInvalid, "observer %d is not in ascending order", observation.Signer)
		}
		if err := view.VerifyObservation(observation); err != nil {
			return nil, newRejection(ErrInvalid, "observation: %v", err)
		}
	}
	return prepareTransitions(view, &s.SetAvailability, view.TallyObservations(s.Observations), command)
}

// prepareTransitions requires, from protocol version 3, that tally confirms each transition to offline or lost.
func prepareTransitions(
	view *View, s *record.SetAvailability, tally ObservationTally, command *Command,
) (mutation, error) {
	for _, transition := range s.Transitions {
		if view.Rules.RequiresObservations && transition.Availability > tally.GetConfirmed(transition.Operator) {
			return nil, newRejection(ErrStale, "fewer than %d current observations show operator %d as %s",
				record.ObservationQuorum, transition.Operator, transition.Availability)
		}
	}
	return prepareSetAvailability(view, s, command)
}
