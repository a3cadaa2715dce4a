package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// addAcknowledgement keeps a member's acknowledgement if it extends the previous one.
func (d *dispute) addAcknowledgement(from signature.PublicKey, acknowledgement *protocol.Acknowledgement) {
	member := acknowledgement.Member
	if member == 0 || member != protocol.FindIndex(d.session.Members, from) || acknowledgement.Accepted&^d.served != 0 {
		return
	}
	if acknowledgement.Basis.Combined != 0 && d.combination == nil {
		d.members[member-1].unverified = acknowledgement
		return
	}
	d.verifyAcknowledgement(acknowledgement)
	d.evaluateRounds()
}

func (d *dispute) verifyAcknowledgement(acknowledgement *protocol.Acknowledgement) {
	member := acknowledgement.Member
	state := &d.members[member-1]
	previous := state.getAccepted()
	switch {
	case state.acknowledgement != nil && acknowledgement.Accepted&^previous == 0:
	case !d.session.VerifyAcknowledgements(&d.headerDigests, d.combination, acknowledgement):
		state.needsDealings = true
	case previous&^acknowledgement.Accepted != 0:
		// The member has restarted, and must check the earlier dealings again to sign one complete acknowledgement.
		d.runner.config.Sender.Send(d.session.GetMember(member).SigningKey,
			&message.DisputeUpdate{Signed: d.session.Signed, Held: d.served, Dealings: d.listDealings(previous)})
	default:
		state.acknowledgement = acknowledgement
		d.acknowledged.Add(member)
		for dealer := range acknowledgement.Accepted.All() {
			d.dealers[dealer-1].acceptedBy.Add(member)
		}
	}
}

// combinePads computes what the members' combinations must be, while they compute theirs.
func (d *dispute) combinePads() {
	var dealings []*protocol.ParsedDealing
	for dealer := range d.combined.All() {
		dealings = append(dealings, d.dealers[dealer-1].dealing)
	}
	var combination *protocol.PadCombination
	d.offloadVerification(func() { combination = d.session.CombinePads(dealings, nil) }, func() {
		d.combination = combination
		var waiting []*protocol.Acknowledgement
		for index := range d.members {
			if acknowledgement := d.members[index].unverified; acknowledgement != nil && !d.isFinished {
				waiting = append(waiting, acknowledgement)
			}
		}
		d.session.VerifyAcknowledgements(&d.headerDigests, combination, waiting...) // A success makes the loop cheap.
		for _, acknowledgement := range waiting {
			d.verifyAcknowledgement(acknowledgement)
		}
	})
}

// addRejection ends a member's complaint window for served dealings.
func (d *dispute) addRejection(from signature.PublicKey, dealers protocol.IndexSet) {
	if member := protocol.FindIndex(d.session.Members, from); member != 0 {
		d.members[member-1].rejected |= dealers & d.served
		for dealer := range (dealers & d.served).All() {
			d.dealers[dealer-1].rejectedBy.Add(member)
		}
		d.evaluateRounds()
	}
}

func (m *memberState) getAccepted() protocol.IndexSet {
	if m.acknowledgement == nil {
		return 0
	}
	return m.acknowledgement.Accepted
}
