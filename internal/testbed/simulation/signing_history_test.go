package simulation

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestOnlyARunThatWasLastAssignedBeforeTheLossIsExempt(t *testing.T) {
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
	h.markRunsBeforeLoss()
	assignRequest(repeated)
	for digest, request := range h.requests {
		if expected := digest == earlier; request.precedesLoss != expected {
			t.Errorf("precedesLoss of request %d is %t, expected %t", digest[0], request.precedesLoss, expected)
		}
	}
}
