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
	node       *Node
	timer      eventloop.Timer
	isSyncing  bool
	mustRepeat bool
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
	s.mustRepeat = s.isSyncing
	if s.mustRepeat {
		return
	}
	s.isSyncing = true
	confirmation := s.node.retention.buildConfirmation()
	var err error
	s.node.loop.Offload(func() { err = s.node.options.Database.Sync() }, func() {
		s.isSyncing = false
		if err != nil {
			s.node.stopOnError(fmt.Errorf("sync the data directory: %w", err))
			return
		}
		s.node.retention.confirmSync(confirmation)
		if s.mustRepeat {
			s.syncNow()
		}
	})
}
