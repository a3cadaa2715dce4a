package worker

import (
	"log/slog"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// forwardingCounter counts, by member index, the dealings that a worker asks its replica to audit.
type forwardingCounter [protocol.MaxCommitteeSize + 1]int

func (c *forwardingCounter) Send(_ signature.PublicKey, m message.Message) {
	if unused, isUnused := m.(*message.UnusedDealings); isUnused {
		for member := range (protocol.NewIndexRange(4) &^ unused.Dealings[0].CheckedBy).All() {
			c[member]++
		}
	}
}

const silent, absent = 2, 3

func TestMemberThatNeverRespondsUsesOnlyItsOwnForwardingBudget(t *testing.T) {
	requireForwardedDealings(t, false, forwardingCounter{silent: forwardingBurst, absent: 1})
}

func TestResharesThatKeepADisconnectedMemberUseNoForwardingBudget(t *testing.T) {
	requireForwardedDealings(t, true, forwardingCounter{silent: 2*forwardingBurst + 1, absent: 1})
}

// requireForwardedDealings runs a worker without links. Member silent answers no audit, and absent all but the last.
func requireForwardedDealings(t *testing.T, isReshare bool, expected forwardingCounter) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	session := cluster.NewSession(group.Ed25519)
	descriptor := *session.Descriptor
	if isReshare {
		descriptor.Generation, descriptor.Previous = 1, &protocol.PreviousGeneration{Members: descriptor.Members}
	}
	var loop eventloop.Virtual
	var counts forwardingCounter
	n := NewNode(NodeOptions{Authority: protocol.NewAuthorityTracker(cluster.Genesis), Loop: &loop, Sender: &counts,
		Logger: slog.New(slog.DiscardHandler)})
	n.state.SendDelay = time.Millisecond
	for number := range 2*forwardingBurst + 1 {
		id := protocol.SessionID{byte(number), byte(number >> 8)}
		n.auditor.descriptors.Add(id, &protocol.SignedDescriptor{Descriptor: descriptor})
		n.auditor.Send(n.replicaKey, &message.UnusedDealings{SessionID: id,
			Dealings: []message.UncheckedDealing{{Dealing: &protocol.Dealing{Header: protocol.Header{Dealer: 1}}}}})
		for member := range session.GetAllIndices().All() {
			if member != silent && (member != absent || number < 2*forwardingBurst) {
				n.HandleMessage(session.GetMember(member).SigningKey,
					&message.DealingAuditResponse{SessionID: id, Dealers: protocol.NewIndexRange(1)})
			}
		}
		loop.Advance(10 * time.Millisecond)
	}
	loop.Advance(2 * auditTimeout)
	if counts != expected {
		t.Errorf("the forwarded dealings per member are %v, expected %v", counts[1:5], expected[1:5])
	}
}
