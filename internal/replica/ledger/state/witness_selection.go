package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// hasJoined counts an admitted operator only from its first epoch, because it may start long after its admission. It
// counts an operator of the genesis at once, so that first epochs have witnesses and change no set.
func (r *Registry) hasJoined(operator *Operator) bool {
	return len(operator.Epochs) > 0 || int(operator.ID) < len(r.genesis.Operators)
}

func (r *Registry) isEligibleWitness(operator *Operator) bool {
	return operator.IsLiveHolder() && r.hasJoined(operator)
}

func (r *Registry) getMaxWitnessDomainLimit() int {
	if r.genesis.AcceptFailureDomainRisk {
		return segment.MaxWitnessCount
	}
	return GetDomainLimit(r.genesis)
}

func compareTickets(a, b *Operator) int {
	return cmp.Or(bytes.Compare(a.Ticket[:], b.Ticket[:]), cmp.Compare(a.ID, b.ID))
}

// selectWitnesses takes eligible operators in ticket order, under the smallest domain limit that fills the set.
func (r *Registry) selectWitnesses() []protocol.OperatorID {
	var eligible []*Operator
	sizes := domainSizes{}
	for _, operator := range r.Operators {
		if r.isEligibleWitness(operator) {
			eligible = append(eligible, operator)
			sizes[operator.FailureDomain]++
		}
	}
	witnessCount, domainLimit := min(sizes.computeCapacity(r.getMaxWitnessDomainLimit()), segment.MaxWitnessCount), 1
	for sizes.computeCapacity(domainLimit) < witnessCount {
		domainLimit++
	}
	slices.SortFunc(eligible, compareTickets)
	return r.appendWitnesses(nil, eligible, witnessCount, domainLimit)
}

// appendWitnesses adds candidates in their order until members has witnessCount, within domainLimit.
func (r *Registry) appendWitnesses(
	members []protocol.OperatorID, candidates []*Operator, witnessCount, domainLimit int,
) []protocol.OperatorID {
	sizes := domainSizes{}
	for _, id := range members {
		sizes[r.Operators[id].FailureDomain]++
	}
	for _, operator := range candidates {
		if len(members) < witnessCount && sizes[operator.FailureDomain] < domainLimit {
			sizes[operator.FailureDomain]++
			members = append(members, operator.ID)
		}
	}
	return members
}

// getFillRank orders the operators that are not eligible by how likely they are to witness.
func getFillRank(operator *Operator) int {
	switch {
	case operator.IsRemoved():
		return 2
	case operator.Availability == record.AvailabilityLost:
		return 1
	}
	return 0
}

// fillWitnesses extends members to GetMinWitnessCount, as far as isCandidate and the domain limit allow. Within a rank,
// it prefers the members of previous. The result is in ticket order.
func (r *Registry) fillWitnesses(
	members, previous []protocol.OperatorID, isCandidate func(*Operator) bool,
) []protocol.OperatorID {
	minCount := GetMinWitnessCount(r.genesis)
	if len(members) >= minCount {
		return members
	}
	candidates := slices.DeleteFunc(slices.Clone(r.Operators), func(operator *Operator) bool {
		return !isCandidate(operator) || !r.hasJoined(operator) && !operator.IsRemoved() ||
			slices.Contains(members, operator.ID)
	})
	getOrder := func(operator *Operator) int {
		if slices.Contains(previous, operator.ID) {
			return 2 * getFillRank(operator)
		}
		return 2*getFillRank(operator) + 1
	}
	slices.SortFunc(candidates, func(a, b *Operator) int { return cmp.Or(getOrder(a)-getOrder(b), compareTickets(a, b)) })
	members = r.appendWitnesses(members, candidates, minCount, r.getMaxWitnessDomainLimit())
	slices.SortFunc(members, func(a, b protocol.OperatorID) int { return compareTickets(r.Operators[a], r.Operators[b]) })
	return members
}

// SelectFullWitnessSet returns the members with which a selection of Rules.FillsWitnessSets, or a last resort, starts.
// Removed operators fill the set only if the others are enough for its quorum.
func (v *View) SelectFullWitnessSet() []protocol.OperatorID {
	registry, previous := v.Registry, v.GetWitnessSet().Members
	members := registry.fillWitnesses(registry.selectWitnesses(), previous, func(operator *Operator) bool {
		return !operator.IsRemoved()
	})
	if len(members) < v.getMinWitnessQuorum() {
		return members
	}
	return registry.fillWitnesses(members, previous, (*Operator).IsRemoved)
}

// getMinWitnessQuorum returns the number of acknowledgements that a set of the minimum size needs.
func (v *View) getMinWitnessQuorum() int {
	faultCount := int(v.Genesis.CommitteeSize - v.Genesis.Threshold)
	return segment.NewQuorum(GetMinWitnessCount(v.Genesis), faultCount).AcknowledgementCount
}

// checkRemainingWitnesses rejects a retirement after which a quorum would need lost operators. Without those, not even
// an admission could be witnessed.
func (v *View) checkRemainingWitnesses(remaining *Registry) error {
	count := len(remaining.selectWitnesses())
	if v.Rules.FillsWitnessSets && count < v.getMinWitnessQuorum() && count < len(v.Registry.selectWitnesses()) {
		return newRejection(ErrNoCommittee, "the retirement leaves %d witnesses that are not lost, and the referee needs "+
			"%d; admit a replacement first", count, v.getMinWitnessQuorum())
	}
	return nil
}
