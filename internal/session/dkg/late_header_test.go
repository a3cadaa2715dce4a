package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestReportsOfAProposedLateHeaderReadNoLedger(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	h.filter = func(e *envelope) { dropFrom(s, e, 1<<6) }
	h.requireKey(s, 0b0111111)
	reportHeader := func() {
		for _, member := range s.Members[:6] {
			h.arbiter.HandleMessage(member.SigningKey, &message.LateHeader{SessionID: s.SessionID, Header: s.Dealings[6].Header})
			h.loop.Advance(linkDelay / 10)
		}
	}
	var settledCount int
	h.filter = func(e *envelope) {
		if _, isSettled := e.Message.(*message.LateHeaderSettled); isSettled {
			settledCount++
		}
	}
	h.headerLookupCount = 0
	reportHeader()
	if h.headerLookupCount != 2 || h.lateHeaderCount != 1 {
		t.Fatalf("six reports caused %d lookups and %d proposals, expected 2 and 1", h.headerLookupCount, h.lateHeaderCount)
	}
	h.loop.Advance(time.Second)
	settledCount = 0
	reportHeader()
	if settledCount != 6 {
		t.Fatalf("%d repeated reports were settled, expected 6", settledCount)
	}
}
