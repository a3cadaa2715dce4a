package transport

import (
	"context"
	"net"
	"testing"
	"time"
)

// newUnservedLink returns a link without a reader or a writer, whose ticks the test makes.
func newUnservedLink(t *testing.T, role Role, isDialed bool) *link {
	conn, _ := net.Pipe()
	l := &link{endpoint: &Endpoint{options: Options{KeepaliveInterval: time.Hour}}, peer: &peerState{role: role},
		socket: &socket{Conn: conn}, isDialed: isDialed, isProbedOnDemand: role == RoleOperator}
	l.ctx, l.cancel = context.WithCancelCause(t.Context())
	l.socket.isReading.Store(true)
	return l
}

func (l *link) takeKeepalive() (wasQueued bool) {
	wasQueued, l.queue = l.queue != nil, nil
	return wasQueued
}

func TestSilentLinkClosesAfterItsIntervalCount(t *testing.T) {
	const never = 1000
	for name, test := range map[string]struct {
		role     Role
		isDialed bool
		// A message is sent in each interval from firstSend to lastSend.
		firstSend, lastSend, expectedCount int
	}{
		"idle replica":          {RoleReferee, false, never, never, 4},
		"busy operator":         {RoleOperator, false, 1, never, 5},
		"one request":           {RoleOperator, false, 10, 10, 13},
		"response, then idle":   {RoleOperator, true, 1, 1, 23},
		"idle at accepting end": {RoleOperator, false, never, never, 25},
	} {
		l, intervalCount := newUnservedLink(t, test.role, test.isDialed), 0
		for l.ctx.Err() == nil && intervalCount <= test.expectedCount {
			intervalCount++
			l.hasSent = intervalCount >= test.firstSend && intervalCount <= test.lastSend
			l.checkLiveness()
		}
		if intervalCount != test.expectedCount {
			t.Errorf("%s: the link lasted %d intervals, expected %d", name, intervalCount, test.expectedCount)
		}
	}
}

func TestKeepaliveCountOfAnIdleLink(t *testing.T) {
	const intervalCount = 3 * (idleTicks + 1)
	for role, expectedCount := range map[Role]int{RoleOperator: 3, RoleReferee: intervalCount} {
		l, keepaliveCount := newUnservedLink(t, role, true), 0
		for range intervalCount {
			if l.checkLiveness(); l.takeKeepalive() {
				keepaliveCount++
				l.hasReceived.Store(true)
			}
		}
		if keepaliveCount != expectedCount || l.ctx.Err() != nil {
			t.Errorf("a link to a peer with role %s sent %d keepalives, expected %d; its error is %v", role,
				keepaliveCount, expectedCount, l.ctx.Err())
		}
	}
}

func TestInputGetsAReplyOnlyAfterIntervalsWithoutAWrite(t *testing.T) {
	for age, isExpected := range map[time.Duration]bool{time.Hour: false, replyTicks * time.Hour: true} {
		l := newUnservedLink(t, RoleOperator, false)
		l.lastWriteTime = time.Now().Add(-age)
		if l.replyToInput(); l.takeKeepalive() != isExpected {
			t.Errorf("%v after the last write, the presence of a reply is not %t", age, isExpected)
		}
	}
}

// The links that close measure the time for which the other one stays: blocked, with input in one direction, and idle.
func TestSilentLinkClosesAndIdleOrBlockedLinkStays(t *testing.T) {
	t.Parallel()
	const interval = 250 * time.Millisecond
	setInterval := func(o *Options) { o.KeepaliveInterval = interval }
	server, client := startNode(t, 1, setInterval), startNode(t, 2, setInterval, func(o *Options) { o.IsOperator = true })
	client.dialNode(server)
	client.waitForEvents(t, 1, 0)
	closedCount, sentCount, receivedCount := 0, uint64(0), uint64(0)
	waitForSilentLink := func(step func()) {
		_, key := dialRaw(t, server, 3)
		closedCount++
		server.waitForEvents(t, 1+closedCount, closedCount-1)
		for ; server.CheckLink(key) == nil; time.Sleep(interval / 5) {
			server.Send(key, newTestMessage(0, 0))
			step()
		}
		server.waitForEvents(t, 1+closedCount, closedCount)
	}
	sendMessage := func() {
		client.Send(server.key, newTestMessage(sentCount, 0))
		sentCount++
	}
	for range cap(server.messages) + 1 { // One more message than the handler can buffer blocks its reader.
		sendMessage()
	}
	for range 2 {
		waitForSilentLink(sendMessage)
	}
	for range 2 {
		waitForSilentLink(func() {
			for sendMessage(); receivedCount < sentCount; receivedCount++ {
				server.expectMessage(t, receivedCount)
			}
		})
	}
	server.waitForLog(t, "the peer sent nothing for 1.25s")
	dialRaw(t, server, 3)
	server.waitForEvents(t, 2+closedCount, 1+closedCount)
	server.waitForLog(t, "the peer sent nothing for 6.25s")
	client.waitForEvents(t, 1, 0)
}
