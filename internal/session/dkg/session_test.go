package dkg_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const allSeven protocol.IndexSet = 0b1111111

// runVariants runs test on a 5-of-7 session for each curve, and once with a busy runner.
func runVariants(t *testing.T, test func(*testing.T, *harness, *protocoltest.Session)) {
	t.Helper()
	for _, curve := range protocoltest.Curves {
		t.Run(curve.String(), func(t *testing.T) {
			t.Parallel()
			cluster := protocoltest.NewCluster(10, 7, 5)
			test(t, newHarness(t, cluster), cluster.NewSession(curve))
		})
	}
	t.Run("busy", func(t *testing.T) {
		t.Parallel()
		cluster := protocoltest.NewCluster(10, 7, 5)
		h := newHarness(t, cluster)
		h.arbiter.IsBusy = true
		test(t, h, cluster.NewSession(group.Secp256k1))
	})
}

func TestHonestSessionIsUnanimousWithFourMessagesPerMember(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		record := h.requireKey(s, allSeven)
		if record.Dispute != nil || h.messageCount != 4*7 {
			t.Fatalf("disputed: %t, with %d messages; expected a unanimous session with 28", record.Dispute != nil,
				h.messageCount)
		}
	})
}

func TestSilentMembersAreExcludedButNotEjected(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) { dropFrom(s, e, 0b0000101) }
		h.requireKey(s, 0b1111010)
		h.requireEjected(s, 0, 0)
		earliest := dkg.MinGracePeriod + dkg.MinComplaintWindow
		if h.arbiter.IsBusy {
			earliest += 2 * dkg.MinGracePeriod
		}
		if h.closeTime < earliest || h.closeTime > earliest+20*linkDelay {
			t.Fatalf("closed after %v, expected one grace period and one complaint window (%v)", h.closeTime, earliest)
		}
	})
}

func TestTooManySilentMembersAbortTheSession(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) { dropFrom(s, e, 0b0000111) }
		h.startSession(s)
		h.loop.Advance(time.Minute)
		if abort := h.aborts[s.SessionID]; abort.Reason != message.AbortTooFewDealers || abort.MissingDealers != 0b111 ||
			len(abort.Headers) != 4 {
			t.Fatalf("abort is %+v, expected dealers 1 to 3 missing and 4 headers", abort)
		}
		h.requireEjected(s, 0, 0)
	})
}

func TestAccusationFloodCostsOneJustificationPerDealer(t *testing.T) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	h, s := newHarness(t, cluster), cluster.NewSession(group.Ed25519)
	flooders := protocol.NewIndexRange(10)
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
	}
	h.filter = func(e *envelope) {
		if !isSentBy(s, e, flooders) {
			return
		}
		switch sent := e.Message.(type) {
		case *message.AcknowledgementSubmission:
			accusation := s.Receivers[sent.Acknowledgement.Member-1].CreateAcknowledgement(flooders, &digests, nil)
			e.Message = &message.AcknowledgementSubmission{SessionID: s.SessionID, Acknowledgement: accusation}
		}
	}
	h.requireKey(s, s.GetAllIndices())
	if statistics := h.arbiter.Runner.GetStatistics(); statistics.Accusations != 210 || statistics.Justifications != 21 {
		t.Fatalf("statistics are %+v, expected 210 accusations and 21 justifications", statistics)
	}
}

func TestCheatingDealersAreDisqualifiedAndEjected(t *testing.T) {
	for name, cheat := range map[string]struct {
		apply    func(*protocoltest.Session)
		cheaters protocol.IndexSet
		offense  protocol.Offense
	}{
		"invalid share": {func(s *protocoltest.Session) {
			s.Dealings[0] = s.CorruptShares(1, 0b10000, 1)
		}, 0b1, protocol.OffenseInvalidShare},
		"canceling shares": {func(s *protocoltest.Session) {
			s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b10000, 3), s.CorruptShares(2, 0b10000, -3)
		}, 0b11, protocol.OffenseInvalidShare},
		"truncated body": {func(s *protocoltest.Session) {
			s.Dealings[0] = s.SignDealing(1, s.Dealings[0].Header.Constant, s.Dealings[0].Body[1:])
		}, 0b1, protocol.OffenseMalformedDealing},
		"invalid proof of possession": {func(s *protocoltest.Session) {
			body := slices.Clone(s.Dealings[0].Body)
			body[5*s.Group.GetPointSize()+10] ^= 1
			s.Dealings[0] = s.SignDealing(1, s.Dealings[0].Header.Constant, body)
		}, 0b1, protocol.OffenseMalformedDealing},
	} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
				cheat.apply(s)
				h.filter = func(e *envelope) { substituteDealings(s, e) }
				h.requireKey(s, allSeven&^cheat.cheaters)
				h.requireEjected(s, cheat.cheaters, cheat.offense)
			})
		})
	}
}

func TestComplaintWindowCoversASlowVictim(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
		h.filter = func(e *envelope) {
			substituteDealings(s, e)
			if isSentBy(s, e, 0b1000000) {
				e.Delay = dkg.MinComplaintWindow - 10*linkDelay
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
		if h.outcomes[s.SessionID].Record.GetQualified().Contains(1) {
			h.t.Fatal("the cheater qualified although its victim complained within the window")
		}
	})
}

func TestPoisonerOfAnAbsentMemberCannotDenyItsShare(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
		h.filter = func(e *envelope) {
			substituteDealings(s, e)
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111111)
	})
}

func TestUnansweredJustificationDisqualifiesWithoutEjection(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			if _, isJustification := e.Message.(*message.JustificationSubmission); isJustification {
				dropFrom(s, e, 0b1)
			}
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111110)
		h.requireEjected(s, 0, 0)
	})
}

func TestInvalidJustificationEjects(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			if sent, isJustification := e.Message.(*message.JustificationSubmission); isJustification && isSentBy(s, e, 0b1) {
				invalid := sent.Justification
				invalid.Encryption = invalid.Encryption[1:]
				invalid.Signature = s.SignAsDealer(1, s.ComputeJustificationDigest(&s.Dealings[0].Header, &invalid))
				e.Message = &message.JustificationSubmission{SessionID: s.SessionID, Justification: invalid}
			}
			dropFrom(s, e, 0b1000000)
		}
		h.requireKey(s, 0b0111110)
		h.requireEjected(s, 0b1, protocol.OffenseInvalidJustification)
	})
}

// showHeader makes the runner show victims another signed dealing of dealer 1, with valid shares for them.
func showHeader(s *protocoltest.Session, e *envelope, victims protocol.IndexSet, other *protocol.Dealing) {
	if !victims.Contains(protocol.FindIndex(s.Members, e.To)) {
		return
	}
	if sent, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && len(sent.Headers) > 0 {
		split := *sent
		split.Headers = append([]protocol.Header{other.Header}, sent.Headers[1:]...)
		e.Message = &split
	}
}

func TestSplitViewIsConvicted(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		other := s.CorruptShares(1, 0b1, 1)
		h.filter = func(e *envelope) { showHeader(s, e, 0b1000000, other) }
		h.requireKey(s, 0b1111110)
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	})
}

func TestSplitViewInAnAbortedSessionIsConvicted(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		other := s.CorruptShares(1, 0b1, 1)
		h.filter = func(e *envelope) {
			showHeader(s, e, 0b1110000, other)
			switch sent := e.Message.(type) {
			case *message.AcknowledgementSubmission:
				e.Message = nil
			case *message.DisputeUpdate:
				if len(sent.Dealings) > 0 {
					e.Message = nil
				}
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		if abort := h.aborts[s.SessionID]; abort.Reason != message.AbortTooFewDealers || len(abort.Headers) != 7 {
			t.Fatalf("abort is %+v, expected one with 7 headers", abort)
		}
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	})
}

func TestForgedHeaderFramesNobody(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		forged := s.CorruptShares(1, allSeven, 1)
		forged.Header.Signature = s.Dealings[0].Header.Signature
		h.filter = func(e *envelope) { showHeader(s, e, allSeven, forged) }
		h.requireKey(s, allSeven)
		h.requireEjected(s, 0, 0)
	})
}

func TestRestartsAtEveryStepEjectNobody(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	s := cluster.NewSession(group.Ed25519)
	for _, milliseconds := range []int{1, 2, 3, 28, 29, 30, 31, 32, 33, 34, 35, 270} {
		for _, isLeader := range []bool{false, true} {
			h := newHarness(t, cluster)
			h.filter = func(e *envelope) { dropFrom(s, e, 0b1000000) }
			h.loop.Schedule(time.Duration(milliseconds)*time.Millisecond, func() {
				if isLeader {
					h.restartLeader()
					h.startSession(s)
				} else {
					h.restartMember(cluster.Operators[0])
					h.arbiter.HandleConnect(cluster.Operators[0].SigningKey.GetPublicKey())
				}
			})
			h.requireKey(s, 0b0111111)
			h.requireEjected(s, 0, 0)
		}
	}
}
