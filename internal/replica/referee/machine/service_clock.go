package machine

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	serviceProbeInterval = time.Second
	// serviceProbeLifetime is how long a ServiceClock runs after a successful probe.
	serviceProbeLifetime = 3 * time.Second
	// objectionGracePeriod lets a command that has waited through an outage read the state and send its request.
	objectionGracePeriod = 5 * time.Second
)

// ServiceClock measures the monotonic time in which the replica can serve a tenant's reads, which precede each
// objection to a delay. See journal/delays-and-outages.md.
type ServiceClock struct {
	scope *Scope
	// isNeeded reports whether a delay is pending. The clock probes only then.
	isNeeded func() bool
	timer    eventloop.Timer
	// serviceTime is the reading at probeTime, which is the time of the last successful probe.
	serviceTime, probeTime time.Duration
	// hasProbe is set from the first successful probe until the clock is no longer needed.
	hasProbe bool
	graceEnd time.Duration
}

// NewServiceClock returns a stopped clock.
func NewServiceClock(scope *Scope, isNeeded func() bool) *ServiceClock {
	return &ServiceClock{scope: scope, isNeeded: isNeeded}
}

// StartProbes must follow each change that makes isNeeded true.
func (c *ServiceClock) StartProbes() {
	if c.timer == nil {
		c.runProbe()
	}
}

// runProbe takes the steps of an API call that reads the whole ledger.
func (c *ServiceClock) runProbe() {
	if c.timer = nil; !c.isNeeded() {
		c.serviceTime, c.hasProbe = c.GetServiceTime(), false
		return
	}
	c.timer = c.scope.Schedule(serviceProbeInterval, c.runProbe)
	c.scope.RequestReadBarrier(func(err error) {
		if err == nil {
			c.scope.RequestCertification(c.scope.router.getView().Size, record.CertificationQuorum, c.finishProbe)
		}
	})
}

func (c *ServiceClock) finishProbe(_ *ledger.CertifiedLog, err error) {
	if err != nil || !c.scope.HasReadLease() || c.timer == nil {
		return
	}
	now := c.scope.Now()
	if c.hasProbe && now > c.probeTime+serviceProbeLifetime {
		c.graceEnd = now + objectionGracePeriod
	}
	c.serviceTime, c.probeTime, c.hasProbe = c.GetServiceTime(), now, true
}

// GetServiceTime returns the clock's reading, which never decreases.
func (c *ServiceClock) GetServiceTime() time.Duration {
	if !c.hasProbe {
		return c.serviceTime
	}
	return c.serviceTime + min(c.scope.Now()-c.probeTime, serviceProbeLifetime)
}

// AllowsExpiry reports whether a delay may end now. None does during an outage, or just after one.
func (c *ServiceClock) AllowsExpiry() bool {
	now := c.scope.Now()
	return c.hasProbe && now <= c.probeTime+serviceProbeLifetime && now >= c.graceEnd
}
