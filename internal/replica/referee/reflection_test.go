package referee_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A replica reads 5,000 messages a second from an operator, and an operator as many from a replica. If each of those
// caused one to the other replicas, the operator's answers to their probes would queue without bound.
func TestOneReplicaCannotFillAnOperatorsLinksToTheOthers(t *testing.T) {
	const messagesPerSecond, maxReflectedCount = 5000, 1500
	for name, newMessage := range map[string]func(*refereetest.Cluster, int) message.Message{
		"statements": func(*refereetest.Cluster, int) message.Message { return new(message.EvidenceSettled) },
		"updates of sessions that may be closed": func() func(*refereetest.Cluster, int) message.Message {
			var signed *protocol.SignedDescriptor
			return func(c *refereetest.Cluster, index int) message.Message {
				if index%25 == 0 {
					signed = &protocol.SignedDescriptor{Descriptor: *c.GetKey(c.Leader, "vault").Descriptor}
					rand.Read(signed.Descriptor.SessionID[:])
					signed.Approvals = ledgertest.SignAsReplicas(c.Genesis,
						protocol.ComputeApprovalDigest(signed.Descriptor.ComputeContext()), 1)
				}
				return &message.DisputeUpdate{Signed: signed}
			}
		}(),
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
			c.Loop.Advance(time.Second)
			operator := c.GetKey(c.Leader, "vault").Descriptor.Members[0].SigningKey
			faulty, honest, reflectedCount := c.Genesis.Referees[0].Key, c.Genesis.Referees[1].Key, 0
			c.Intercept = func(m *refereetest.Message) {
				if m.From == operator && m.To == honest {
					reflectedCount++
				}
			}
			for index := range messagesPerSecond {
				c.SendMessage(faulty, operator, newMessage(c, index))
				c.Loop.Advance(time.Second / messagesPerSecond)
			}
			if reflectedCount > maxReflectedCount {
				t.Fatalf("the operator sent %d messages to another replica, expected at most %d", reflectedCount,
					maxReflectedCount)
			}
		})
	}
}
