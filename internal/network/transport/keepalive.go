package transport

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// maxSilentTicks is the number of consecutive keepalive intervals without input that close a
	// link. A live peer sends at least once in every two. Counting ticks instead of elapsed time
	// keeps a process that was itself paused from closing its links as idle.
	maxSilentTicks = 4
	// An idle link of an operator sends only in every second interval, because those links grow with the pool. One more
	// tick lets it survive as long a stall.
	maxOperatorSilentTicks = maxSilentTicks + 1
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
	hasOperator, maxTicks := l.peer.role == RoleOperator || l.endpoint.options.IsOperator, maxSilentTicks
	if hasOperator {
		maxTicks = maxOperatorSilentTicks
	}
	l.mutex.Lock()
	isIdle := !l.hasSent && l.queue == nil
	if isIdle {
		l.enqueueEmptyFrame()
	}
	l.hasSent = isIdle && hasOperator
	l.mutex.Unlock()

	// A reader that is throttled or inside the handler cannot tell whether the peer is silent.
	if l.hasReceived.Swap(false) || !l.socket.isReading.Load() {
		l.silentTicks = 0
		return
	}
	l.silentTicks++
	if l.silentTicks >= maxTicks {
		l.abortLink(fmt.Errorf("the peer sent nothing for %s", time.Duration(maxTicks)*l.endpoint.options.KeepaliveInterval))
	}
}
