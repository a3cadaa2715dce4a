package sessions_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The key precedes the offense, which is a limit in docs/security.md.
func TestEquivocationAfterTheLastAcknowledgementEjectsAQualifiedDealer(t *testing.T) {
	c := startCluster(t)
	victim, cheater := c.Genesis.Operators[0].SigningKey, c.Genesis.Operators[1].SigningKey
	var first *refereetest.Message
	c.Intercept = func(m *refereetest.Message) { // For the victim, the session stays open.
		m.IsDropped = m.To == victim && refereetest.HasType[*message.CertifiedOutcomeBatch](m)
		if m.To == victim && refereetest.HasType[*message.DisputeUpdate](m) {
			first = m
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Second))
	key := c.GetKey(c.Leader, "vault")
	session := protocoltest.Require(protocol.NewSession(key.Descriptor))
	dealer, second := protocol.FindIndex(session.Members, cheater), *first.Content.(*message.DisputeUpdate)
	second.Headers = slices.Clone(second.Headers)
	second.Headers[dealer-1] = signConflictingHeader(c, session, second.Headers[dealer-1])
	c.SendMessage(first.From, victim, &second)
	c.WaitUntil("the equivocator is ejected", time.Second, func() bool {
		return c.Leader.GetView().Registry.IsEjected(cheater)
	})
	if qualified := key.Record.GetQualified(); !qualified.Contains(dealer) {
		t.Fatalf("the qualified dealers are %v, expected %d among them", qualified.ListIndices(), dealer)
	}
	c.RequireSharing(c.ExportShares(key.Record.PublicKey), key.Record.PublicKey, 0, len(session.Members))
}
