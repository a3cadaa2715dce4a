package sessions_test

import (
	"testing"
	"time"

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
