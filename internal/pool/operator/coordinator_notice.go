package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// coordinatorNotices is the state of the reports that the operator reaches no coordinator.
type coordinatorNotices struct {
	timer eventloop.Timer
	// isReported is set if the last notice has reported that.
	isReported bool
}

// updateCoordinatorNotices starts or ends the notices after a change of Node.otherLinks.
func (n *Node) updateCoordinatorNotices() {
	notices := &n.coordinatorNotices
	eventloop.StopTimer(notices.timer)
	if len(n.otherLinks) == 0 {
		notices.timer = n.loop.Schedule(message.CoordinatorNoticeInterval, func() {
			notices.isReported = true
			n.link.SendToLeader(new(message.CoordinatorNotice))
			n.updateCoordinatorNotices()
		})
	} else if notices.isReported {
		notices.isReported = false
		n.link.SendToLeader(&message.CoordinatorNotice{IsConnected: true})
	}
}
