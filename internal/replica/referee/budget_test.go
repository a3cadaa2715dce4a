package referee_test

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

const droppedMessagesMetric = "referee_dropped_messages_total"

func TestValidJustificationsAsEvidenceUseABoundedShare(t *testing.T) {
	const roundCount, interval = 100, 100 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 12})
	forged := protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519)
	submission := &message.EvidenceSubmission{Evidence: *forged.NewDealingEvidence(forged.Dealings[0])}
	submission.Evidence.Justification = forged.Justify(1, 0b10)
	for range roundCount {
		for _, operator := range c.Genesis.Operators {
			c.Leader.HandleMessage(operator.SigningKey, submission)
		}
		c.Loop.Advance(interval)
	}
	judgedCount := roundCount*len(c.Genesis.Operators) - c.GetMetric(c.Leader, droppedMessagesMetric)
	c.RequireEqual("the number of judged submissions", judgedCount, len(c.Genesis.Operators))
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 100*time.Millisecond))
}

func TestCostlyRequestsOfEveryRoleAreMetered(t *testing.T) {
	const requestCount = 3000
	c := refereetest.StartCluster(t, refereetest.Options{})
	operator, coordinator := c.Genesis.Operators[0].SigningKey, c.Genesis.Coordinators[0].Key
	follower := c.Followers[0].GetIdentityKey()
	for _, test := range []struct {
		from    signature.PublicKey
		request message.Message
	}{
		{operator, new(message.EvidenceSubmission)}, {operator, new(message.LateHeader)},
		{operator, &message.ShareConfirmation{Sessions: make([]protocol.SessionID, 32)}},
		{operator, new(message.ConsistencyRequest)}, {operator, new(message.LedgerSizeRequest)},
		{coordinator, new(message.SigningEvidenceSubmission)}, {operator, new(message.ECDSAEvidenceSubmission)},
		{follower, new(message.EvidenceSubmission)}, {follower, new(message.ApprovalRequest)},
	} {
		previousCount := c.GetMetric(c.Leader, droppedMessagesMetric)
		for range requestCount {
			c.Leader.HandleMessage(test.from, test.request)
		}
		if count := c.GetMetric(c.Leader, droppedMessagesMetric) - previousCount; count == 0 || count == requestCount {
			t.Errorf("%d of %d messages of type %T were dropped, expected a part", count, requestCount, test.request)
		}
		c.Loop.Advance(3 * time.Second)
	}
}
