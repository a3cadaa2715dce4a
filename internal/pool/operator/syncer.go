package operator

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

// lazySyncDelay bounds the work that a power loss repeats. It loses no share, because shares are
// recomputed from the ledger. Hundreds of operators can share a disk, so it is long.
const lazySyncDelay = 5 * time.Second

// syncer syncs the database outside the loop, with at most one sync in progress.
type syncer struct {
	node      *Node
	timer     eventloop.Timer
	isSyncing bool
	// waiters holds the callbacks of the next sync.
	waiters []func()
	// mustConfirm is set if the next sync is to be confirmed to the referee.
	mustConfirm bool
}

// scheduleSync starts a sync of all commits so far within lazySyncDelay.
func (s *syncer) scheduleSync() {
	if s.timer == nil {
		s.timer = s.node.loop.Schedule(lazySyncDelay, s.syncNow)
	}
}

// syncNow starts a sync of all commits so far, at once or after the one in progress.
func (s *syncer) syncNow() {
	eventloop.StopTimer(s.timer)
	s.timer, s.mustConfirm = nil, true
	s.requestSync(func() {})
}

// requestSync is syncNow without a confirmation to the referee. It calls done once the commits are durable.
func (s *syncer) requestSync(done func()) {
	s.waiters = append(s.waiters, done)
	s.startSync()
}

func (s *syncer) startSync() {
	if s.isSyncing || len(s.waiters) == 0 {
		return
	}
	waiters := s.waiters
	if s.mustConfirm {
		confirmation := s.node.retention.buildConfirmation()
		waiters = append(waiters, func() { s.node.retention.confirmSync(confirmation) })
	}
	s.isSyncing, s.waiters, s.mustConfirm = true, nil, false
	var err error
	s.node.loop.Offload(func() { err = s.node.options.Database.Sync() }, func() {
		s.isSyncing = false
		if err != nil {
			s.node.stopOnError(fmt.Errorf("sync the data directory: %w", err))
			return
		}
		for _, done := range waiters {
			done()
		}
		s.startSync()
	})
}
