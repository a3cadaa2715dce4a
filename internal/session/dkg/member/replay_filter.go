package member

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const maxClosedSessions = 2048

// replayFilter recognizes the descriptors of sessions that are closed, or may be.
type replayFilter struct {
	// closed maps recently closed sessions to their open indices.
	closed *simplelru.LRU[protocol.SessionID, uint64]
	// lowWatermark is a ledger index such that closed lists every session that opened later and whose outcome has arrived.
	// It is 0 before the first outcome.
	lowWatermark uint64
}

func newReplayFilter() *replayFilter {
	f := new(replayFilter)
	// NewLRU fails only for a size below 1.
	f.closed, _ = simplelru.NewLRU(maxClosedSessions, func(_ protocol.SessionID, openIndex uint64) {
		f.lowWatermark = max(f.lowWatermark, openIndex)
	})
	return f
}

func (f *replayFilter) recordOutcome(outcome *protocol.Outcome) {
	if f.lowWatermark == 0 {
		f.lowWatermark = outcome.LedgerIndex
	}
	f.closed.Add(outcome.Descriptor.SessionID, outcome.Descriptor.OpenIndex)
}

func (f *replayFilter) isClosed(descriptor *protocol.Descriptor) bool {
	openIndex, found := f.closed.Peek(descriptor.SessionID)
	return found && openIndex == descriptor.OpenIndex
}

func (f *replayFilter) mayBeReplayed(descriptor *protocol.Descriptor) bool {
	return f.lowWatermark == 0 || descriptor.OpenIndex <= f.lowWatermark
}

func (f *replayFilter) mayHaveSeenOutcome(descriptor *protocol.Descriptor) bool {
	return f.isClosed(descriptor) || descriptor.OpenIndex <= f.lowWatermark
}
