package dkg_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/session/dkg/dispute"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func requireNoAcknowledgement(t *testing.T, record *protocol.KeyRecord, member protocol.Index) {
	t.Helper()
	if record.Dispute == nil || slices.ContainsFunc(record.Dispute.Acknowledgements,
		func(acknowledgement protocol.Acknowledgement) bool { return acknowledgement.Member == member }) {
		t.Fatalf("the record has an acknowledgement of member %d, expected none", member)
	}
}

// Otherwise a member could replace the unverified acknowledgements of others, and start the grace period.
func TestRunnerTakesAnAcknowledgementOnlyFromItsMember(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		h.filter = func(e *envelope) {
			if _, isAnswer := e.Message.(*message.AcknowledgementSubmission); isAnswer && isSentBy(s, e, 0b1000000) {
				endpoint{h, s.GetMember(1).SigningKey}.Send(e.To, e.Message)
				e.Message = nil
			}
		}
		requireNoAcknowledgement(t, h.requireKey(s, 0b0111111), 7)
	})
}

// Member 7 sends no dealing, and accepts it under the zero digest, which the runner has for a missing header.
func TestRunnerIgnoresAnAcknowledgementOfAnUnservedDealing(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		var digests protocol.HeaderDigests
		for index, dealing := range s.Dealings[:6] {
			digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		}
		h.filter = func(e *envelope) {
			if _, isAnswer := e.Message.(*message.AcknowledgementSubmission); !isAnswer {
				dropFrom(s, e, 0b1000000)
			} else if isSentBy(s, e, 0b1000000) {
				e.Message = &message.AcknowledgementSubmission{SessionID: s.SessionID,
					Acknowledgement: s.Receivers[6].CreateAcknowledgement(allSeven, &digests, nil)}
			}
		}
		requireNoAcknowledgement(t, h.requireKey(s, 0b0111111), 7)
	})
}

// The second dealing is well formed, and no member is shown it.
func TestRunnerDisqualifiesADealerThatSendsTwoDealings(t *testing.T) {
	runVariants(t, func(_ *testing.T, h *harness, s *protocoltest.Session) {
		second := &message.DealResponse{SessionID: s.SessionID, Dealing: *s.CorruptShares(1, 0b1, 1)}
		h.filter = func(e *envelope) {
			if response, isResponse := e.Message.(*message.DealResponse); isResponse && response != second &&
				isSentBy(s, e, 0b1) {
				h.loop.Schedule(0, func() { endpoint{h, e.From}.Send(e.To, second) })
			}
		}
		h.requireKey(s, allSeven&^0b1)
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	})
}

// The first runner shows the two headers, and the next one gets no dealing. So only members hold either header.
func TestSplitViewInASessionThatAbortsWithoutHeadersIsConvicted(t *testing.T) {
	runVariants(t, func(t *testing.T, h *harness, s *protocoltest.Session) {
		for index, member := range s.Members {
			header := s.Dealings[0].Header
			if index >= 4 {
				header = s.CorruptShares(1, 0b1, 1).Header
			}
			h.handlers[member.SigningKey](h.cluster.Genesis.Referees[1].Key,
				&message.DisputeUpdate{Signed: s.Signed, Headers: []protocol.Header{header}})
		}
		h.filter = func(e *envelope) {
			if _, isResponse := e.Message.(*message.DealResponse); isResponse {
				e.Message = nil
			}
		}
		h.startSession(s)
		h.loop.Advance(time.Minute)
		if abort := h.aborts[s.SessionID]; abort.Reason != message.AbortTooFewDealers || len(abort.Headers) != 0 {
			t.Fatalf("abort is %+v, expected one without headers", abort)
		}
		h.requireEjected(s, 0b1, protocol.OffenseEquivocation)
	})
}

type idleRunnerHost struct{}

func (idleRunnerHost) IsConnected(signature.PublicKey) bool           { return true }
func (idleRunnerHost) GetRoundTrip(signature.PublicKey) time.Duration { return 0 }
func (idleRunnerHost) IsBusy() bool                                   { return false }

func TestRunnerForwardsBoundedEvidenceAndNoneOfANonMember(t *testing.T) {
	const budget = 96
	h, s, sent := startRecording(t)
	runner := dispute.NewRunner(dispute.RunnerConfig{Replica: h.leader, Loop: &h.loop, Sender: endpoint{h, h.leader},
		Host: idleRunnerHost{}, HasIdleCores: func() bool { return true }, Logger: slog.New(slog.DiscardHandler)})
	runner.HandleMessage(h.leader, &message.WorkerAssignment{Signed: s.Signed})
	submission := &message.EvidenceSubmission{Evidence: *s.NewDealingEvidence(s.Dealings[0])}
	for from, expectedCount := range map[signature.PublicKey]int{s.GetMember(1).SigningKey: budget,
		s.GetMember(2).SigningKey: budget, h.getNonMemberKey(): 0} {
		for range 2 * budget {
			runner.HandleMessage(from, submission)
		}
		requireSentCount[*message.RunnerEvidence](h, sent, expectedCount)
	}
}

func TestMemberAcceptsNoHeaderThatConflictsWithAnEarlierOne(t *testing.T) {
	h, s, sent := startRecording(t)
	for replica, dealing := range []*protocol.Dealing{s.Dealings[1], s.CorruptShares(2, 0b1000, 1)} {
		h.handlers[s.GetMember(1).SigningKey](h.cluster.Genesis.Referees[replica].Key,
			&message.DisputeUpdate{Signed: s.Signed, Held: 0b10, Headers: []protocol.Header{dealing.Header}})
	}
	var accepted []protocol.IndexSet
	for _, m := range *sent {
		if answer, isAnswer := m.(*message.AcknowledgementSubmission); isAnswer {
			accepted = append(accepted, answer.Acknowledgement.Accepted)
		}
	}
	if !slices.Equal(accepted, []protocol.IndexSet{0b10, 0}) {
		t.Fatalf("the member accepted %v, expected dealer 2 only under its first header", accepted)
	}
}

// A complaint needs the exchange proofs, which come with the descriptor.
func TestMemberIgnoresDealingsWithoutADescriptor(t *testing.T) {
	h, s, sent := startRecording(t)
	handleMessage := h.handlers[s.GetMember(1).SigningKey]
	handleMessage(h.leader, &message.DealRequest{Signed: s.Signed})
	for expectedCount, signed := range []*protocol.SignedDescriptor{nil, s.Signed} {
		handleMessage(h.leader, &message.DisputeUpdate{Signed: signed, SessionID: s.SessionID, Context: s.Context,
			Held: 0b10, Dealings: []protocol.Dealing{*s.Dealings[1]}})
		requireSentCount[*message.AcknowledgementSubmission](h, sent, expectedCount)
	}
}

func TestMemberCopiesItsAcknowledgementOnlyToAReplica(t *testing.T) {
	h, s, sent := startRecording(t)
	for verifier, expectedCount := range map[signature.PublicKey]int{h.cluster.Genesis.Referees[1].Key: 2,
		h.cluster.Genesis.Coordinators[0].Key: 1, s.GetMember(2).SigningKey: 1} {
		h.handlers[s.GetMember(1).SigningKey](h.leader, &message.DisputeUpdate{Signed: s.Signed, Held: 0b10,
			Headers: []protocol.Header{s.Dealings[1].Header}, Verifier: verifier})
		requireSentCount[*message.AcknowledgementSubmission](h, sent, expectedCount)
	}
}
