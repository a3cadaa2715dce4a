package apiserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/node/host"
)

const (
	maxConnectionCount = host.MaxAPIConnectionCount
	// handshakeRate limits the TLS handshakes per second, and their burst, of one source address.
	handshakeRate     = 500
	maxHandshakeDelay = 4 * time.Second
)

// connectionTable bounds the open connections. It never refuses a new one: when full, it closes the least
// recently used connection of the owner that has the most. See journal/api-fairness.md.
type connectionTable struct {
	refusals          *refusalLog
	handshakeLimiters *lru.Cache[string, *rate.Limiter] // By source.
	getLimit          func() int
	// callers is nil if no caller has handshakes of its own.
	callers *callerHandshakes

	mutex   sync.Mutex
	entries map[net.Conn]*connectionEntry
	// entriesByOwner lists each owner's entries, the least recently used first.
	entriesByOwner map[string]*list.List
}

type connectionEntry struct {
	connection *tls.Conn
	// owner is the caller or, until a request has authenticated, the source or the caller that the handshake names.
	owner   string
	element *list.Element
	// authenticationTimer closes the connection of an unknown peer. TLS accepts any self-signed certificate.
	authenticationTimer *time.Timer
	isReservedSlotInUse atomic.Bool
	runningRefusalCount atomic.Int32
}

type connectionKey struct{}

func newConnectionTable(refusals *refusalLog) *connectionTable {
	limiters, _ := lru.New[string, *rate.Limiter](maxConnectionCount) // Fails only for a size below 1.
	return &connectionTable{refusals: refusals, handshakeLimiters: limiters,
		getLimit: func() int { return maxConnectionCount },
		entries:  make(map[net.Conn]*connectionEntry), entriesByOwner: make(map[string]*list.List)}
}

// getSource returns the peer's IPv4 address or its IPv6 /64 network.
func getSource(connection net.Conn) string {
	remote, _ := netip.ParseAddrPort(connection.RemoteAddr().String()) // Peers without an IP address are one source.
	address := remote.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().String()
	}
	return address.String()
}

// addConnection is an http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, connection net.Conn) context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for limit := t.getLimit(); len(t.entries) >= limit; {
		largest := list.New()
		for _, entries := range t.entriesByOwner {
			if entries.Len() > largest.Len() {
				largest = entries
			}
		}
		t.closeConnection(largest.Front().Value.(*connectionEntry), limitConnections)
	}
	entry := &connectionEntry{connection: connection.(*tls.Conn)}
	entry.authenticationTimer = time.AfterFunc(headerTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.closeConnection(entry, limitAuthentication)
	})
	t.entries[connection] = entry
	t.linkEntry(entry, getSource(connection))
	return context.WithValue(ctx, connectionKey{}, entry)
}

// handleStateChange is an http.Server.ConnState.
func (t *connectionTable) handleStateChange(connection net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[connection]; entry != nil {
		t.removeEntry(entry)
	}
}

// delayHandshake is a tls.Config.GetConfigForClient, which runs before any public-key operation.
func (t *connectionTable) delayHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if name, isAdmitted := t.callers.admitHandshake(hello.SupportedProtos); isAdmitted {
		t.moveEntry(hello.Context(), name) // A flood from its source must not displace it either.
		return nil, nil
	}
	return nil, t.waitForHandshakeToken(hello.Context(), hello.Conn)
}

func (t *connectionTable) waitForHandshakeToken(ctx context.Context, connection net.Conn) error {
	source, limiter := getSource(connection), rate.NewLimiter(handshakeRate, handshakeRate)
	if existing, found, _ := t.handshakeLimiters.PeekOrAdd(source, limiter); found {
		limiter = existing
	}
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeDelay)
	defer cancel()
	if limiter.Wait(ctx) != nil {
		t.refusals.recordRefusal(limitHandshakes, source)
		return fmt.Errorf("%s exceeds %d handshakes per second", source, handshakeRate)
	}
	return nil
}

// moveEntry changes the owner of a connection that has not authenticated.
func (t *connectionTable) moveEntry(ctx context.Context, owner string) {
	entry := ctx.Value(connectionKey{}).(*connectionEntry)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry.element != nil {
		t.unlinkEntry(entry)
		t.linkEntry(entry, owner)
	}
}

// recordUse charges the connection of an authenticated request to owner.
func (t *connectionTable) recordUse(ctx context.Context, owner string) {
	entry := ctx.Value(connectionKey{}).(*connectionEntry)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case entry.element == nil: // It has been closed.
	case entry.owner == owner:
		t.entriesByOwner[owner].MoveToBack(entry.element)
	default:
		entry.authenticationTimer.Stop()
		t.unlinkEntry(entry)
		t.linkEntry(entry, owner)
	}
}

// The remaining methods require t.mutex.

func (t *connectionTable) closeConnection(entry *connectionEntry, limit string) {
	if entry.element != nil {
		t.removeEntry(entry)
		t.refusals.recordRefusal(limit, entry.owner)
		_ = entry.connection.NetConn().Close() // Closing the TLS layer would wait for the peer to read an alert.
	}
}

func (t *connectionTable) removeEntry(entry *connectionEntry) {
	entry.authenticationTimer.Stop()
	t.unlinkEntry(entry)
	delete(t.entries, entry.connection)
}

func (t *connectionTable) linkEntry(entry *connectionEntry, owner string) {
	if t.entriesByOwner[owner] == nil {
		t.entriesByOwner[owner] = list.New()
	}
	entry.owner, entry.element = owner, t.entriesByOwner[owner].PushBack(entry)
}

func (t *connectionTable) unlinkEntry(entry *connectionEntry) {
	entries := t.entriesByOwner[entry.owner]
	entries.Remove(entry.element)
	entry.element = nil
	if entries.Len() == 0 {
		delete(t.entriesByOwner, entry.owner)
	}
}
