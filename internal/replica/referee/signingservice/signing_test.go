package signingservice_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func (f *fixture) countAttempts() int {
	return len(refereetest.ListSent[*message.PartialRequest](f.Cluster)) / int(f.Genesis.Threshold)
}

func TestHonestCommitteeSignsInOneAttempt(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	body := f.newRequest(protocol.PurposeSign)
	f.RequireSuccess(f.WaitForCall(f.startSignature(body), 100*time.Millisecond))
	f.Loop.Advance(time.Second)
	f.RequireEqual("the attempt count", f.countAttempts(), 1)
}

// The faulty holders see every message, so each sends its nonce exactly when it blocks a further attempt.
func TestTenFaultyHoldersForceElevenAttempts(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{CommitteeSize: 31, Threshold: 21})
	f.Loop.Advance(time.Second)
	faulty := f.GetKey(f.Leader, "vault").Descriptor.Members[:10]
	var withheld []*refereetest.Message
	f.Intercept = func(m *refereetest.Message) {
		switch {
		case refereetest.HasType[*message.NonceResponse](m) && protocol.FindIndex(faulty, m.From) > 1 &&
			f.countAttempts() == 0:
			m.IsDropped, withheld = true, append(withheld, m)
		case refereetest.HasType[*message.PartialResponse](m) && protocol.FindIndex(faulty, m.From) > 0:
			m.IsDropped = true
			if len(withheld) > 0 {
				next := withheld[0]
				withheld = withheld[1:]
				f.SendMessage(next.From, next.To, next.Content)
			}
		}
	}
	f.requireSignature(100 * time.Millisecond)
	f.RequireEqual("the attempt count", f.countAttempts(), 11)
	f.Loop.Advance(3 * time.Second)
	f.RequireEqual("the verdict count", len(f.Leader.GetView().Registry.Verdicts), 0)
}

func TestOnlyASignedInvalidPartialSignatureEjects(t *testing.T) {
	for name, expectedVerdictCount := range map[string]int{"signed": 1, "unsigned": 0} {
		t.Run(name, func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			f.Loop.Advance(time.Second)
			cheater := f.Leader.GetView().Registry.Operators[f.GetKey(f.Leader, "vault").Descriptor.Members[0].Operator]
			f.Intercept = func(m *refereetest.Message) {
				m.IsDropped = refereetest.HasType[*message.SigningEvidenceSubmission](m)
				response, isPartial := m.Content.(*message.PartialResponse)
				if !isPartial || m.From != cheater.SigningKey {
					return
				}
				response.Partial.Value[16] ^= 1
				if expectedVerdictCount > 0 {
					context := &refereetest.ListSent[*message.NonceRequest](f.Cluster)[0].Context
					attempt := &refereetest.ListSent[*message.PartialRequest](f.Cluster)[0].Attempt
					session := protocoltest.Require(protocol.NewSigningSession(context))
					digest := session.ComputePartialDigest(attempt, 1, response.Partial.Value)
					response.Partial.Signature = protocoltest.NewKey(cheater.Name).Sign(digest)
				}
			}
			f.requireSignature(100 * time.Millisecond)
			f.RequireEqual("the attempt count", f.countAttempts(), 2)
			// The evidence survives the loss of its first submission, and one replica's false confirmation.
			for _, coordinator := range f.Genesis.Coordinators {
				f.SendMessage(f.Genesis.Referees[0].Key, coordinator.Key, &message.EvidenceSettled{Culprit: cheater.SigningKey})
			}
			f.Intercept = nil
			f.Loop.Advance(3 * time.Second)
			f.RequireEqual("the verdict count", len(f.Leader.GetView().Registry.Verdicts), expectedVerdictCount)
			f.Sent = nil
			f.Loop.Advance(2 * time.Second)
			f.RequireEqual("the resend count", len(refereetest.ListSent[*message.SigningEvidenceSubmission](f.Cluster)), 0)
		})
	}
}

func TestMalformedNonceBlocksNoAttempt(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) {
		if response, isNonce := m.Content.(*message.NonceResponse); isNonce {
			response.Nonce.Points, f.Intercept = response.Nonce.Points[1:], nil
		}
	}
	f.requireSignature(100 * time.Millisecond)
	f.RequireEqual("the attempt count", f.countAttempts(), 1)
}

func TestFaultyCoordinatorIsReplacedAndThenAvoided(t *testing.T) {
	for name, isSilent := range map[string]bool{"silent": true, "forging": false} {
		t.Run(name, func(t *testing.T) {
			f := startEnrolledCluster(t, refereetest.Options{})
			f.Intercept = func(m *refereetest.Message) {
				if result, isResult := m.Content.(*message.SigningResult); isResult && m.From == f.Genesis.Coordinators[0].Key {
					m.IsDropped, result.Signature = isSilent, signature.Signature{}
				}
			}
			f.requireSignature(1100 * time.Millisecond)
			f.requireSignature(100 * time.Millisecond)
			f.RequireEqual("the reassignment count", f.GetMetric(f.Leader, "referee_signing_reassignments_total"), 1)
			f.Loop.Advance(10 * time.Second)
			f.requireSignature(300 * time.Millisecond)
			f.RequireEqual("the reassignment count", f.GetMetric(f.Leader, "referee_signing_reassignments_total"), 2)
		})
	}
}

func TestRequestSurvivesAReshare(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	superseded := f.GetKey(f.Leader, "vault").Session.ID
	f.Intercept = func(m *refereetest.Message) {
		request, isRequest := m.Content.(*message.NonceRequest)
		m.IsDropped = isRequest && request.Context.SessionID == superseded
	}
	call := f.startSignature(f.newRequest(protocol.PurposeSign))
	f.Loop.Advance(50 * time.Millisecond)
	f.RequireSuccess(f.WaitForCall(f.StartReshare(f.Leader, "vault", 0), time.Second))
	f.RequireSuccess(f.WaitForCall(call, time.Second))
}

func TestStalledSignaturesLeaveKeyCreationFreeAndEndWithARefusal(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SigningAssignment](m) }
	var calls []*refereetest.Call
	for range 70 {
		calls = append(calls, f.startSignature(f.newRequest(protocol.PurposeSign)))
	}
	f.RequireSuccess(f.WaitForCall(f.StartCreate(f.Leader, "second"), 150*time.Millisecond))
	f.RequireEqual("the assignment count, plus the permit of the uncertified key",
		len(refereetest.ListSent[*message.SigningAssignment](f.Cluster))+1, scheduler.InitialLimit)
	f.RequireRefusal(f.WaitForCall(calls[0], 10*time.Second), refusal.InProgress)
	f.RestartReplica(f.Leader)
	isOpen := func(call *refereetest.Call) bool { return !call.IsFinished }
	if slices.ContainsFunc(calls, isOpen) || !errors.Is(calls[69].Err, refusal.ErrNotLeader) {
		t.Fatalf("the last call's error is %v, expected that the end of the term fails every call", calls[69].Err)
	}
}

func TestStalledKeyCreationLeavesSigningFree(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.DealResponse](m) }
	for index := range 300 {
		f.StartCreate(f.Leader, fmt.Sprint("stalled-", index))
	}
	f.requireSignature(100 * time.Millisecond)
}

func TestRemovedOperatorIsNotAskedToSign(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	removed := f.Leader.GetView().Registry.Operators[f.GetKey(f.Leader, "vault").Descriptor.Members[0].Operator]
	f.RequireSuccess(f.SubmitAction(&record.Retire{Operator: removed.Name, Immediate: true}))
	f.requireSignature(time.Second)
	holders := refereetest.ListSent[*message.SigningAssignment](f.Cluster)[0].Holders
	if slices.Contains(holders, removed.SigningKey) {
		t.Errorf("the holders %v include the retired operator %s", holders, removed.Name)
	}
}

func TestResultOfAnotherCoordinatorEndsNoRun(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	f.Intercept = func(m *refereetest.Message) {
		if assignment, isAssignment := m.Content.(*message.SigningAssignment); isAssignment {
			f.SendMessage(f.Genesis.Coordinators[1].Key, m.From, &message.SigningResult{RunID: assignment.Request.RunID})
		}
	}
	f.requireSignature(100 * time.Millisecond)
}
