package member

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/dkg"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

const (
	maxClosedSessions = 2048
	// A coordinator may send suspectsPerSecond descriptors that are invalid or may be replays. The burst covers
	// the sessions that were open when the member started.
	suspectsPerSecond = 50
	suspectBurst      = maxMemberSessions / 2
)

// replayFilter limits the work that a coordinator can cause with forged descriptors and those of closed sessions.
// Valid descriptors of new sessions are not limited.
type replayFilter struct {
	// closed maps recently closed sessions to their open indices.
	closed *simplelru.LRU[protocol.SessionID, uint64]
	// lowWatermark is a ledger index such that closed lists every session that opened later and whose outcome has arrived.
	// It is 0 before the first outcome.
	lowWatermark uint64
	limiters     map[signature.PublicKey]*rate.Limiter
}

func newReplayFilter() *replayFilter {
	f := &replayFilter{limiters: make(map[signature.PublicKey]*rate.Limiter)}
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

// admitDescriptor refuses a session that is known to be closed, and charges a token for one that may be.
func (f *replayFilter) admitDescriptor(
	coordinator signature.PublicKey, descriptor *protocol.Descriptor, now time.Duration,
) bool {
	if f.isClosed(descriptor) {
		return false
	}
	return !f.mayBeReplayed(descriptor) || f.chargeToken(coordinator, now)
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

func (f *replayFilter) hasTokens(coordinator signature.PublicKey, now time.Duration) bool {
	limiter := f.limiters[coordinator]
	return limiter == nil || limiter.TokensAt(dkg.ConvertLoopTime(now)) >= 1
}

func (f *replayFilter) chargeToken(coordinator signature.PublicKey, now time.Duration) bool {
	if f.limiters[coordinator] == nil {
		f.limiters[coordinator] = rate.NewLimiter(suspectsPerSecond, suspectBurst)
	}
	return f.limiters[coordinator].AllowN(dkg.ConvertLoopTime(now), 1)
}
