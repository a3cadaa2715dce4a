package dispute

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// reportUnchecked gives the replica those of the held dealers' dealings that a member has not answered, and
// unvalidated.
func (d *dispute) reportUnchecked(dealers protocol.IndexSet, unvalidated []*protocol.Dealing) {
	var unchecked []message.UncheckedDealing
	for dealer := range (dealers &^ d.ejectedDealers).All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state)&^state.rejectedBy != 0 {
			unchecked = append(unchecked,
				message.UncheckedDealing{Dealing: state.dealing.Dealing, CheckedBy: state.acceptedBy | state.rejectedBy})
		}
	}
	for _, dealing := range unvalidated {
		unchecked = append(unchecked, message.UncheckedDealing{Dealing: dealing})
	}
	for batch := range slices.Chunk(unchecked, protocol.MaxCommitteeSize) {
		d.runner.sendToReplica(&message.UnusedDealings{SessionID: d.session.SessionID, Dealings: batch})
	}
}
