package referee

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/message"
)

// countOutcomes waits until every operator stores shareCount shares, and counts the outcomes that replicas have sent.
func (c *testCluster) countOutcomes(shareCount int) (fullCount, abbreviatedCount int) {
	c.Helper()
	c.loop.Advance(4 * minBatchInterval)
	for _, n := range c.operators {
		c.requireEqual("an operator's share count", int(n.GetStatus().ShareCount), shareCount)
	}
	for _, batch := range listSent[*message.OutcomeBatch](c) {
		fullCount, abbreviatedCount = fullCount+len(batch.Outcomes), abbreviatedCount+len(batch.Abbreviated)
	}
	return fullCount, abbreviatedCount
}

func TestFollowersSendAbbreviatedOutcomes(t *testing.T) {
	c := startCluster(t, Settings{})
	c.createKeys(c.leader, 3)
	fullCount, abbreviatedCount := c.countOutcomes(3)
	c.requireEqual("fullCount", fullCount, 0)
	c.requireEqual("abbreviatedCount", abbreviatedCount, 12)
	c.requireEqual("the leader's SentOutcomes", int(c.leader.counters.SentOutcomes), 0)

	// The member has forgotten the transcripts by now, as after a restart.
	c.operators[0].ReplayOutcomes(false)
	fullCount, _ = c.countOutcomes(3)
	c.requireEqual("fullCount after a replay", fullCount, 3)
	c.createKeys(c.leader, 1)
	fullCount, _ = c.countOutcomes(4)
	c.requireEqual("fullCount after another key", fullCount, 3)
}

func TestMemberWithAnotherTranscriptFetchesTheRecord(t *testing.T) {
	c := startCluster(t, Settings{})
	c.intercept = func(m *testMessage) {
		// An endorsement does not cover the headers' signatures, so the session remains unanimous.
		if proposal, isProposal := m.content.(*message.JointProposal); isProposal && m.to == c.genesis.Operators[0].SigningKey {
			proposal.Transcript.Headers[1].Signature[0]++
		}
	}
	c.createKeys(c.leader, 1)
	fullCount, abbreviatedCount := c.countOutcomes(1)
	c.requireEqual("fullCount", fullCount, 1)
	c.requireEqual("abbreviatedCount", abbreviatedCount, 4)
}

func TestRepeatedScansArePacedByTheirLength(t *testing.T) {
	c := startCluster(t, Settings{})
	c.createKeys(c.leader, 4)
	c.loop.Advance(time.Second)
	server, view := c.leader.outcomes, c.leader.getView()
	server.resetStreams(view.Size) // As after a restart, memory lists no closed session.
	server.handleRequest(view.Registry.Operators[0], &message.OutcomeRequest{StreamID: 2})
	c.loop.Advance(0)
	expected := batchPause + 4*outcomePause + time.Duration(view.Size-1)*scanPause
	if pause := server.getSubscriber(0).readyTime - c.loop.Now(); pause != expected {
		t.Fatalf("the pause is %v, expected %v", pause, expected)
	}
}
