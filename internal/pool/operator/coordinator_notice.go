package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// coordinatorNotices is the state of the reports that the operator lacks a link to a coordinator.
type coordinatorNotices struct {
	timer eventloop.Timer
	// reported is the Unreachable of the last notice.
	reported protocol.IndexSet
}

// updateCoordinatorNotices starts or ends the notices after a change of Node.otherLinks.
func (n *Node) updateCoordinatorNotices() {
	notices := &n.coordinatorNotices
	eventloop.StopTimer(notices.timer)
	notice := &message.CoordinatorNotice{IsConnected: len(n.otherLinks) > 0}
	for index, coordinator := range n.options.Genesis.Coordinators {
		if !n.otherLinks[coordinator.Key] && index < 64 {
			notice.Unreachable.Add(protocol.Index(index + 1))
		}
	}
	if notices.reported&^notice.Unreachable != 0 { // A new link is reported at once, and a lost one after the interval.
		notices.reported &= notice.Unreachable
		n.link.SendToLeader(&message.CoordinatorNotice{IsConnected: true, Unreachable: notices.reported})
	}
	if notice.Unreachable != 0 {
		notices.timer = n.loop.Schedule(message.CoordinatorNoticeInterval, func() {
			notices.reported = notice.Unreachable
			n.link.SendToLeader(notice)
			n.updateCoordinatorNotices()
		})
	}
}
