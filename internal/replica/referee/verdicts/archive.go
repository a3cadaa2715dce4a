package verdicts

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// archivedSessionCount is the limit per coordinator, so that one cannot displace the dealings of another.
const archivedSessionCount = 128

// StartArchive starts the machine by which every replica keeps coordinators' dealings for members that refuse them.
func StartArchive(c *Context) {
	archives := make([]*dkg.Archive, len(c.Genesis.Coordinators))
	for index := range archives {
		archives[index] = dkg.NewArchive(c, archivedSessionCount)
	}
	machine.HandleMessage(c, machine.RoleCoordinator, func(from machine.Peer, dealings *message.SignedDealings) {
		archives[from.Index].StoreDealings(dealings)
	})
	machine.HandleMessage(c, machine.RoleOperator, func(from machine.Peer, refusal *message.Refusal) {
		for _, archive := range archives {
			archive.HandleRefusal(from.Key, refusal)
		}
	})
	machine.HandleEvent(c, func(peer machine.Connected) {
		for _, archive := range archives {
			archive.HandleConnect(peer.Key)
		}
	})
	machine.HandleEvent(c, func(event machine.Committed) {
		for _, result := range event.Results {
			if result.ClosedSession != nil && result.ClosedSession.State == state.SessionUnanimous {
				for _, archive := range archives {
					archive.ReleaseDealings(result.Session.ID)
				}
			}
		}
	})
}
