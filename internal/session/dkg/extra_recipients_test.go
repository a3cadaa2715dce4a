package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Each member is an extra recipient of another pair of faulty dealers, so each would need its own recovery group.
func TestExtraRecipientsOfTenDealersKeepAKeyWithin20KB(t *testing.T) {
	cluster, faulty := protocoltest.NewCluster(31, 31, 21), protocol.NewIndexRange(10)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	var extraRecipients [10]protocol.IndexSet
	for index := range 30 {
		for _, dealerIndex := range []int{index, index + index/10 + 1} {
			extraRecipients[dealerIndex%10].Add(protocol.Index(index + 2))
		}
	}
	h.filter = func(e *envelope) {
		rewriteAcknowledgements(s, e, faulty, func(member protocol.Index) protocol.IndexSet {
			if member == 1 {
				return 0
			}
			return faulty
		})
		if sent, isJustification := e.Message.(*message.JustificationSubmission); isJustification && isSentBy(s, e, faulty) {
			receipt := sent.Justification.Receipt
			e.Message = &message.JustificationSubmission{SessionID: s.SessionID,
				Justification: *s.Justify(receipt.Dealer, 0b1|extraRecipients[receipt.Dealer-1])}
		}
	}
	h.startSession(s)
	h.loop.Advance(time.Minute)
	outcome := h.outcomes[s.SessionID]
	if outcome == nil || outcome.Record == nil {
		t.Fatal("the session issued no key")
	}
	if size := len(wire.Encode(outcome.Record)) + len(wire.Encode(outcome.RecoveryData)); size > 20_000 {
		t.Fatalf("the record and its recovery data have %d bytes, expected at most 20000", size)
	}
}
