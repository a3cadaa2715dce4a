package client

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const authorityFileSuffix = ".authority"

// authorityStore writes the changes of tracker to the file beside a checkpoint file. A nil store has no file.
type authorityStore struct {
	tracker *protocol.AuthorityTracker
	path    string

	mutex sync.Mutex
	// saved is the last authority that was loaded or saved. It is not saved again, which would undo a reset.
	saved     *protocol.Authority
	isFailing bool
}

// openAuthorityStore saves each later change of tracker, and repeats a failed save until closing is closed.
func openAuthorityStore(
	tracker *protocol.AuthorityTracker, checkpointPath string, closing <-chan struct{},
) (*authorityStore, error) {
	if checkpointPath == "" {
		return nil, nil
	}
	s := &authorityStore{tracker: tracker, path: checkpointPath + authorityFileSuffix}
	err := authorityfile.LoadChanges(tracker, s.path)
	s.saved = tracker.GetAuthority()
	tracker.AddSubscriber(func(*protocol.Authority) { s.saveWithRetry(closing) })
	return s, err
}

func (s *authorityStore) saveWithRetry(closing <-chan struct{}) {
	if s.saveChanges() == nil {
		return
	}
	time.AfterFunc(checkpointSaveDelay, func() {
		select {
		case <-closing:
		default:
			s.saveWithRetry(closing)
		}
	})
}

// saveChanges logs the first of consecutive failures.
func (s *authorityStore) saveChanges() error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	authority := s.tracker.GetAuthority()
	if authority == s.saved {
		return nil
	}
	if err := authorityfile.ExtendFile(authority, s.path); err != nil {
		if !s.isFailing {
			slog.Warn("the Keyforge authority changes are not saved; retrying", "path", s.path, "error", err)
		}
		s.isFailing = true
		return fmt.Errorf("store authority change %d: %w", authority.Number, err)
	}
	s.saved, s.isFailing = authority, false
	return nil
}

// ListAuthorityChanges returns the encoded replacements of keys (docs/formats.md) that the client has verified.
// Every response brings the client up to date.
func (c *Client) ListAuthorityChanges() [][]byte {
	changes := c.authority.GetAuthority().ListChanges(0)
	for index, change := range changes {
		changes[index] = bytes.Clone(change)
	}
	return changes
}
