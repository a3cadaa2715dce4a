package sessions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/referee/refereetest"
)

func TestColdStartWithLongRoundTripSustainsTheRate(t *testing.T) {
	for name, test := range map[string]struct {
		delays     answerDelays
		maxLatency time.Duration
	}{
		"no fault":      {answerDelays{}, 2 * time.Second},
		"slow member":   {newUniformDelays(700 * time.Millisecond), 4 * time.Second},
		"silent member": {silent, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := refereetest.StartCluster(t, refereetest.Options{})
			delayMember := delayAnswers(c, test.delays)
			c.Intercept = func(m *refereetest.Message) {
				m.Delay = 100 * time.Millisecond
				delayMember(m)
			}
			requireLatency(c, 600, time.Second/150, test.maxLatency)
		})
	}
}

func TestLatencyRecoversAfterABurstWithASlowMember(t *testing.T) {
	const interval = time.Second / 20
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = delayAnswers(c, newUniformDelays(1400*time.Millisecond))
	for index := range 200 {
		c.Loop.Schedule(time.Duration(index)*interval, func() { c.StartCreate(c.Leader, fmt.Sprint("steady-", index)) })
	}
	for index := range 60 {
		c.Loop.Schedule(5*time.Second, func() { c.StartCreate(c.Leader, fmt.Sprint("burst-", index)) })
	}
	endTime := c.Loop.Now() + 200*interval
	c.WaitUntil("5 s have passed since the burst", time.Minute, func() bool { return c.Loop.Now() >= endTime })
	requireLatency(c, 40, interval, oneDeadline)
}

func TestRateRecoversAfterTheRoundTripGrows(t *testing.T) {
	const interval = time.Second / 30
	c := refereetest.StartCluster(t, refereetest.Options{})
	offerLoad(c, 30, interval)
	c.Intercept = func(m *refereetest.Message) { m.Delay = 100 * time.Millisecond }
	requireLatency(c, 450, interval, 6*time.Second)
	requireLatency(c, 60, interval, 1300*time.Millisecond)
}

func TestConcurrentDisputesWithUnresponsiveOperatorsCostNoTimer(t *testing.T) {
	c := startCluster(t)
	c.Intercept = delayAnswers(c, silent, silent)
	requireLatency(c, 10, time.Second, oneDeadline)
	requireLatency(c, 3, 0, 25*refereetest.NetworkDelay)
}
