package query

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// GetOutcome returns how the session at openIndex closed, or ErrNotFound while it is open.
// It lacks recovery data that a later entry has released.
func (v *View) GetOutcome(openIndex uint64) (*protocol.Outcome, error) {
	session, err := v.GetSession(openIndex)
	if err != nil {
		return nil, err
	}
	outcome, err := v.ReadClosingRecord(session)
	if err != nil {
		return nil, err
	}
	descriptor, err := v.GetDescriptor(session)
	if err != nil {
		return nil, err
	}
	outcome.Descriptor = *descriptor
	if session.State == state.SessionDisputed {
		if outcome.ExchangeProofs, err = v.ListExchangeProofs(descriptor); err != nil {
			return nil, err
		}
	}
	if outcome.Record != nil && log.GetRecoveryDataDigest(outcome.Record) != (protocol.Digest{}) {
		recoveryData := new(protocol.RecoveryData)
		if found, err := v.Rows.FindRow(table.RecoveryData.NewIndexKey(session.CloseIndex), recoveryData); err != nil {
			return nil, err
		} else if found {
			outcome.RecoveryData = recoveryData
		}
	}
	return outcome, nil
}

// Page is one step of a resumable scan. It can be empty although the scan is incomplete.
type Page struct {
	ClosedSessions []*state.ClosedSession
	// NextIndex is the start index of the next page. The scan has caught up once it reaches View.Size.
	NextIndex uint64
}

// ListOperatorClosedSessions returns the next page of operator's outcome stream: at most limit (1 or more) sessions
// that closed at startIndex or later and in which it was a member or dealer. GetOutcome expands each.
func (v *View) ListOperatorClosedSessions(
	operator protocol.OperatorID, startIndex uint64, limit int,
) (page Page, err error) {
	page.NextIndex, err = v.ScanClosedSessions(startIndex, state.MaxScanRowCount, func(closed *state.ClosedSession) bool {
		if closed.HasParticipant(operator) {
			page.ClosedSessions = append(page.ClosedSessions, closed)
		}
		return len(page.ClosedSessions) < limit
	})
	return page, err
}

// ListUnconfirmedIndices returns at most limit (1 or more) open indices, from startIndex on, of current generations
// that lack t confirmations. It may omit those that a later entry has confirmed or superseded.
func (v *View) ListUnconfirmedIndices(startIndex uint64, limit int) (indices []uint64, err error) {
	err = v.Rows.Scan(table.Unconfirmed.NewIndexKey(min(startIndex, v.Size)), table.Unconfirmed.NewIndexKey(v.Size),
		func(key, _ []byte) (bool, error) {
			indices = append(indices, table.ParseIndexKey(key))
			return len(indices) < limit, nil
		})
	return indices, err
}
