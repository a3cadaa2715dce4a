package machine

import (
	"errors"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// After k aborted sessions of a new key, the next one waits 2^k ms, unless k is below freeAttemptCount.
	freeAttemptCount = 8
	// maxAttemptExponent caps that delay, because later attempts only repeat earlier draws.
	maxAttemptExponent = state.MaxDrawCount - 1
)

// AttemptClock enforces the delay between the sessions of a new key, on this replica's monotonic clock. Every replica
// can predict draws, so a leader would otherwise abort sessions until it reaches a committee of its choice.
type AttemptClock struct {
	scope *Scope
	// loadTime stands for the time of every abort that no Committed event has reported.
	loadTime time.Duration
	// abortTimes holds the time of each abort whose delay may still run, by the ID of the next session.
	abortTimes map[protocol.SessionID]time.Duration
	omissions  *OmittedReturns
}

// TrackAttempts follows Committed, LedgerReplaced and OmittedReturns.
func TrackAttempts(owner Scoped) *AttemptClock {
	c := owner.getScope()
	a := &AttemptClock{scope: c, loadTime: c.Now(), abortTimes: make(map[protocol.SessionID]time.Duration),
		omissions: TrackOmissions(c)}
	HandleEvent(c, func(LedgerReplaced) { a.loadTime = c.Now() })
	HandleEvent(c, func(event Committed) {
		for _, result := range event.Results {
			if s := result.Session; s != nil && s.State == state.SessionAborted && s.Generation == 0 &&
				s.Attempt+1 >= freeAttemptCount {
				next := protocol.DeriveSessionID(s.VaultHash, 0, s.Attempt+1)
				a.abortTimes[next] = c.Now()
				c.Schedule(time.Millisecond<<min(s.Attempt+1, maxAttemptExponent), func() { delete(a.abortTimes, next) })
			}
		}
	})
	return a
}

// ComputeWait returns the time that remains until a vault's first key may come from the session of attempt.
// The ledger must hold the earlier attempts. Those of an earlier protocol version do not count.
func (a *AttemptClock) ComputeWait(vaultHash protocol.Digest, attempt uint32) time.Duration {
	abortCount := uint32(0)
	for ; attempt >= freeAttemptCount && abortCount < min(attempt, maxAttemptExponent); abortCount++ {
		aborted := a.findSession(protocol.DeriveSessionID(vaultHash, 0, attempt-abortCount-1))
		if aborted != nil && aborted.Version != protocol.LatestVersion {
			break
		}
	}
	if abortCount < freeAttemptCount {
		return 0
	}
	abortTime := max(a.abortTimes[protocol.DeriveSessionID(vaultHash, 0, attempt)], a.loadTime)
	return max(abortTime+time.Millisecond<<abortCount-a.scope.Now(), 0)
}

// IsDue reports whether this replica may sign the key of a session. It judges the draw of a new key only once
// its ledger holds that, and the draw of a reshare when it approves the descriptor.
func (a *AttemptClock) IsDue(descriptor *protocol.Descriptor) bool {
	if descriptor.IsReshare() {
		return true
	}
	if descriptor.OpenIndex >= a.scope.router.getView().Size || a.omissions.ContainsIndex(descriptor.OpenIndex) {
		return false
	}
	for attempt := range uint32(freeAttemptCount) {
		if descriptor.SessionID == protocol.DeriveSessionID(descriptor.VaultHash, 0, attempt) {
			return true
		}
	}
	session := a.findSession(descriptor.SessionID)
	return session != nil && a.ComputeWait(session.VaultHash, session.Attempt) == 0
}

func (a *AttemptClock) findSession(id protocol.SessionID) *state.Session {
	session, err := a.scope.router.getView().FindSession(id)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) {
		a.scope.ReportFailure(err)
	}
	return session
}
