package referee

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// maxClockOffset is well below the five minutes by which a leader's clock may differ from a tenant's.
	maxClockOffset = time.Minute
	// clockSampleLifetime is how long a peer's clock counts after its last sample.
	clockSampleLifetime = 3 * problemCheckInterval
)

// clockSample is a peer's wall-clock time at receiveTime, which is on the local monotonic clock.
type clockSample struct {
	wallTime    time.Time
	receiveTime time.Duration
}

func (n *Node) recordClockSample(from machine.Peer, sample *message.ClockSample) {
	n.clockSamples[from.Index] = clockSample{sample.Time.ToTime(), n.options.Loop.Now()}
}

// compareClocks sends the peers this replica's time, and impairs the replica while that contradicts theirs.
func (n *Node) compareClocks() {
	n.replica.GetMonitor().SetWrongClock(n.findClockError() != 0)
	for index := range n.config.Genesis.Referees {
		n.sendClockSample(index)
	}
}

// sendClockSample sends this replica's time to the peer with replicaIndex.
func (n *Node) sendClockSample(replicaIndex int) {
	if replicaIndex != n.config.ReplicaIndex {
		n.sender.Send(n.config.Genesis.Referees[replicaIndex].Key,
			&message.ClockSample{Time: record.NewTimestamp(n.options.WallClock())})
	}
}

// checkClock returns a temporary refusal unless a majority of the replicas confirms this one's clock, by which the
// ledger judges an expiry.
func (n *Node) checkClock() error {
	name := n.config.Genesis.Referees[n.config.ReplicaIndex].Name
	if offset := n.findClockError(); offset != 0 {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"the clock of the leader, %s, differs from those of the other replicas by %v; correct it", name,
			offset.Abs().Round(time.Second))
	}
	if len(n.listClockOffsets()) <= len(n.config.Genesis.Referees)/2 {
		return refusal.NewWithDelay(refusal.InProgress, refusal.UnavailableRetryDelay,
			"the leader, %s, has not yet compared its clock with those of the other replicas", name)
	}
	return nil
}

// checkClockForExpiry is checkClock, but accepts a wrong clock if authorization has not expired by the median one.
func (n *Node) checkClockForExpiry(authorization *protocol.Authorization) error {
	if offset := n.findClockError(); offset != 0 && authorization.CheckExpiry(n.options.WallClock().Add(-offset)) == nil {
		return nil
	}
	return n.checkClock()
}

// estimateMedianTime returns the wall-clock time, corrected by findClockError. isKnown is false while checkClock waits
// for samples.
func (n *Node) estimateMedianTime() (medianTime time.Time, isKnown bool) {
	offset := n.findClockError()
	return n.options.WallClock().Add(-offset), offset != 0 || n.checkClock() == nil
}

// listClockOffsets returns how far this replica's wall clock is ahead of itself and of each peer with a current sample.
func (n *Node) listClockOffsets() []time.Duration {
	offsets, wallTime := []time.Duration{0}, n.options.WallClock()
	for _, sample := range n.clockSamples {
		if age := n.options.Loop.Now() - sample.receiveTime; !sample.wallTime.IsZero() && age < clockSampleLifetime {
			offsets = append(offsets, wallTime.Sub(sample.wallTime.Add(age)))
		}
	}
	return offsets
}

// findClockError returns how far this replica's wall clock is ahead of the median one, or 0 within maxClockOffset.
// That takes a majority of the running replicas, so one peer cannot cause it.
func (n *Node) findClockError() time.Duration {
	offsets := n.listClockOffsets()
	slices.Sort(offsets)
	switch lower, upper := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]; {
	case lower > maxClockOffset:
		return lower
	case upper < -maxClockOffset:
		return upper
	}
	return 0
}
