package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// One member is silent, and the last dealer's justification is 10 ms slower than the others.
func TestWorkerOfABusyClusterStreamsUnlessItIsBusyItself(t *testing.T) {
	for utilizationPercent, expectedCounts := range map[int][2]int{20: {6, 3}, 90: {0, 0}} {
		t.Run(fmt.Sprint(utilizationPercent), func(t *testing.T) {
			c := startWorkerCluster(t)
			c.WorkerUtilizationPercent = utilizationPercent
			c.SaturateProcessors()
			c.Loop.Advance(2 * message.WorkerReportInterval)
			c.Intercept = func(m *refereetest.Message) {
				switch m.Content.(type) {
				case *message.DealResponse, *message.AcknowledgementSubmission:
					m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey
				case *message.JustificationSubmission:
					if m.From == c.Genesis.Operators[6].SigningKey {
						m.Delay += 10 * time.Millisecond
					}
				}
			}
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
			var early, all [2]int // Dealings and justifications.
			for _, request := range refereetest.ListSent[*message.KeyVerificationRequest](c.Cluster) {
				all = [2]int{all[0] + len(request.Dealings), all[1] + len(request.Justifications)}
				if request.Draft == nil {
					early = all
				}
			}
			if early != expectedCounts || all != [2]int{6, 6} {
				t.Fatalf("the verifier received %v dealings and justifications, %v of them before a draft; expected [6 6] and %v",
					all, early, expectedCounts)
			}
		})
	}
}

func TestKeyDoesNotWaitForTheRunnersReceipt(t *testing.T) {
	c := startWorkerCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DraftReceipt](m) }
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 50*refereetest.NetworkDelay))
}

// The evidence follows the final draft, but precedes the second signature.
func TestEvidenceBeforeTheSecondSignatureDisqualifies(t *testing.T) {
	c := startWorkerCluster(t)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.KeyVerification](m) {
			m.Delay = 20 * refereetest.NetworkDelay
		}
	}
	call, request := c.startSession()
	c.WaitUntil("the draft is final", time.Second, func() bool {
		return len(refereetest.ListSent[*message.FinalDraft](c.Cluster)) > 0
	})
	session := protocoltest.Require(protocol.NewSession(&request.Content.(*message.DealRequest).Signed.Descriptor))
	first := refereetest.ListSent[*message.DealResponse](c.Cluster)[0].Dealing.Header
	second, culprit := first, session.GetDealer(first.Dealer)
	second.BodyDigest[0] ^= 1
	second.Signature = protocoltest.NewKey(c.Genesis.Operators[culprit.Operator].Name).
		Sign(session.ComputeHeaderDigest(&second))
	c.SendMessage(session.GetMember(first.Dealer%7+1).SigningKey, request.From, &message.EvidenceSubmission{
		Culprit: culprit.SigningKey, Evidence: *session.NewEquivocationEvidence(first, second)})
	c.RequireSuccess(c.WaitForCall(call, time.Second))
	if c.GetKey(c.Leader, "vault").Record.GetQualified().Contains(first.Dealer) {
		t.Fatal("the equivocator qualified")
	}
}

// One follower signs 100 ms late, which is within every timeout.
func TestSlowVerifierGetsFewDrafts(t *testing.T) {
	const keyCount, maxSlowCount = 160, 16
	c := refereetest.StartCluster(t, refereetest.Options{})
	slowCount := 0
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.KeyVerification](m) && m.From == c.Followers[0].GetIdentityKey() {
			m.Delay, slowCount = 100*time.Millisecond, slowCount+1
		}
	}
	for range keyCount {
		c.CreateKeys(c.Leader, 1)
		c.Loop.Advance(20 * time.Millisecond)
	}
	t.Log(slowCount, "slow drafts")
	if slowCount == 0 || slowCount > maxSlowCount {
		t.Fatalf("the slow replica verified %d of %d keys, expected 1 to %d", slowCount, keyCount, maxSlowCount)
	}
}
