package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Summaries and Load read the sessions that were open at the last summary, and all later ones. An invalid row among
// those must not stop them, because all replicas can share it. See journal/bugs/shared-row-error-stops-quorum.md.

// recentSessions holds those sessions, in ledger order.
type recentSessions struct {
	open, closed []*Session
	// unreadableIndices holds the open indices of the invalid rows, unless all of those belong to closed sessions.
	unreadableIndices []uint64
}

func (v *View) readRecentSessions() (recent recentSessions, _ error) {
	addSession := func(openIndex uint64, session *Session, err error) error {
		switch {
		case errors.Is(err, table.ErrRow):
			recent.unreadableIndices = append(recent.unreadableIndices, openIndex)
		case err != nil:
			return err
		case v.hideLaterClose(session).State == SessionOpen:
			recent.open = append(recent.open, session)
		default:
			recent.closed = append(recent.closed, session)
		}
		return nil
	}
	for _, openIndex := range v.summary.openIndices {
		session := new(Session)
		err := v.Rows.ReadRow(table.Sessions.NewIndexKey(openIndex), session)
		if err != nil && errors.Is(v.newAbsentSessionError(openIndex), table.ErrPruned) { // By an entry beyond the view.
			continue
		}
		if err := addSession(openIndex, session, err); err != nil {
			return recent, err
		}
	}
	err := scanSinceSummary(v, table.Sessions, addSession)
	if uint64(len(recent.open)) == v.Counters.OpenSessions {
		recent.unreadableIndices = nil
	}
	return recent, err
}

// scanSinceSummary passes each row of t from the summary on to visit, with its ledger index and its decoding error.
func scanSinceSummary[T any, P wire.Pointer[T]](v *View, t table.Table, visit func(uint64, P, error) error) error {
	return v.Rows.Scan(t.NewIndexKey(v.summary.size), t.NewIndexKey(v.Size), func(key, value []byte) (bool, error) {
		row := P(new(T))
		err := table.DecodeRow(key, slices.Clone(value), row)
		return true, visit(binary.BigEndian.Uint64(key[len(key)-8:]), row, err)
	})
}

// ListOpenSessions returns the open sessions in ledger order. If the row of one is invalid, it returns the others with
// ErrRow. Its cost does not depend on the number of keys.
func (v *View) ListOpenSessions() ([]*Session, error) {
	recent, err := v.readRecentSessions()
	if err == nil && len(recent.unreadableIndices) > 0 {
		err = fmt.Errorf("%w: the row of an open session is invalid, at one of the ledger indices %v", table.ErrRow,
			recent.unreadableIndices)
	}
	return recent.open, err
}

// checkSessionCounts precedes each rule that reads Epoch.GetSessionCount. Load cannot count the members of an open
// session with an invalid row, so a replica that has restarted would decide differently.
func (v *View) checkSessionCounts() (err error) {
	if v.Counters.OpenSessions > 0 {
		_, err = v.ListOpenSessions()
	}
	return err
}

// deriveClosedSession returns the members and the state that the row at closeIndex should hold, or else rowErr.
func (v *View) deriveClosedSession(recent recentSessions, closeIndex uint64, rowErr error) (*ClosedSession, error) {
	index := slices.IndexFunc(recent.closed, func(session *Session) bool { return session.CloseIndex == closeIndex })
	if index < 0 {
		return nil, rowErr
	}
	session := recent.closed[index]
	closed := &ClosedSession{State: session.State, Members: session.Members}
	if session.Generation > 0 {
		previous, err := v.GetSession(session.Previous.OpenIndex)
		if err != nil {
			return nil, errors.Join(rowErr, err)
		}
		closed.PreviousMembers = previous.Members
	}
	return closed, nil
}
