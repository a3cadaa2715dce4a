package dkg_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

func TestRepeatedUpdatesSuspendOnlyTheirReplica(t *testing.T) {
	const freeCount, burstCount = 32, 103
	h, s, sent := startRecording(t)
	handleMessage, replicas := h.handlers[s.GetMember(1).SigningKey], h.cluster.Genesis.Referees
	update := &message.DisputeUpdate{Signed: s.Signed, Held: 0b10, Dealings: []protocol.Dealing{*s.Dealings[1]}}
	for range 1000 {
		handleMessage(replicas[1].Key, update)
	}
	requireSentCount[*message.AcknowledgementSubmission](h, sent, freeCount+burstCount)
	handleMessage(replicas[0].Key, update)
	requireSentCount[*message.AcknowledgementSubmission](h, sent, 1)
	h.loop.Advance(time.Second)
	handleMessage(replicas[1].Key, update)
	requireSentCount[*message.AcknowledgementSubmission](h, sent, 1)
}

func TestJustificationIsNoExemptEvidence(t *testing.T) {
	h, s, _ := startRecording(t)
	h.startSession(s)
	submission := &message.EvidenceSubmission{Evidence: *s.NewDealingEvidence(s.Dealings[1])}
	submission.Evidence.Justification = s.Justify(2, 0b1)
	if h.arbiter.HasEvidenceAllowance(getDirectSource(s.GetMember(1).SigningKey), submission) {
		t.Fatal("a member's justification is exempt from the budget")
	}
}
