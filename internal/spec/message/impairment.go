package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ImpairmentNoticeLifetime is how long the receiver of an ImpairmentNotice prefers other replicas.
const ImpairmentNoticeLifetime = 5 * time.Second

// ImpairmentNotice is sent to the operators every second, by a replica that serves worse than its peers.
type ImpairmentNotice struct{}

// Transcode implements wire.Value.
func (*ImpairmentNotice) Transcode(*wire.Codec) {}

// ClockSample is a replica's wall-clock time. It sends one to each other replica when their
// link opens, and every second.
type ClockSample struct{ Time record.Timestamp }

// Transcode implements wire.Value.
func (m *ClockSample) Transcode(c *wire.Codec) { wire.Uint(c, &m.Time) }
