package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// unusedCheck compares the members' combinations of pads with the dealings that a runner has never served. That takes a
// fraction of the work of their audit, which only the members with a wrong or missing combination then need.
type unusedCheck struct {
	// dealers is empty until the check starts.
	dealers protocol.IndexSet
	// claims is indexed by member index - 1. answered lists the members with one, and correct those with valid shares.
	claims            []protocol.CombinationClaim
	answered, correct protocol.IndexSet
	// isRunning is set until correct is known. deferred lists the dealers whose report waits for that.
	isRunning bool
	deferred  protocol.IndexSet
}

// startUnusedCheck takes a dispute whose draft is final, and starts at most one check. An earlier draft could lack the
// headers, which every member would then report to the leader.
func (d *dispute) startUnusedCheck() {
	s, dealers := d.session, d.held&^(d.served|d.ejectedDealers)
	if !d.savesWork || dealers == 0 || d.check.dealers != 0 {
		return
	}
	d.check = unusedCheck{dealers: dealers, claims: make([]protocol.CombinationClaim, len(s.Members)), isRunning: true}
	d.runner.checkedDisputes[s.SessionID] = d
	update := &message.DisputeUpdate{SessionID: s.SessionID, Context: s.Context,
		UnusedHeaders: d.listHeaders(d.check.dealers)}
	for member := range (s.GetAllIndices() &^ d.ejectedMembers).All() {
		d.runner.config.Sender.Send(s.GetMember(member).SigningKey, update)
	}
	d.runner.config.Loop.Schedule(d.getComplaintWindow(), d.finishUnusedCheck)
}

func (d *dispute) addUnusedCombination(from signature.PublicKey, claim *protocol.CombinationClaim) {
	if member := protocol.FindIndex(d.session.Members, from); member != 0 {
		d.check.claims[member-1] = *claim
		d.check.answered.Add(member)
	}
}

func (d *dispute) finishUnusedCheck() {
	if id := d.session.SessionID; d.runner.checkedDisputes[id] == d {
		delete(d.runner.checkedDisputes, id)
	}
	var dealings []*protocol.ParsedDealing
	for dealer := range d.check.dealers.All() {
		dealings = append(dealings, d.dealers[dealer-1].dealing)
	}
	// One wrong claim causes the exact computation, which costs more than the audits of the other members.
	members := d.check.answered
	if timely := d.selectCooperative(members & d.dealtInTime); timely.Count() >= int(d.session.Threshold) {
		members = timely
	}
	var correct protocol.IndexSet
	d.runner.config.Loop.Offload(func() {
		correct = d.session.CombinePads(dealings, nil).SelectCorrectClaims(members, d.check.claims)
	}, func() {
		d.check.correct, d.check.isRunning = correct, false
		d.reportUnchecked(d.check.deferred)
	})
}

// reportUnchecked gives the replica those of the held dealers' dealings that a member has not answered.
func (d *dispute) reportUnchecked(dealers protocol.IndexSet) {
	if d.check.isRunning {
		d.check.deferred |= dealers & d.check.dealers
		dealers &^= d.check.dealers
	}
	var unchecked []message.UncheckedDealing
	for dealer := range (dealers &^ d.ejectedDealers).All() {
		state := &d.dealers[dealer-1]
		checkedBy := state.acceptedBy | state.rejectedBy
		if d.check.dealers.Contains(dealer) {
			checkedBy |= d.check.correct
		}
		if d.findUnserved(state)&^checkedBy != 0 {
			unchecked = append(unchecked, message.UncheckedDealing{Dealing: state.dealing.Dealing, CheckedBy: checkedBy})
		}
	}
	if len(unchecked) > 0 {
		d.runner.sendToReplica(&message.UnusedDealings{SessionID: d.session.SessionID, Dealings: unchecked})
	}
}
