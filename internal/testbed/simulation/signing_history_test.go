package simulation

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestOnlyAnEarlierRunOfAHolderWithoutTheLastResortIsExempt(t *testing.T) {
	h := newSigningHistory()
	assignRequest := func(digest protocol.Digest) {
		h.observeAssignment(&message.SigningAssignment{
			Request: message.NonceRequest{Context: protocol.SigningContext{AuthorizationDigest: digest}}})
	}
	earlier, repeated, unassigned := protocol.Digest{1}, protocol.Digest{2}, protocol.Digest{3}
	h.requests[earlier], h.requests[repeated], h.requests[unassigned] = new(signingRequest), new(signingRequest),
		new(signingRequest)
	assignRequest(earlier)
	assignRequest(repeated)
	const lossTerm = 7
	h.markRunsBeforeLoss(lossTerm)
	assignRequest(repeated)
	for digest, request := range h.requests {
		for _, knownTerm := range []uint64{0, lossTerm - 1, lossTerm, lossTerm + 1} {
			if expected := digest == earlier && knownTerm < lossTerm; request.isExemptFromSuspension(knownTerm) != expected {
				t.Errorf("the exemption of request %d at known term %d is %t, expected %t", digest[0], knownTerm, !expected,
					expected)
			}
		}
	}
	h.markRunsBeforeLoss(lossTerm + 1)
	if h.requests[earlier].isExemptFromSuspension(lossTerm) || !h.requests[repeated].isExemptFromSuspension(lossTerm) {
		t.Error("a second last resort does not exempt exactly the request that was assigned after the first")
	}
}
