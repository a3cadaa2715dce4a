package replication

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func transcodeDuration(c *wire.Codec, duration *time.Duration, limit time.Duration) {
	nanoseconds := uint64(*duration)
	wire.Uint(c, &nanoseconds)
	if nanoseconds > uint64(limit) {
		c.Fail("duration is %d ns, the limit is %v", nanoseconds, limit)
	}
	*duration = time.Duration(nanoseconds)
}

// probe measures a round trip, and carries the sender's health and exclusion.
type probe struct {
	// sendTime is the sender's uptime.
	sendTime time.Duration
	Health
	// isSlow means that the sender should not lead.
	isSlow      bool
	loadLatency time.Duration
	// transitTime is the result of estimateTransitTime, and demand is that of placementState.
	transitTime time.Duration
	demand      uint32
	exclusion   exclusion
	applied     EntryID
}

func (*probe) getKind() messageKind { return kindProbe }

func (m *probe) Transcode(c *wire.Codec) {
	transcodeDuration(c, &m.sendTime, math.MaxInt64)
	transcodeDuration(c, &m.SyncLatency, maxSample)
	transcodeDuration(c, &m.RoundTrip, maxSample)
	wire.Uint(c, &m.OperatorCount)
	wire.Uint(c, &m.Cause)
	c.Bool(&m.isSlow)
	transcodeDuration(c, &m.loadLatency, 2*maxSample)
	transcodeDuration(c, &m.transitTime, maxTransitTime)
	wire.Uint(c, &m.demand)
	m.exclusion.Transcode(c)
	m.applied.Transcode(c)
}

// probeResponse also confirms that the probe's exclusion has replaced all earlier ones.
type probeResponse struct {
	sendTime time.Duration
}

func (*probeResponse) getKind() messageKind { return kindProbeResponse }

func (m *probeResponse) Transcode(c *wire.Codec) { transcodeDuration(c, &m.sendTime, math.MaxInt64) }

// exclusionReport precedes the pollResponse of a running replica. By ReplicaID-1, it holds each peer's confirmed boot,
// and the last exclusion of the boot before that.
type exclusionReport struct {
	id         uint64
	boots      [ReplicaCount]nonce
	exclusions [ReplicaCount]exclusion
}

func (*exclusionReport) getKind() messageKind { return kindExclusionReport }

func (m *exclusionReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	for index := range m.boots {
		c.Fixed(m.boots[index][:])
		m.exclusions[index].Transcode(c)
	}
}
