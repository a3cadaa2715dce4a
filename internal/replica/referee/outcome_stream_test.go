package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// countOutcomes waits until every operator stores shareCount shares, and counts the outcomes that replicas have sent.
func countOutcomes(c *refereetest.Cluster, shareCount int) (fullCount, abbreviatedCount int) {
	c.Helper()
	c.Loop.Advance(2 * time.Second)
	for _, n := range c.Operators {
		c.RequireEqual("an operator's share count", int(n.GetStatus().ShareCount), shareCount)
	}
	for _, batch := range refereetest.ListSent[*message.CertifiedOutcomeBatch](c) {
		for _, claim := range protocoltest.Require(batch.DecodeClaims()) {
			if claim.Omitted == nil {
				fullCount++
			} else {
				abbreviatedCount++
			}
		}
	}
	return fullCount, abbreviatedCount
}

func TestFollowersSendAbbreviatedOutcomes(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 3)
	fullCount, abbreviatedCount := countOutcomes(c, 3)
	c.RequireEqual("fullCount", fullCount, 0)
	c.RequireEqual("abbreviatedCount", abbreviatedCount, 12)
	c.RequireEqual("the leader's SentOutcomes", c.GetMetric(c.Leader, "referee_sent_outcomes_total"), 0)

	// The member has forgotten the transcripts by now, as after a restart.
	c.Operators[0].ReplayOutcomes()
	fullCount, _ = countOutcomes(c, 3)
	c.RequireEqual("fullCount after a replay", fullCount, 3)
	c.CreateKeys(c.Leader, 1)
	fullCount, _ = countOutcomes(c, 4)
	c.RequireEqual("fullCount after another key", fullCount, 3)
}

func TestAcknowledgingMembersOfDisputesAndResharesGetAbbreviatedOutcomes(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey &&
			refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	fullCount, abbreviatedCount := countOutcomes(c, 1)
	c.RequireEqual("fullCount of the dispute", fullCount, 1)
	c.RequireEqual("abbreviatedCount of the dispute", abbreviatedCount, 3)

	c.Sent, c.Intercept = nil, nil
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "vault", 0), 5*time.Second))
	fullCount, abbreviatedCount = countOutcomes(c, 1)
	c.RequireEqual("fullCount of the reshare", fullCount, 0)
	c.RequireEqual("abbreviatedCount of the reshare", abbreviatedCount, 4)
	c.RequireEqual("the size of the hints in the reshare's descriptor",
		len(refereetest.ListSent[*message.DealRequest](c)[0].Signed.PreviousHints), 3*group.HintSize)
}

func TestMemberWithAnotherHeaderFetchesTheRecord(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) {
		// An acknowledgement does not cover the headers' signatures, so the session remains unanimous.
		if update, isUpdate := m.Content.(*message.DisputeUpdate); isUpdate &&
			m.To == c.Genesis.Operators[0].SigningKey {
			update.Headers[1].Signature[0]++
		}
	}
	c.CreateKeys(c.Leader, 1)
	fullCount, abbreviatedCount := countOutcomes(c, 1)
	c.RequireEqual("fullCount", fullCount, 1)
	c.RequireEqual("abbreviatedCount", abbreviatedCount, 4)
}

func TestRepeatedScansArePacedByTheirLength(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.CreateKeys(c.Leader, 4)
	c.Loop.Advance(time.Second)
	c.Intercept = func(m *refereetest.Message) {
		request, isRequest := m.Content.(*message.CertifiedOutcomeRequest)
		m.IsDropped = isRequest && request.StreamID != 2 && request.StreamID != 4
	}
	replica := c.RestartReplica(c.Followers[0]) // Its memory lists no closed session.
	c.Loop.Advance(5 * time.Second)
	readBatch := func(streamID uint64) (sendTime time.Duration) {
		c.Sent = nil
		c.SendMessage(c.Genesis.Operators[0].SigningKey, replica.GetIdentityKey(),
			&message.CertifiedOutcomeRequest{OutcomeRequest: message.OutcomeRequest{StreamID: streamID}})
		c.WaitUntil("a batch", time.Second, func() bool {
			return slices.ContainsFunc(refereetest.ListSent[*message.CertifiedOutcomeBatch](c),
				func(batch *message.CertifiedOutcomeBatch) bool { return batch.Request.StreamID == streamID })
		})
		return c.Loop.Now()
	}
	const batchPause, outcomePause, scanPause = 5 * time.Millisecond, 200 * time.Microsecond, 5 * time.Microsecond
	expected := batchPause + 4*outcomePause + time.Duration(replica.GetView().Size-1)*scanPause
	firstTime := readBatch(2)
	if pause := readBatch(4) - firstTime; pause != expected {
		t.Fatalf("the pause is %v, expected %v", pause, expected)
	}
}
