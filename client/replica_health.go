package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

const (
	probeTimeout = 5 * time.Second
	// minRemoteRoundTrip separates replicas at other sites from those at the client's.
	minRemoteRoundTrip = 30 * time.Millisecond
	// minProbeInterval separates the end of a link's probe from the start of its next one.
	minProbeInterval = 25 * time.Millisecond
	// A link has stalled if its probe is overtaken by one that started stallMargin and its usual latency later.
	stallMargin     = 150 * time.Millisecond
	maxUsualLatency = 500 * time.Millisecond
	// stallPollInterval and stallCheckTimeout apply to the one check that a link's waiting requests share.
	stallPollInterval = 5 * time.Millisecond
	stallCheckTimeout = 5 * time.Second
)

// replicaLink is a link with what the client has observed of its replica.
type replicaLink struct {
	*apilink.Link
	set   *replicaSet
	index int32
	// hedgedService may be answered by another replica, unlike Link.Service.
	hedgedService serviceClient
	inFlightCount atomic.Int32
	isProbing     atomic.Bool
	stallCheck    singleflight.Group

	mutex  sync.Mutex
	health linkHealth
}

type linkHealth struct {
	// progressTime is when the link last received a part of a healthy response.
	progressTime time.Time
	// probeTime is when the last successful probe started.
	probeTime time.Time
	// minLatency is a network round trip if hasRoundTrip is set. Otherwise it may include the wait for a session.
	minLatency   time.Duration
	hasRoundTrip bool
	// penaltyEnd is the time until which requests prefer other links, and distrustEnd that until which hedges do.
	penaltyEnd, distrustEnd time.Time
	// durationPerEvent is that of the page of events that ended at eventPageTime, or 0 if that page was not slow.
	eventPageTime    time.Time
	durationPerEvent time.Duration
}

func (l *replicaLink) getHealth() linkHealth {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.health
}

func (l *replicaLink) updateHealth(update func(*linkHealth)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.health)
}

func (l *replicaLink) recordProgress() {
	l.updateHealth(func(h *linkHealth) { h.progressTime = time.Now() })
}

func (l *replicaLink) recordLatency(latency time.Duration) {
	l.updateHealth(func(h *linkHealth) {
		if h.minLatency == 0 || latency < h.minLatency {
			h.minLatency = latency
		}
	})
}

// isMuchNearer reports whether the link's replica is at the client's site, and the other's is not. It starts the probes
// that it lacks to tell.
func (l *replicaLink) isMuchNearer(other *replicaLink) bool {
	near, far := l.getHealth(), other.getHealth()
	switch {
	case far.minLatency < minRemoteRoundTrip:
	case !far.hasRoundTrip:
		other.startProbe()
	case !l.isUsable():
	case !near.hasRoundTrip:
		l.startProbe()
	default:
		return 2*near.minLatency+minRemoteRoundTrip < far.minLatency
	}
	return false
}

// distrustFor excludes a replica whose probes succeed although its responses are unusable.
func (l *replicaLink) distrustFor(duration time.Duration) {
	l.updateHealth(func(h *linkHealth) { h.distrustEnd = time.Now().Add(max(duration, time.Until(h.distrustEnd))) })
}

func (l *replicaLink) isDistrusted() bool { return time.Now().Before(l.getHealth().distrustEnd) }

// isMajorityDistrusted indicates a cause that the replicas share, such as a pin that their ledger has lost.
func (s *replicaSet) isMajorityDistrusted() bool {
	distrustedCount := 0
	for _, link := range s.links {
		if time.Until(link.getHealth().distrustEnd) > maxProbeDelay { // A refused hedge does not count.
			distrustedCount++
		}
	}
	return distrustedCount > len(s.links)/2
}

// isUsable reports whether the replica has responded well since its last penalty ended. If that is unknown,
// it starts a probe, so that no request has to find out.
func (l *replicaLink) isUsable() bool {
	health := l.getHealth()
	if now := time.Now(); now.Before(health.penaltyEnd) || now.Before(health.distrustEnd) {
		return false
	}
	if health.progressTime.After(health.penaltyEnd) && l.IsConnected() {
		return true
	}
	l.startProbe()
	return false
}

func isHealthyResponse(response *http.Response) bool {
	return response.StatusCode < http.StatusInternalServerError && response.Header.Get(apilink.ImpairedHeader) == ""
}

// observeResponse updates the routing, and reports whether the response counts as progress.
func (l *replicaLink) observeResponse(path string, response *http.Response) bool {
	// A replica without a quorum still answers GetStatus.
	isProgress := isHealthyResponse(response) && path != keyforgev1.KeyforgeServiceGetStatusProcedure
	if isProgress {
		l.recordProgress()
	}
	if response.Header.Get(apilink.ImpairedHeader) != "" {
		l.applyPenalty()
		if next := l.set.findNextLink(l.index, (*replicaLink).isUsable); next != nil {
			l.set.preferred.CompareAndSwap(l.index, next.index)
		}
	}
	return isProgress
}

// applyPenalty makes requests prefer other links. Behind a load balancer, it also asks for another replica.
func (l *replicaLink) applyPenalty() {
	l.updateHealth(func(h *linkHealth) { h.penaltyEnd = time.Now().Add(failurePenalty) })
	if l.set.hasSharedAddresses() {
		l.RetireConnections()
	}
}

// startProbe asks whether the replica can serve, unless a probe is running.
func (l *replicaLink) startProbe() {
	if !l.isProbing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		if startTime, wasConnected := time.Now(), l.IsConnected(); l.sendProbe() {
			l.updateHealth(func(h *linkHealth) { h.probeTime, h.hasRoundTrip = startTime, h.hasRoundTrip || wasConnected })
		} else {
			l.applyPenalty()
		}
		time.AfterFunc(minProbeInterval, func() { l.isProbing.Store(false) })
	}()
}

func (l *replicaLink) newProbeRequest(ctx context.Context) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodGet, "https://"+l.GetAddress()+apilink.ProbePath, nil)
}

func (l *replicaLink) sendProbe() (isHealthy bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := l.newProbeRequest(ctx)
	if err != nil {
		return false
	}
	response, err := l.sendRequest(ctx, replayableRequest{Request: request})
	return err == nil && isHealthyResponse(response.Response)
}

// waitForAlternative returns a link that works while this one has stalled, or nil.
func (l *replicaLink) waitForAlternative(ctx context.Context) *replicaLink {
	select {
	case result := <-l.stallCheck.DoChan("", func() (any, error) { return l.findAlternative(), nil }):
		return result.Val.(*replicaLink)
	case <-ctx.Done():
		return nil
	}
}

// findAlternative races a probe of this link against later probes of the others. A delay that
// all replicas share, such as saturation, an election or the client's own network, selects none.
func (l *replicaLink) findAlternative() *replicaLink {
	startTime := time.Now()
	// The margin is counted in polls, so a pause of the client's own process does not use it up.
	marginPolls := int((stallMargin + min(l.getHealth().minLatency, maxUsualLatency)) / stallPollInterval)
	var raceTime time.Time
	for pollCount := 1; time.Since(startTime) < stallCheckTimeout; pollCount++ {
		l.startProbe()
		time.Sleep(stallPollInterval)
		if l.set.closed.Load() || !l.getHealth().progressTime.Before(startTime) {
			break
		}
		if pollCount < marginPolls {
			raceTime = time.Now()
			continue
		}
		if alternative := l.set.findNextLink(l.index, func(other *replicaLink) bool {
			other.startProbe()
			return !other.getHealth().probeTime.Before(raceTime) && (!other.isDistrusted() || l.set.isMajorityDistrusted())
		}); alternative != nil {
			l.applyPenalty()
			l.set.preferred.CompareAndSwap(l.index, alternative.index)
			return alternative
		}
	}
	return nil
}
