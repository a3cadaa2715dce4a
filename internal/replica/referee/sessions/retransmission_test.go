package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestRetransmissionOnAWideNetworkCausesNoDispute(t *testing.T) {
	const oneWayDelay, retransmissionDelay = 70 * time.Millisecond, 180 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	isLost := func(*refereetest.Message) bool { return false }
	c.Intercept = func(m *refereetest.Message) {
		m.Delay = oneWayDelay
		if m.From == c.Genesis.Operators[0].SigningKey && isLost(m) {
			m.Delay += retransmissionDelay
		}
	}
	offerLoad(c, 20, time.Second)
	for _, isLost = range []func(*refereetest.Message) bool{refereetest.HasType[*message.AcknowledgementSubmission],
		refereetest.HasType[*message.DealResponse]} {
		_, disputedCount := offerLoad(c, 2, time.Second)
		c.RequireEqual("the number of disputed keys", disputedCount, 0)
	}
}

func TestRunnerRepeatsALostRequestButNoneThatIsInTransit(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	type path struct{ from, to signature.PublicKey }
	dealingCounts, bodyCount, isLossy := make(map[path]int), 0, false
	c.Intercept = func(m *refereetest.Message) {
		switch sent := m.Content.(type) {
		case *message.DealRequest:
			m.IsDropped, m.Delay = isLossy, 700*time.Millisecond
		case *message.DisputeQuery:
			m.Delay = 700 * time.Millisecond
		case *message.DisputeUpdate:
			m.Delay, bodyCount = 700*time.Millisecond, bodyCount+len(sent.Dealings)
		case *message.DealResponse:
			dealingCounts[path{m.From, m.To}]++
		}
	}
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "slow"), 10*time.Second))
	c.Loop.Advance(2 * time.Second)
	c.RequireEqual("the number of bodies that members were sent", bodyCount, 0)
	for _, count := range dealingCounts {
		c.RequireEqual("the copies of a dealing at one runner", count, 1)
	}
	isLossy = true
	c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, "lossy"), 20*time.Second))
	c.RequireEqual("the number of aborted sessions", c.GetMetric(c.Leader, "referee_sessions_aborted_total"), 0)
}
