package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// Each replica estimates the time that a create would spend in transit if it led. A healthy leader hands over if two
// peers are better placed, so one replica cannot cause that. See journal/leader-placement.md.
const (
	// The round trips of a create in sequence, besides that from the replica which the client calls.
	quorumRoundTripCount, poolRoundTripCount = 3, 2
	// estimateInterval separates the estimates.
	estimateInterval = 500 * time.Millisecond
	// maxTransitTime bounds an estimate.
	maxTransitTime = (quorumRoundTripCount + poolRoundTripCount + 1) * maxSample
	// A request adds requestWeight to its replica's demand, which loses 1/demandDecayDivisor per probe: a time constant of
	// one minute. With less than minDemand in all, the clients' sites count proportionally less.
	requestWeight, demandDecayDivisor, minDemand = 1024, 600, 8 * requestWeight
	// Two peers must be better placed for minPlacementDelay without interruption. That doubles with each handover, up to
	// maxPlacementDelay, because faulty operators can delay their answers to whichever replica leads.
	minPlacementDelay, maxPlacementDelay = 10 * time.Second, 20 * time.Minute
	// placementMemory is how long a handover lengthens the next delay.
	placementMemory = 6 * time.Hour
)

type placementState struct {
	// transitTime is the latest result of estimateTransitTime.
	poolRoundTrip, transitTime time.Duration
	demand                     uint32
	// delay is the one that preceded the last handover, at handoverTime.
	delay, handoverTime time.Duration
	// wellPlacedTime is the last time at which the replica did not lead, or had no two better peers.
	wellPlacedTime time.Duration
}

// SetPoolRoundTrip reports the typical round trip between this replica and the nodes of the pool.
func (m *Monitor) SetPoolRoundTrip(roundTrip time.Duration) {
	m.placement.poolRoundTrip = min(roundTrip, maxSample)
}

// RecordClientRequest reports that a client has asked this replica for a key.
func (m *Monitor) RecordClientRequest() {
	m.placement.demand = max(m.placement.demand, m.placement.demand+requestWeight) // It saturates.
}

// estimateTransitTime assumes that each client calls its nearest replica, as the SDK does.
func (m *Monitor) estimateTransitTime() time.Duration {
	totalDemand, weightedSum := float64(m.placement.demand), 0.0
	for p := range m.config.Peers {
		demand := float64(p.Report.Demand)
		totalDemand += demand
		weightedSum += demand * float64(p.GetRoundTrip())
	}
	return quorumRoundTripCount*m.GetQuorumRoundTrip() + poolRoundTripCount*m.placement.poolRoundTrip +
		min(time.Duration(weightedSum/max(totalDemand, minDemand)), maxSample)
}

// listBetterPlacedPeers returns the healthy ones, best first.
func (m *Monitor) listBetterPlacedPeers() (better []*Peer) {
	for p := range m.config.Peers {
		report := &p.Report
		if !report.IsSlow &&
			m.placement.transitTime > report.TransitTime+max(report.TransitTime/10, 2*m.computeTolerance()) {
			better = append(better, p)
		}
	}
	slices.SortStableFunc(better, func(a, b *Peer) int {
		return cmp.Compare(a.Report.TransitTime, b.Report.TransitTime)
	})
	return better
}

// SelectBetterPlacedPeer returns the peer to which a healthy leader should hand over now, or nil. It must follow each
// sample, with the runningTime of SelectHealthierPeer.
func (m *Monitor) SelectBetterPlacedPeer(role Role, runningTime time.Duration) *Peer {
	s, now := &m.placement, m.sampleTime
	s.demand -= min(s.demand, s.demand/demandDecayDivisor+1)
	if runningTime%estimateInterval == 0 {
		s.transitTime = m.estimateTransitTime()
	}
	better := m.listBetterPlacedPeers()
	// The round trips of a slow replica say nothing about its site.
	if role != RoleLeader || len(better) < 2 || m.score > 0 {
		s.wellPlacedTime = now
		return nil
	}
	delay := minPlacementDelay
	if now < s.handoverTime+placementMemory {
		delay = eventloop.ComputeBackoff(s.delay, delay, maxPlacementDelay)
	}
	if m.config.IsSaturated() { // The leader's own queues lengthen its round trips.
		delay = max(delay, saturatedScoreDivisor*slowScore)
	}
	if now >= s.wellPlacedTime+delay {
		s.delay, s.handoverTime, s.wellPlacedTime = delay, now, now
		m.config.Logger.Info("two replicas are nearer to the clients, the pool or a quorum", "transit_time",
			s.transitTime, "best_transit_time", better[0].Report.TransitTime)
		return better[0]
	}
	return nil
}
