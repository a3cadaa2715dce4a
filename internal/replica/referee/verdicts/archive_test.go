package verdicts_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// One dealer signs an invalid share and sends nothing else, and its coordinator stops right after the proposals.
func TestInvalidShareEjectsItsDealerAfterTheCoordinatorAndTheLeaderStop(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	cheater := c.Genesis.Operators[0]
	var session *protocol.Session
	isStopped, proposalCount := make(map[signature.PublicKey]bool), 0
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
		case *message.JointProposal:
			proposalCount++
			isStopped[m.From] = proposalCount == len(session.Members)
		}
	}
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("the proposals are sent", time.Second, func() bool { return proposalCount > 0 })
	c.RestartReplica(c.Leader)
	c.WaitUntil("the dealer is ejected", 10*time.Second, func() bool {
		return c.Followers[0].GetView().Registry.IsEjected(cheater.SigningKey)
	})
}
