package dispatch_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// A replica signs whatever its own workers have verified, so it must take that from no other node.
func TestReplicaSignsNoDraftOfAnotherReplica(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 1)
	result, request := refereetest.ListSent[*message.SessionResult](c)[0], c.GetLatestDraft()
	c.Sent = nil
	for _, from := range []signature.PublicKey{c.Leader.GetIdentityKey(), c.Genesis.Coordinators[0].Key,
		c.Genesis.Operators[0].SigningKey} {
		for runner := range uint8(len(c.Replicas)) {
			c.SendMessage(from, c.Followers[0].GetIdentityKey(), &message.VerifiedDraft{SessionID: result.SessionID,
				Runner: runner, Descriptor: &request.Descriptor, Record: &result.Record})
		}
	}
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of signatures", len(refereetest.ListSent[*message.KeyVerification](c)), 0)
}

// An approval lets a runner use up the dealers' recipients.
func TestReplicaApprovesOnlyItsLeaderAsARunner(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for expectedCount, from := range []signature.PublicKey{c.Followers[1].GetIdentityKey(), c.Leader.GetIdentityKey()} {
		c.SendMessage(from, c.Followers[0].GetIdentityKey(), new(message.RunnerApprovalRequest))
		c.Loop.Advance(time.Second)
		c.RequireEqual("the number of approvals", len(refereetest.ListSent[*message.RunnerApprovalResponse](c)),
			expectedCount)
	}
}
