package sessions_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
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
	disconnectOperators(c, 2)
	requireLatency(c, 10, time.Second, oneDeadline)
	requireLatency(c, 3, 0, 25*refereetest.NetworkDelay)
}

func TestSmallTenantPassesTheDisputesOfALargeOne(t *testing.T) {
	c := startCluster(t)
	c.SaturateProcessors()
	c.Intercept = delayAnswers(c, answerDelays{headers: never, acknowledgement: never})
	for index := range 120 {
		c.StartCreate(c.Leader, fmt.Sprint(index))
	}
	small := c.Genesis.Tenants[1]
	for index := range 4 {
		c.Loop.Advance(500 * time.Millisecond)
		isIssued := false
		c.Leader.CreateKey(small.Key, log.Owner{Tenant: small.Name, VaultID: fmt.Sprint(index)},
			protocol.KeyType{Curve: group.Ed25519},
			scheduler.PriorityLive, func(err error) { isIssued = err == nil })
		c.WaitUntil("the small tenant has its key", oneDeadline+50*time.Millisecond, func() bool { return isIssued })
	}
}

func TestSessionsNeedNoCoordinator(t *testing.T) {
	c := startCluster(t)
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = protocol.ContainsParty(c.Genesis.Coordinators, m.From) }
	c.RequireEqual("the number of disputed keys", requireLatency(c, 20, time.Second/20, 25*refereetest.NetworkDelay), 0)
}

func TestIdleClusterHasNoLatencyStepAtAnyRate(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.Intercept = delayAnswers(c, newUniformDelays(1400*time.Millisecond))
	for _, keysPerSecond := range []int{20, 40, 80} {
		requireLatency(c, 2*keysPerSecond, time.Second/time.Duration(keysPerSecond), 2*oneDeadline)
	}
}

func TestShortPeakOfTheLoadDoesNotCostTheWholeWait(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	c.SaturateProcessors()
	c.Intercept, c.UtilizationPercent = delayAnswers(c, newUniformDelays(1400*time.Millisecond)), 0
	requireLatency(c, 8, 0, time.Second)
}

func TestFirstRequestAfterABurstIsServedAsOnAnIdleCluster(t *testing.T) {
	c := startCluster(t)
	c.SaturateProcessors()
	c.Intercept = delayAnswers(c, slices.Repeat([]answerDelays{newUniformDelays(400 * time.Millisecond)}, 7)...)
	offerLoad(c, 100, 0)
	c.Intercept, c.UtilizationPercent = delayAnswers(c, silent, silent), 0
	c.WaitUntil("the cluster is idle", time.Second, func() bool { return !c.Followers[0].IsBusy() })
	requireLatency(c, 1, 0, oneDeadline)
}
