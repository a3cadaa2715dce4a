package verification_test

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

// wideAreaDelay makes the leader verify certificates itself, beside one follower.
const wideAreaDelay = 20 * time.Millisecond

const delegatedMetric = "referee_delegated_verifications_total"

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
	if refereetest.HasType[*message.DealRequest](m) || refereetest.HasType[*message.EarlyDealRequest](m) ||
		refereetest.HasType[*message.DisputeUpdate](m) {
		m.IsDropped = m.IsDropped || m.To == c.Genesis.Operators[0].SigningKey
	}
}

func TestLeaderDelegatesCertificatesEvenlyOnALocalNetwork(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	for range 8 {
		c.CreateKeys(c.Leader, 1)
	}
	c.CreateKeys(c.Leader, 8)
	c.RequireEqual("the delegated verifications", c.GetMetric(c.Leader, delegatedMetric), 16)
	signedCounts := make(map[signature.PublicKey]map[protocol.SessionID]bool)
	for _, follower := range c.Followers {
		signedCounts[follower.GetIdentityKey()] = make(map[protocol.SessionID]bool)
	}
	for _, m := range c.Sent {
		if response, isResponse := m.Content.(*message.KeyVerification); isResponse {
			signedCounts[m.From][response.SessionID] = true
		}
	}
	for _, sessions := range signedCounts {
		c.RequireEqual("the number of keys that a follower verified", len(sessions), 8)
	}
	requireValidKeys(c, 16)
}

func TestInvalidCertificateIsSignedByNoReplica(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	var invalidDigest protocol.Digest
	c.Intercept = func(m *refereetest.Message) {
		if submission, isCertificate := m.Content.(*message.CertificateSubmission); isCertificate {
			submission.Certificate.Endorsements[0][40]++
			invalidDigest = submission.NewDraft().ComputeDigest()
		}
	}
	c.CreateKeys(c.Leader, 1)
	responses := refereetest.ListSent[*message.KeyVerification](c)
	if responses[0].DraftDigest != invalidDigest || slices.ContainsFunc(responses, func(r *message.KeyVerification) bool {
		return r.DraftDigest == invalidDigest && r.Signature != signature.Signature{}
	}) {
		t.Fatalf("the responses are %+v, expected only refusals of draft %s", responses, invalidDigest)
	}
	c.RequireEqual("DisputedSessions", int(c.Leader.GetView().Counters.DisputedSessions), 1)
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

func TestStalledReplicaGetsOneTrialUntilItAnswersAndNoHedgeGoesToTheLeader(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	stalled := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == stalled && refereetest.HasType[*message.KeyVerification](m)
	}
	c.CreateKeys(c.Leader, 4)
	requireRequests := func(delay time.Duration, expectedCount int) {
		c.Helper()
		c.Loop.Advance(delay)
		startTime, requestCount := c.Loop.Now(), countRequests(c, stalled)
		c.CreateKeys(c.Leader, 4)
		if c.Loop.Now()-startTime >= 250*time.Millisecond {
			t.Fatalf("four keys took %v, expected at most one short timeout", c.Loop.Now()-startTime)
		}
		c.RequireEqual("the number of requests", countRequests(c, stalled)-requestCount, expectedCount)
	}
	for _, trialDelay := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second} {
		requireRequests(trialDelay/2, 0)
		requireRequests(trialDelay/2, 1)
	}
	c.Intercept = nil
	requireRequests(8*time.Second, 1)
	requireRequests(0, 2)
	c.RequireEqual("the delegated verifications", c.GetMetric(c.Leader, delegatedMetric), 36)
}

func TestSecondVerifierAddsNoNetworkDelay(t *testing.T) {
	for isDisputed, limit := range map[bool]time.Duration{false: 160 * time.Millisecond, true: 450 * time.Millisecond} {
		t.Run(fmt.Sprint("isDisputed=", isDisputed), func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			c.CreateKeys(c.Leader, 1)
			var startTime time.Duration
			c.Intercept = func(m *refereetest.Message) {
				m.Delay = 20 * time.Millisecond
				if refereetest.HasType[*message.Assignment](m) {
					startTime = c.Loop.Now()
				} else if isDisputed {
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
