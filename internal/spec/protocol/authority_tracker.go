package protocol

import (
	"sync"
	"sync/atomic"
)

// AuthorityTracker holds the latest authority that one node or client has verified. It is safe for concurrent use.
type AuthorityTracker struct {
	latest atomic.Pointer[Authority]
	// conflictNumber is that of a known change for which administrators have also signed another one, or 0.
	conflictNumber atomic.Uint32
	// mutex orders the calls of subscribers.
	mutex       sync.Mutex
	subscribers []func(*Authority)
}

// NewAuthorityTracker returns a tracker that knows no change.
func NewAuthorityTracker(genesis *Genesis) *AuthorityTracker {
	tracker, authority := new(AuthorityTracker), genesis.GetAuthority()
	authority.digest = genesis.ComputeDigest() // An operator later discards the admissions, which the digest covers.
	tracker.latest.Store(authority)
	return tracker
}

// GetAuthority implements AuthoritySource.
func (t *AuthorityTracker) GetAuthority() *Authority { return t.latest.Load() }

// RecordConflict records that administrators have signed a change number other than the known one.
func (t *AuthorityTracker) RecordConflict(number uint32) { t.conflictNumber.Store(number) }

// GetConflictNumber returns the last argument of RecordConflict, or 0.
func (t *AuthorityTracker) GetConflictNumber() uint32 { return t.conflictNumber.Load() }

// AddSubscriber calls onChange with each later authority, in the goroutine of AdvanceTo, which it must not call.
func (t *AuthorityTracker) AddSubscriber(onChange func(*Authority)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscribers = append(t.subscribers, onChange)
}

// AdvanceTo replaces the authority if next is one of its successors.
func (t *AuthorityTracker) AdvanceTo(next *Authority) {
	if next.Number <= t.GetAuthority().Number {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.GetAuthority(); next.Number == current.Number || !next.Extends(current) {
		return
	}
	t.publishAuthority(next)
}

// ReplaceAuthority continues from next, which need not be a successor, and forgets any conflict.
func (t *AuthorityTracker) ReplaceAuthority(next *Authority) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.publishAuthority(next)
	t.conflictNumber.Store(0)
}

func (t *AuthorityTracker) publishAuthority(next *Authority) {
	t.latest.Store(next)
	for _, onChange := range t.subscribers {
		onChange(next)
	}
}
