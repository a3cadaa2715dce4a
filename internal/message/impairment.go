package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// ImpairmentNoticeLifetime is how long the receiver of an ImpairmentNotice prefers other replicas.
const ImpairmentNoticeLifetime = 5 * time.Second

// ImpairmentNotice is sent to the operators every second, by a replica that serves worse than its peers.
type ImpairmentNotice struct{}

// Transcode implements wire.Value.
func (*ImpairmentNotice) Transcode(*wire.Codec) {}
