package signingservice_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// signWithDelays repeats one request until it is signed. Each coordinator's results arrive from its delay after its
// first assignment. It returns the duration, and the number of coordinators that were assigned the request.
func (f *schemeFixture) signWithDelays(delays ...time.Duration) (duration time.Duration, coordinatorCount int) {
	f.Helper()
	resultTimes, startTime := make(map[signature.PublicKey]time.Duration), f.Loop.Now()
	f.Intercept = func(m *refereetest.Message) {
		switch m.Content.(type) {
		case *message.SigningAssignment:
			if resultTimes[m.To] == 0 {
				resultTimes[m.To] = f.Loop.Now() + delays[protocol.FindParty(f.Genesis.Coordinators, m.To)]
			}
		case *message.SigningResult:
			if m.IsDropped = f.Loop.Now() < resultTimes[m.From]; m.IsDropped {
				f.Loop.Schedule(resultTimes[m.From]-f.Loop.Now(), func() { f.SendMessage(m.From, m.To, m.Content) })
			}
		}
	}
	repeatRequest := f.prepareChildSignature()
	for range 4 {
		err := f.WaitForCall(repeatRequest(), time.Minute)
		if duration = f.Loop.Now() - startTime; err == nil {
			f.Loop.Advance(max(delays[0], delays[1]) - duration + 5*time.Second)
			return duration, len(resultTimes)
		}
		f.RequireRefusal(err, refusal.InProgress)
		f.Loop.Advance(time.Second)
	}
	f.Fatalf("no signature after %v", duration)
	return 0, 0
}

func TestSlowECDSASignatureStaysWithOneCoordinatorOnlyIfAllAreSlow(t *testing.T) {
	const slow = 25500 * time.Millisecond // The result arrives between a timeout and the repetition.
	f := startClusterWithBothSchemes(t)
	for _, expectedCount := range []int{2, 1} {
		if duration, count := f.signWithDelays(slow, slow); duration > slow+time.Second || count != expectedCount {
			t.Errorf("the signature took %v and %d coordinators, expected about %v and %d", duration, count, slow,
				expectedCount)
		}
	}
	f.signWithDelays(0, 0)
	f.signWithDelays(0, 0)
	for range 3 {
		if duration, _ := f.signWithDelays(slow, 0); duration > 4*time.Second {
			t.Errorf("one slow coordinator has delayed a signature by %v, expected at most 4s", duration)
		}
	}
}

func TestKnownIssueFirstSlowSignatureUsesBothCoordinators(t *testing.T) {
	f := startClusterWithBothSchemes(t)
	knownissue.Bug{Name: "first-slow-signature-uses-both-coordinators"}.ExpectFailure(t, func() error {
		if _, count := f.signWithDelays(10*time.Second, 10*time.Second); count > 1 {
			return fmt.Errorf("%d equally slow coordinators have obtained the signature, expected 1", count)
		}
		return nil
	})
}
