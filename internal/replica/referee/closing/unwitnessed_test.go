package closing_test

import (
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func TestDelayDoesNotAdvanceBeyondAnUncertifiedStep(t *testing.T) {
	c := startClosing(t, time.Minute)
	c.WaitUntil("the delay runs", time.Second, func() bool { return c.getClosing().NextStep == 1 })
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = refereetest.HasType[*message.SegmentPiece](m) }
	c.Loop.Advance(2 * closingDelay)
	c.RequireEqual("the next step", int(c.getClosing().NextStep), 1)
	c.Intercept = nil
	c.waitForState(state.VaultClosed, 2*closingDelay)
}

// stopWitnesses cuts the replicas off from all operators.
func (c cluster) stopWitnesses() {
	c.Intercept = func(m *refereetest.Message) {
		m.IsDropped = protocol.FindParty(c.Genesis.Referees, m.From) < 0 || protocol.FindParty(c.Genesis.Referees, m.To) < 0
	}
}

func TestOutageDoesNotCountTowardTheLastStep(t *testing.T) {
	const stepDuration = 25 * time.Second
	// The last probe counts for 3 s of the outage. After the first outage, only the grace period remains.
	for remainingTime, minTime := range map[time.Duration]time.Duration{
		time.Second: 4 * time.Second, 15 * time.Second: 11 * time.Second,
	} {
		t.Run(remainingTime.String(), func(t *testing.T) {
			c := startClosingWithDelay(t, time.Minute, record.LastClosingStep*stepDuration)
			c.WaitUntil("one step remains", 7*stepDuration, func() bool { return c.getClosing().NextStep == 7 })
			c.Loop.Advance(stepDuration - remainingTime)
			c.stopWitnesses()
			c.StartCreate(c.Leader, "other") // Reads fail at once while an entry is uncertified.
			if c.Loop.Advance(stepDuration); c.Leader.CheckReadLease() == nil {
				t.Fatal("the leader still serves reads")
			}
			c.Intercept = nil
			c.WaitUntil("the leader serves reads", 10*time.Second, func() bool { return c.Leader.CheckReadLease() == nil })
			c.Loop.Advance(minTime)
			c.waitForState(state.VaultClosing, 0)
			c.waitForState(state.VaultClosed, 15*time.Second)
		})
	}
}

func TestOneIsolatedReplicaDoesNotProlongTheDelay(t *testing.T) {
	c := startClosing(t, time.Minute)
	isolated := c.Followers[0].GetIdentityKey()
	c.Intercept = func(m *refereetest.Message) { m.IsDropped = m.From == isolated || m.To == isolated }
	c.waitForState(state.VaultClosed, closingDelay+5*time.Second)
}
