package replication

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/replication/health"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// probe measures a round trip, and carries the sender's health and exclusion.
type probe struct {
	// sendTime is the sender's uptime.
	sendTime  time.Duration
	report    health.Report
	exclusion exclusion
	applied   EntryID
}

func (*probe) getKind() messageKind { return kindProbe }

func (m *probe) Transcode(c *wire.Codec) {
	health.TranscodeDuration(c, &m.sendTime, math.MaxInt64)
	m.report.Transcode(c)
	m.exclusion.Transcode(c)
	m.applied.Transcode(c)
}

// probeResponse also confirms that the probe's exclusion has replaced all earlier ones.
type probeResponse struct {
	sendTime time.Duration
}

func (*probeResponse) getKind() messageKind { return kindProbeResponse }

func (m *probeResponse) Transcode(c *wire.Codec) {
	health.TranscodeDuration(c, &m.sendTime, math.MaxInt64)
}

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
