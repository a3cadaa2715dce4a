package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Colluders accept each other, so they need no proof. One honest proof is slow.
func TestFloodingDealersDoNotStartTheProofTimer(t *testing.T) {
	t.Parallel()
	cluster := protocoltest.NewCluster(31, 31, 21)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	flooders := protocol.NewIndexRange(10)
	h.filter = func(e *envelope) {
		rewriteAcknowledgements(s, e, flooders, func(protocol.Index) protocol.IndexSet { return flooders })
		switch sent := e.Message.(type) {
		case *message.JustificationSubmission:
			if sent.Justification.Receipt.Dealer == 31 {
				e.Delay = time.Second
			}
		}
	}
	h.requireKey(s, s.GetAllIndices())
}

// Every answer takes 40 ms, and the first request to member 9 is lost, which the runner must then repeat.
func TestDealingThatTheRunnerRequestsIsNotLate(t *testing.T) {
	cluster := protocoltest.NewCluster(10, 10, 7)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	h.filter = func(e *envelope) {
		if isSentBy(s, e, s.GetAllIndices()) {
			e.Delay = 40 * linkDelay
		}
		if _, isRequest := e.Message.(*message.DealRequest); isRequest && e.To == s.GetMember(9).SigningKey {
			e.Message = nil
		}
		dropFrom(s, e, 1<<9)
	}
	h.requireKey(s, protocol.NewIndexRange(9))
}

func TestRetransmissionIntervalIsCapped(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	h.undecidedVerdictCount = 1 << 30 // The unapplied verdict keeps the dispute open.
	s.Dealings[0] = s.CorruptShares(1, 0b10, 1)
	var lastTime time.Duration
	h.filter = func(e *envelope) {
		if _, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate {
			lastTime = h.loop.Now()
		}
		substituteDealings(s, e)
		dropFrom(s, e, 0b1000000)
	}
	h.startSession(s)
	h.loop.Advance(70 * time.Second)
	if h.loop.Now()-lastTime > 5*time.Second {
		t.Fatalf("the last update was sent at %v, expected one in the 5 s before %v", lastTime, h.loop.Now())
	}
}

// Every answer takes 100 ms. Member 8 needs 350 ms to acknowledge, and dealer 1 needs 900 ms to justify.
func TestBusyRunnerWaitsForTheSlowestAnswers(t *testing.T) {
	cluster := protocoltest.NewCluster(10, 10, 7)
	h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
	h.arbiter.IsBusy = true
	h.filter = func(e *envelope) {
		switch e.Message.(type) {
		case *message.AcknowledgementSubmission:
			e.Delay = 100 * time.Millisecond
			if isSentBy(s, e, 1<<7) {
				e.Delay = 350 * time.Millisecond
			}
		case *message.JustificationSubmission:
			e.Delay = 100 * time.Millisecond
			if isSentBy(s, e, 0b1) {
				e.Delay = 900 * time.Millisecond
			}
		}
		dropFrom(s, e, 1<<9|1<<6)
	}
	if recipients := h.requireKey(s, 0b0110111111).Dispute.GetRecipients(); recipients != 1<<9|1<<6 {
		t.Fatalf("the recipients are %v, expected only members 7 and 10", recipients.ListIndices())
	}
}

func TestBusyRunnerAsksEveryDealer(t *testing.T) {
	const allTen protocol.IndexSet = 1<<10 - 1
	for name, test := range map[string]struct {
		flooders, withholding, qualified protocol.IndexSet
		proofCount                       uint64
	}{
		"one flooder":            {flooders: 0b1, qualified: allTen, proofCount: 9},
		"f flooders":             {flooders: 0b111, qualified: allTen, proofCount: 7},
		"one answer is withheld": {flooders: 0b1, withholding: 0b10, qualified: allTen &^ 0b10, proofCount: 8},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := protocoltest.NewCluster(10, 10, 7)
			h, s := newHarness(t, cluster), cluster.NewSession(protocoltest.Curves[0])
			h.arbiter.IsBusy = true
			h.filter = func(e *envelope) {
				rewriteAcknowledgements(s, e, test.flooders, func(protocol.Index) protocol.IndexSet { return test.flooders })
				if _, isJustification := e.Message.(*message.JustificationSubmission); isJustification {
					dropFrom(s, e, test.withholding)
				}
			}
			h.requireKey(s, test.qualified)
			if count := h.arbiter.Runner.GetStatistics().Justifications; count != test.proofCount {
				t.Fatalf("the runner verified %d justifications, expected %d", count, test.proofCount)
			}
		})
	}
}
