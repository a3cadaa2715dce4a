package timeline

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
)

// Timeline is the analysis of one run.
type Timeline struct {
	cluster *cluster
	// requests are in ascending order of latency.
	requests []*request
	// startTime and endTime are those of the first and the last request.
	startTime, endTime time.Duration
}

// Analyze follows each create that starts at least warmup after the first one. It modifies traces.
func Analyze(traces []*tracing.Trace, warmup time.Duration) (*Timeline, error) {
	t := &Timeline{cluster: newCluster(traces)}
	for _, events := range t.cluster.eventsBySession {
		findEvent := func(kind tracing.EventKind) int {
			return slices.IndexFunc(events, func(e event) bool { return e.Kind == kind })
		}
		startIndex, endIndex := findEvent(tracing.EventRequested), findEvent(tracing.EventCertified)
		if startIndex >= 0 && endIndex > startIndex {
			t.requests = append(t.requests, &request{start: events[startIndex], end: events[endIndex], events: events})
		}
	}
	if len(t.requests) > 0 {
		compareStarts := func(a, b *request) int { return cmp.Compare(a.start.Time, b.start.Time) }
		t.startTime = slices.MinFunc(t.requests, compareStarts).start.Time + warmup
		t.endTime = slices.MaxFunc(t.requests, compareStarts).start.Time
	}
	t.requests = slices.DeleteFunc(t.requests, func(r *request) bool { return r.start.Time < t.startTime })
	if len(t.requests) < 2 {
		return nil, errors.New("the traces have fewer than two complete creates after the warm-up")
	}
	slices.SortFunc(t.requests, func(a, b *request) int { return cmp.Compare(a.getLatency(), b.getLatency()) })
	for _, r := range t.requests {
		t.cluster.findCriticalPath(r)
	}
	return t, nil
}

// listFastRequests returns the fastest 90%.
func (t *Timeline) listFastRequests() []*request { return t.requests[:(len(t.requests)*9+9)/10] }

// listSlowRequests returns the slowest 1%.
func (t *Timeline) listSlowRequests() []*request { return t.requests[len(t.requests)*99/100:] }

// sumPaths returns the mean time per request of each group of segments.
func sumPaths[Key comparable](requests []*request, getKey func(segment) Key) map[Key]time.Duration {
	sums := make(map[Key]time.Duration)
	for _, r := range requests {
		for _, s := range r.path {
			sums[getKey(s)] += s.duration
		}
	}
	for key := range sums {
		sums[key] /= time.Duration(len(requests))
	}
	return sums
}

// getPercentile returns the nearest-rank percentile of durations, which it sorts.
func getPercentile(durations []time.Duration, percent int) time.Duration {
	slices.Sort(durations)
	return durations[(len(durations)*percent+99)/100-1]
}
