package health

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Cause is the reason why a replica is impaired. Zero means that it is not.
type Cause uint8

// The causes.
const (
	CauseDisk Cause = iota + 1
	// CauseRoundTrip covers slow or lossy links and a starved CPU.
	CauseRoundTrip
	CauseOperators
	CauseClock
	// CauseBacklog means that the replica has yet to apply entries that its peers have applied.
	CauseBacklog
)

// Measurement is what a replica knows of its own health.
type Measurement struct {
	// SyncLatency is the duration of a log write, and RoundTrip the time in which a quorum answers.
	SyncLatency, RoundTrip time.Duration
	// OperatorCount is the number of connected operators.
	OperatorCount uint32
	Cause         Cause
}

// GetCommitLatency estimates the duration of a commit under this replica as the leader.
func (h Measurement) GetCommitLatency() time.Duration { return h.SyncLatency + h.RoundTrip }

// DescribeCause returns the measurement that shows the impairment, or "" if there is none.
func (h Measurement) DescribeCause() string {
	switch h.Cause {
	case CauseDisk:
		return fmt.Sprintf("a disk sync takes at least %v", h.SyncLatency.Round(time.Millisecond))
	case CauseRoundTrip:
		return fmt.Sprintf("a round trip to a quorum takes %v, so its network or CPU is slow",
			h.RoundTrip.Round(time.Millisecond))
	case CauseOperators:
		return fmt.Sprintf("only %d operators are connected to it", h.OperatorCount)
	case CauseClock:
		return "its wall clock differs from those of the other replicas"
	case CauseBacklog:
		return "it is still applying records that the other replicas have applied"
	}
	return ""
}

// Report is what a replica tells its peers.
type Report struct {
	Measurement
	// IsSlow means that the sender should not lead.
	IsSlow bool
	// LoadLatency is that of handoverState. TransitTime and Demand are those of placementState.
	LoadLatency, TransitTime time.Duration
	Demand                   uint32
}

// Transcode implements wire.Value.
func (r *Report) Transcode(c *wire.Codec) {
	TranscodeDuration(c, &r.SyncLatency, maxSample)
	TranscodeDuration(c, &r.RoundTrip, maxSample)
	wire.Uint(c, &r.OperatorCount)
	wire.Uint(c, &r.Cause)
	c.Bool(&r.IsSlow)
	TranscodeDuration(c, &r.LoadLatency, 2*maxSample)
	TranscodeDuration(c, &r.TransitTime, maxTransitTime)
	wire.Uint(c, &r.Demand)
}

// TranscodeDuration transcodes nanoseconds, and fails above limit.
func TranscodeDuration(c *wire.Codec, duration *time.Duration, limit time.Duration) {
	nanoseconds := uint64(*duration)
	wire.Uint(c, &nanoseconds)
	if nanoseconds > uint64(limit) {
		c.Fail("duration is %d ns, the limit is %v", nanoseconds, limit)
	}
	*duration = time.Duration(nanoseconds)
}
