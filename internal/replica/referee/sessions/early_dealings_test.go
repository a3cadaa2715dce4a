package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

func TestEarlyDealingsSaveHalfARoundTripAndTheirLossCostsNoDispute(t *testing.T) {
	const oneWayDelay = 40 * time.Millisecond
	c := refereetest.StartCluster(t, refereetest.Options{CommitteeSize: 7, Threshold: 5})
	measureLatency := func(dropsOneRequest bool) time.Duration {
		c.Intercept = func(m *refereetest.Message) {
			m.Delay = oneWayDelay
			m.IsDropped = dropsOneRequest && m.To == c.Genesis.Operators[0].SigningKey &&
				refereetest.HasType[*message.EarlyDealRequest](m)
		}
		offerLoad(c, 4, time.Second)
		latency, disputedCount := offerLoad(c, 4, time.Second)
		c.RequireEqual("the number of disputed keys", disputedCount, 0)
		return latency
	}
	early, regular := measureLatency(false), measureLatency(true)
	t.Log(early, regular)
	if regular-early != oneWayDelay {
		t.Fatalf("early dealings save %v, expected %v", regular-early, oneWayDelay)
	}
}

func TestLeaderRequestsNoEarlyDealingsOnALocalNetwork(t *testing.T) {
	c := startCluster(t)
	c.RequireEqual("the number of early requests", len(refereetest.ListSent[*message.EarlyDealRequest](c)), 0)
}
