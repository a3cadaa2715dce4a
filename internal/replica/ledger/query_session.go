package ledger

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// MaxScanRowCount is the most closed sessions that one call of a List method reads, which takes a few milliseconds.
const MaxScanRowCount = 4096

// GetSession returns the session that the record at openIndex opened, or ErrNotFound.
func (v *View) GetSession(openIndex uint64) (*Session, error) {
	session := new(Session)
	found, err := v.findRow(tableSessions.newIndexKey(openIndex), session)
	if err != nil {
		return nil, err
	}
	if !found || openIndex >= v.Size {
		return nil, fmt.Errorf("session at ledger index %d: %w", openIndex, ErrNotFound)
	}
	return v.hideLaterClose(session), nil
}

func (v *View) hideLaterClose(session *Session) *Session {
	if session.CloseIndex >= v.Size {
		session.State, session.CloseIndex = SessionOpen, 0
	}
	return session
}

// FindSession returns the session with id, or ErrNotFound.
func (v *View) FindSession(id protocol.SessionID) (*Session, error) {
	openIndex, err := v.findIndex(tableSessionIDs.newKey(id[:]), "session")
	if err != nil {
		return nil, err
	}
	return v.GetSession(openIndex)
}

// ListOpenSessions returns the open sessions in ledger order. Its cost does not depend on the number of keys.
func (v *View) ListOpenSessions() (sessions []*Session, err error) {
	collectOpen := func(session *Session) bool {
		if v.hideLaterClose(session).State == SessionOpen {
			sessions = append(sessions, session)
		}
		return true
	}
	for _, openIndex := range v.summary.openIndices {
		session := new(Session)
		if err := v.readRow(tableSessions.newIndexKey(openIndex), session); err != nil {
			return nil, err
		}
		collectOpen(session)
	}
	err = scanRows(v, tableSessions.newIndexKey(v.summary.size), tableSessions.newIndexKey(v.Size), collectOpen)
	return sessions, err
}

// GetDescriptor expands a session with its members' keys and, for a reshare, the previous generation.
func (v *View) GetDescriptor(session *Session) (*protocol.Descriptor, error) {
	members, err := v.expandMembers(session)
	if err != nil {
		return nil, err
	}
	descriptor := &protocol.Descriptor{ClusterID: v.Genesis.ClusterID, Version: session.Version, SessionID: session.ID,
		OpenIndex: session.OpenIndex, VaultHash: session.VaultHash, Generation: session.Generation, Curve: session.Curve,
		Threshold: v.Genesis.Threshold, Members: members, Pin: session.Pin, Branch: session.Branch}
	if descriptor.HasVRFKey() {
		descriptor.VRFKey = v.GetAuthorityAt(session.OpenIndex).VRFKey
	}
	if session.Generation == 0 {
		return descriptor, nil
	}
	previous, err := v.GetSession(session.Previous.OpenIndex)
	if err != nil {
		return nil, err
	}
	record, err := v.GetKeyRecord(session.Previous.IssueIndex)
	if err != nil {
		return nil, err
	}
	descriptor.Previous = &protocol.PreviousGeneration{RecordDigest: record.ComputeDigest(),
		Commitments: record.Commitments}
	descriptor.Previous.Members, err = v.expandMembers(previous)
	return descriptor, err
}

func (v *View) expandMembers(session *Session) ([]protocol.Member, error) {
	members := make([]protocol.Member, len(session.Members))
	for index, id := range session.Members {
		operator, keys, err := v.getEpochKeys(id)
		if err != nil {
			return nil, err
		}
		members[index] = keys.NewMember(id.Operator, operator.SigningKey, session.Version, session.Curve)
	}
	return members, nil
}

// GetOutcome returns how the session at openIndex closed, or ErrNotFound while it is open.
// It lacks recovery data that a later entry has released.
func (v *View) GetOutcome(openIndex uint64) (*protocol.Outcome, error) {
	session, err := v.GetSession(openIndex)
	if err != nil {
		return nil, err
	}
	outcome, err := v.readClosingRecord(session)
	if err != nil {
		return nil, err
	}
	descriptor, err := v.GetDescriptor(session)
	if err != nil {
		return nil, err
	}
	outcome.Descriptor = *descriptor
	if session.State == SessionDisputed {
		if outcome.ExchangeProofs, err = v.ListExchangeProofs(descriptor); err != nil {
			return nil, err
		}
		recovery := new(protocol.Recovery)
		if found, err := v.findRow(tableRecoveries.newIndexKey(session.CloseIndex), recovery); err != nil {
			return nil, err
		} else if found {
			outcome.Recovery = recovery
		}
	}
	return outcome, nil
}

// readClosingRecord returns an outcome without descriptor and recovery data.
func (v *View) readClosingRecord(session *Session) (*protocol.Outcome, error) {
	if session.State == SessionOpen {
		return nil, fmt.Errorf("outcome of open session %s: %w", session.ID, ErrNotFound)
	}
	if session.State == SessionAborted {
		abort, err := v.GetAbort(session.CloseIndex)
		if err != nil {
			return nil, err
		}
		return &protocol.Outcome{LedgerIndex: session.CloseIndex, AbortedHeaders: abort.Headers}, nil
	}
	record, err := v.GetKeyRecord(session.CloseIndex)
	return &protocol.Outcome{LedgerIndex: session.CloseIndex, Record: record}, err
}

// FindHeader returns the dealer's header from the closing record of session or from a LateHeader, or ErrNotFound.
// The LateHeader may be beyond the view.
func (v *View) FindHeader(session *Session, dealer protocol.Index) (*protocol.Header, error) {
	outcome, err := v.readClosingRecord(session)
	if err != nil {
		return nil, err
	}
	for _, header := range outcome.ListKnownHeaders() {
		if header.Dealer == dealer {
			return &header, nil
		}
	}
	header := new(protocol.Header)
	if found, err := v.findRow(newLateHeaderKey(session.OpenIndex, dealer), header); found || err != nil {
		return header, err
	}
	return nil, fmt.Errorf("header of dealer %d in session %s: %w", dealer, session.ID, ErrNotFound)
}

// ScanClosedSessions visits at most rowLimit closed sessions from ledger index startIndex on, until visit returns
// false. It returns the index at which to resume, which is at least Size once the scan is complete.
func (v *View) ScanClosedSessions(
	startIndex uint64, rowLimit int, visit func(*ClosedSession) bool,
) (nextIndex uint64, err error) {
	if startIndex >= v.Size {
		return startIndex, nil
	}
	nextIndex = v.Size
	err = scanRows(v, tableClosedSessions.newIndexKey(startIndex), tableClosedSessions.newIndexKey(v.Size),
		func(closed *ClosedSession) bool {
			if closed.SupersededIndex >= v.Size {
				closed.SupersededIndex = 0
			}
			rowLimit--
			if visit(closed) && rowLimit > 0 {
				return true
			}
			nextIndex = closed.CloseIndex + 1
			return false
		})
	return nextIndex, err
}

// Page is one step of a resumable scan. It can be empty although the scan is incomplete.
type Page struct {
	ClosedSessions []*ClosedSession
	// NextIndex is the start index of the next page. The scan has caught up once it reaches View.Size.
	NextIndex uint64
}

// ListOperatorClosedSessions returns the next page of operator's outcome stream: at most limit (1 or more) sessions
// that closed at startIndex or later and in which it was a member or dealer. GetOutcome expands each.
func (v *View) ListOperatorClosedSessions(
	operator protocol.OperatorID, startIndex uint64, limit int,
) (page Page, err error) {
	page.NextIndex, err = v.ScanClosedSessions(startIndex, MaxScanRowCount, func(closed *ClosedSession) bool {
		if closed.HasParticipant(operator) {
			page.ClosedSessions = append(page.ClosedSessions, closed)
		}
		return len(page.ClosedSessions) < limit
	})
	return page, err
}

// ListRecoveryIndices returns at most limit issue indices, from startIndex on, whose recovery data is still stored.
func (v *View) ListRecoveryIndices(startIndex uint64, limit int) (indices []uint64, err error) {
	err = v.reader.Scan(tableRecoveries.newIndexKey(min(startIndex, v.Size)), tableRecoveries.newIndexKey(v.Size),
		func(key, _ []byte) (bool, error) {
			if len(indices) >= limit {
				return false, nil
			}
			indices = append(indices, parseIndexKey(key))
			return true, nil
		})
	return indices, err
}
