package referee_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func TestLeaderThatThePoolReachesSlowlyHandsOver(t *testing.T) {
	c := refereetest.StartCluster(t, refereetest.Options{})
	leader := c.Leader.GetIdentityKey()
	measureCreate := func(vaultID string) time.Duration {
		c.WaitForLeader()
		start := c.Loop.Now()
		c.RequireSuccess(c.WaitForCall(c.StartCreate(c.Leader, vaultID), time.Minute))
		return c.Loop.Now() - start
	}
	usualLatency := measureCreate("usual")
	c.Intercept = func(m *refereetest.Message) {
		if m.From == leader && !protocol.ContainsParty(c.Genesis.Referees, m.To) ||
			m.To == leader && !protocol.ContainsParty(c.Genesis.Referees, m.From) {
			m.Delay = 300 * time.Millisecond
		}
	}
	c.Loop.Advance(time.Minute)
	knownissue.Bug{Name: "slowly-reached-leader-keeps-leading"}.ExpectFailure(t, func() error {
		latency := measureCreate("later")
		if c.Leader.GetIdentityKey() == leader && latency > usualLatency+500*time.Millisecond {
			return fmt.Errorf("the leader is unchanged, and a create takes %v instead of %v", latency, usualLatency)
		}
		return nil
	})
}
