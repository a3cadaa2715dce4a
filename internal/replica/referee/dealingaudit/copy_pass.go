package dealingaudit

import (
	"errors"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	// copyPassDelay lets a replica with an empty disk catch up, and the members that are present respond.
	copyPassDelay = 30 * time.Second
	// copyPassInterval follows each copied dealing, so that a pass uses less than half of the receiver's peerLimits.
	copyPassInterval = 20 * time.Millisecond
)

// copyPass copies all stored dealings again. A restart loses the copies that were due, and another replica may have
// lost its disk.
type copyPass struct {
	// isRunning includes the delay. isRequested is set if another pass must follow.
	isRunning, isRequested bool
}

func (s *sender) requestCopyPass() {
	if s.copyPass.isRequested = s.copyPass.isRunning; !s.copyPass.isRunning && len(s.queues) > 0 {
		s.copyPass.isRunning = true
		s.Schedule(copyPassDelay, func() { s.copyNextSession(nil) })
	}
}

// copyNextSession copies the dealings of the first session from the key start.
func (s *sender) copyNextSession(start []byte) {
	var copies *message.UnusedDealings
	var next []byte
	var err error
	view := s.GetView()
	s.Offload(func() { copies, next, err = readCopies(view, s.Store, start) }, func() {
		if err != nil {
			s.ReportFailure(err)
		} else if len(copies.Dealings) > 0 {
			for _, replica := range s.selectCopyHolders() {
				s.Send(replica, copies)
			}
		}
		if next != nil {
			s.Schedule(time.Duration(1+len(copies.Dealings))*copyPassInterval, func() { s.copyNextSession(next) })
		} else if s.copyPass.isRunning = false; s.copyPass.isRequested {
			s.requestCopyPass()
		}
	})
}

// readCopies also returns the first key of the next session, or nil.
func readCopies(view Ledger, store kv.Reader, start []byte) (_ *message.UnusedDealings, next []byte, err error) {
	copies := new(message.UnusedDealings)
	var audits []*audit
	var keys [][]byte
	if next, err = scanAudits(store, start, func(stored *audit) bool {
		if len(audits) > 0 && stored.sessionID != copies.SessionID {
			return false
		}
		copies.SessionID, audits = stored.sessionID, append(audits, stored)
		keys = append(keys, stored.buildKey(dealingPrefix))
		return true
	}); err != nil || len(audits) == 0 {
		return copies, nil, err
	}
	request, err := readRequest(view, store, copies.SessionID, keys)
	if errors.Is(err, ledger.ErrNotFound) {
		return copies, next, nil
	} else if err != nil {
		return copies, nil, err
	}
	for _, stored := range audits {
		position := slices.IndexFunc(request.Dealings, func(dealing protocol.Dealing) bool {
			return dealing.Header.Dealer == stored.dealer
		})
		if position < 0 {
			continue
		}
		unchecked := message.UncheckedDealing{Dealing: &request.Dealings[position]}
		for offset, member := range request.Descriptor.Members {
			if !slices.Contains(stored.members, member.Operator) {
				unchecked.CheckedBy.Add(protocol.Index(offset + 1))
			}
		}
		copies.Dealings = append(copies.Dealings, unchecked)
	}
	return copies, next, nil
}
