package transport

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// TCP notices that the last packet of a burst is lost only after a timeout of a round trip plus 200 ms. A session waits
// for 124 such packets. On a long link, an empty frame therefore follows each burst: its acknowledgement shows the gap
// after one round trip. See journal/wide-area.md.
const (
	minLossProbeRoundTrip = 20 * time.Millisecond
	lossProbeDelay        = 5 * time.Millisecond
)

// scheduleLossProbe follows the queuing of sent. It requires l.mutex.
func (l *link) scheduleLossProbe(sent message.Message) {
	switch sent.(type) {
	case *message.Heartbeat, *message.LeaderAnnouncement: // No session waits for these.
		return
	}
	if !l.needsLossProbes {
		return
	}
	if l.lossProbeTimer != nil {
		l.lossProbeTimer.Reset(lossProbeDelay)
		return
	}
	l.lossProbeTimer = time.AfterFunc(lossProbeDelay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.needsLossProbes = l.getMinRoundTrip() >= minLossProbeRoundTrip
		if l.needsLossProbes && l.queue == nil {
			l.enqueueEmptyFrame()
		}
	})
}
