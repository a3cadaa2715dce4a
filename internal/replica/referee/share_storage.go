package referee

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/outcomes"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// MayAwaitShares reports whether WaitForStoredShares could wait for any of indices. It is safe for concurrent use.
func (n *Node) MayAwaitShares(indices []uint64) bool {
	return len(indices) > 0 && slices.Max(indices) >= n.settledShareSize.Load()
}

// WaitForStoredShares is outcomes.ShareStorageRequested for callers outside the state machines.
func (n *Node) WaitForStoredShares(indices []uint64, isRead bool, done func(error)) (cancel func()) {
	if n.isStopped {
		done(refusal.New(refusal.NoQuorum, "the replica is stopping"))
		return func() {}
	}
	request := &outcomes.ShareStorageRequested{Indices: indices, IsRead: isRead, Done: done}
	n.router.DeliverEvent(request)
	return func() { n.router.DeliverEvent(outcomes.ShareStorageCanceled{Request: request}) }
}
