package message

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// ForkNoticeInterval is the time between two ForkNotice messages.
const ForkNoticeInterval = time.Second

// ForkNotice is sent to every replica by an operator that has halted at a fork or a recovery with a loss. It
// affects only the status.
type ForkNotice struct{}

// Transcode implements wire.Value.
func (*ForkNotice) Transcode(*wire.Codec) {}
