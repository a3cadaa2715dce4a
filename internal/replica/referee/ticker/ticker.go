// Package ticker publishes the leader's periodic events.
package ticker

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/liveness"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// maintenanceInterval separates the steps of the background work.
const maintenanceInterval = 250 * time.Millisecond

type ticker struct {
	*machine.Scope
	pool                                      *machine.PoolCondition
	nextAnnouncementTime, nextMaintenanceTime time.Duration
}

// Start starts the leader's machine.
func Start(c *machine.Scope) {
	t := &ticker{Scope: c, pool: machine.TrackPoolCondition(c), nextAnnouncementTime: c.Now() +
		message.AnnouncementInterval}
	machine.HandleEvent(c, func(machine.TermStarted) { t.scheduleTick() })
	machine.HandleEvent(c, t.handleTick)
}

func (t *ticker) scheduleTick() {
	t.Schedule(liveness.TickInterval, func() {
		t.scheduleTick()
		t.Publish(machine.Tick{})
	})
}

func (t *ticker) handleTick(machine.Tick) {
	now := t.Now()
	if now >= t.nextAnnouncementTime {
		t.nextAnnouncementTime = now + message.AnnouncementInterval
		t.Publish(machine.AnnouncementDue{})
	}
	if now >= t.nextMaintenanceTime && !t.pool.IsInGrace {
		t.nextMaintenanceTime = now + maintenanceInterval
		t.Publish(machine.MaintenanceDue{})
	}
}
