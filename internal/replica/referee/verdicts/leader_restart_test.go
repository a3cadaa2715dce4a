package verdicts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// One dealer signs an invalid share and sends nothing else, and the leader and the runner stop right after the bodies.
func TestInvalidShareEjectsItsDealerAfterTheRunnerAndTheLeaderStop(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	cheater := c.Genesis.Operators[0]
	var session *protocol.Session
	isStopped, hasSentBodies := make(map[signature.PublicKey]bool), false
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = isStopped[m.From]
		if m.IsDropped {
			return
		}
		switch sent := m.Content.(type) {
		case *message.Assignment:
			session = protocoltest.Require(protocol.NewSession(&sent.Signed.Descriptor))
		case *message.DealResponse:
			if dealing := &sent.Dealing; m.From == cheater.SigningKey {
				victim := int(dealing.Header.Dealer)%len(session.Members) + 1
				dealing.Body[len(dealing.Body)-(len(session.Members)-victim+1)*group.ScalarSize] ^= 1
				dealing.Header.BodyDigest = protocol.ComputeBodyDigest(dealing.Body)
				dealing.Header.Signature = protocoltest.NewKey(cheater.Name).Sign(session.ComputeHeaderDigest(&dealing.Header))
				isStopped[m.From] = true
			}
		case *message.DisputeUpdate:
			if len(sent.Dealings) > 0 && !hasSentBodies && m.To != cheater.SigningKey {
				isStopped[m.From], hasSentBodies = true, true
			}
		}
	}
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("the bodies are sent", time.Second, func() bool { return hasSentBodies })
	c.RestartReplica(c.Leader)
	c.WaitUntil("the dealer is ejected", 10*time.Second, func() bool {
		return slices.ContainsFunc(c.Followers, func(n *referee.Node) bool {
			return n.GetView().Registry.IsEjected(cheater.SigningKey)
		})
	})
}
