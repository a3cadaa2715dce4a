package dkg_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// Member 7 is down. Before the session starts, a follower asks every dealer to justify for members 1 and 2.
func TestUnassignedFollowerUsesUpNoRecipients(t *testing.T) {
	const follower = 2
	for name, createApproval := range map[string]func(*harness, *protocoltest.Session) *protocol.Approval{
		"no approval": func(*harness, *protocoltest.Session) *protocol.Approval { return nil },
		"its own approval": func(h *harness, s *protocoltest.Session) *protocol.Approval {
			key := protocoltest.NewKey(h.cluster.Genesis.Referees[follower].Name)
			return &protocol.Approval{Signer: follower, Signature: key.Sign(protocol.ComputeRunnerDigest(s.Context, follower))}
		},
		"another runner's approval": func(h *harness, s *protocoltest.Session) *protocol.Approval {
			return protocoltest.ApproveRunner(h.cluster.Genesis, s.Descriptor, 0)
		},
		"another session's approval": func(h *harness, s *protocoltest.Session) *protocol.Approval {
			return protocoltest.ApproveRunner(h.cluster.Genesis, h.cluster.NewSession(s.Curve).Descriptor, follower)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, protocoltest.NewCluster(7, 7, 5))
			s, referees := h.cluster.NewSession(group.Ed25519), h.cluster.Genesis.Referees
			update := &message.DisputeUpdate{Signed: s.Signed, Recipients: 0b11, Approval: createApproval(h, s)}
			query := message.SessionQuery{SessionID: s.SessionID, OpenIndex: s.OpenIndex}
			for _, dealer := range s.Members {
				h.handlers[dealer.SigningKey](referees[follower].Key, update)
				h.handlers[dealer.SigningKey](referees[1].Key, &message.SessionConfirmation{SessionQuery: query})
			}
			h.filter = func(e *envelope) { dropFrom(s, e, 0b1000000) }
			h.requireKey(s, 0b0111111)
		})
	}
}

// Member 7 has missed the earlier sessions and returns, while f others accept no dealing.
func TestReturningMemberAndLiarsUseUpNoRecipients(t *testing.T) {
	const liars protocol.IndexSet = 0b11
	h := newHarnessWithUnresponsiveMember(t)
	clear(h.arbiter.IsDisconnected)
	s := h.cluster.NewSession(group.Ed25519)
	h.filter = func(e *envelope) {
		rewriteAcknowledgements(s, e, liars, func(protocol.Index) protocol.IndexSet { return 0 })
		if _, isDealing := e.Message.(*message.DealResponse); isDealing {
			dropFrom(s, e, 0b1000000)
		}
	}
	// Only t justifications for f recipients fit into a record, so dealer 1 is left out.
	if recipients := h.requireKey(s, 0b0111110).Dispute.GetRecipients(); recipients != liars {
		t.Fatalf("the recipients are %v, expected only the liars", recipients.ListIndices())
	}
}
