package state

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// MaxScanRowCount is the most closed sessions that one call of a List method reads, which takes a few milliseconds.
const MaxScanRowCount = 4096

// GetSession returns the session that the record at openIndex opened, or ErrNotFound, which may be ErrPruned.
func (v *View) GetSession(openIndex uint64) (*Session, error) {
	session := new(Session)
	found, err := v.Rows.FindRow(table.Sessions.NewIndexKey(openIndex), session)
	if err != nil {
		return nil, err
	}
	if !found || openIndex >= v.Size {
		return nil, v.newAbsentSessionError(openIndex)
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
	openIndex, err := v.Rows.FindIndex(table.SessionIDs.NewKey(id[:]), "session")
	if err != nil {
		return nil, err
	}
	return v.GetSession(openIndex)
}

// GetDescriptor expands a session with its members' keys and, for a reshare, the previous generation.
func (v *View) GetDescriptor(session *Session) (*protocol.Descriptor, error) {
	members, err := v.expandMembers(session)
	if err != nil {
		return nil, err
	}
	descriptor := &protocol.Descriptor{ClusterID: v.Genesis.ClusterID, Version: session.Version, SessionID: session.ID,
		OpenIndex: session.OpenIndex, VaultHash: session.VaultHash, Generation: session.Generation, Curve: session.Curve,
		Threshold: v.Genesis.Threshold, Members: members, Pin: session.Pin, Scheme: session.Scheme, Branch: session.Branch}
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
	summary, err := v.getKeySummary(session.Previous.IssueIndex)
	if err != nil {
		return nil, err
	}
	descriptor.Previous = &protocol.PreviousGeneration{RecordDigest: summary.RecordDigest,
		Commitments: summary.Commitments}
	descriptor.Previous.Members, err = v.expandMembers(previous)
	return descriptor, err
}

func (v *View) expandMembers(session *Session) ([]protocol.Member, error) {
	members := make([]protocol.Member, len(session.Members))
	for index, id := range session.Members {
		operator, keys, err := v.GetEpochKeys(id)
		if err != nil {
			return nil, err
		}
		members[index] = keys.NewMember(id.Operator, operator.SigningKey, session.Version, session.Curve)
	}
	return members, nil
}

// ReadClosingRecord returns an outcome without descriptor and recovery data.
func (v *View) ReadClosingRecord(session *Session) (*protocol.Outcome, error) {
	if session.State == SessionOpen {
		return nil, fmt.Errorf("outcome of open session %s: %w", session.ID, table.ErrNotFound)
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
	// A LateHeader exists only for a dealer that the closing record lacks, and is a hundredth of its size.
	if late := new(protocol.Header); session.State != SessionOpen {
		if found, err := v.Rows.FindRow(newLateHeaderKey(session.OpenIndex, dealer), late); found || err != nil {
			return late, err
		}
	}
	outcome, err := v.ReadClosingRecord(session)
	if err != nil {
		return nil, err
	}
	for _, header := range outcome.ListKnownHeaders() {
		if header.Dealer == dealer {
			return &header, nil
		}
	}
	return nil, fmt.Errorf("header of dealer %d in session %s: %w", dealer, session.ID, table.ErrNotFound)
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
	err = table.ScanRows(v.Rows, table.ClosedSessions.NewIndexKey(startIndex), table.ClosedSessions.NewIndexKey(v.Size),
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
