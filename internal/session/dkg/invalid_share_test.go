package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealer 1 signs an invalid share for member 7, and sends nothing else.
func TestInvalidShareConvictsADealerThatFallsSilent(t *testing.T) {
	type fault func(h *harness, s *protocoltest.Session, e *envelope)
	for name, applyFault := range map[string]fault{
		"no other fault": func(*harness, *protocoltest.Session, *envelope) {},
		"the victim's first answer is lost": func(_ *harness, s *protocoltest.Session, e *envelope) {
			if sent, isAnswer := e.Message.(*message.AcknowledgementSubmission); isAnswer &&
				sent.Acknowledgement.Basis.Combined != 0 && e.From == s.GetMember(7).SigningKey {
				e.Message = nil
			}
		},
		"the victim restarts": func(h *harness, s *protocoltest.Session, e *envelope) {
			if sent, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && len(sent.Headers) > 0 &&
				e.To == s.GetMember(7).SigningKey {
				h.restartMember(h.cluster.GetOperator(s.GetMember(7)))
			}
		},
		"the leader restarts before the evidence arrives": func(h *harness, s *protocoltest.Session, e *envelope) {
			if _, isEvidence := e.Message.(*message.EvidenceSubmission); isEvidence && h.loop.Now() < 200*time.Millisecond {
				e.Delay = time.Second // The outbox resends it to the next leader.
				h.loop.Schedule(0, func() {
					h.restartLeader()
					h.startSession(s)
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
				s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
				h.filter = func(e *envelope) {
					if h.loop.Now() > 2*linkDelay {
						dropFrom(s, e, 0b1)
					}
					substituteDealings(s, e)
					applyFault(h, s, e)
				}
				h.requireKey(s, allSeven&^0b1)
				h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
			})
		})
	}
}

// Member 7 is absent. Dealer 1 sends no justification.
func TestRunnerReportsTheUncheckedDealingsThatAreInNoKey(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			if _, isJustification := e.Message.(*message.JustificationSubmission); isJustification {
				dropFrom(s, e, 0b1)
			}
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111110)
		if unused := h.arbiter.UnusedDealings; len(unused) != 1 || unused[0].Dealing.Header.Dealer != 1 ||
			unused[0].CheckedBy != 0b0111111 {
			t.Fatalf("the runner reported %v, expected dealing 1, which members 1 to 6 have checked", unused)
		}
	})
}
