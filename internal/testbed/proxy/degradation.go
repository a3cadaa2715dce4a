package proxy

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// packetSize is the TCP payload of an Ethernet frame.
	packetSize = 1448
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionCount   = 6
	bytesPerMegabit          = 125_000
)

// AddLoss loses that fraction of the packets that host sends, until remove is called. A lost packet stalls its
// connection for a retransmission timeout. Fast retransmission and congestion control are not modeled.
func (n *Network) AddLoss(host netip.Addr, fraction float64) (remove func()) {
	n.updateHost(host, func(c *conditions) { c.lossFraction += fraction })
	return func() { n.updateHost(host, func(c *conditions) { c.lossFraction -= fraction }) }
}

// LimitBandwidth limits what host sends on all its connections together, until remove is called.
func (n *Network) LimitBandwidth(host netip.Addr, megabitsPerSecond float64) (remove func()) {
	duration := time.Duration(float64(time.Second) / megabitsPerSecond)
	n.updateHost(host, func(c *conditions) { c.timePerMegabit += duration })
	return func() { n.updateHost(host, func(c *conditions) { c.timePerMegabit -= duration }) }
}

// scheduleSegment returns when size bytes will have left sender, and when they arrive.
func (n *Network) scheduleSegment(sender netip.Addr, size int) (departureTime, arrivalTime time.Time) {
	n.mutex.RLock()
	current := n.hosts[sender]
	n.mutex.RUnlock()
	departureTime = time.Now()
	if current.timePerMegabit > 0 {
		n.updateHost(sender, func(c *conditions) {
			queueDelay := max(0, c.lastDepartureTime.Sub(departureTime))
			departureTime = departureTime.Add(queueDelay + c.timePerMegabit*time.Duration(size)/bytesPerMegabit)
			c.lastDepartureTime = departureTime
		})
	}
	delay := n.oneWayDelay + current.sendDelay
	timeout := minRetransmissionTimeout + delay + n.oneWayDelay
	for retransmission := range drawRetransmissionCount(current.lossFraction, size) {
		delay += timeout << retransmission
	}
	return departureTime, departureTime.Add(delay)
}

// drawRetransmissionCount returns the most consecutive losses of any packet of size bytes.
func drawRetransmissionCount(lossFraction float64, size int) (maximum int) {
	for ; size > 0 && lossFraction > 0; size -= packetSize {
		count := 0
		for count < maxRetransmissionCount && rand.Float64() < lossFraction {
			count++
		}
		maximum = max(maximum, count)
	}
	return maximum
}
