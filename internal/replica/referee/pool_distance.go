package referee

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

const (
	// In each pingInterval, a replica pings the coordinators and pingedOperatorCount operators, whatever the pool's size.
	pingInterval        = time.Second
	pingedOperatorCount = 8
	// Faulty operators, which are at most a third, cannot move the median of operatorSampleCount round trips.
	operatorSampleCount = 63
)

// poolDistanceMeter runs on every replica. It measures how far the pool would be if that replica led.
type poolDistanceMeter struct {
	*machine.Scope
	node *Node
	// unpinged holds the operators that have not had their turn in this pass.
	unpinged []signature.PublicKey
	// sendTimes holds the unanswered pings, so that each yields one sample.
	sendTimes          map[signature.PublicKey]time.Duration
	operatorRoundTrips scheduler.Window
	// coordinatorRoundTrips holds the latest of each connected coordinator, or 0, by index in the genesis.
	coordinatorRoundTrips []time.Duration
}

func startPoolDistanceMeter(n *Node, c *machine.Scope) {
	m := &poolDistanceMeter{Scope: c, node: n, sendTimes: make(map[signature.PublicKey]time.Duration),
		operatorRoundTrips:    scheduler.NewWindow(operatorSampleCount),
		coordinatorRoundTrips: make([]time.Duration, len(c.Genesis.Coordinators))}
	machine.HandleMessage(c, machine.RoleOperator, m.handlePong)
	machine.HandleMessage(c, machine.RoleCoordinator, m.handlePong)
	machine.HandleEvent(c, func(peer machine.Disconnected) {
		if peer.Role == machine.RoleCoordinator {
			m.coordinatorRoundTrips[peer.Index] = 0
		}
	})
	c.Schedule(pingInterval, m.sendPings)
}

func (m *poolDistanceMeter) sendPings() {
	m.Schedule(pingInterval, m.sendPings)
	m.node.replica.GetMonitor().SetPoolRoundTrip(m.computeRoundTrip())
	if len(m.unpinged) == 0 {
		for key := range m.node.connectedOperators {
			m.unpinged = append(m.unpinged, key)
		}
		// This order is the same on all replicas, and does not depend on the operators' sites.
		slices.SortFunc(m.unpinged, func(a, b signature.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	}
	count := min(len(m.unpinged), pingedOperatorCount)
	for _, key := range m.unpinged[:count] {
		m.sendPing(key)
	}
	m.unpinged = m.unpinged[count:]
	for _, coordinator := range m.Genesis.Coordinators {
		m.sendPing(coordinator.Key)
	}
}

func (m *poolDistanceMeter) sendPing(key signature.PublicKey) {
	if m.IsConnected(key) {
		m.sendTimes[key] = m.Now()
		m.Send(key, &message.Ping{SendTime: uint64(m.sendTimes[key])})
	}
}

// handlePong also counts the answer to an earlier ping, because a round trip can exceed pingInterval.
func (m *poolDistanceMeter) handlePong(from machine.Peer, pong *message.Pong) {
	if sendTime, isAwaited := m.sendTimes[from.Key]; !isAwaited || pong.SendTime > uint64(sendTime) {
		return
	}
	delete(m.sendTimes, from.Key)
	roundTrip := min(m.Now()-time.Duration(pong.SendTime), maxRoundTrip)
	if from.Role == machine.RoleCoordinator {
		m.coordinatorRoundTrips[from.Index] = roundTrip
	} else {
		m.operatorRoundTrips.AddSample(roundTrip)
	}
}

// computeRoundTrip returns that to the median operator or the nearest coordinator, whichever is longer. A replica
// that no operator has answered is not better placed than any other.
func (m *poolDistanceMeter) computeRoundTrip() time.Duration {
	var nearest time.Duration
	for _, roundTrip := range m.coordinatorRoundTrips {
		if roundTrip > 0 {
			nearest = min(roundTrip, cmp.Or(nearest, roundTrip))
		}
	}
	return max(cmp.Or(m.operatorRoundTrips.FindMedian(), maxRoundTrip), nearest)
}
