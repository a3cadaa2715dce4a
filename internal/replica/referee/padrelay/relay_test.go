package padrelay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// cluster has an operator that acknowledges no dealing, and so is the recipient of every key.
type cluster struct {
	*refereetest.Cluster
	recipient signature.PublicKey
	// interceptAnswer, if set, receives the recipient's answers to requests for pads.
	interceptAnswer func(*refereetest.Message)
}

func startCluster(t *testing.T, operatorCount int) *cluster {
	c := &cluster{Cluster: refereetest.StartCluster(t, refereetest.Options{OperatorCount: operatorCount})}
	c.recipient = c.Genesis.Operators[0].SigningKey
	c.Intercept = func(m *refereetest.Message) {
		switch m.Content.(type) {
		case *message.DealResponse, *message.AcknowledgementSubmission:
			m.IsDropped = m.From == c.recipient
		case *message.PadCommitmentResponse:
			if m.From == c.recipient && c.interceptAnswer != nil {
				c.interceptAnswer(m)
			}
		}
	}
	return c
}

// createKeys creates one key after another, and returns the number of their dealers that lacked a pad.
func (c *cluster) createKeys(keyCount int) (encryptionCount int) {
	const metric = "referee_encrypted_justifications_total"
	before := c.GetMetric(c.Leader, metric)
	for range keyCount {
		c.CreateKeys(c.Leader, 1)
		c.Loop.Advance(200 * time.Millisecond)
	}
	return c.GetMetric(c.Leader, metric) - before
}

func (c *cluster) isRecipientOffline() bool {
	return c.Leader.GetView().Registry.Operators[0].IsUnavailable()
}

func (c *cluster) requireRecipientWasNeverSkipped() {
	c.Helper()
	c.RequireEqual("the index of the recipient's transition",
		int(c.Leader.GetView().Registry.Operators[0].AvailabilityIndex), 0)
}

func TestOnlyTheFirstKeysOfARecipientNeedEncryptions(t *testing.T) {
	c := startCluster(t, 4)
	c.RequireEqual("the first key's encryptions", c.createKeys(1), 3)
	c.Loop.Advance(time.Second)
	c.RequireEqual("the later keys' encryptions", c.createKeys(20), 0)
	c.RequireEqual("the justifications with pads", c.GetMetric(c.Leader, "referee_pad_justifications_total"), 60)
	c.requireRecipientWasNeverSkipped()

	c.Loop.Advance(5 * time.Second)
	c.Sent = nil
	c.Loop.Advance(time.Minute)
	c.RequireEqual("an idle cluster's orders", len(refereetest.ListSent[*message.PadOrders](c.Cluster)), 0)
}

func TestRecipientThatRefusesPadsIsOfflineUntilItAnswers(t *testing.T) {
	for name, refuse := range map[string]func(*refereetest.Message){
		"silence": func(m *refereetest.Message) { m.IsDropped = true },
		"invalid signatures": func(m *refereetest.Message) {
			m.Content.(*message.PadCommitmentResponse).Commitments.Signature[0] ^= 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			c.interceptAnswer = refuse
			for c.createKeys(1) == 0 {
			}
			c.Loop.Advance(4 * time.Second)
			c.requireRecipientWasNeverSkipped()
			c.WaitUntil("the recipient is offline", 3*time.Second, c.isRecipientOffline)
			c.Loop.Advance(20 * time.Second)
			c.RequireEqual("the encryptions of keys without it", c.createKeys(5), 0)
			if abortCount := c.Leader.GetView().Counters.AbortedSessions; !c.isRecipientOffline() || abortCount > 0 {
				t.Fatalf("the recipient has returned, or %d sessions were aborted", abortCount)
			}
			c.interceptAnswer = nil
			c.WaitUntil("the recipient is online", 1500*time.Millisecond, func() bool { return !c.isRecipientOffline() })
		})
	}
}

func TestSlowOrSelectiveRecipientStaysOnlineAndCannotForceEncryptions(t *testing.T) {
	const delay = 2900 * time.Millisecond
	for name, intercept := range map[string]func(*cluster, *refereetest.Message){
		"slow": func(_ *cluster, m *refereetest.Message) { m.Delay = delay },
		"slow, and silent to all but the leader": func(c *cluster, m *refereetest.Message) {
			m.Delay, m.IsDropped = delay, m.To != c.Leader.GetIdentityKey()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4)
			c.interceptAnswer = func(m *refereetest.Message) { intercept(c, m) }
			for c.Loop.Now() < 20*time.Second {
				c.createKeys(1)
			}
			c.RequireEqual("the encryptions after the warm-up", c.createKeys(40), 0)
			c.requireRecipientWasNeverSkipped()
		})
	}
}

func TestRecipientThatSignsInvalidPadsIsEjectedAndNoDealerIs(t *testing.T) {
	c := startCluster(t, 5)
	keys := c.KeyFiles[c.Genesis.Operators[0].Name]
	member := &protocol.Member{SigningKey: c.recipient,
		ExchangeKey: c.Leader.GetView().Registry.Operators[0].GetCurrentEpoch().Keys.GetExchangeKey()}
	c.interceptAnswer = func(m *refereetest.Message) {
		response := m.Content.(*message.PadCommitmentResponse)
		for _, sent := range c.Sent {
			request, isRequest := sent.Content.(*message.PadCommitmentRequest)
			if isRequest && sent.From == m.To && request.RequestID == response.RequestID {
				response.Commitments.Commitments[1] ^= 1
				response.Commitments.Signature = keys.SigningKey.Sign(protocoltest.Require(
					response.Commitments.ComputeDigest(c.Genesis.ClusterID, member, request.Ranges)))
				break
			}
		}
	}
	c.createKeys(12)
	verdicts := c.Leader.GetView().Registry.Verdicts
	if len(verdicts) != 1 || verdicts[0].Operator != 0 || verdicts[0].Offense != protocol.OffenseInvalidPad {
		t.Fatalf("the verdicts are %+v, expected only invalid-pad by operator 0", verdicts)
	}
	c.RequireEqual("the aborted sessions", int(c.Leader.GetView().Counters.AbortedSessions), 0)
}

func TestDealersCreditBoundsItsOrdersAndDelaysNoOtherDealer(t *testing.T) {
	c := startCluster(t, 4)
	orders := new(message.PadOrders)
	for recipient := range protocol.OperatorID(4) {
		for range 8 {
			orders.Orders = append(orders.Orders, message.PadOrder{Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519},
				Recipient: recipient, RecipientEpoch: 1, Count: protocol.MaxPadBatchSize})
		}
	}
	relay := c.Followers[len(c.Followers)-1]
	for round := range 24 {
		c.SendMessage(c.recipient, relay.GetIdentityKey(), orders)
		if encryptionCount := c.createKeys(1); round > 3 && encryptionCount > 0 {
			t.Errorf("key %d needed %d encryptions", round, encryptionCount)
		}
	}
	// The largest credit is 8,320 pads, and the orders were for 98,304.
	if padCount := c.GetMetric(relay, "referee_relayed_pads_total"); padCount < 8000 || padCount > 8600 {
		t.Errorf("%d pads were relayed, expected about 8,320", padCount)
	}
	c.requireRecipientWasNeverSkipped()
}

// Faulty members can make dealers spend pads that no record shows.
func TestUnanimousKeysEarnCredit(t *testing.T) {
	c := startCluster(t, 4)
	c.Intercept = nil
	relay := c.Followers[len(c.Followers)-1]
	countRelayedPads := func(keyCount, orderCount int) int {
		before := c.GetMetric(relay, "referee_relayed_pads_total")
		if keyCount > 0 {
			c.CreateKeys(c.Leader, keyCount)
		}
		for range orderCount {
			c.SendMessage(c.recipient, relay.GetIdentityKey(), &message.PadOrders{Orders: slices.Repeat(
				[]message.PadOrder{{Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519}, RecipientEpoch: 1, Count: 8}},
				64)})
			c.Loop.Advance(300 * time.Millisecond)
		}
		c.Loop.Advance(500 * time.Millisecond)
		return c.GetMetric(relay, "referee_relayed_pads_total") - before
	}
	countRelayedPads(0, 36)
	if idleCount, count := countRelayedPads(0, 1), countRelayedPads(30, 1); idleCount > 24 || count < 60 {
		t.Errorf("%d pads were relayed without keys and %d after 30, expected at most 24 and at least 60", idleCount, count)
	}
}

func TestRecipientIsListedOnceMoreThanFDealersHaveOrdered(t *testing.T) {
	c := startCluster(t, 6)
	relay, scope := c.Leader.GetIdentityKey(), message.PadScope{Epoch: 1, Curve: group.Ed25519}
	for _, step := range []struct{ dealer, recipient, expectedCount int }{{1, 0, 0}, {1, 0, 0}, {2, 0, 1}, {1, 1, 1},
		{2, 1, 2}, {1, 2, 2}, {2, 2, 3}, {1, 3, 3}, {2, 3, 6}} {
		c.Sent = nil
		dealer := c.Genesis.Operators[step.dealer].SigningKey
		c.SendMessage(dealer, relay, &message.PadOrders{Orders: []message.PadOrder{
			{Scope: scope, Recipient: protocol.OperatorID(step.recipient), RecipientEpoch: 1, Count: 1}}})
		c.SendMessage(dealer, relay, &message.PadRecipientQuery{Scope: scope})
		c.Loop.Advance(10 * time.Millisecond)
		c.RequireEqual(fmt.Sprintf("the list's length after %+v", step),
			len(refereetest.ListSent[*message.PadRecipientList](c.Cluster)[0].Recipients), step.expectedCount)
	}
}

// Neither a burst of prefetches nor a faulty dealer may give a slow recipient more than it can answer in time.
func TestRecipientOwesABoundedNumberOfPads(t *testing.T) {
	c := startCluster(t, 4)
	for replica, expectedCount := range []int{512, 3 * 256} {
		isPrefetch := replica == 0
		c.Sent = nil
		c.interceptAnswer = func(m *refereetest.Message) { m.IsDropped = true }
		for range 8 {
			for _, dealer := range c.Genesis.Operators[1:] {
				c.SendMessage(dealer.SigningKey, c.Genesis.Referees[replica].Key,
					&message.PadOrders{Orders: []message.PadOrder{{
						Scope: message.PadScope{Epoch: 1, Curve: group.Ed25519}, RecipientEpoch: 1, Count: 64,
						IsPrefetch: isPrefetch}}})
			}
			c.Loop.Advance(250 * time.Millisecond)
		}
		padCounts, padCount := make(map[uint64]int), 0
		for _, sent := range c.Sent {
			if request, isRequest := sent.Content.(*message.PadCommitmentRequest); isRequest &&
				sent.From == c.Genesis.Referees[replica].Key {
				padCounts[request.RequestID] = protocol.CountPads(request.Ranges)
			}
		}
		for _, count := range padCounts {
			padCount += count
		}
		if padCount == 0 || padCount > expectedCount {
			t.Errorf("with IsPrefetch %t, %d pads are owed, expected 1 to %d", isPrefetch, padCount, expectedCount)
		}
	}
}

// A request that an honest recipient cannot answer would make draws skip it.
func TestMalformedOrdersReachNoRecipient(t *testing.T) {
	c := startCluster(t, 4)
	scope := message.PadScope{Epoch: 1, Curve: group.Ed25519}
	for _, replica := range c.Genesis.Referees {
		c.SendMessage(c.Genesis.Operators[1].SigningKey, replica.Key, &message.PadOrders{Orders: []message.PadOrder{
			{Scope: scope, RecipientEpoch: 1},
			{Scope: scope, RecipientEpoch: 1, Count: protocol.MaxPadBatchSize + 1},
			{Scope: scope, RecipientEpoch: 1, Start: 1<<32 - 1, Count: 1},
			{Scope: scope, RecipientEpoch: 2, Count: 1},
			{Scope: scope, Recipient: 99, RecipientEpoch: 1, Count: 1},
			{Scope: message.PadScope{Epoch: 1, Curve: 9}, RecipientEpoch: 1, Count: 1},
			{Scope: message.PadScope{Epoch: 2, Curve: group.Ed25519}, RecipientEpoch: 1, Count: 1}}})
	}
	c.Loop.Advance(5 * time.Second)
	c.RequireEqual("the requests", len(refereetest.ListSent[*message.PadCommitmentRequest](c.Cluster)), 0)
}

// startClusterWithWorker returns a cluster whose leader's worker relays the pads.
func startClusterWithWorker(t *testing.T, operatorCount int) (c *cluster, worker signature.PublicKey) {
	c = startCluster(t, operatorCount)
	worker = c.AddWorker(slices.Index(c.Replicas, c.Leader), "worker")
	c.Loop.Advance(2 * message.WorkerReportInterval)
	return c, worker
}

func (c *cluster) countOrdersToReplicas() (count int) {
	for _, m := range c.Sent {
		if refereetest.HasType[*message.PadOrders](m) && protocol.ContainsParty(c.Genesis.Referees, m.To) {
			count++
		}
	}
	return count
}

func TestLeadersWorkerRelaysThePadsEvenOfASlowRecipient(t *testing.T) {
	c, _ := startClusterWithWorker(t, 4)
	c.interceptAnswer = func(m *refereetest.Message) { m.Delay = 2900 * time.Millisecond }
	for c.Loop.Now() < 20*time.Second {
		c.createKeys(1)
	}
	c.RequireEqual("the encryptions after the warm-up", c.createKeys(20), 0)
	c.RequireEqual("the orders to replicas", c.countOrdersToReplicas(), 0)
	c.RequireEqual("the descriptions of the pool", len(refereetest.ListSent[*message.PadPool](c.Cluster)), 1)
	if padCount := c.GetMetric(c.Leader, "referee_relayed_pads_total"); padCount < 60 {
		t.Errorf("the leader counts %d relayed pads, expected at least 60", padCount)
	}
}

func TestReplicasRelayWhatTheWorkerWithholds(t *testing.T) {
	c, worker := startClusterWithWorker(t, 4)
	c.interceptAnswer = func(m *refereetest.Message) { m.IsDropped = m.To == worker }
	for c.Loop.Now() < 25*time.Second {
		c.createKeys(1)
	}
	c.RequireEqual("the encryptions after the warm-up", c.createKeys(20), 0)
	c.requireRecipientWasNeverSkipped()
}

func TestRecipientThatRefusesTheWorkerAndTheReplicasIsOffline(t *testing.T) {
	c, _ := startClusterWithWorker(t, 5)
	c.interceptAnswer = func(m *refereetest.Message) { m.IsDropped = true }
	for c.createKeys(1) == 0 {
	}
	c.WaitUntil("the recipient is offline", 9*time.Second, c.isRecipientOffline)
}
