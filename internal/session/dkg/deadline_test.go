package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// measureSession returns the duration of a new session in which the given members send nothing.
func (h *harness) measureSession(silent protocol.IndexSet) time.Duration {
	s, startTime := h.cluster.NewSession(group.Ed25519), h.loop.Now()
	h.filter = func(e *envelope) { dropFrom(s, e, silent) }
	h.requireKey(s, allSeven&^silent)
	return h.closeTime - startTime
}

// newHarnessWithUnresponsiveMember returns a harness whose runner does not wait for member 7, which is down.
func newHarnessWithUnresponsiveMember(t *testing.T) *harness {
	t.Parallel()
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	h.arbiter.IsDisconnected = map[signature.PublicKey]bool{h.cluster.Genesis.Operators[6].SigningKey: true}
	for sessionIndex := range 4 {
		if duration := h.measureSession(0b1000000); (duration >= dkg.MinComplaintWindow) != (sessionIndex < 3) {
			t.Fatalf("session %d took %v, expected a complaint window in the first three only", sessionIndex, duration)
		}
	}
	return h
}

// requireSlowVictimDisqualifies has dealer 1 cheat a victim that needs nearly a complaint window for each answer.
func (h *harness) requireSlowVictimDisqualifies(victim, silent protocol.IndexSet) {
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0] = s.CorruptShares(1, victim, 1)
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		if isSentBy(s, e, victim) {
			e.Delay = dkg.MinComplaintWindow - 10*linkDelay
		}
		if _, isDealing := e.Message.(*message.DealResponse); isDealing && h.arbiter.IsBusy {
			e.Delay = linkDelay
		}
		dropFrom(s, e, silent)
	}
	h.startSession(s)
	h.loop.Advance(time.Minute)
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
	if h.outcomes[s.SessionID].Record.GetQualified().Contains(1) {
		h.t.Fatal("the cheater qualified although its victim complained within the window")
	}
}

func TestUnresponsiveMemberShortensNoOtherWindow(t *testing.T) {
	newHarnessWithUnresponsiveMember(t).requireSlowVictimDisqualifies(0b0100000, 0b1000000)
}

func TestConnectedVictimHasItsWindowAfterThreeMissedSessions(t *testing.T) {
	h := newHarnessWithUnresponsiveMember(t)
	clear(h.arbiter.IsDisconnected)
	h.requireSlowVictimDisqualifies(0b1000000, 0)
}

// The dealings take three round trips to reach the victim.
func TestDistantVictimDisqualifiesItsDealer(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		victim := s.GetMember(7).SigningKey
		h.arbiter.RoundTrips = map[signature.PublicKey]time.Duration{victim: roundTrip}
		s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
		h.filter = func(e *envelope) {
			substituteDealings(s, e)
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && e.To == victim && len(update.Dealings) > 1 {
				e.Delay = 3 * roundTrip
			} else if e.To == victim || e.From == victim {
				e.Delay = roundTrip / 2
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
		if h.outcomes[s.SessionID].Record.GetQualified().Contains(1) {
			h.t.Fatal("the cheater qualified")
		}
	})
}

func TestSlowLinkLengthensADisputeByABoundedTime(t *testing.T) {
	const limit = 1500*time.Millisecond + dkg.MinGracePeriod + 20*linkDelay
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	h.arbiter.RoundTrips = map[signature.PublicKey]time.Duration{h.cluster.Genesis.Operators[6].SigningKey: time.Minute}
	if duration := h.measureSession(0b1000000); duration < time.Second || duration > limit {
		t.Fatalf("the session took %v, expected 1s to %v", duration, limit)
	}
}

func TestAnswerAfterTheClosingRestoresTheWindow(t *testing.T) {
	h := newHarnessWithUnresponsiveMember(t)
	s := h.cluster.NewSession(group.Ed25519)
	h.filter = func(e *envelope) {
		if isSentBy(s, e, 0b1000000) {
			e.Delay = 10 * time.Second
		}
	}
	h.requireKey(s, 0b0111111)
	h.requireSlowVictimDisqualifies(0b1000000, 0)
}

func TestUnresponsiveVictimGetsItsShareAndEjectsAfterTheIssue(t *testing.T) {
	h := newHarnessWithUnresponsiveMember(t)
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		if isSentBy(s, e, 0b1000000) {
			e.Delay = 200 * time.Millisecond
		}
	}
	h.requireKey(s, 0b0111111)
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
}

// A paused victim looks like a crashed one, which is a limit in docs/security.md.
func TestDealerOfAPausedVictimQualifiesAndIsEjectedAfterwards(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		if isSentBy(s, e, 0b1000000) {
			e.Delay = 10 * time.Second
		}
	}
	h.startSession(s)
	h.loop.Advance(time.Minute)
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
	if qualified := h.outcomes[s.SessionID].Record.GetQualified(); !qualified.Contains(1) {
		t.Fatalf("the qualified dealers are %v, expected dealer 1 among them", qualified.ListIndices())
	}
}

func TestOtherRunnersCannotMakeAConnectedMemberUnresponsive(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	victim := h.cluster.Genesis.Operators[6].SigningKey
	for range 8 {
		h.arbiter.Runner.ObserveMember(victim, false)
		h.loop.Advance(time.Second)
	}
	h.arbiter.IsDisconnected = map[signature.PublicKey]bool{victim: true} // It returns within its window.
	h.requireSlowVictimDisqualifies(0b1000000, 0)
}

func TestLoadShortensNoWindow(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	h.arbiter.IsBusy = true
	h.requireSlowVictimDisqualifies(0b0100000, 0b1000000)
}

func TestLateDealingsAreAwaitedWhileFewerThanThresholdQualify(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			switch e.Message.(type) {
			case *message.JustificationSubmission:
				dropFrom(s, e, 0b1)
			case *message.DealResponse:
				if isSentBy(s, e, 0b10) {
					e.Delay = time.Second
				}
			}
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111110)
	})
}

func TestRejectionEndsOnlyItsSendersWindow(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
		h.filter = func(e *envelope) {
			if _, isJustification := e.Message.(*message.JustificationSubmission); isJustification {
				h.arbiter.HandleMessage(s.GetMember(1).SigningKey,
					&message.DealingRejection{SessionID: s.SessionID, Dealers: allSeven})
			}
			substituteDealings(s, e)
			if isSentBy(s, e, 0b1000000) {
				e.Delay = 200 * time.Millisecond
			}
		}
		h.requireKey(s, 0b0111110)
	})
}

func TestEarlyRequestIsRepeatedForFurtherRecipients(t *testing.T) {
	h := newHarnessWithUnresponsiveMember(t)
	s := h.cluster.NewSession(group.Ed25519)
	h.filter = func(e *envelope) {
		if _, isDealing := e.Message.(*message.DealResponse); !isDealing {
			dropFrom(s, e, 0b0100000)
		}
		dropFrom(s, e, 0b1000000)
	}
	h.requireKey(s, 0b0011111)
}

func TestInvalidUnsignedJustificationEjectsNobodyAndIsNotTakenAgain(t *testing.T) {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	var unsignedCounts [7]int
	for range 2 {
		s := h.cluster.NewSession(group.Ed25519)
		h.filter = func(e *envelope) {
			if sent, isProof := e.Message.(*message.JustificationSubmission); isProof && !sent.Justification.IsSigned() {
				unsignedCounts[sent.Justification.Receipt.Dealer-1]++
				if isSentBy(s, e, 0b1) {
					invalid := sent.Justification
					invalid.Encryption = invalid.Encryption[1:]
					e.Message = &message.JustificationSubmission{SessionID: s.SessionID, Justification: invalid}
					evidence := s.NewDealingEvidence(s.Dealings[0])
					evidence.Justification = &invalid
					if verdict, err := evidence.Judge(); err == nil {
						t.Errorf("an unsigned justification gives the verdict %v", verdict.Offense)
					}
				}
			}
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111111)
		h.requireEjected(s, 0, 0)
	}
	if expected := [7]int{1, 2, 2, 2, 2, 2, 0}; unsignedCounts != expected {
		t.Fatalf("the dealers sent %v unsigned justifications, expected %v", unsignedCounts, expected)
	}
}

func TestFaultyMembersCannotSplitTheRecipientSetBeforeTheDeadline(t *testing.T) {
	const limit = dkg.MinGracePeriod + dkg.MinComplaintWindow + 20*linkDelay
	closeTime, proofCount := runSplitAcknowledgements(t, 40*time.Millisecond)
	if closeTime > limit || proofCount != 21 {
		t.Fatalf("closed after %v and %d justifications, expected at most %v and 21", closeTime, proofCount, limit)
	}
}

func TestSlowMemberIsNotNamedWhileMoreThanFMembersAreUnserved(t *testing.T) {
	const delay = 2 * dkg.MinComplaintWindow
	closeTime, proofCount := runSplitAcknowledgements(t, delay)
	if closeTime > 2*delay || proofCount != 21 {
		t.Fatalf("closed after %v and %d justifications, expected at most %v and 21", closeTime, proofCount, 2*delay)
	}
}

// An earlier runner has named members 1 and 2, or only 1. This one names 2, which is absent, and the slow member 3.
func TestRunnerFollowsADealerWhoseEarlierRecipientsLeaveNoRoom(t *testing.T) {
	for _, earlier := range []protocol.IndexSet{0b11, 0b01} {
		cluster := protocoltest.NewCluster(7, 7, 5)
		h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
		for _, dealer := range s.Members {
			h.recipients.ReserveRecipients(dealer.SigningKey, s.Session, earlier)
		}
		isRefused := false
		h.filter = func(e *envelope) {
			switch sent := e.Message.(type) {
			case *message.AcknowledgementSubmission:
				if isSentBy(s, e, 0b100) {
					e.Delay = 2 * dkg.MinComplaintWindow
				}
			case *message.DisputeUpdate:
				isRefused = isRefused || sent.Recipients == 0b110
			}
			dropFrom(s, e, 0b10)
		}
		h.requireKey(s, allSeven&^0b11) // The size limit admits t justifications for two members.
		if !isRefused {
			t.Errorf("after recipients %b, the runner requested nothing that the dealers refuse", earlier)
		}
	}
}

// runSplitAcknowledgements has ten faulty members each accept another dealer, while an honest one is slow by delay.
func runSplitAcknowledgements(t *testing.T, delay time.Duration) (closeTime time.Duration, proofCount uint64) {
	t.Parallel()
	cluster := protocoltest.NewCluster(31, 31, 21)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	faulty := protocol.NewIndexRange(10)
	h.filter = func(e *envelope) {
		rewriteAcknowledgements(s, e, faulty, func(member protocol.Index) protocol.IndexSet { return 1 << (9 + member) })
		switch e.Message.(type) {
		case *message.AcknowledgementSubmission:
			if isSentBy(s, e, 1<<30) {
				e.Delay = delay
			}
		case *message.JustificationSubmission:
			e.Delay = 40 * time.Millisecond
			dropFrom(s, e, faulty)
		}
	}
	h.requireKey(s, s.GetAllIndices()&^faulty)
	return h.closeTime, h.arbiter.Runner.GetStatistics().Justifications
}
