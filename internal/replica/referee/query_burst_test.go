package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// startWithQuery returns a cluster, and a query for its one key.
func startWithQuery(t *testing.T) (*refereetest.Cluster, *message.CertifiedOutcomeQuery) {
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: 31, CommitteeSize: 31, Threshold: 21})
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 5*time.Second))
	c.Loop.Advance(time.Second)
	return c, &message.CertifiedOutcomeQuery{
		OutcomeQuery: message.OutcomeQuery{PublicKey: c.GetKey(c.Leader, "vault").Record.PublicKey}}
}

func TestQueryBurstsAreBoundedAndDelayNoOtherOperator(t *testing.T) {
	const faultyCount, burstSize = 10, 990 // The burst is within the budget.
	c, query := startWithQuery(t)
	honestKey := c.Genesis.Operators[faultyCount].SigningKey
	responseSizes, totalCount, precedingCount := make(map[signature.PublicKey]int), 0, -1
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.CertifiedOutcomeResponse](m) {
			if m.To == honestKey {
				precedingCount = totalCount
			}
			responseSizes[m.To] += len(message.Append(nil, m.Content))
			totalCount++
			m.IsDropped = true
		}
	}
	for _, operator := range c.Genesis.Operators[:faultyCount] {
		for range burstSize {
			c.Leader.HandleMessage(operator.SigningKey, query)
		}
	}
	c.Leader.HandleMessage(honestKey, query)
	c.RequireEqual("the count of queries beyond the budget", c.GetMetric(c.Leader, droppedMessagesMetric), 0)
	c.Loop.Advance(time.Second)
	c.RequireEqual("the MiB of one burst's responses", responseSizes[c.Genesis.Operators[0].SigningKey]>>20, 4)
	c.RequireEqual("the count of responses before the honest operator's", precedingCount, faultyCount)
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "other"), 5*time.Second))
}

func TestQueryIsChargedForTheSizeOfItsResponse(t *testing.T) {
	c, query := startWithQuery(t)
	countResponses := func(operator int, query *message.CertifiedOutcomeQuery) (count int) {
		c.Intercept = func(m *refereetest.Message) {
			if m.IsDropped = refereetest.HasType[*message.CertifiedOutcomeResponse](m); m.IsDropped {
				count++
			}
		}
		for range 30 {
			for range 100 {
				c.Leader.HandleMessage(c.Genesis.Operators[operator].SigningKey, query)
			}
			c.Loop.Advance(20 * time.Millisecond)
		}
		return count
	}
	emptyCount := countResponses(0, &message.CertifiedOutcomeQuery{
		OutcomeQuery: message.OutcomeQuery{PublicKey: make([]byte, len(query.PublicKey))}})
	if fullCount := countResponses(1, query); fullCount == 0 || 4*fullCount > 3*emptyCount {
		t.Errorf("the budget covers %d responses with a key and %d without, expected under 3/4", fullCount, emptyCount)
	}
}

// The costs are those that floods of these messages caused at a leader.
func TestConfirmationsAndLateHeadersAreChargedTheirCost(t *testing.T) {
	const burst, requestCount = 200 * time.Millisecond, 3000
	c := refereetest.StartCluster(t, refereetest.Options{})
	for index, test := range []struct {
		request message.Message
		cost    time.Duration
	}{
		{new(message.LateHeader), 420 * time.Microsecond},
		{&message.ShareConfirmation{Sessions: make([]protocol.SessionID, 256)}, 256 * 21 * time.Microsecond},
	} {
		previousCount := c.GetMetric(c.Leader, droppedMessagesMetric)
		for range requestCount {
			c.Leader.HandleMessage(c.Genesis.Operators[index].SigningKey, test.request)
		}
		handledCount := requestCount - (c.GetMetric(c.Leader, droppedMessagesMetric) - previousCount)
		if limit := int(burst/test.cost) + 1; handledCount == 0 || handledCount > limit {
			t.Errorf("%d messages of type %T were handled, expected 1 to %d", handledCount, test.request, limit)
		}
	}
}
