package replication

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// Each replica estimates the time that a create would spend in transit if it led. A healthy leader hands over if two
// peers are better placed, so one replica cannot cause that. See journal/leader-placement.md.
const (
	// The round trips of a create in sequence, besides that from the replica which the client calls.
	quorumRoundTripCount, poolRoundTripCount = 3, 2
	// estimateTicks is the period of estimates.
	estimateTicks = 5 * probeTicks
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
func (n *Node) SetPoolRoundTrip(roundTrip time.Duration) {
	n.placement.poolRoundTrip = min(roundTrip, maxSample)
}

// RecordClientRequest reports that a client has asked this replica for a key.
func (n *Node) RecordClientRequest() {
	n.placement.demand = max(n.placement.demand, n.placement.demand+requestWeight) // It saturates.
}

// estimateTransitTime assumes that each client calls its nearest replica, as the SDK does.
func (n *Node) estimateTransitTime() time.Duration {
	totalDemand, weightedSum := float64(n.placement.demand), 0.0
	for _, p := range n.peers {
		if n.hasCurrentReport(p) {
			demand := float64(p.health.report.demand)
			totalDemand += demand
			weightedSum += demand * float64(n.GetRoundTrip(p.id))
		}
	}
	return quorumRoundTripCount*n.GetQuorumRoundTrip() + poolRoundTripCount*n.placement.poolRoundTrip +
		min(time.Duration(weightedSum/max(totalDemand, minDemand)), maxSample)
}

// listBetterPlacedPeers returns the healthy ones, best first, if this replica leads.
func (n *Node) listBetterPlacedPeers() (better []*peer) {
	if !n.isLeader() {
		return nil
	}
	for _, p := range n.peers {
		report := &p.health.report
		if n.hasCurrentReport(p) && !report.isSlow &&
			n.placement.transitTime > report.transitTime+max(report.transitTime/10, 2*n.computeTolerance()) {
			better = append(better, p)
		}
	}
	slices.SortStableFunc(better, func(a, b *peer) int {
		return cmp.Compare(a.health.report.transitTime, b.health.report.transitTime)
	})
	return better
}

func (n *Node) tickPlacement() {
	s, now := &n.placement, n.getUptime()
	s.demand -= min(s.demand, s.demand/demandDecayDivisor+1)
	if n.tickCount%estimateTicks == 0 {
		s.transitTime = n.estimateTransitTime()
	}
	better := n.listBetterPlacedPeers()
	// The round trips of a slow replica say nothing about its site.
	if len(better) < 2 || n.health.score > 0 || n.raft.BasicStatus().LeadTransferee != raft.None {
		s.wellPlacedTime = now
		return
	}
	delay := minPlacementDelay
	if now < s.handoverTime+placementMemory {
		delay = eventloop.ComputeBackoff(s.delay, delay, maxPlacementDelay)
	}
	if n.isSaturated() { // The leader's own queues lengthen its round trips.
		delay = max(delay, saturatedScoreDivisor*slowScore)
	}
	if now >= s.wellPlacedTime+delay {
		s.delay, s.handoverTime, s.wellPlacedTime = delay, now, now
		n.config.Logger.Info("two replicas are nearer to the clients, the pool or a quorum", "transit_time",
			s.transitTime, "best_transit_time", better[0].health.report.transitTime)
		n.startHandover(better[0])
	}
}
