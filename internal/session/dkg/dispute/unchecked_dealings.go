package dispute

import "github.com/fuller-keyforge/keyforge/internal/spec/protocol"

// UncheckedDealing is a dealing that some members may not have checked.
type UncheckedDealing struct {
	Dealing *protocol.Dealing
	// CheckedBy lists the members that have accepted or rejected Dealing.
	CheckedBy protocol.IndexSet
}

// reportUnchecked reports those of the held dealers whose dealings a member has not answered.
func (d *dispute) reportUnchecked(dealers protocol.IndexSet) {
	var unchecked []UncheckedDealing
	for dealer := range (dealers &^ d.ejectedDealers).All() {
		if state := &d.dealers[dealer-1]; d.findUnserved(state)&^state.rejectedBy != 0 {
			unchecked = append(unchecked, UncheckedDealing{state.dealing.Dealing, state.acceptedBy | state.rejectedBy})
		}
	}
	if len(unchecked) > 0 {
		d.runner.config.ReportUnchecked(d.session.SessionID, unchecked)
	}
}
