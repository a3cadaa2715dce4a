package dispute

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// minServeInterval batches dealings that arrive one by one, so that members sign few acknowledgements.
const minServeInterval = 20 * time.Millisecond

// needsLateDealings reports whether to use the dealings that have missed the first round. Any t dealers suffice for a
// reshare, and each late one costs every member another acknowledgement.
func (d *dispute) needsLateDealings() bool {
	return !d.session.IsReshare() || d.isDisputed || (d.served&^d.ejectedDealers).Count() < int(d.session.Threshold)
}

// releaseLateDealings lets serveDealings send the dealings that have missed the first round, once their batch is due.
func (d *dispute) releaseLateDealings() {
	if d.validationCount == 0 && d.needsLateDealings() {
		d.validateDealings()
	}
	if d.held != d.served && d.isLateBatchDue() {
		d.served, d.lastServeTime, d.lateBatchCount = d.held, d.now, d.lateBatchCount+1
	}
}

// isLateBatchDue keeps the number of batches low, because each costs all members a message and two signatures. A
// member's dealing precedes its acknowledgement, and no dealer qualifies before t acknowledgements. So the first batch
// waits for those, and then holds the dealings of all members that the session cannot do without.
//
// Late dealings that the key does not need get no batch after the proof cutoff, because the record could lack their
// headers. A runner that saves work gives them only the first batch, and only if one of their dealers is punctual.
// unusedCheck covers the others.
func (d *dispute) isLateBatchDue() bool {
	unserved := d.held &^ d.served
	areHabitual := unserved == d.selectHabitual(unserved)
	if areHabitual && d.isAwaitingQuorum() {
		return false
	}
	isOptional := d.hasQuorum && unserved&^d.selectLateDealers() == 0 && !d.lacksDealers()
	if isOptional && (areHabitual || d.savesWork && d.lateBatchCount > 0 || d.now > d.getProofCutoff()) {
		return false
	}
	if missing, _ := d.findMissing(); missing&^d.unresponsiveDealers == 0 {
		return true
	}
	if d.savesWork && d.hasQuorum && d.lateBatchCount == 0 {
		return d.hasPassed(min(d.getProofCutoff(), d.getDealingCutoff()))
	}
	if cutoff := d.getDealingCutoff(); !d.savesWork && d.held&^(d.served|d.selectArrivedAfter(cutoff)) != 0 &&
		d.hasPassed(cutoff) {
		return true // The session waits for their complaint windows.
	}
	interval := d.addSlack(minServeInterval << min(d.lateBatchCount, 4))
	return !d.isAwaitingQuorum() && d.validationCount == 0 && d.hasPassed(max(d.firstServeTime, d.lastServeTime)+interval)
}

// lacksDealers reports whether fewer than t of the served dealers have answered in time.
func (d *dispute) lacksDealers() bool {
	dueTime := d.getProofCutoff()
	if d.savesWork {
		dueTime = d.getDeadline() + d.getComplaintWindow() // Honest justifications often follow the deadline.
	}
	return !d.hasEnoughDealers && d.hasPassed(dueTime)
}

// selectArrivedAfter returns the dealers whose dealings have missed the first round, and arrived after cutoff.
func (d *dispute) selectArrivedAfter(cutoff time.Duration) (dealers protocol.IndexSet) {
	for dealer := range (d.arrived &^ d.firstServed).All() {
		if d.dealers[dealer-1].arrivalTime > cutoff {
			dealers.Add(dealer)
		}
	}
	return dealers
}

// selectHabitual returns those of dealers that are not punctual, if the runner saves work. They are late as soon as
// they miss the first round, and could otherwise cost every member another round in each session.
func (d *dispute) selectHabitual(dealers protocol.IndexSet) protocol.IndexSet {
	if !d.savesWork || d.session.IsReshare() {
		return 0
	}
	return dealers &^ d.punctualDealers
}

// selectLateDealers adds those whose dealings arrived after getDealingCutoff. It omits the earliest cooperative ones
// while fewer than t cooperative dealers are in time. The honest dealers alone are t, so faulty ones are among those
// only in place of an honest dealer that is later still.
func (d *dispute) selectLateDealers() protocol.IndexSet {
	late := d.selectArrivedAfter(d.getDealingCutoff()) | d.selectHabitual(d.arrived&^d.firstServed)
	if late != 0 {
		late &^= d.selectStragglers(d.session.GetAllIndices()&^d.firstServed) &^
			d.selectArrivedAfter(d.startTime+d.getExtension())
	}
	if late == 0 || d.session.IsReshare() {
		return late
	}
	cooperative := d.selectCooperative(d.arrived &^ d.ejectedDealers)
	candidates := slices.SortedStableFunc((late & cooperative).All(), func(a, b protocol.Index) int {
		return cmp.Compare(d.dealers[a-1].arrivalTime, d.dealers[b-1].arrivalTime)
	})
	missingCount := int(d.session.Threshold) - (cooperative &^ late).Count()
	for _, dealer := range candidates[:min(max(missingCount, 0), len(candidates))] {
		late.Remove(dealer)
	}
	return late
}

// getDealingCutoff allows for two of the dispute's round trips, since the runner repeats its request with the bodies.
// In an idle cluster, one of them overlaps the grace period, and the other the round of the headers.
func (d *dispute) getDealingCutoff() time.Duration {
	if d.isBusy {
		return d.firstServeTime + d.addSlack(2*d.typicalDelay)
	}
	return max(d.dealingGrace.quorumTime+2*d.typicalDelay, d.firstServeTime+3*d.dealingGrace.getTypicalDelay()/2)
}
