package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Member 1 accepts only dealing 1, and members 9 and 10 do not answer the headers. Members 7 and 8 answer slowly, so
// the runner verifies no acknowledgement before slowDelay.
func TestIdleRunnerSendsOmittedDealingsBeforeItVerifiesTheAcknowledgement(t *testing.T) {
	const slowDelay = 100 * time.Millisecond
	cluster := protocoltest.NewCluster(10, 10, 7)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	earlyBodyCounts := make(map[protocol.Index]int)
	h.filter = func(e *envelope) {
		rewriteAcknowledgements(s, e, 0b1, func(protocol.Index) protocol.IndexSet { return 0b1 })
		switch sent := e.Message.(type) {
		case *message.AcknowledgementSubmission:
			if isSentBy(s, e, 0b0011000000) {
				e.Delay = slowDelay
			}
			dropFrom(s, e, 0b1100000000)
		case *message.DisputeUpdate:
			if h.loop.Now() < slowDelay {
				earlyBodyCounts[protocol.FindIndex(s.Members, e.To)] += len(sent.Dealings)
			}
		}
	}
	h.requireKey(s, 0b11111110) // The size limit leaves out dealer 1.
	if earlyBodyCounts[1] != 9 || earlyBodyCounts[2] != 0 {
		t.Fatalf("members 1 and 2 got %d and %d bodies before %v, expected 9 and 0", earlyBodyCounts[1],
			earlyBodyCounts[2], slowDelay)
	}
}
