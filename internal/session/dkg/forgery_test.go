package dkg_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// startRecording returns a 3-of-4 session and a harness that appends each message to sent, and delivers none.
func startRecording(t *testing.T) (h *harness, s *protocoltest.Session, sent *[]message.Message) {
	cluster := protocoltest.NewCluster(5, 4, 3)
	h, sent = newHarness(t, cluster), new([]message.Message)
	h.filter = func(e *envelope) { *sent, e.Message = append(*sent, e.Message), nil }
	return h, cluster.NewSession(group.Ed25519), sent
}

// requireSentCount checks the number of messages of type M in sent, and empties it.
func requireSentCount[M message.Message](h *harness, sent *[]message.Message, expectedCount int) {
	h.t.Helper()
	h.loop.Advance(linkDelay)
	matching := slices.DeleteFunc(*sent, func(m message.Message) bool { _, hasType := m.(M); return !hasType })
	*sent = nil
	if len(matching) != expectedCount {
		h.t.Fatalf("%d messages of type %T were sent, expected %d", len(matching), *new(M), expectedCount)
	}
}

func (h *harness) getNonMemberKey() signature.PublicKey {
	return h.cluster.Genesis.Operators[len(h.cluster.Operators)-1].SigningKey
}

func newDealResponse(s *protocoltest.Session, dealer protocol.Index) *message.DealResponse {
	return &message.DealResponse{SessionID: s.SessionID, Dealing: *s.Dealings[dealer-1]}
}

func TestMemberTakesDisputeMessagesOnlyFromReplicas(t *testing.T) {
	h, s, sent := startRecording(t)
	handleMessage, genesis := h.handlers[s.GetMember(1).SigningKey], h.cluster.Genesis
	update := &message.DisputeUpdate{Signed: s.Signed, NeedDealing: true, Recipients: 0b1000,
		Approval: protocoltest.ApproveRunner(genesis, s.Descriptor, 0)}
	for expectedCount, from := range []protocol.Party{genesis.Coordinators[0], genesis.Referees[0]} {
		handleMessage(from.Key, update)
		requireSentCount[*message.DealResponse](h, sent, expectedCount)
	}
	query := message.SessionQuery{SessionID: s.SessionID, OpenIndex: s.OpenIndex}
	for expectedCount, from := range []protocol.Party{genesis.Coordinators[0], genesis.Referees[1]} {
		handleMessage(from.Key, &message.SessionConfirmation{SessionQuery: query})
		requireSentCount[*message.JustificationSubmission](h, sent, expectedCount)
	}
}

func TestMemberRepeatsOnlyAuthenticLateHeadersUntilAReplicaSettlesThem(t *testing.T) {
	h, s, sent := startRecording(t)
	subject, coordinatorKey := h.members[s.GetMember(1).SigningKey], h.cluster.Genesis.Coordinators[0].Key
	subject.HandleMessage(h.leader, &message.DealRequest{Signed: s.Signed})
	// The unsigned header of dealer 2 must not replace the signed one.
	headers := []protocol.Header{s.Dealings[1].Header, {Dealer: 2}, {Dealer: 3}, {Dealer: 5}}
	for _, header := range headers {
		subject.HandleMessage(h.leader, &message.DisputeUpdate{Signed: s.Signed, Headers: []protocol.Header{header}})
	}
	subject.HandleOutcome(&protocol.Outcome{Descriptor: *s.Descriptor})
	requireSentCount[*message.LateHeader](h, sent, 1)
	for index, from := range []signature.PublicKey{coordinatorKey, h.leader} {
		subject.HandleMessage(from, &message.LateHeaderSettled{HeaderID: message.HeaderID{SessionID: s.SessionID, Dealer: 2}})
		h.loop.Advance(time.Second)
		requireSentCount[*message.LateHeader](h, sent, 1-index)
	}
}

func TestMemberAnswersABoundedNumberOfDealRequestsAndNoneOfACoordinator(t *testing.T) {
	const budget = 16
	h, s, sent := startRecording(t)
	coordinatorKey := h.cluster.Genesis.Coordinators[0].Key
	for from, expectedCount := range map[signature.PublicKey]int{h.leader: budget, coordinatorKey: 0} {
		for range 2 * budget {
			h.handlers[s.GetMember(1).SigningKey](from, &message.DealRequest{Signed: s.Signed})
		}
		requireSentCount[*message.DealResponse](h, sent, expectedCount)
	}
}

func TestUpdateWithoutADescriptorNeedsTheSessionsContext(t *testing.T) {
	h, s, sent := startRecording(t)
	handleMessage, headers := h.handlers[s.GetMember(1).SigningKey], []protocol.Header{s.Dealings[1].Header}
	handleMessage(h.leader, &message.DealRequest{Signed: s.Signed})
	for expectedCount, context := range []protocol.Digest{{1}, s.Context} {
		update := &message.DisputeUpdate{SessionID: s.SessionID, Context: context, Held: 0b10, Headers: headers}
		handleMessage(h.cluster.Genesis.Coordinators[0].Key, update)
		handleMessage(h.leader, update)
		requireSentCount[*message.AcknowledgementSubmission](h, sent, expectedCount)
	}
}

func TestOnlyItsReplicaAssignsAndReleasesARunner(t *testing.T) {
	h, s, sent := startRecording(t)
	senders := []signature.PublicKey{s.GetMember(1).SigningKey, h.cluster.Genesis.Referees[1].Key, h.leader}
	for index, from := range senders {
		h.arbiter.Runner.HandleMessage(from, &message.WorkerAssignment{Signed: s.Signed})
		requireSentCount[*message.DealRequest](h, sent, index/2*len(s.Members))
	}
	for _, from := range senders {
		h.arbiter.Runner.HandleMessage(from, &message.Release{SessionID: s.SessionID})
		if isRunning := h.arbiter.Runner.HasSession(s.SessionID); isRunning != (from != h.leader) {
			t.Fatalf("isRunning is %t after the release by %s", isRunning, from)
		}
	}
}

func TestInvalidAcknowledgementCountsAsNone(t *testing.T) {
	h, s, _ := startRecording(t)
	h.filter = func(e *envelope) {
		submission, isSubmission := e.Message.(*message.AcknowledgementSubmission)
		if isSubmission && isSentBy(s, e, 0b0001) {
			forged := *submission
			forged.Acknowledgement.Signature[40] ^= 1
			e.Message = &forged
		} else {
			dropFrom(s, e, 0b0001)
		}
	}
	if recipients := h.requireKey(s, 0b1110).Dispute.GetRecipients(); recipients != 0b0001 {
		t.Fatalf("the recipients are %v, expected member 1", recipients.ListIndices())
	}
}

func TestDealerThatIsNoMemberCannotRejectDealings(t *testing.T) {
	h, previous, _ := startRecording(t)
	issued := previous.IssueUnanimous()
	s := h.cluster.NewReshare(previous, issued, 1) // Dealer 1 is no member, and member 4 is no dealer.
	h.previousShares = previous.DeriveShares(issued)
	h.filter = func(e *envelope) {
		if e.From == s.GetMember(4).SigningKey {
			e.Message = nil
			endpoint{h, s.GetDealer(1).SigningKey}.Send(h.leader,
				&message.DealingRejection{SessionID: s.SessionID, Dealers: s.GetAllIndices()})
		}
	}
	h.startSession(s)
	h.loop.Advance(time.Minute)
	if outcome := h.outcomes[s.SessionID]; outcome == nil || outcome.Record == nil {
		t.Fatalf("no key was issued; abort: %+v", h.aborts[s.SessionID])
	}
}

func TestJudgeRecordsOnlyAnAuthenticLateHeaderFromAMember(t *testing.T) {
	h, s, sent := startRecording(t)
	h.closeSession(&protocol.Outcome{Descriptor: *s.Descriptor})
	for _, c := range []struct {
		from          signature.PublicKey
		header        protocol.Header
		expectedCount int
	}{
		{h.getNonMemberKey(), s.Dealings[1].Header, 0},
		{s.GetMember(1).SigningKey, protocol.Header{Dealer: 2}, 0},
		{s.GetMember(1).SigningKey, s.Dealings[1].Header, 1},
	} {
		h.arbiter.HandleMessage(c.from, &message.LateHeader{SessionID: s.SessionID, Header: c.header})
		h.loop.Advance(time.Second)
		requireSentCount[*message.LateHeaderSettled](h, sent, c.expectedCount)
	}
}

func TestOnlyEvidenceOfAMemberAboutItsSessionIsExemptFromTheBudget(t *testing.T) {
	h, s, _ := startRecording(t)
	h.startSession(s)
	hasAllowance := func(from signature.PublicKey, dealer protocol.Index, openIndex uint64) bool {
		evidence := protocol.Evidence{Descriptor: *s.Descriptor, Header: protocol.Header{Dealer: dealer}}
		evidence.Descriptor.OpenIndex = openIndex
		return h.arbiter.HasEvidenceAllowance(getDirectSource(from), &message.EvidenceSubmission{Evidence: evidence})
	}
	memberKey := s.GetMember(1).SigningKey
	results := []bool{hasAllowance(memberKey, 2, s.OpenIndex), hasAllowance(h.getNonMemberKey(), 2, s.OpenIndex),
		hasAllowance(memberKey, 5, s.OpenIndex), hasAllowance(memberKey, 2, s.OpenIndex+1)}
	if !slices.Equal(results, []bool{true, false, false, false}) {
		t.Fatalf("the results are %v, expected an allowance only for the first", results)
	}
}

func TestMemberIgnoresTheDealingOfAnUnknownDealer(t *testing.T) {
	h, s, sent := startRecording(t)
	for expectedCount, dealer := range []protocol.Index{5, 4} {
		h.handlers[s.GetMember(1).SigningKey](h.leader,
			&message.DisputeUpdate{Signed: s.Signed, Dealings: []protocol.Dealing{{Header: protocol.Header{Dealer: dealer}}}})
		requireSentCount[*message.DealingRejection](h, sent, expectedCount)
	}
}

func TestMemberCannotAcknowledgeOrJustifyForAnother(t *testing.T) {
	h, s, _ := startRecording(t)
	forger := s.GetMember(1).SigningKey
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
	}
	// Each forgery arrives before the message from which it is made.
	h.filter = func(e *envelope) {
		switch dropFrom(s, e, 0b0001); sent := e.Message.(type) {
		case *message.AcknowledgementSubmission:
			forged := *sent
			forged.Acknowledgement.Signature = s.SignAsDealer(1,
				s.ComputeAcknowledgementDigest(sent.Acknowledgement.Member, sent.Acknowledgement.Accepted, &digests))
			h.loop.Schedule(0, func() { h.arbiter.HandleMessage(forger, &forged) })
		case *message.JustificationSubmission:
			forged := *sent
			forged.Justification.Signature[40] ^= 1
			h.loop.Schedule(0, func() { h.arbiter.HandleMessage(forger, &forged) })
		}
	}
	h.requireKey(s, 0b1110)
}
