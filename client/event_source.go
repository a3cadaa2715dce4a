package client

import (
	"context"
	"errors"
	"time"
)

// The replica that supplies the records of events must not delay them. See journal/two-replica-reads.md.
const (
	// slowPageDuration is the time for a page above which the next one may come from a faster replica.
	slowPageDuration = 500 * time.Millisecond
	// slowPageLifetime is how long the client remembers a slow page.
	slowPageLifetime = time.Minute
	// minEventSourceTimeout is the least time after which a page is requested from another replica.
	minEventSourceTimeout = 2 * targetPageDuration
)

// getDurationPerEvent returns that of the link's last page of events, or 0 unless that was recent and slow.
func (l *replicaLink) getDurationPerEvent() time.Duration {
	if health := l.getHealth(); time.Since(health.eventPageTime) < slowPageLifetime {
		return health.durationPerEvent
	}
	return 0
}

func (l *replicaLink) recordEventPage(duration time.Duration, eventCount int) {
	if duration < slowPageDuration {
		duration = 0
	}
	l.updateHealth(func(h *linkHealth) {
		h.eventPageTime, h.durationPerEvent = time.Now(), duration/time.Duration(eventCount)
	})
}

// chooseEventSource returns the preferred replica, unless one without a penalty may be faster.
func chooseEventSource(s *replicaSet) int32 {
	chosen := s.links[s.preferred.Load()]
	for _, link := range s.links {
		if link.getDurationPerEvent() < chosen.getDurationPerEvent() && !link.isDistrusted() &&
			time.Now().After(link.getHealth().penaltyEnd) {
			chosen = link
		}
	}
	return chosen.index
}

// readFromFastSource calls read for a page of eventCount events. If that takes far longer than the previous page, it
// calls read once more, for another replica and without a timeout, because the client's own link may be the slow one.
func (r *eventReader) readFromFastSource(
	ctx context.Context, eventCount int, read func(context.Context, replicaChooser) error,
) error {
	readPage := func(ctx context.Context, choose replicaChooser) (source int32, err error) {
		startTime := time.Now()
		source = choose(r.client.replicas)
		err = read(ctx, func(s *replicaSet) int32 { source = choose(s); return source })
		r.lastPageDuration = time.Since(startTime)
		r.client.replicas.links[source].recordEventPage(r.lastPageDuration, eventCount)
		return source, err
	}
	if r.client.GetEndpointCount() == 1 {
		_, err := readPage(ctx, choosePreferred)
		return err
	}
	limited, cancel := context.WithTimeout(ctx, max(minEventSourceTimeout, 2*r.lastPageDuration))
	defer cancel()
	slowSource, err := readPage(limited, chooseEventSource)
	if errors.Is(err, context.DeadlineExceeded) && getContextError(ctx) == nil {
		r.client.replicas.failOver(slowSource)
		_, err = readPage(ctx, chooseEventSource)
	}
	return err
}
