package referee_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// startRelayingCluster returns a cluster in which every operator has one share, and asks a worker for the next.
func startRelayingCluster(t *testing.T) (c *refereetest.Cluster, workers []signature.PublicKey) {
	c = refereetest.StartCluster(t, refereetest.Options{})
	workers = c.AddWorkersAtHighRate()
	c.CreateKeys(c.Leader, 1)
	keepFeedsCurrent(c)
	c.Sent = nil
	return c, workers
}

// keepFeedsCurrent creates keys until no operator waits at a replica.
func keepFeedsCurrent(c *refereetest.Cluster) {
	for range 5 {
		c.Loop.Advance(message.MinOutcomeBatchInterval)
		c.CreateKeys(c.Leader, 1)
	}
	c.Loop.Advance(message.MinOutcomeBatchInterval + 10*refereetest.NetworkDelay)
}

func waitForShares(c *refereetest.Cluster, timeout time.Duration, addedCount int, add func()) {
	c.Helper()
	expected := int(c.Operators[0].GetStatus().ShareCount) + addedCount
	add()
	for _, n := range c.Operators {
		c.WaitUntil("every share is stored", timeout, func() bool { return int(n.GetStatus().ShareCount) == expected })
	}
}

func sumMetric(c *refereetest.Cluster, name string) (sum int) {
	for _, n := range c.Replicas {
		sum += c.GetMetric(n, name)
	}
	return sum
}

func TestWorkersSendTheOutcomesAtAHighRate(t *testing.T) {
	c, workers := startRelayingCluster(t)
	c.Loop.Advance(message.WorkerReportInterval)
	sentCount, relayedCount := sumMetric(c, "referee_sent_outcomes_total"), sumMetric(c, "referee_relayed_outcomes_total")
	c.Intercept = func(m *refereetest.Message) { // The first operator is a recipient of justifications.
		m.IsDropped = m.From == c.Genesis.Operators[0].SigningKey &&
			refereetest.HasType[*message.AcknowledgementSubmission](m)
	}
	waitForShares(c, time.Second, 1, func() { c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "v"), time.Second)) })
	c.Intercept = nil
	c.RequireSuccess(c.WaitForCall(c.StartReshare(c.Leader, "v", 0), time.Second))
	c.Loop.Advance(time.Second)
	c.RequireEqual("the outcomes from replicas", sumMetric(c, "referee_sent_outcomes_total")-sentCount, 0)
	c.RequireEqual("the outcomes from workers", sumMetric(c, "referee_relayed_outcomes_total")-relayedCount, 8)
	fullCount := 0
	for _, m := range c.Sent {
		if batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch); isBatch && slices.Contains(workers, m.From) {
			for _, claim := range protocoltest.Require(batch.DecodeClaims()) {
				if claim.Omitted == nil {
					fullCount++
				}
			}
		}
	}
	c.RequireEqual("the number of full claims", fullCount, 1)

	c.MinSessionRate = 0
	c.Loop.Advance(time.Second)
	c.Sent = nil
	waitForShares(c, time.Second, 1, func() { c.CreateKeys(c.Leader, 1) })
	c.RequireEqual("the number of feeds at a low rate", len(refereetest.ListSent[*message.OutcomeFeed](c)), 0)
}

func TestOperatorsGetTheirSharesDespiteFaultyWorkers(t *testing.T) {
	for name, test := range map[string]struct {
		timeout time.Duration
		forge   func(*refereetest.Message, *message.CertifiedOutcomeBatch)
	}{
		"silence": {4 * time.Second, func(m *refereetest.Message, _ *message.CertifiedOutcomeBatch) { m.IsDropped = true }},
		"another record": {time.Second, func(_ *refereetest.Message, batch *message.CertifiedOutcomeBatch) {
			batch.Claims[0][len(batch.Claims[0])/2]++
		}},
		"another root": {time.Second, func(_ *refereetest.Message, batch *message.CertifiedOutcomeBatch) {
			batch.PinnedRoot[0]++
		}},
		"an uncertified checkpoint": {time.Second, func(_ *refereetest.Message, batch *message.CertifiedOutcomeBatch) {
			batch.Checkpoint.Approvals = batch.Checkpoint.Approvals[:2]
		}},
		"an omission": {11 * time.Second, func(_ *refereetest.Message, batch *message.CertifiedOutcomeBatch) {
			batch.Claims, batch.BatchProof = nil, nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c, workers := startRelayingCluster(t)
			forgedCount := 0
			c.Intercept = func(m *refereetest.Message) {
				if batch, isBatch := m.Content.(*message.CertifiedOutcomeBatch); isBatch && slices.Contains(workers, m.From) {
					test.forge(m, batch)
					forgedCount++
				}
			}
			waitForShares(c, test.timeout, 1, func() { c.CreateKeys(c.Leader, 1) })
			if forgedCount < len(c.Operators) {
				t.Errorf("%d batches were forged, expected one for each operator", forgedCount)
			}
			c.RequireEqual("the number of fork notices", len(refereetest.ListSent[*message.ForkNotice](c)), 0)
		})
	}
}

func TestWorkerRefersWhatItsFeedLacks(t *testing.T) {
	c, _ := startRelayingCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.OutcomeFeed](m) }
	expected := int(c.Operators[0].GetStatus().ShareCount) + 2
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(100 * time.Millisecond)
	c.Intercept = nil
	c.CreateKeys(c.Leader, 1)
	c.Loop.Advance(time.Second)
	c.RequireEqual("the number of referrals", len(refereetest.ListSent[*message.OutcomeReferral](c)), len(c.Operators))
	for _, n := range c.Operators {
		c.RequireEqual("an operator's share count", int(n.GetStatus().ShareCount), expected)
	}
}
