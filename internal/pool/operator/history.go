package operator

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// historySizeKey holds a historySize.
const historySizeKey = "Outcomes/history-size"

// historySize is the message.OutcomeRequest.HistorySize of the stream and its audit, which must agree on it.
type historySize uint64

// Transcode implements wire.Value.
func (h *historySize) Transcode(c *wire.Codec) { wire.Uint(c, h) }

// startHistory precedes the commit of a verified batch. If that is the first of a backlog for an empty store, the later
// ones omit superseded generations. It reports whether the node can continue.
func (s *outcomeStream) startHistory(batch *message.CertifiedOutcomeBatch) bool {
	shares := s.node.shares
	if shares.GetProgress().PinnedSize == 0 && batch.HasMore() && len(shares.ListEpochUsage()) == 0 &&
		!shares.HasUnrecordedShares() {
		s.setHistorySize(historySize(batch.Checkpoint.Size))
	}
	return s.node.failure == nil
}

func (s *outcomeStream) setHistorySize(size historySize) {
	if size != s.historySize {
		s.historySize = size
		s.node.writeRow(historySizeKey, &size)
	}
}
