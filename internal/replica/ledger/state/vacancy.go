package state

import (
	"iter"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// selectMembers returns the committee of the session that o opens, and the effect of that selection on the ledger.
// From protocol version 3 a reshare keeps its members, unless the tenant has requested a draw. From version 5,
// a draw that the pool cannot fill fails, so that it does not block the key's repair.
func selectMembers(
	o *record.Open, view *View, vault *Vault, known *precomputed,
) ([]record.EpochID, mutation, error) {
	skipMutation := func(*transaction) {}
	if o.Generation == 0 || !view.Rules.RanksCommittees {
		members, err := drawMembers(o, view, known)
		return members, skipMutation, err
	}
	if err := checkDrawProof(o, view, known); err != nil {
		return nil, nil, err
	}
	redraw, err := view.getRedraw(vault)
	if err != nil {
		return nil, nil, err
	}
	ranking, err := view.rankForKey(vault, redraw.requestCount)
	if err != nil {
		return nil, nil, err
	}
	current, err := view.GetSession(vault.GetCurrentGeneration().OpenIndex)
	if err != nil {
		return nil, nil, err
	}
	row := redraw.redrawRow
	if redraw.state.IsPending() && view.Rules.FailsUnfillableRedraws && view.Registry.CheckRedrawCommittee() != nil {
		members, err := view.selectReplacements(current.Members, ranking)
		return members, func(t *transaction) {
			row.failureIndex = t.index
			t.putRedraw(vault, row)
		}, err
	}
	if redraw.state.IsPending() {
		current.Members = nil
	}
	members, err := view.selectReplacements(current.Members, ranking)
	if redraw.state == RedrawRequested {
		return members, func(t *transaction) {
			row.openIndex = t.index
			t.putRedraw(vault, row)
		}, err
	}
	return members, skipMutation, err
}

// PlanRepair returns the committee that the vault's next reshare would get, or nil while a redraw is pending.
func (v *View) PlanRepair(vault *Vault, current []record.EpochID) ([]record.EpochID, error) {
	redraw, err := v.getRedraw(vault)
	if err != nil || redraw.state.IsPending() || !v.Rules.RanksCommittees {
		return nil, err
	}
	ranking, err := v.rankForKey(vault, redraw.requestCount)
	if err != nil {
		return nil, err
	}
	return v.selectReplacements(current, ranking)
}

// selectReplacements is FillVacancies, but ranks offline operators last if the committee would have fewer than t online
// members, with which no session can issue a key. Like a draw, it skips at most a fifth of the pool.
func (v *View) selectReplacements(committee []record.EpochID, ranking iter.Seq[*Operator]) ([]record.EpochID, error) {
	r := v.Registry
	filled, err := r.FillVacancies(committee, ranking)
	onlineCount := 0
	for _, member := range filled {
		if !r.Operators[member.Operator].IsUnavailable() {
			onlineCount++
		}
	}
	if err != nil || !v.Rules.SkipsOfflineReplacements || onlineCount >= int(r.genesis.Threshold) {
		return filled, err
	}
	drawable := slices.DeleteFunc(slices.Clone(r.Operators), func(o *Operator) bool { return !o.IsDrawable() })
	skipped := slices.DeleteFunc(listUnavailable(drawable), func(o *Operator) bool {
		return !o.isEligible() || FindMember(committee, o.ID) != 0
	})
	skipped = skipped[:min(len(skipped), len(drawable)/skipDivisor)]
	var preferred, deferred []*Operator
	for operator := range ranking {
		if slices.Contains(skipped, operator) {
			deferred = append(deferred, operator)
		} else {
			preferred = append(preferred, operator)
		}
	}
	return r.FillVacancies(committee, slices.Values(append(preferred, deferred...)))
}

// isEligible reports whether the operator can fill a vacancy. It may be offline.
func (o *Operator) isEligible() bool { return o.IsDrawable() && o.IsLiveHolder() }

// rankForKey returns the order in which operators fill the vacancies of the vault's key.
func (v *View) rankForKey(vault *Vault, redrawCount uint64) (iter.Seq[*Operator], error) {
	open, err := log.GetBody[*record.Open](&v.Log, vault.Generations[0].OpenIndex, "opening record")
	if err != nil {
		return nil, err
	}
	output, err := v.findDrawOutput(open)
	return rankOperators(deriveRankingSeed(&output, redrawCount), v.Registry.Operators), err
}

// FillVacancies returns committee with current epochs, and with the first eligible operators of ranking at the indices
// of members that are not live holders, or at all indices if committee is nil. A lost member stays if nobody can
// replace it. Any other vacancy without a replacement results in ErrNoCommittee.
func (r *Registry) FillVacancies(committee []record.EpochID, ranking iter.Seq[*Operator]) ([]record.EpochID, error) {
	var departedIndices, lostIndices []int
	var lost []*Operator
	members, sizes := make([]*Operator, r.genesis.CommitteeSize), domainSizes{}
	for index, member := range committee {
		members[index] = r.Operators[member.Operator]
	}
	for index, operator := range members {
		switch {
		case operator == nil || operator.Status != StatusActive:
			departedIndices = append(departedIndices, index)
		case operator.IsLiveHolder():
			sizes[operator.FailureDomain]++
		default:
			lostIndices, lost = append(lostIndices, index), append(lost, operator)
		}
	}
	vacantIndices := slices.Concat(departedIndices, lostIndices)
	var replacements []*Operator
	maxDomainLimit := getMaxDomainLimit(r.genesis)
	for domainLimit := GetDomainLimit(r.genesis); domainLimit <= maxDomainLimit; domainLimit++ {
		for operator := range ranking {
			if len(replacements) == len(vacantIndices) {
				break
			}
			if operator.isEligible() && sizes[operator.FailureDomain] < domainLimit &&
				!slices.Contains(members, operator) && !slices.Contains(replacements, operator) {
				sizes[operator.FailureDomain]++
				replacements = append(replacements, operator)
			}
		}
	}
	for _, operator := range lost {
		if len(replacements) < len(vacantIndices) && sizes[operator.FailureDomain] < maxDomainLimit {
			sizes[operator.FailureDomain]++
			vacantIndices = slices.DeleteFunc(vacantIndices, func(index int) bool { return members[index] == operator })
		}
	}
	if len(replacements) < len(vacantIndices) {
		return nil, newRejection(ErrNoCommittee, "the key has %d vacancies and %d eligible replacements; admit operators",
			len(vacantIndices), len(replacements))
	}
	for replacementIndex, index := range vacantIndices {
		members[index] = replacements[replacementIndex]
	}
	filled := make([]record.EpochID, len(members))
	for index, operator := range members {
		filled[index] = record.EpochID{Operator: operator.ID, Epoch: operator.GetCurrentEpoch().Keys.Epoch}
	}
	return filled, nil
}
