package dkg_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

const (
	// On saturated processors, each answer takes saturatedDelay. An extension is at least 16 times that.
	saturatedDelay = 40 * time.Millisecond
	// stragglerDelay misses every ordinary timer.
	stragglerDelay = 620 * time.Millisecond
	// ordinaryDuration exceeds that of a dispute without an extension, and is below that of one with it.
	ordinaryDuration = 900 * time.Millisecond
	// withheldDelay is that of an answer that is not sent.
	withheldDelay = time.Hour
)

func newSaturatedHarness(t *testing.T) *harness {
	h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
	h.arbiter.IsBusy = true
	return h
}

// delayAnswers adds delay to the answers of type M from dealers.
func delayAnswers[M message.Message](
	h *harness, s *protocoltest.Session, dealers protocol.IndexSet, delay time.Duration,
) {
	h.filter = func(e *envelope) {
		if e.To == h.leader {
			e.Delay = saturatedDelay
		}
		if _, isMatch := e.Message.(M); isMatch && isSentBy(s, e, dealers) {
			e.Delay += delay
		}
	}
}

// measureKey returns the duration of the session, and its record.
func (h *harness) measureKey(
	s *protocoltest.Session, qualified protocol.IndexSet,
) (time.Duration, *protocol.KeyRecord) {
	h.t.Helper()
	startTime := h.loop.Now()
	record := h.requireKey(s, qualified)
	return h.closeTime - startTime, record
}

func TestBusyRunnerWaitsForAPunctualMember(t *testing.T) {
	for name, delay := range map[string]func(*harness, *protocoltest.Session, protocol.IndexSet, time.Duration){
		"dealing":         delayAnswers[*message.DealResponse],
		"acknowledgement": delayAnswers[*message.AcknowledgementSubmission],
	} {
		t.Run(name, func(t *testing.T) {
			h := newSaturatedHarness(t)
			s := h.cluster.NewSession(group.Ed25519)
			delay(h, s, 0b1000000, stragglerDelay)
			if duration, record := h.measureKey(s, allSeven); record.Dispute != nil || duration < stragglerDelay {
				t.Fatalf("the session took %v with the dispute %+v, expected at least %v and none", duration, record.Dispute,
					stragglerDelay)
			}
		})
	}
}

// Member 1 rejects every dealing, so the others must justify.
func TestBusyRunnerWaitsForTheJustificationOfAPunctualDealer(t *testing.T) {
	h := newSaturatedHarness(t)
	s := h.cluster.NewSession(group.Ed25519)
	delayAnswers[*message.JustificationSubmission](h, s, 0b1000000, stragglerDelay+300*time.Millisecond)
	delay := h.filter
	h.filter = func(e *envelope) {
		if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && e.To == s.GetMember(1).SigningKey {
			changed := *update
			changed.Held = 0b1
			e.Message = &changed
		}
		delay(e)
	}
	h.requireKey(s, allSeven)
}

func TestExtensionNeedsABusyClusterAndFewerThanFStragglers(t *testing.T) {
	for name, missing := range map[string]protocol.IndexSet{"idle": 0b1000000, "busy": 0b1100000} {
		t.Run(name, func(t *testing.T) {
			h := newSaturatedHarness(t)
			h.arbiter.IsBusy = name == "busy"
			s := h.cluster.NewSession(group.Ed25519)
			delayAnswers[message.Message](h, s, missing, withheldDelay)
			if duration, _ := h.measureKey(s, allSeven&^missing); duration > ordinaryDuration {
				t.Fatalf("the session took %v, expected at most %v", duration, ordinaryDuration)
			}
		})
	}
}

// Member 7 answers just within the extension, in every session.
func TestOperatorThatIsAlwaysLateLosesTheExtension(t *testing.T) {
	const extendedCount = 2
	h := newSaturatedHarness(t)
	for number := range extendedCount + 1 {
		s := h.cluster.NewSession(group.Ed25519)
		delayAnswers[*message.DealResponse](h, s, 0b1000000, stragglerDelay)
		if number < extendedCount {
			h.requireKey(s, allSeven)
		} else {
			h.requireKey(s, 0b0111111)
		}
	}
}

// The sessions start together, so the silent member is still punctual in each.
func TestRunnerLimitsTheSessionsThatWaitInVain(t *testing.T) {
	const sessionCount, extendedCount = 24, 16
	h := newSaturatedHarness(t)
	for range sessionCount {
		s := h.cluster.NewSession(group.Ed25519)
		delayAnswers[message.Message](h, s, 0b1000000, withheldDelay)
		h.startSession(s)
	}
	for _, expected := range []int{sessionCount - extendedCount, sessionCount} {
		if h.loop.Advance(ordinaryDuration); len(h.outcomes) != expected {
			t.Fatalf("%d sessions have closed after %v, expected %d", len(h.outcomes), h.loop.Now(), expected)
		}
	}
}

// Members 6 and 7 answer in time, but accept no dealing.
func TestBusyRunnerStopsAskingHabitualRecipientsForJustifications(t *testing.T) {
	const recipients, punctualCount = 0b1100000, 4
	h := newSaturatedHarness(t)
	for number := range punctualCount + 1 {
		s := h.cluster.NewSession(group.Ed25519)
		var asked protocol.IndexSet
		h.filter = func(e *envelope) {
			member := protocol.FindIndex(s.Members, e.To)
			if update, isUpdate := e.Message.(*message.DisputeUpdate); isUpdate && recipients&(1<<(member-1)) != 0 {
				changed := *update
				changed.Held, e.Message = 0, &changed
				if update.Recipients != 0 {
					asked.Add(member)
				}
			}
		}
		if number < punctualCount {
			h.startSession(s)
			h.loop.Advance(time.Second)
		} else {
			h.requireKey(s, allSeven&^recipients)
		}
		if isAsked := asked != 0; number == 0 && !isAsked || number == punctualCount && isAsked {
			t.Fatalf("session %d asks the recipients %v, expected both at first and none later", number, asked.ListIndices())
		}
	}
}

// Member 7 is silent in two sessions, and then slow in one.
func TestSingleOmissionsKeepAnOperatorPunctual(t *testing.T) {
	h := newSaturatedHarness(t)
	for range 2 {
		s := h.cluster.NewSession(group.Ed25519)
		delayAnswers[message.Message](h, s, 0b1000000, withheldDelay)
		h.requireKey(s, 0b0111111)
	}
	s := h.cluster.NewSession(group.Ed25519)
	delayAnswers[*message.DealResponse](h, s, 0b1000000, stragglerDelay)
	h.requireKey(s, allSeven)
}

// Member 7 is silent, so the first round takes the whole extension.
func TestExtensionDelaysNoVerdictForAMalformedDealing(t *testing.T) {
	const maxVerdictDelay = 300 * time.Millisecond
	h := newSaturatedHarness(t)
	s := h.cluster.NewSession(group.Ed25519)
	malformed := *s.Dealings[0]
	malformed.Body = malformed.Body[1:]
	malformed.Header.BodyDigest = protocol.ComputeBodyDigest(malformed.Body)
	dealerKey := h.cluster.GetOperator(s.GetDealer(1)).SigningKey
	malformed.Header.Signature = dealerKey.Sign(s.ComputeHeaderDigest(&malformed.Header))
	s.Dealings[0] = &malformed
	delayAnswers[message.Message](h, s, 0b1000000, withheldDelay)
	delay := h.filter
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		delay(e)
	}
	h.startSession(s)
	h.loop.Advance(maxVerdictDelay)
	h.requireEjected(s, 0b1, protocol.OffenseMalformedDealing)
	if h.loop.Advance(ordinaryDuration - maxVerdictDelay); len(h.outcomes) > 0 {
		t.Fatal("the session was not extended")
	}
}

// Member 7 deals, and then is silent, so the second round takes the whole extension.
func TestExtensionDelaysNoVerdictForAnInvalidShare(t *testing.T) {
	const maxVerdictDelay = 400 * time.Millisecond
	h := newSaturatedHarness(t)
	s := h.cluster.NewSession(group.Ed25519)
	s.Dealings[0] = s.CorruptShares(1, 0b10, 1)
	delayAnswers[*message.AcknowledgementSubmission](h, s, 0b1000000, withheldDelay)
	delay := h.filter
	h.filter = func(e *envelope) {
		substituteDealings(s, e)
		delay(e)
	}
	h.startSession(s)
	h.loop.Advance(maxVerdictDelay)
	h.requireEjected(s, 0b1, protocol.OffenseInvalidShare)
	if h.loop.Advance(ordinaryDuration - maxVerdictDelay); len(h.outcomes) > 0 {
		t.Fatal("the session was not extended")
	}
}

// Each of f colluders is late in one session of five, which keeps it punctual.
func TestKnownIssueColludersThatTakeTurnsExtendEverySession(t *testing.T) {
	const colluderCount, roundCount, colluderDelay = 5, 20, 400 * time.Millisecond
	h := newHarness(t, protocoltest.NewCluster(16, 16, 11))
	h.arbiter.IsBusy = true
	shortest := time.Hour
	for number := range colluderCount * roundCount {
		s := h.cluster.NewSession(group.Ed25519)
		delayAnswers[*message.DealResponse](h, s, 1<<(number%colluderCount), colluderDelay)
		startTime := h.loop.Now()
		h.startSession(s)
		if h.loop.Advance(2 * time.Second); h.outcomes[s.SessionID] == nil {
			t.Fatalf("session %d has not closed", number)
		}
		shortest = min(shortest, h.closeTime-startTime)
	}
	knownissue.Bug{Name: "colluders-extend-every-session"}.ExpectFailure(t, func() error {
		if shortest > colluderDelay+2*saturatedDelay {
			return fmt.Errorf("each of %d sessions has waited for a colluder, the shortest for %v",
				colluderCount*roundCount, shortest)
		}
		return nil
	})
}

// The runner shows member 2 another header of dealer 1. Member 7 deals, and then is silent.
func TestExtensionDelaysNoVerdictForAnEquivocation(t *testing.T) {
	const maxVerdictDelay = 400 * time.Millisecond
	h := newSaturatedHarness(t)
	s := h.cluster.NewSession(group.Ed25519)
	other := s.CorruptShares(1, 0b1, 1)
	delayAnswers[*message.AcknowledgementSubmission](h, s, 0b1000000, withheldDelay)
	delay := h.filter
	h.filter = func(e *envelope) {
		showHeader(s, e, 0b10, other)
		delay(e)
	}
	h.startSession(s)
	h.loop.Advance(maxVerdictDelay)
	h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	if h.loop.Advance(ordinaryDuration - maxVerdictDelay); len(h.outcomes) > 0 {
		t.Fatal("the session was not extended")
	}
}

// Member 2 deals in time, and then takes stragglerDelay for each answer. It sees the conflict only in the bodies.
func TestKnownIssueExtensionDelaysTheEvidenceOfASlowVictim(t *testing.T) {
	const maxVerdictDelay = time.Second
	measureVerdictDelay := func(isBusy bool) time.Duration {
		h := newSaturatedHarness(t)
		h.arbiter.IsBusy = isBusy
		s := h.cluster.NewSession(group.Ed25519)
		other, startTime := s.CorruptShares(1, 0b1, 1), h.loop.Now()
		delayAnswers[message.Message](h, s, 0b10, stragglerDelay)
		delay := h.filter
		var evidenceTime time.Duration
		h.filter = func(e *envelope) {
			showHeader(s, e, 0b10, other)
			switch delay(e); e.Message.(type) {
			case *message.DealResponse:
				e.Delay = saturatedDelay
			case *message.EvidenceSubmission:
				evidenceTime = cmp.Or(evidenceTime, h.loop.Now()+e.Delay)
			}
		}
		h.startSession(s)
		h.loop.Advance(5 * time.Second)
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
		return evidenceTime - startTime
	}
	ordinaryDelay := measureVerdictDelay(false)
	if ordinaryDelay > maxVerdictDelay {
		t.Fatalf("the verdict took %v without an extension, expected at most %v", ordinaryDelay, maxVerdictDelay)
	}
	extendedDelay := measureVerdictDelay(true)
	knownissue.Bug{Name: "extension-delays-a-slow-victim"}.ExpectFailure(t, func() error {
		if extendedDelay > maxVerdictDelay {
			return fmt.Errorf("the verdict took %v with an extension, and %v without", extendedDelay, ordinaryDelay)
		}
		return nil
	})
}
