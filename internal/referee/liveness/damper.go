package liveness

import "time"

const (
	minReturnDelay = 250 * time.Millisecond
	// MaxReturnDelay limits a flapping operator to 5,760 records a day.
	MaxReturnDelay = 30 * time.Second
	// stablePeriod is how long an operator must stay online for its delay to be reset.
	stablePeriod = 30 * time.Second
)

// Damper delays the return of an operator that goes offline repeatedly, because each transition is a
// permanent ledger record. The first return has no delay, and the delay doubles with each later one.
type Damper struct {
	nextDelay, returnTime time.Duration
}

// RecordOffline records a transition from online.
func (d *Damper) RecordOffline(now time.Duration) {
	if now-d.returnTime > stablePeriod {
		d.nextDelay = 0
	}
	d.returnTime, d.nextDelay = now+d.nextDelay, min(max(2*d.nextDelay, minReturnDelay), MaxReturnDelay)
}

// IsReturnAllowed reports whether the operator may be marked online.
func (d *Damper) IsReturnAllowed(now time.Duration) bool { return now >= d.returnTime }
