package operator

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	receiveCheckInterval = 250 * time.Millisecond
	// An arriving response may take transferTimeoutFactor times its timeout, doubled at most maxDoublingCount times.
	transferTimeoutFactor = 4
	maxDoublingCount      = 6
)

// transferTimeout limits the wait for a response that has partly arrived. The limit doubles each time that a response
// exceeds it, so a transfer ends on a slow link, and a replica that sends slowly on purpose is still replaced soon.
type transferTimeout struct{ doublingCount int }

// isReceiving reports whether a message of replica has partly arrived.
func (n *Node) isReceiving(replica int) bool {
	return n.options.IsReceiving != nil && n.options.IsReceiving(n.options.Genesis.Referees[replica].Key)
}

// extendWait reports whether a request that was sent to replica at requestTime should outlast its timeout.
// The caller must abandon the request after false.
func (t *transferTimeout) extendWait(n *Node, replica int, requestTime, timeout time.Duration) bool {
	if !n.isReceiving(replica) {
		return false
	}
	if n.loop.Now() < requestTime+transferTimeoutFactor*timeout<<t.doublingCount {
		return true
	}
	t.doublingCount = min(t.doublingCount+1, maxDoublingCount)
	n.logger.Warn("a replica's response arrives too slowly; asking another", "replica",
		n.options.Genesis.Referees[replica].Name, "duration", n.loop.Now()-requestTime)
	return false
}

// scheduleTimeout calls onTimeout after timeout, or later while extendWait holds. It keeps the running timer in *timer.
func (t *transferTimeout) scheduleTimeout(
	n *Node, timer *eventloop.Timer, replica int, timeout time.Duration, onTimeout func(),
) {
	requestTime, wasReceiving := n.loop.Now(), false
	var checkResponse func()
	checkResponse = func() {
		// A message that has just been completed may still wait for the loop.
		mayBeQueued := wasReceiving && !n.isReceiving(replica)
		wasReceiving = !mayBeQueued && t.extendWait(n, replica, requestTime, timeout)
		if wasReceiving || mayBeQueued {
			*timer = n.loop.Schedule(receiveCheckInterval, checkResponse)
		} else {
			onTimeout()
		}
	}
	*timer = n.loop.Schedule(timeout, checkResponse)
}
