package plan

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// maxExampleCount limits KeyGroup.Examples.
const maxExampleCount = 10

// KeyGroup counts the keys with some property.
type KeyGroup struct {
	Count uint64
	// Examples holds the issue indices of a few.
	Examples []uint64
}

// AddKey counts the generation at issueIndex.
func (g *KeyGroup) AddKey(issueIndex uint64) {
	g.Count++
	if len(g.Examples) < maxExampleCount {
		g.Examples = append(g.Examples, issueIndex)
	}
}

func (g *KeyGroup) removeKey(issueIndex uint64) {
	g.Count = max(g.Count, 1) - 1 // An admission can change a key's properties between its count and its removal.
	g.Examples = slices.DeleteFunc(g.Examples, func(example uint64) bool { return example == issueIndex })
}

// RepairReport counts current generations. A key needs a reshare if it is below the margin, or if a member is retiring,
// retired or ejected.
type RepairReport struct {
	// Repairable holds the keys that need a reshare and have t dealers. BelowMargin holds those of them that are below
	// the margin, and WithoutReplacement those that wait for an eligible operator.
	Repairable, BelowMargin, WithoutReplacement KeyGroup
	// BelowThreshold holds the keys with fewer than t holders that are neither removed nor lost.
	BelowThreshold KeyGroup
	// Unavailable holds the keys with fewer than t holders that are online and not removed.
	Unavailable KeyGroup
	// BlockingRetirement holds the keys for which a retirement waits.
	BlockingRetirement KeyGroup
}

// HasWork reports whether any key needs a reshare.
func (r *RepairReport) HasWork() bool { return r.Repairable.Count+r.BelowThreshold.Count > 0 }

// keyProperties has one flag for each group of a RepairReport.
type keyProperties struct {
	isRepairable, isBelowMargin, lacksReplacement, isBelowThreshold, isUnavailable, blocksRetirement bool
}

// updateGroups calls update for each group that has the key.
func (r *RepairReport) updateGroups(key *classifiedKey, update func(*KeyGroup, uint64)) {
	updateIf := func(isMember bool, group *KeyGroup) {
		if isMember {
			update(group, key.IssueIndex)
		}
	}
	updateIf(key.isRepairable, &r.Repairable)
	updateIf(key.isBelowMargin, &r.BelowMargin)
	updateIf(key.lacksReplacement, &r.WithoutReplacement)
	updateIf(key.isBelowThreshold, &r.BelowThreshold)
	updateIf(key.isUnavailable, &r.Unavailable)
	updateIf(key.blocksRetirement, &r.BlockingRetirement)
}

type classifiedKey struct {
	RepairCandidate
	keyProperties
}

// holderCounts holds the four counts of a committee in one byte each, so that a member costs one addition.
type holderCounts uint32

// The bit offsets within holderCounts.
const (
	offsetActive = 8 * iota
	offsetLive
	offsetDealer
	offsetOnline
)

func (c holderCounts) getCount(offset int) int { return int(uint8(c >> offset)) }

func countOperator(operator *state.Operator) (counts holderCounts) {
	countIf := func(isCounted bool, offset int) {
		if isCounted {
			counts += 1 << offset
		}
	}
	countIf(operator.Status == state.StatusActive, offsetActive)
	countIf(operator.IsLiveHolder(), offsetLive)
	countIf(!operator.IsRemoved() && operator.Availability != record.AvailabilityLost, offsetDealer)
	countIf(!operator.IsUnavailable(), offsetOnline)
	return counts
}

// classifier derives a key's properties from the registry, so that a departure rewrites no per-key state. It is
// immutable.
type classifier struct {
	view               Ledger
	minLiveHolderCount int
	exemptKeys         map[uint64]state.ExemptKey
	// operatorCounts is indexed by operator ID.
	operatorCounts []holderCounts
}

// extendTo returns a classifier for a later view. The operators that c knows keep their states.
func (c classifier) extendTo(view Ledger) *classifier {
	c.view, c.operatorCounts = view, slices.Clip(c.operatorCounts)
	for _, operator := range view.GetRegistry().Operators[len(c.operatorCounts):] {
		c.operatorCounts = append(c.operatorCounts, countOperator(operator))
	}
	return &c
}

func (c *classifier) classifyKey(current *state.CurrentKey) (key classifiedKey) {
	var counts holderCounts
	for _, member := range current.Members {
		counts += c.operatorCounts[member.Operator]
	}
	threshold := int(c.view.GetGenesis().Threshold)
	key.RepairCandidate = RepairCandidate{current.Generation, counts.getCount(offsetLive)}
	key.isUnavailable = counts.getCount(offsetOnline) < threshold
	if key.LiveHolderCount >= c.minLiveHolderCount && counts.getCount(offsetActive) == len(current.Members) {
		return key
	}
	registry := c.view.GetRegistry()
	key.blocksRetirement = registry.FindRetiringMembers(current.Members)&^c.exemptKeys[key.IssueIndex].ExemptMembers != 0
	if key.isBelowThreshold = counts.getCount(offsetDealer) < threshold; !key.isBelowThreshold {
		key.isRepairable, key.isBelowMargin = true, key.LiveHolderCount < c.minLiveHolderCount
		key.lacksReplacement = ComputeGain(registry, current.Members) == GainNone
	}
	return key
}

// NeedsRepair reports whether a key with committee needs a reshare. See RepairReport.
func NeedsRepair(registry *state.Registry, committee []record.EpochID, minLiveHolderCount int) bool {
	return registry.CountLiveHolders(committee) < minLiveHolderCount ||
		slices.ContainsFunc(committee, func(member record.EpochID) bool {
			return registry.Operators[member.Operator].Status != state.StatusActive
		})
}

// Gain is what a reshare would do for the live holders of a key.
type Gain uint8

// The gains, in ascending order. The new epoch of a live holder is none.
const (
	GainNone Gain = iota
	// GainEpoch means that a lost member would get a share for its new epoch.
	GainEpoch
	// GainMember means that a member would be replaced.
	GainMember
)

// ComputeGain returns the largest gain of a reshare of committee.
func ComputeGain(registry *state.Registry, committee []record.EpochID) (gain Gain) {
	// The number of vacancies that can be filled does not depend on the ranking.
	filled, _ := registry.FillVacancies(committee, slices.Values(registry.Operators)) // It is nil after an error.
	for index, member := range filled {
		if member.Operator != committee[index].Operator {
			return GainMember
		} else if member != committee[index] && !registry.Operators[member.Operator].IsLiveHolder() {
			gain = GainEpoch
		}
	}
	return gain
}
