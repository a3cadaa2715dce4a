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
	s.timer = nil
	s.requestSync(func() {})
}

// requestSync starts a sync like syncNow, and calls done once the commits are durable.
func (s *syncer) requestSync(done func()) {
	s.waiters = append(s.waiters, done)
	s.startSync()
}

func (s *syncer) startSync() {
	if s.isSyncing || len(s.waiters) == 0 {
		return
	}
	waiters := s.waiters
	s.isSyncing, s.waiters = true, nil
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
