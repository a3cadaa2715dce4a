// Package proxy delays and partitions TCP connections between local processes, without privileges.
//
// A proxy listens on a node's advertised address and forwards to the address that the node really
// binds. Each node dials from its own loopback address, which tells the proxy both ends of a link.
package proxy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Network is a set of proxies with shared link conditions. It is safe for concurrent use.
type Network struct {
	oneWayDelay time.Duration
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	mutex sync.RWMutex
	hosts map[netip.Addr]conditions
	// healed is closed and replaced whenever a partition ends.
	healed chan struct{}
}

type conditions struct {
	partitionCount int
	sendDelay      time.Duration
	lossFraction   float64
	// timePerMegabit is zero without a bandwidth limit.
	timePerMegabit    time.Duration
	lastDepartureTime time.Time
}

// NewNetwork returns a network that adds roundTrip to every link.
func NewNetwork(roundTrip time.Duration) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{oneWayDelay: roundTrip / 2, ctx: ctx, cancel: cancel,
		hosts: make(map[netip.Addr]conditions), healed: make(chan struct{})}
}

// GetHost returns the loopback address of the node with the given index, from 0 to 62,499.
func GetHost(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 77, byte(index / 250), byte(index%250 + 1)})
}

// Forward listens on advertised and forwards each connection to the same port of host.
func (n *Network) Forward(advertised string, host netip.Addr) (netip.AddrPort, error) {
	listener, err := new(net.ListenConfig).Listen(n.ctx, "tcp4", advertised)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("start the proxy: %w", err)
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	n.goroutines.Go(func() {
		for n.ctx.Err() == nil {
			if connection, err := listener.Accept(); err == nil {
				n.goroutines.Go(func() { n.serveConnection(connection, netip.AddrPortFrom(host, bound.Port())) })
			}
		}
	})
	return bound, nil
}

// Close stops the proxies and closes their connections.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// Partition blocks every link of host until heal is called. As on a real network, neither end
// receives an error, and TCP delivers the blocked data if the connection is still open afterwards.
func (n *Network) Partition(host netip.Addr) (heal func()) {
	n.updateHost(host, func(c *conditions) { c.partitionCount++ })
	return func() {
		n.updateHost(host, func(c *conditions) {
			c.partitionCount--
			close(n.healed)
			n.healed = make(chan struct{})
		})
	}
}

// AddDelay delays everything that host sends until remove is called. Delays accumulate.
func (n *Network) AddDelay(host netip.Addr, delay time.Duration) (remove func()) {
	n.updateHost(host, func(c *conditions) { c.sendDelay += delay })
	return func() { n.updateHost(host, func(c *conditions) { c.sendDelay -= delay }) }
}

func (n *Network) updateHost(host netip.Addr, update func(*conditions)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current := n.hosts[host]
	update(&current)
	n.hosts[host] = current
}

// waitUntilConnected returns when neither host is partitioned, or with the error of ctx.
func (n *Network) waitUntilConnected(ctx context.Context, first, second netip.Addr) error {
	for {
		n.mutex.RLock()
		isConnected, healed := n.hosts[first].partitionCount+n.hosts[second].partitionCount == 0, n.healed
		n.mutex.RUnlock()
		if isConnected {
			return nil
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
