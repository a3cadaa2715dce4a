package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Member 7 deals just within the floor, and never acknowledges. After 40 such sessions, the honest members are slow
// once. The grace period must not multiply their delay by four.
func TestEarlierSessionsDoNotLengthenTheGracePeriod(t *testing.T) {
	const faulty, lateness = 0b1000000, dkg.MinGracePeriod - 2*linkDelay
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	measureSendTime := func(dealingDelay, answerDelay, faultyDelay time.Duration) (sendTime time.Duration) {
		s, startTime := h.cluster.NewSession(group.Ed25519), h.loop.Now()
		h.filter = func(e *envelope) {
			switch sent := e.Message.(type) {
			case *message.DealResponse:
				e.Delay = dealingDelay
				if isSentBy(s, e, faulty) {
					e.Delay += faultyDelay
				}
			case *message.AcknowledgementSubmission:
				e.Delay = answerDelay
				dropFrom(s, e, faulty)
			case *message.DisputeUpdate:
				if len(sent.Dealings) > 0 && sendTime == 0 {
					sendTime = h.loop.Now() - startTime
				}
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Second)
		return sendTime
	}
	for range 40 {
		measureSendTime(9*linkDelay, 2*linkDelay, lateness)
	}
	for name, delays := range map[string][3]time.Duration{
		"slow answers":  {9 * linkDelay, 12 * linkDelay, lateness},
		"slow dealings": {16 * linkDelay, 2 * linkDelay, time.Second},
	} {
		limit := delays[0] + 3*delays[1]/2 + dkg.MinGracePeriod + 5*linkDelay
		if sendTime := measureSendTime(delays[0], delays[1], delays[2]); sendTime == 0 || sendTime > limit {
			t.Errorf("with %s, the runner sent the bodies after %v, expected at most %v", name, sendTime, limit)
		}
	}
}
