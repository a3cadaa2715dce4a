package sessions_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// The leader requests load reports five times a second until 5 s after its last permit has ended, and then once.
func TestNoPermitOutlastsTheSessionsThatWaitedForAMember(t *testing.T) {
	for name, delays := range map[string]answerDelays{
		"late dealing":       {dealing: 400 * time.Millisecond},
		"no acknowledgement": {headers: never, acknowledgement: never},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.SaturateProcessors()
			c.Intercept = delayAnswers(c, delays)
			offerLoad(c, 30, 0)
			c.Loop.Advance(5500 * time.Millisecond)
			c.Sent = nil
			c.Loop.Advance(2 * time.Second)
			sendTimes := make(map[uint64]bool)
			for _, request := range refereetest.ListSent[*message.LoadRequest](c) {
				sendTimes[request.SendTime] = true
			}
			c.RequireEqual("the number of rounds of load requests in 2 s", len(sendTimes), 2)
		})
	}
}
