package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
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

func TestPermitsLastUntilTheKeysAreCertified(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.CheckpointSignature](m) }
	for index := range scheduler.InitialLimit + 8 {
		c.StartCreate(c.Leader, fmt.Sprint(index))
	}
	c.Loop.Advance(300 * time.Millisecond)
	c.RequireEqual("the number of queued requests", c.Leader.GetStatus().QueuedRequestCount, 8)
	c.Intercept = nil
	c.WaitUntil("no request is queued", 2*time.Second, func() bool { return c.Leader.GetStatus().QueuedRequestCount == 0 })
}
