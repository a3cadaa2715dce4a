package referee_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestPoolWithLongHeartbeatIntervalsIsQuietAndFollowsItsOperators(t *testing.T) {
	const poolSize, idleDuration = 200, 4 * time.Second
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: poolSize})
	c.Loop.Advance(6 * time.Second)
	c.Sent = nil
	c.Loop.Advance(idleDuration)
	interval := message.ComputeHeartbeatInterval(poolSize)
	c.RequireEqual("the number of probes", len(refereetest.ListSent[*message.HeartbeatRequest](c)), 0)
	count, limit := len(refereetest.ListSent[*message.Heartbeat](c)), (poolSize+10)*int(idleDuration/interval)
	if interval <= message.HeartbeatInterval || count > limit {
		t.Errorf("%d heartbeats were sent at an interval of %v, expected at most %d", count, interval, limit)
	}

	// The polls last 4 s, and each operator audits a second replica every 10 s.
	if count := len(refereetest.ListSent[*message.CertifiedOutcomeBatch](c)); count > poolSize*5/4 {
		t.Errorf("%d outcome batches were sent within %v, expected about one per operator", count, idleDuration)
	}

	operatorKey := c.Genesis.Operators[7].SigningKey
	isOnline := func() bool { return c.Leader.GetView().Registry.Operators[7].Availability == record.AvailabilityOnline }
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == operatorKey }
	c.WaitUntil("the silent operator is offline", interval+time.Second, func() bool { return !isOnline() })
	c.Intercept = nil
	c.WaitUntil("the operator is online", 250*time.Millisecond, isOnline)
}

func TestLateSessionFindsItsFailedMembersBeforeTheirHeartbeatsAreDue(t *testing.T) {
	const poolSize = 450
	c := refereetest.StartCluster(t, refereetest.Options{OperatorCount: poolSize})
	c.Loop.Advance(message.MaxHeartbeatInterval)
	failed := make(map[signature.PublicKey]bool)
	c.Intercept = func(m *refereetest.Message) {
		if refereetest.HasType[*message.DealRequest](m) && len(failed) < int(c.Genesis.CommitteeSize) {
			failed[m.To] = true
		}
		m.IsDropped = failed[m.From]
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "vault"), 2*time.Second))
	c.RequireEqual("the number of offline operators", c.GetMetric(c.Leader, "ledger_offline_operators"), len(failed))
}
