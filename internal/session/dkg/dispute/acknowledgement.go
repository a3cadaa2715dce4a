package dispute

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxDiscardedCount bounds the acknowledgements that a member can have verified in vain between two retransmissions. An
// honest member causes one as a victim, and one after a restart.
const maxDiscardedCount = 2

// addAcknowledgement queues a member's acknowledgement for the next batch.
func (d *dispute) addAcknowledgement(from signature.PublicKey, acknowledgement *protocol.Acknowledgement) {
	s, member := d.session, acknowledgement.Member
	if d.round == roundCollecting || member == 0 || member != protocol.FindIndex(s.Members, from) ||
		acknowledgement.Accepted&^d.served != 0 || acknowledgement.Basis.Combined != 0 && !d.sentHeaders.Contains(member) {
		return
	}
	state := &d.members[member-1]
	if state.acknowledgement != nil && acknowledgement.Accepted&^state.getAccepted() == 0 {
		return
	}
	state.unverified, state.claimed = acknowledgement, acknowledgement.Accepted
	if !d.answered.Contains(member) {
		d.answered.Add(member)
		state.answerTime = d.runner.config.Loop.Now()
		d.countHeaderAnswer()
	}
	if (d.headerGrace.isStarted || d.lastRetransmitTime > 0 || d.stragglerTime != 0) && d.needsVerification(member) {
		d.evaluateRounds()
	}
}

// needsVerification reports whether member has an unverified acknowledgement that is worth its cost. Once t members
// have accepted the first dealings, a runner that saves work skips each further one that leaves a dealing unanswered:
// an honest member answers all that it receives.
func (d *dispute) needsVerification(member protocol.Index) bool {
	state := &d.members[member-1]
	switch {
	case state.unverified == nil || state.discardedCount >= maxDiscardedCount:
		return false
	case state.acknowledgement == nil: // A victim repeats its combination until it has received the bodies.
		return !state.needsDealings || state.unverified.Basis.Combined == 0
	}
	return !d.savesWork || !d.hasQuorum || d.lastRetransmitTime > d.firstServeTime || d.findUnanswered(member) == 0
}

// findUnanswered returns the served dealers that member has neither rejected nor claimed to accept.
func (d *dispute) findUnanswered(member protocol.Index) protocol.IndexSet {
	state := &d.members[member-1]
	return d.served &^ (state.getAccepted() | state.claimed | state.rejected | d.ejectedDealers)
}

// isAwaitingLateAnswers reports whether a member that has accepted the first dealings may still answer the latest batch
// within a grace period.
func (d *dispute) isAwaitingLateAnswers() bool {
	for member := range (d.acknowledged &^ d.ejectedMembers).All() {
		if d.firstServed&^d.members[member-1].getAccepted() == 0 && d.findUnanswered(member) != 0 {
			return !d.hasPassed(d.lastServeTime + d.getGracePeriod())
		}
	}
	return false
}

// verifyDueAcknowledgements keeps at most one batch running. An idle runner starts with the t-th answer. A busy one
// waits for the running members, because one batch takes less processor time than several.
func (d *dispute) verifyDueAcknowledgements() {
	isDue := d.headerGrace.isStarted && (d.hasIdleCores || d.findRunningMembers()&^d.answered == 0) ||
		d.hasExpired(&d.headerGrace) || d.lastRetransmitTime > d.firstServeTime
	if !isDue || d.combination == nil || d.isVerifyingAcknowledgements ||
		!d.hasIdleCores && d.hasQuorum && d.answered == d.checked && d.isAwaitingLateAnswers() {
		return
	}
	var batch []*protocol.Acknowledgement
	for member := range d.answered.All() {
		if state := &d.members[member-1]; d.needsVerification(member) {
			batch, state.unverified = append(batch, state.unverified), nil
		}
	}
	if len(batch) == 0 {
		return
	}
	d.isVerifyingAcknowledgements = true
	s, digests, combination, isValid := d.session, d.headerDigests, d.combination, make([]bool, len(batch))
	d.offloadVerification(func() {
		if s.VerifyAcknowledgements(&digests, combination, batch...) {
			isValid = slices.Repeat([]bool{true}, len(batch))
		} else if len(batch) > 1 { // The complaint windows of the members with invalid ones start only after this.
			parallel.RunEach(len(batch), func(index int) {
				isValid[index] = s.VerifyAcknowledgements(&digests, combination, batch[index])
			})
		}
	}, func() {
		d.isVerifyingAcknowledgements = false
		for index, acknowledgement := range batch {
			d.recordAcknowledgement(acknowledgement, isValid[index])
		}
	})
}

// recordAcknowledgement keeps a valid acknowledgement if it extends the previous one.
func (d *dispute) recordAcknowledgement(acknowledgement *protocol.Acknowledgement, isValid bool) {
	member := acknowledgement.Member
	state := &d.members[member-1]
	d.checked.Add(member)
	switch previous := state.getAccepted(); {
	case d.isFinished:
	case !isValid:
		state.needsDealings = true
		state.discardedCount++
	case previous&^acknowledgement.Accepted != 0:
		// The member has restarted, and must check the earlier dealings again to sign one complete acknowledgement.
		state.discardedCount++
		if state.isResent {
			return
		}
		state.isResent = true
		operator := d.session.GetMember(member).SigningKey
		update := d.newUpdate(operator, true)
		update.ExchangeProofs, update.Dealings = d.session.Signed.ExchangeProofs, d.listDealings(previous)
		d.sendRequest(operator, update)
	default:
		state.acknowledgement = acknowledgement
		d.acknowledged.Add(member)
		for dealer := range acknowledgement.Accepted.All() {
			d.dealers[dealer-1].acceptedBy.Add(member)
		}
	}
}

// findQuorumTime returns when the t-th of members first answered, or the last if they are fewer.
func (d *dispute) findQuorumTime(members protocol.IndexSet) time.Duration {
	times := []time.Duration{d.firstServeTime}
	for member := range members.All() {
		times = append(times, d.members[member-1].answerTime)
	}
	slices.Sort(times)
	return times[min(int(d.session.Threshold), len(times)-1)]
}

// combinePads computes what the members' combinations must be, while they compute theirs. It returns their dealings.
func (d *dispute) combinePads() *protocol.DisputeInputs {
	inputs := new(protocol.DisputeInputs)
	var dealings []*protocol.ParsedDealing
	for dealer := range d.firstServed.All() {
		inputs.Dealings[dealer-1] = d.dealers[dealer-1].dealing
		dealings = append(dealings, inputs.Dealings[dealer-1])
	}
	var combination *protocol.PadCombination
	d.offloadVerification(func() { combination = d.session.CombinePads(dealings, nil) },
		func() { d.combination = combination })
	return inputs
}

// addRejection ends a member's complaint window for served dealings.
func (d *dispute) addRejection(from signature.PublicKey, dealers protocol.IndexSet) {
	member := protocol.FindIndex(d.session.Members, from)
	if member != 0 && dealers&d.served&^d.members[member-1].rejected != 0 {
		d.members[member-1].rejected |= dealers & d.served
		for dealer := range (dealers & d.served).All() {
			d.dealers[dealer-1].rejectedBy.Add(member)
		}
		d.requestEarlyJustifications(dealers & d.served)
		d.evaluateRounds()
	}
}

func (m *memberState) getAccepted() protocol.IndexSet {
	if m.acknowledgement == nil {
		return 0
	}
	return m.acknowledgement.Accepted
}
