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
	isLossy := false
	c.Intercept = func(m *refereetest.Message) {
		m.Delay = oneWayDelay
		if isLossy && m.From == c.Genesis.Operators[0].SigningKey && refereetest.HasType[*message.Endorsement](m) {
			m.Delay += retransmissionDelay
		}
	}
	offerLoad(c, 20, time.Second)
	isLossy = true
	_, disputedCount := offerLoad(c, 1, time.Second)
	c.RequireEqual("the number of disputed keys", disputedCount, 0)
}
