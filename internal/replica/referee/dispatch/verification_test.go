package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// wideAreaDelay makes the leader run sessions itself.
const wideAreaDelay = 20 * time.Millisecond

func requireValidKeys(c *refereetest.Cluster, expectedCount int) {
	c.Helper()
	view := c.Leader.GetView()
	vaults := protocoltest.Require(view.ListVaults(c.Genesis.Tenants[0].Name, "", 100))
	c.RequireEqual("the number of keys", len(vaults), expectedCount)
	for _, vault := range vaults {
		key := protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
		session := protocoltest.Require(protocol.NewSession(key.Descriptor))
		c.RequireSuccess(session.VerifyKeyRecord(key.Record, c.Genesis.VRFKey))
	}
}

func countRequests(c *refereetest.Cluster, replica signature.PublicKey) (count int) {
	for _, m := range c.Sent {
		if m.To == replica && refereetest.HasType[*message.KeyVerificationRequest](m) {
			count++
		}
	}
	return count
}

// dropSessionMessages makes the first operator silent in sessions.
func dropSessionMessages(c *refereetest.Cluster, m *refereetest.Message) {
	if refereetest.HasType[*message.DealRequest](m) || refereetest.HasType[*message.DisputeUpdate](m) {
		m.IsDropped = m.IsDropped || m.To == c.Genesis.Operators[0].SigningKey
	}
}

func TestFollowersShareTheSessionsAndTheLeaderGetsNoDealing(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for range 12 {
		c.CreateKeys(c.Leader, 1)
	}
	c.CreateKeys(c.Leader, 12)
	signedCounts := make(map[signature.PublicKey]int)
	for _, m := range c.Sent {
		if refereetest.HasType[*message.KeyVerification](m) {
			signedCounts[m.From]++
		}
		if m.To == c.Leader.GetIdentityKey() && refereetest.HasType[*message.DealResponse](m) {
			t.Fatal("the leader was sent a dealing")
		}
	}
	for _, follower := range c.Followers {
		c.RequireEqual("the number of sessions that a follower ran", c.GetMetric(follower, "referee_run_sessions_total"), 6)
		c.RequireEqual("the number of keys that it verified", signedCounts[follower.GetIdentityKey()], 6)
	}
	c.RequireEqual("the number of drafts that the leader was sent", countRequests(c, c.Leader.GetIdentityKey()), 0)
	requireValidKeys(c, 24)
}

func TestInvalidDraftIsSignedByNoReplica(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	var invalidDigest protocol.Digest
	c.Intercept = func(m *refereetest.Message) {
		if request, isRequest := m.Content.(*message.KeyVerificationRequest); isRequest && request.Draft != nil &&
			invalidDigest == (protocol.Digest{}) {
			request.Draft.Dispute.Acknowledgements[0].Signature[40]++
			invalidDigest = request.Draft.ComputeDigest()
		}
	}
	c.CreateKeys(c.Leader, 1)
	responses := refereetest.ListSent[*message.KeyVerification](c)
	if responses[0].DraftDigest != invalidDigest || slices.ContainsFunc(responses, func(r *message.KeyVerification) bool {
		return r.DraftDigest == invalidDigest && r.Signature != signature.Signature{}
	}) {
		t.Fatalf("the responses are %+v, expected only refusals of draft %s", responses, invalidDigest)
	}
	requireValidKeys(c, 1)
}

func TestKeysAreIssuedWithTwoReplicasDownAndOneFaulty(t *testing.T) {
	faults := map[string]func(*refereetest.Message, *message.KeyVerification){
		"stalls":         func(m *refereetest.Message, _ *message.KeyVerification) { m.IsDropped = true },
		"refuses":        func(_ *refereetest.Message, r *message.KeyVerification) { clear(r.Signature[:]) },
		"flips a bit":    func(_ *refereetest.Message, r *message.KeyVerification) { r.Signature[40] ^= 1 },
		"names no draft": func(_ *refereetest.Message, r *message.KeyVerification) { r.DraftDigest[0] ^= 1 },
	}
	for name, applyFault := range faults {
		for _, delay := range []time.Duration{refereetest.NetworkDelay, wideAreaDelay} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				c := refereetest.StartCluster(t, refereetest.Options{})
				c.Intercept = func(m *refereetest.Message) { m.Delay = delay }
				c.Loop.Advance(4 * time.Second)
				c.Followers[0].Stop()
				c.Followers[1].Stop()
				for _, isDisputed := range []bool{false, true} {
					c.Intercept = func(m *refereetest.Message) {
						m.Delay = delay
						if r, isResponse := m.Content.(*message.KeyVerification); isResponse &&
							m.From == c.Followers[2].GetIdentityKey() {
							applyFault(m, r)
						} else if isDisputed {
							dropSessionMessages(c, m)
						}
					}
					c.CreateKeys(c.Leader, 3)
				}
				c.RequireEqual("UnanimousSessions", int(c.Leader.GetView().Counters.UnanimousSessions), 3)
				requireValidKeys(c, 6)
			})
		}
	}
}

// Each of the three other followers has its own suspicion.
func TestStalledVerifierGetsOneTrialPerRunnerUntilItAnswersAndNoHedgeGoesToTheLeader(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	stalled := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == stalled && refereetest.HasType[*message.KeyVerification](m)
	}
	c.CreateKeys(c.Leader, 12)
	requireDrafts := func(delay time.Duration, expectedCount int) {
		c.Helper()
		c.Loop.Advance(delay)
		startTime := c.Loop.Now()
		c.Sent = nil
		c.CreateKeys(c.Leader, 12)
		if c.Loop.Now()-startTime >= 250*time.Millisecond {
			t.Fatalf("twelve keys took %v, expected at most one short timeout", c.Loop.Now()-startTime)
		}
		drafts := slices.DeleteFunc(c.Sent, func(m *refereetest.Message) bool {
			request, isRequest := m.Content.(*message.KeyVerificationRequest)
			if isRequest && m.To == c.Leader.GetIdentityKey() {
				t.Fatal("the leader was sent a draft")
			}
			return !isRequest || request.Draft == nil || m.To != stalled
		})
		c.RequireEqual("the number of drafts", len(drafts), expectedCount)
	}
	for _, trialDelay := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		requireDrafts(trialDelay/2, 0)
		requireDrafts(trialDelay/2, 3)
	}
	c.Intercept = nil
	requireDrafts(8*time.Second, 3)
	requireDrafts(0, 3)
}

func TestSecondVerifierAddsNoNetworkDelay(t *testing.T) {
	for isDisputed, limit := range map[bool]time.Duration{false: 160 * time.Millisecond, true: 450 * time.Millisecond} {
		t.Run(fmt.Sprint("isDisputed=", isDisputed), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.CreateKeys(c.Leader, 1)
			var startTime time.Duration
			c.Intercept = func(m *refereetest.Message) {
				m.Delay = 20 * time.Millisecond
				if refereetest.HasType[*message.DealRequest](m) {
					startTime = c.Loop.Now()
				}
				if isDisputed {
					dropSessionMessages(c, m)
				}
			}
			c.Loop.Advance(4 * time.Second) // The leader measures the distance.
			c.StartCreate(c.Leader, "vault")
			c.WaitUntil("the key is issued", 5*time.Second, func() bool { return c.Leader.GetView().Counters.Keys == 2 })
			if duration := c.Loop.Now() - startTime; duration > limit {
				t.Errorf("a session takes %v, expected at most %v", duration, limit)
			}
		})
	}
}
