package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Dealer 1 signs an invalid share for member 7, and sends nothing else. No replica ever sees that dealing.
func TestInvalidShareConvictsADealerThatFallsSilent(t *testing.T) {
	type fault func(h *harness, s *protocoltest.Session, e *envelope)
	for name, applyFault := range map[string]fault{
		"the leader restarts": func(*harness, *protocoltest.Session, *envelope) {},
		"the refusal arrives after the session": func(_ *harness, _ *protocoltest.Session, e *envelope) {
			if _, isRefusal := e.Message.(*message.Refusal); isRefusal {
				e.Delay = 40 * time.Second
			}
		},
		"the first refusals are lost": func(h *harness, _ *protocoltest.Session, e *envelope) {
			if _, isRefusal := e.Message.(*message.Refusal); isRefusal && h.loop.Now() < 10*time.Second {
				e.Message = nil
			}
		},
		"the member restarts too": func(h *harness, s *protocoltest.Session, e *envelope) {
			if _, hasDealings := e.Message.(*message.SignedDealings); hasDealings && h.loop.Now() < time.Second {
				e.Message = nil
				h.restartMember(h.cluster.GetOperator(s.GetMember(7)))
				h.loop.Schedule(10*time.Second, func() { h.coordinators[e.From].HandleConnect(e.To) })
			} else if _, isRefusal := e.Message.(*message.Refusal); isRefusal && h.loop.Now() > time.Second {
				e.Message = nil // The harness does not stop the timers of the replaced member.
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
				s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
				h.filter = func(e *envelope) {
					if _, isEvidence := e.Message.(*message.EvidenceSubmission); isEvidence {
						e.Delay = time.Second // The outbox resends it to the next leader.
					} else if e.To == h.leader && h.loop.Now() < 500*time.Millisecond {
						e.Message = nil
					} else if h.loop.Now() > 2*linkDelay {
						dropFrom(s, e, 0b1)
					}
					substituteDealings(s, e)
					applyFault(h, s, e)
				}
				h.startSession(s)
				h.loop.Advance(500 * time.Millisecond)
				h.restartLeader()
				h.requireKey(s, allSeven&^0b1)
				h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
			})
		})
	}
}

func TestInvalidShareConvictsItsDealerAfterARedraw(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		if _, isRequest := e.Message.(*message.DisputeRequest); isRequest { // The leader redraws instead.
			e.Message = nil
			h.ProposeAbort(s.Session, dispute.Abort{Reason: dispute.AbortMemberOffline}, func(error) {})
		}
	}
	h.startSession(s)
	h.loop.Advance(time.Minute)
	if h.aborts[s.SessionID].Reason != dispute.AbortMemberOffline {
		t.Fatalf("the abort reason is %d, expected AbortMemberOffline", h.aborts[s.SessionID].Reason)
	}
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
}

func TestArchiveServesOnlyMembersAndOnlyEightTimes(t *testing.T) {
	cluster := protocoltest.NewCluster(8, 7, 5)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	archive := dkg.NewArchive(endpoint{h, h.leader}, 1)
	archive.StoreDealings(&message.SignedDealings{Signed: s.Signed})
	for range 20 {
		archive.HandleRefusal(s.GetMember(1).SigningKey, &message.Refusal{SessionID: s.SessionID})
		archive.HandleRefusal(cluster.Genesis.Operators[7].SigningKey, &message.Refusal{SessionID: s.SessionID})
	}
	if h.messageCount != 8 {
		t.Fatalf("the archive sent %d messages, expected 8", h.messageCount)
	}
}
