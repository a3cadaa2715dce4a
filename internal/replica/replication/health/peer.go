package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
)

// minOutage separates an outage from a slow round trip.
const minOutage = time.Second

// Peer is what the probes show of one boot of another replica.
type Peer struct {
	// ID is the replica's ID in Raft.
	ID uint64
	// Report is the peer's latest one.
	Report     Report
	roundTrips scheduler.Window
	// MinRoundTrip covers all samples.
	MinRoundTrip time.Duration
	// PeakRoundTrip is a maximum that halves in 35 samples. It omits the probes that were sent before outageEnd.
	PeakRoundTrip, outageEnd time.Duration
}

// NewPeer returns a Peer without samples.
func NewPeer(id uint64) Peer { return Peer{ID: id, roundTrips: scheduler.NewWindow(windowSize)} }

// AddRoundTrip records the response to a probe of sendTime.
func (p *Peer) AddRoundTrip(sendTime, now time.Duration) {
	roundTrip := min(now-sendTime, maxSample)
	p.roundTrips.AddSample(roundTrip)
	p.MinRoundTrip = min(roundTrip, cmp.Or(p.MinRoundTrip, roundTrip))
	if roundTrip > minOutage {
		p.outageEnd = now
	} else if sendTime > p.outageEnd {
		p.PeakRoundTrip = max(roundTrip, p.PeakRoundTrip-p.PeakRoundTrip/50)
	}
}

// GetRoundTrip returns the lowest recent round trip.
func (p *Peer) GetRoundTrip() time.Duration { return p.roundTrips.FindMinimum(windowSize) }

// findSecondLowest returns the value that two running peers reach, so one peer cannot choose it. It returns zero if
// fewer have a current report.
func (m *Monitor) findSecondLowest(getValue func(*Peer) time.Duration) time.Duration {
	values := listSortedValues(m, getValue)
	if len(values) < 2 {
		return 0
	}
	return values[1]
}

func listSortedValues[T time.Duration | uint32](m *Monitor, getValue func(*Peer) T) (values []T) {
	for p := range m.config.Peers {
		values = append(values, getValue(p))
	}
	slices.Sort(values)
	return values
}

// computeBaseRoundTrip returns the round trip to a quorum that the replica's location causes.
func (m *Monitor) computeBaseRoundTrip() time.Duration {
	return m.findSecondLowest(func(p *Peer) time.Duration { return p.MinRoundTrip })
}

// GetQuorumRoundTrip returns the lowest recent round trip in which a quorum answers.
func (m *Monitor) GetQuorumRoundTrip() time.Duration {
	return m.findSecondLowest((*Peer).GetRoundTrip)
}
