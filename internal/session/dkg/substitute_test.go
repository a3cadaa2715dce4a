package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealer 1 falsely claims earlier recipients. The runner has also named lateMember, which then accepts every dealing
// and sends no justification, so that the claimed set differs from the one that all other dealers have answered.
func TestFalseClaimOfEarlierRecipientsAbortsNoBusySession(t *testing.T) {
	firstMembers := protocol.NewIndexRange
	for name, c := range map[string]struct {
		absent, lateMember, claimed protocol.IndexSet
		hasValidProof               bool
	}{
		"indices beyond the committee": {1 << 30, 1 << 29, firstMembers(9) << 40, false},
		"a second recovery group":      {firstMembers(8) << 23, 1 << 22, firstMembers(8)<<23 | 0b110, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(31, 31, 21)
			h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
			h.arbiter.IsBusy = true
			hasClaimed := false
			h.filter = func(e *envelope) {
				switch sent := e.Message.(type) {
				case *message.AcknowledgementSubmission:
					if isSentBy(s, e, c.lateMember) {
						e.Delay = 100 * time.Millisecond
					}
				case *message.JustificationSubmission:
					if isSentBy(s, e, 0b1) && !hasClaimed {
						claim := sent.Justification
						claim.Receipt.Recipients, hasClaimed = c.claimed, true
						if c.hasValidProof {
							claim = *s.Justify(1, c.claimed)
						}
						e.Message = &message.JustificationSubmission{SessionID: s.SessionID, Justification: claim}
					} else {
						dropFrom(s, e, 0b1|c.lateMember)
					}
				}
				dropFrom(s, e, c.absent)
			}
			h.startSession(s)
			h.loop.Advance(3 * time.Second)
			if !hasClaimed {
				t.Fatal("the runner did not ask dealer 1")
			}
			if outcome := h.outcomes[s.SessionID]; outcome == nil || outcome.Record == nil {
				t.Fatal("the session issued no key within 3 s")
			}
		})
	}
}
