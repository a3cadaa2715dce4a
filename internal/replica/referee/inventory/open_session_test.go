package inventory_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestListingOfEndedSessionsRevealsNoOffsetOfAnOpenSession(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Endorsement](m) }
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("every member has endorsed", time.Second, func() bool {
		return len(refereetest.ListSent[*message.Endorsement](c)) >= len(c.Operators)
	})
	// The last replica stays silent, so that the others wait for a recovery.
	silent := c.Genesis.Referees[len(c.Replicas)-1].Key
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == silent || m.To == silent }
	c.RestartAllReplicas()
	c.Loop.Advance(10 * time.Second)
	isListed := false
	c.Replicas[0].ListMissingKeysOfEndedSessions(time.Second, true, func(missing *status.MissingKeys, err error) {
		c.RequireSuccess(err)
		c.RequireEqual("the responding operator count", int(missing.RespondingOperatorCount), len(c.Operators))
		c.RequireEqual("UnconfirmedKeyCount", int(missing.UnconfirmedKeyCount), 1) // A lost disk may hold its key.
		isListed = true
	})
	c.WaitUntil("the listing ends", 2*time.Second, func() bool { return isListed })
	responseCount := 0
	for _, m := range c.Sent {
		if response, isResponse := m.Content.(*message.OffsetResponse); isResponse {
			responseCount++
			if response.Proofs[0] != (signature.VRFProof{}) {
				t.Fatal("a replica has revealed the offset of the open session")
			}
		}
	}
	c.RequireEqual("the count of members that asked for an offset", responseCount, len(c.Operators))
	c.Intercept = nil
	c.WaitForLeader()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
}

func TestSessionWhoseOffsetAListingRevealedAbortsIfTheLostDisksReturn(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.Endorsement](m) }
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("every member has endorsed", time.Second, func() bool {
		return len(refereetest.ListSent[*message.Endorsement](c)) >= len(c.Operators)
	})
	silent := c.Genesis.Referees[len(c.Replicas)-1].Key
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == silent || m.To == silent }
	c.RestartAllReplicas()
	c.Loop.Advance(10 * time.Second)
	revealed := c.ListMissingKeys(c.Replicas[0]).Keys
	c.RequireEqual("the count of revealed keys", len(revealed), 1)
	c.Intercept = nil
	c.WaitForLeader()
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), time.Minute))
	if string(c.GetKey(c.Leader, "vault").Record.PublicKey) == revealed[0].PublicKey {
		t.Fatal("the vault has the key that its members knew before the session closed")
	}
	c.RequireEqual("the aborted session count", int(c.Leader.GetView().Counters.AbortedSessions), 1)
}

// A repetition of "referee recover --source" fails for every further key that a serving replica lists.
func TestServingReplicaListsNoKeyOfAnOpenSession(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.Endorsement](m) ||
			refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	c.StartCreate(c.Leader, "vault")
	c.WaitUntil("every member stores a share", time.Second, func() bool {
		return c.CountPendingShares() == len(c.Operators)
	})
	c.Loop.Advance(time.Millisecond)
	c.CutOperatorPower()
	c.Loop.Advance(time.Second)
	for _, replica := range c.Replicas {
		missing := c.ListMissingKeys(replica)
		c.RequireEqual("the responding operator count", int(missing.RespondingOperatorCount), len(c.Operators))
		c.RequireEqual("the missing key count", len(missing.Keys), 0)
	}
	c.RequireEqual("the offset request count", len(refereetest.ListSent[*message.OffsetRequest](c)),
		len(c.Replicas)*len(c.Operators))
	c.RequireEqual("the open session count", int(c.Leader.GetView().Counters.OpenSessions), 1)
}
