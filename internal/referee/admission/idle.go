package admission

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
)

const (
	// Every session of an idle cluster may become a dispute, so their number and their rate per second are limited.
	maxIdleRequestCount = 40
	maxIdleRate         = 40
	// Work that takes longer than maxIdleWorkTime and idleCommitCount commits has waited for a processor.
	maxIdleWorkTime = 250 * time.Millisecond
	idleCommitCount = 12
	// idleDelay is how long the cluster counts as busy after it has exceeded a limit.
	idleDelay = 250 * time.Millisecond
)

// IdleDetector infers whether the cluster has idle cores. See journal/admission.md.
type IdleDetector struct {
	openings *rate.Limiter
	workTime dkg.DelayEstimator
	// minCommitDelay stands for the network's round trip.
	minCommitDelay time.Duration
	busyDeadline   time.Duration
}

// NewIdleDetector returns a detector for an idle cluster.
func NewIdleDetector() *IdleDetector {
	return &IdleDetector{openings: rate.NewLimiter(maxIdleRate, maxIdleRequestCount)}
}

// RecordOpening takes a new session, and the time that its record took to commit.
func (d *IdleDetector) RecordOpening(commitDelay, now time.Duration) {
	d.minCommitDelay = min(commitDelay, cmp.Or(d.minCommitDelay, commitDelay))
	if !d.openings.AllowN(dkg.ConvertLoopTime(now), 1) {
		d.busyDeadline = now + idleDelay
	}
}

// RecordWork takes a session's permit when it is released.
func (d *IdleDetector) RecordWork(permit *Permit, now time.Duration) {
	d.workTime.AddSample(now - permit.start)
}

// IsIdle takes the number of requests that are queued or working, without those that wait for a member.
func (d *IdleDetector) IsIdle(requestCount int, now time.Duration) bool {
	isQueueing := d.workTime.GetUpperBound() > maxIdleWorkTime+idleCommitCount*d.minCommitDelay
	if requestCount > maxIdleRequestCount || requestCount > MinLimit && isQueueing {
		d.busyDeadline = now + idleDelay
	}
	return now >= d.busyDeadline
}
