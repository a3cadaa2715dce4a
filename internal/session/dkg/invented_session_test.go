package dkg_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// In one session, a replica gets 135 answers before its debt stops it.
func TestKnownIssueInventedSessionsRenewAReplicasFreeUpdates(t *testing.T) {
	const sessionCount, updateCount, maxAnswerCount = 64, 32, 4 * 135
	h, s, _ := startRecording(t)
	handleMessage, answerCount := h.handlers[s.GetMember(1).SigningKey], 0
	h.filter = func(e *envelope) {
		if _, isAnswer := e.Message.(*message.AcknowledgementSubmission); isAnswer {
			answerCount++
		}
	}
	for attempt := range uint32(sessionCount) {
		forged := forgeSession(h, s, func(d *protocol.Descriptor) {
			d.OpenIndex++
			d.SessionID = protocol.DeriveSessionID(d.VaultHash, 0, attempt+1)
		})
		for range updateCount { // The dealing belongs to another context, so each update repeats its check.
			handleMessage(h.cluster.Genesis.Referees[1].Key,
				&message.DisputeUpdate{Signed: forged.Signed, Held: 0b10, Dealings: []protocol.Dealing{*s.Dealings[1]}})
		}
	}
	if answerCount < updateCount {
		t.Fatalf("the member answered %d updates, expected at least %d", answerCount, updateCount)
	}
	knownissue.Bug{Name: "invented-sessions-keep-an-operator-busy"}.ExpectFailure(t, func() error {
		if answerCount > maxAnswerCount {
			return fmt.Errorf("the member answered %d updates at once, expected at most %d", answerCount, maxAnswerCount)
		}
		return nil
	})
}
