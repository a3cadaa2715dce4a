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

// probe measures a round trip, and carries the sender's health and fence.
type probe struct {
	// sendTime is the sender's uptime.
	sendTime time.Duration
	Health
	// isSlow means that the sender should not lead.
	isSlow      bool
	loadLatency time.Duration
	fence       fence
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
	m.fence.Transcode(c)
	m.applied.Transcode(c)
}

// probeResponse also confirms that the probe's fence has replaced all earlier ones.
type probeResponse struct {
	sendTime time.Duration
}

func (*probeResponse) getKind() messageKind { return kindProbeResponse }

func (m *probeResponse) Transcode(c *wire.Codec) { transcodeDuration(c, &m.sendTime, math.MaxInt64) }

// fenceReport precedes the pollResponse of a running replica. By ReplicaID-1, it holds each peer's confirmed boot,
// and the last fence of the boot before that.
type fenceReport struct {
	id     uint64
	boots  [ReplicaCount]nonce
	fences [ReplicaCount]fence
}

func (*fenceReport) getKind() messageKind { return kindFenceReport }

func (m *fenceReport) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.id)
	for index := range m.boots {
		c.Fixed(m.boots[index][:])
		m.fences[index].Transcode(c)
	}
}
