package referee_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// highLoadOptions makes the leader delegate every verification.
var highLoadOptions = refereetest.Options{Settings: machine.Settings{Load: new(machine.LoadLimits)}}

func TestLeaderDelegatesOnlyCertificatesBeyondItsBurst(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 8)
	c.RequireEqual("the number of requests within the burst", len(refereetest.ListSent[*message.VerificationRequest](c)),
		0)
	c.CreateKeys(c.Leader, 8)
	c.RequireEqual("DelegatedVerifications", c.GetMetric(c.Leader, "referee_delegated_verifications_total"), 8)
	requestCounts := make(map[signature.PublicKey]int)
	for _, m := range c.Sent {
		if refereetest.HasType[*message.VerificationRequest](m) {
			requestCounts[m.To]++
		}
	}
	for _, follower := range c.Followers {
		c.RequireEqual("a follower's request count", requestCounts[follower.GetIdentityKey()], 2)
	}
	view := c.Leader.GetView()
	for _, vault := range protocoltest.Require(view.ListVaults(c.Genesis.Tenants[0].Name, "", 100)) {
		key := protocoltest.Require(view.GetKey(vault.GetCurrentGeneration()))
		c.RequireSuccess(protocoltest.Require(protocol.NewSession(key.Descriptor)).VerifyKeyRecord(key.Record,
			c.Genesis.VRFKey))
	}
}

func TestDelegatedInvalidCertificateIssuesNoUnanimousKey(t *testing.T) {
	c := refereetest.StartCluster(t, highLoadOptions)
	c.Intercept = func(m *refereetest.Message) {
		if submission, isCertificate := m.Content.(*message.CertificateSubmission); isCertificate {
			submission.Certificate.Endorsements[0][40]++
		}
	}
	c.CreateKeys(c.Leader, 1)
	if responses := refereetest.ListSent[*message.VerificationResponse](c); len(responses) != 1 ||
		responses[0].Record != nil {
		t.Fatalf("the responses are %+v, expected one without a record", responses)
	}
	c.RequireEqual("DisputedSessions", int(c.Leader.GetView().Counters.DisputedSessions), 1)
}

func TestUnresponsiveFollowersAreSkippedUntilTheyReport(t *testing.T) {
	c := refereetest.StartCluster(t, highLoadOptions)
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = refereetest.HasType[*message.VerificationResponse](m) || refereetest.HasType[*message.ReplicaReport](m)
	}
	c.CreateKeys(c.Leader, 4)
	c.CreateKeys(c.Leader, 4)
	c.RequireEqual("the request count", len(refereetest.ListSent[*message.VerificationRequest](c)), 4)
	c.RequireEqual("UnanimousSessions", int(c.Leader.GetView().Counters.UnanimousSessions), 8)

	c.Intercept = nil
	c.Loop.Advance(2 * message.AnnouncementInterval)
	c.CreateKeys(c.Leader, 4)
	c.RequireEqual("DelegatedVerifications", c.GetMetric(c.Leader, "referee_delegated_verifications_total"), 4)
}
