package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// reportUnchecked gives the replica those of the held dealers' dealings that a member has not answered.
func (d *dispute) reportUnchecked(dealers protocol.IndexSet) {
	var unchecked []message.UncheckedDealing
	for dealer := range (dealers &^ d.ejectedDealers).All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state)&^state.rejectedBy != 0 {
			unchecked = append(unchecked,
				message.UncheckedDealing{Dealing: state.dealing.Dealing, CheckedBy: state.acceptedBy | state.rejectedBy})
		}
	}
	if len(unchecked) > 0 {
		d.runner.sendToReplica(&message.UnusedDealings{SessionID: d.session.SessionID, Dealings: unchecked})
	}
}
