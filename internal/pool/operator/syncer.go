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
	node  *Node
	timer eventloop.Timer
	// running holds the callbacks of the sync in progress, and waiters those of the next one.
	running, waiters []func()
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

// runAfterRequestedSyncs calls done once the syncs of syncNow and requestSync have ended, which may be at once.
func (s *syncer) runAfterRequestedSyncs(done func()) {
	switch {
	case len(s.waiters) > 0:
		s.waiters = append(s.waiters, done)
	case len(s.running) > 0:
		s.running = append(s.running, done)
	default:
		done()
	}
}

func (s *syncer) startSync() {
	if len(s.running) > 0 || len(s.waiters) == 0 {
		return
	}
	s.running, s.waiters = s.waiters, nil
	var err error
	s.node.loop.Offload(func() { err = s.node.options.Database.Sync() }, func() {
		if err != nil {
			s.node.stopOnError(fmt.Errorf("sync the data directory: %w", err))
			return
		}
		finished := s.running
		s.running = nil
		for _, done := range finished {
			done()
		}
		s.startSync()
	})
}
