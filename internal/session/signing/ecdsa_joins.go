package signing

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// joinCollection is the first round of an attempt.
type joinCollection struct {
	invited, joined protocol.IndexSet
	// joins is indexed by the holder's index.
	joins     [protocol.MaxCommitteeSize + 1]*message.ECDSAJoinResponse
	startTime time.Duration
	// missingPairs lack a cached setup at either end. costlyPairs also has those that were reset recently.
	missingPairs, costlyPairs pairSet
	// isOverdue ends the wait for better signers.
	isOverdue                   bool
	stragglerTimer, repeatTimer eventloop.Timer
	setupWait                   setupWait
}

// collectJoins abandons the current attempt, and asks for the joins of the next.
func (r *ecdsaRun) collectJoins() {
	if r.isExpired {
		r.endRun()
		return
	}
	r.stopAttempt()
	// A failure in another run counts as a missed timeout until the first doubling. Otherwise one slow honest holder
	// would make this run try each known liar.
	for index := range r.listCandidates().All() {
		holder := r.getKeyHolder(index)
		if r.doublingCount == 0 && (r.getFaultPenalty(holder) > 0 || r.keyPenalties.getPenalty(holder) >= failureWeight) {
			r.late.Add(index)
		}
	}
	if r.listCandidates().Count() < r.session.Threshold {
		r.readmitLateHolders()
	}
	r.joinRequest = &message.ECDSAJoinRequest{NonceRequest: r.joinRequest.NonceRequest,
		Sequence: r.joinRequest.Sequence + 1}
	r.collection = &joinCollection{startTime: r.config.Loop.Now()}
	r.repeatJoinRequests()
}

// repeatJoinRequests asks for the missing joins and setups, now and after each joinRepeatInterval.
func (r *ecdsaRun) repeatJoinRequests() {
	r.inviteHolders(r.listCandidates() &^ r.collection.joined)
	r.sendSetupRequests()
	collection := r.collection
	collection.repeatTimer = r.config.Loop.Schedule(joinRepeatInterval, func() {
		if r.handleJoinTimeout(); r.collection == collection {
			r.repeatJoinRequests()
		}
	})
}

func (r *ecdsaRun) inviteHolders(holders protocol.IndexSet) {
	r.collection.invited |= holders
	for index := range holders.All() {
		r.sendToHolder(index, r.joinRequest)
	}
}

// handleJoinTimeout starts the attempt with the joins so far, or asks the late holders if those are too few.
func (r *ecdsaRun) handleJoinTimeout() {
	r.collection.isOverdue = true
	if (r.collection.joined & r.listCandidates()).Count() < r.session.Threshold {
		r.readmitLateHolders()
		r.inviteHolders(r.listCandidates() &^ r.collection.invited)
	}
	r.reviewJoins()
}

// handleJoin keeps a holder's first commitment, and adds its later hints. If the holder runs twice, the other process
// stays silent in the attempt.
func (r *ecdsaRun) handleJoin(holder protocol.Index, join *message.ECDSAJoinResponse) {
	c := r.collection
	if c == nil && !r.attempt.signers.Contains(holder) { // The join cannot take part, but its hints can justify a restart.
		c = r.attempt.joins
	}
	if c == nil || join.Sequence != r.joinRequest.Sequence || !c.invited.Contains(holder) {
		return
	}
	if earlier := c.joins[holder]; earlier != nil { // Hints only grow, so that a holder causes few reviews.
		merged := *earlier
		merged.CachedPeers |= join.CachedPeers
		merged.RefusedPeers |= join.RefusedPeers
		if join.Commitment != earlier.Commitment || merged == *earlier {
			return
		}
		join = &merged
	}
	if r.recordJoin(c, holder, join); c != r.collection {
		return
	}
	if c.joined.Count() == r.getMinHonestCount() && c.stragglerTimer == nil {
		c.stragglerTimer = r.config.Loop.Schedule(r.computeStragglerTimeout(r.config.Loop.Now()-c.startTime),
			r.handleJoinTimeout)
	}
	r.reviewJoins()
}

func (r *ecdsaRun) recordJoin(c *joinCollection, holder protocol.Index, join *message.ECDSAJoinResponse) {
	c.joins[holder] = join
	c.joined.Add(holder)
	for peer := range c.joined.All() {
		if peer != holder {
			isMissing := !join.CachedPeers.Contains(peer) || !c.joins[peer].CachedPeers.Contains(holder)
			c.missingPairs.setPair(holder, peer, isMissing)
			c.costlyPairs.setPair(holder, peer, isMissing || r.resetPenalties.getPenalty(r.getSignerPair(holder, peer)) > 0)
		}
	}
}

func (r *ecdsaRun) getSignerPair(first, second protocol.Index) signerPair {
	return newSignerPair(r.session.Committee[first-1], r.session.Committee[second-1])
}

// reviewJoins takes a slot, unless a holder that may still join could improve the choice of signers.
func (r *ecdsaRun) reviewJoins() {
	switch c := r.collection; {
	case c.setupWait.members != 0:
		r.reviewSetups()
	case r.attemptSlot.isRequested() || (c.joined&r.listCandidates()).Count() < r.session.Threshold:
	default:
		if _, isIdeal := r.chooseSigners(c); isIdeal || c.isOverdue || c.joined == c.invited {
			r.attemptSlots.requestSlot(&r.attemptSlot, r.requestSetups)
		}
	}
}

// chooseSigners drops the joined candidates with the most faults, and then those with the highest cost, until a
// threshold remains. A candidate's cost is its penalties plus its costly pairs. isIdeal means that no signer has any.
func (r *ecdsaRun) chooseSigners(c *joinCollection) (signers protocol.IndexSet, isIdeal bool) {
	type rank struct {
		index                       protocol.Index
		faultPenalty, penalty, cost int
	}
	var ranks []rank
	signers = c.joined & r.listCandidates()
	for index := range signers.All() {
		holder := r.getKeyHolder(index)
		ranks = append(ranks, rank{index: index, faultPenalty: r.getFaultPenalty(holder),
			penalty: r.keyPenalties.getPenalty(holder) + r.operatorPenalties.getPenalty(holder.signingKey)})
	}
	// The rotation by the run ID spreads the work over holders that rank equally. While setups are missing, all runs and
	// coordinators of a key rather choose the same holders.
	rotation := r.session.RunID[0]
	if c.missingPairs.countPairs(signers) > 0 {
		rotation = r.session.SessionID[0]
	}
	start := int(rotation) % max(len(ranks), 1)
	for ranks = slices.Concat(ranks[start:], ranks[:start]); len(ranks) >= r.session.Threshold; {
		for position := range ranks {
			ranks[position].cost = ranks[position].penalty + (c.costlyPairs[ranks[position].index] & signers).Count()
		}
		worst := slices.MaxFunc(ranks, func(a, b rank) int {
			return cmp.Or(cmp.Compare(a.faultPenalty, b.faultPenalty), cmp.Compare(a.cost, b.cost))
		})
		if len(ranks) == r.session.Threshold {
			return signers, worst == rank{index: worst.index}
		}
		signers.Remove(worst.index)
		ranks = slices.DeleteFunc(ranks, func(other rank) bool { return other == worst })
	}
	return signers, false
}
