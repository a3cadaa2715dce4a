package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Member 7 deals just within the floor, and never endorses. After 40 such sessions, the honest members are slow once.
// The grace period must not multiply their delay by four.
func TestEarlierSessionsDoNotLengthenTheGracePeriod(t *testing.T) {
	const faulty, lateness = 0b1000000, dkg.MinGracePeriod - 2*linkDelay
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	measureReportTime := func(dealingDelay, endorsementDelay, faultyDelay time.Duration) (reportTime time.Duration) {
		s, startTime := h.cluster.NewSession(group.Ed25519), h.loop.Now()
		h.filter = func(e *envelope) {
			switch e.Message.(type) {
			case *message.DealResponse:
				e.Delay = dealingDelay
				if isSentBy(s, e, faulty) {
					e.Delay += faultyDelay
				}
			case *message.Endorsement:
				e.Delay = endorsementDelay
				dropFrom(s, e, faulty)
			case *message.DelayReport:
				reportTime = h.loop.Now() - startTime
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Second)
		return reportTime
	}
	for range 40 {
		measureReportTime(9*linkDelay, 2*linkDelay, lateness)
	}
	for name, delays := range map[string][3]time.Duration{
		"slow endorsements": {9 * linkDelay, 12 * linkDelay, lateness},
		"slow dealings":     {16 * linkDelay, 2 * linkDelay, time.Second},
	} {
		limit := delays[0] + 3*delays[1]/2 + dkg.MinGracePeriod + 5*linkDelay
		if reportTime := measureReportTime(delays[0], delays[1], delays[2]); reportTime == 0 || reportTime > limit {
			t.Errorf("with %s, the coordinator reported the delay after %v, expected at most %v", name, reportTime, limit)
		}
	}
}
