package referee

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

func TestLeaderDelegatesOnlyCertificatesBeyondItsBurst(t *testing.T) {
	c := startCluster(t, Settings{})
	c.createKeys(c.leader, localVerificationBurst)
	c.requireEqual("the number of requests within the burst", len(listSent[*message.VerificationRequest](c)), 0)
	c.createKeys(c.leader, 8)
	c.requireEqual("DelegatedVerifications", int(c.leader.counters.DelegatedVerifications), 8)
	requestCounts := make(map[signature.PublicKey]int)
	for _, m := range c.sent {
		if hasType[*message.VerificationRequest](m) {
			requestCounts[m.to]++
		}
	}
	for _, follower := range c.followers {
		c.requireEqual("a follower's request count", requestCounts[getIdentityKey(follower)], 2)
	}
	view := c.leader.getView()
	for _, vault := range protocoltest.Require(view.ListVaults(c.genesis.Tenants[0].Name, "", 100)) {
		key := protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
		c.requireSuccess(protocoltest.Require(protocol.NewSession(key.Descriptor)).VerifyKeyRecord(key.Record, c.genesis.VRFKey))
	}
}

func TestDelegatedInvalidCertificateIssuesNoUnanimousKey(t *testing.T) {
	c := startCluster(t, Settings{AssumeHighLoad: true})
	c.intercept = func(m *testMessage) {
		if submission, isCertificate := m.content.(*message.CertificateSubmission); isCertificate {
			submission.Certificate.Endorsements[0][40]++
		}
	}
	c.createKeys(c.leader, 1)
	if responses := listSent[*message.VerificationResponse](c); len(responses) != 1 || responses[0].Record != nil {
		t.Fatalf("the responses are %+v, expected one without a record", responses)
	}
	c.requireEqual("DisputedSessions", int(c.leader.getView().Counters.DisputedSessions), 1)
}

func TestUnresponsiveFollowersAreSkippedUntilTheyReport(t *testing.T) {
	c := startCluster(t, Settings{AssumeHighLoad: true})
	c.intercept = func(m *testMessage) {
		m.isDropped = hasType[*message.VerificationResponse](m) || hasType[*message.ReplicaReport](m)
	}
	c.createKeys(c.leader, 4)
	c.createKeys(c.leader, 4)
	c.requireEqual("the request count", len(listSent[*message.VerificationRequest](c)), 4)
	c.requireEqual("UnanimousSessions", int(c.leader.getView().Counters.UnanimousSessions), 8)

	c.intercept = nil
	c.loop.Advance(2 * message.AnnouncementInterval)
	c.createKeys(c.leader, 4)
	c.requireEqual("DelegatedVerifications", int(c.leader.counters.DelegatedVerifications), 4)
}
