package transport

import (
	"fmt"
	"net"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// Links between replicas and coordinators carry a keepalive in every interval. The links of operators grow with the
// pool, so they are silent while idle, and are probed on demand. See journal/idle-pool.md.
const (
	// maxSilentTicks is the number of consecutive keepalive intervals without input that close a
	// link. A live peer sends at least once in every two. Counting ticks instead of elapsed time
	// keeps a process that was itself paused from closing its links as idle.
	maxSilentTicks = 4
	// On an operator's link, input gets a keepalive in reply if nothing was sent for replyTicks intervals. So an end that
	// sends after that long without input can expect a reply. It probes in each interval, and closes the link after
	// maxProbeCount probes.
	replyTicks    = 2
	maxProbeCount = 3
	// An end with nothing to send starts to probe after idleTicks. The accepting end waits replyTicks longer, so that it
	// usually only replies. This finds a paused peer, and a dead one behind a proxy.
	idleTicks = 20
	// The dialer's kernel sends a TCP keepalive after replyTicks, which wakes no process. It finds a restarted host at
	// once, and closes the link after maxKernelProbeCount probes without a reply.
	maxKernelProbeCount = 4
	// Each group of peers has its own offset in the keepalive interval, because other messages queue behind a burst of
	// thousands of keepalives. An operator's peers fit one group, so it has one timer wake-up per interval.
	keepaliveGroupCount   = 64
	minKeepaliveGroupSize = 24
)

// monitorLinks sends keepalives and closes silent links until the endpoint is closed.
func (e *Endpoint) monitorLinks() {
	ticker := time.NewTicker(e.options.KeepaliveInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-ticker.C:
		}
		startTime := time.Now()
		for group := range keepaliveGroupCount {
			links, hasPeers := e.listGroupLinks(group)
			offset := e.options.KeepaliveInterval * time.Duration(group) / keepaliveGroupCount
			if !hasPeers || group > 0 && !eventloop.SleepUnlessDone(e.ctx, offset-time.Since(startTime)) {
				break
			}
			for _, l := range links {
				l.checkLiveness()
			}
		}
	}
}

func (e *Endpoint) listGroupLinks(group int) (links []*link, hasPeers bool) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, peer := range e.keepaliveGroups[group] {
		links = append(links, peer.links...)
	}
	return links, len(e.keepaliveGroups[group]) > 0
}

// checkLiveness runs once per keepalive interval.
func (l *link) checkLiveness() {
	// A reader that is throttled or inside the handler cannot tell whether the peer is silent, and replies to no probe.
	isBlocked := !l.socket.isReading.Load()
	if l.silentTicks++; l.hasReceived.Swap(false) || isBlocked {
		l.silentTicks, l.probeCount = 0, 0
	}
	l.mutex.Lock()
	hasSent := l.hasSent
	isProbing := l.isProbedOnDemand && l.isProbeDue(hasSent)
	if (!l.isProbedOnDemand || isProbing || isBlocked) && !hasSent && l.queue == nil {
		l.enqueueEmptyFrame()
	}
	l.hasSent = false
	l.mutex.Unlock()

	if isProbing {
		l.probeCount++
	}
	if l.probeCount > maxProbeCount || !l.isProbedOnDemand && l.silentTicks >= maxSilentTicks {
		l.abortLink(fmt.Errorf("the peer sent nothing for %s",
			time.Duration(l.silentTicks)*l.endpoint.options.KeepaliveInterval))
	}
}

// isProbeDue reports whether the peer owes a reply. hasSent is set if a message was queued in the last interval.
func (l *link) isProbeDue(hasSent bool) bool {
	return l.probeCount > 0 || hasSent && l.silentTicks >= replyTicks || l.isDialed && l.silentTicks >= idleTicks ||
		l.silentTicks >= idleTicks+replyTicks
}

// replyToInput follows each read from the socket. A response of the handler usually shares the keepalive's write.
func (l *link) replyToInput() {
	if !l.isProbedOnDemand {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue == nil && time.Since(l.lastWriteTime) >= replyTicks*l.endpoint.options.KeepaliveInterval {
		l.enqueueEmptyFrame()
	}
}

// enableKernelKeepalives ignores a failure, after which the probes of idleTicks still close a dead link.
func (l *link) enableKernelKeepalives() {
	if conn, isTCP := l.socket.Conn.(*net.TCPConn); isTCP {
		interval := l.endpoint.options.KeepaliveInterval
		_ = conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: replyTicks * interval, Interval: interval,
			Count: maxKernelProbeCount})
	}
}
