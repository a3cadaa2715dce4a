package authorityfile

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const saveRetryInterval = time.Second

// Store writes the changes of a tracker to a file. It is safe for concurrent use. A nil Store has no file.
type Store struct {
	tracker      *protocol.AuthorityTracker
	path         string
	onWriteError func(error)
	// writeError is that of the latest save, or nil. Reading it does not wait for a running save.
	writeError atomic.Pointer[error]

	mutex sync.Mutex
	// saved is the last authority that was loaded or saved. It is not saved again, which would undo a ReplaceFile.
	saved *protocol.Authority
	// keepsConflictingFile is set by KeepConflictingFile.
	keepsConflictingFile bool
}

// OpenStore advances tracker by the file at path, which need not exist. It saves each later change, and repeats a
// failed save until closing is closed. onWriteError receives the first of consecutive failures.
func OpenStore(
	tracker *protocol.AuthorityTracker, path string, closing <-chan struct{}, onWriteError func(error),
) (*Store, error) {
	err := LoadChanges(tracker, path)
	s := &Store{tracker: tracker, path: path, onWriteError: onWriteError, saved: tracker.GetAuthority()}
	tracker.AddSubscriber(func(*protocol.Authority) { s.saveWithRetry(closing) })
	return s, err
}

// KeepConflictingFile makes later saves skip a file that holds another change than the tracker with the same number.
func (s *Store) KeepConflictingFile() {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.keepsConflictingFile = true
	}
}

func (s *Store) saveWithRetry(closing <-chan struct{}) {
	if s.SaveChanges() == nil {
		return
	}
	time.AfterFunc(saveRetryInterval, func() {
		select {
		case <-closing:
		default:
			s.saveWithRetry(closing)
		}
	})
}

// SaveChanges returns nil once the changes that the tracker holds are durable. The tracker applies a change earlier.
func (s *Store) SaveChanges() error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	authority := s.tracker.GetAuthority()
	if authority == s.saved {
		return nil
	}
	if err := writeFileUnless(authority, s.path, func(stored *protocol.Authority) bool {
		return stored.Extends(authority) || s.keepsConflictingFile && !authority.Extends(stored)
	}); err != nil {
		err = fmt.Errorf("cannot store authority change %d: %w", authority.Number, err)
		if s.writeError.Swap(&err) == nil {
			s.onWriteError(err)
		}
		return err
	}
	s.saved = authority
	s.writeError.Store(nil)
	return nil
}

// GetWriteError returns the error of the latest save.
func (s *Store) GetWriteError() error {
	if s != nil {
		if err := s.writeError.Load(); err != nil {
			return *err
		}
	}
	return nil
}
