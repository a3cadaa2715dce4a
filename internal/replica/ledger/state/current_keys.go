package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// From protocol version 6, table.CurrentKeys has one row for each current generation of a prefix of the entries. Each
// record extends that prefix by up to maxBackfillCount closed sessions, and a scan reads table.ClosedSessions beyond
// it. See journal/current-keys.md.

// CurrentKey is the current generation of a vault that is not closed.
type CurrentKey struct {
	Generation
	Members []record.EpochID
}

// encodeRow uses plain varints, which a scan decodes without an allocation. The issue index is the row's key.
func (k *CurrentKey) encodeRow() []byte {
	row := binary.AppendUvarint(make([]byte, 0, 4*len(k.Members)), k.IssueIndex-k.OpenIndex)
	for _, member := range k.Members {
		row = binary.AppendUvarint(binary.AppendUvarint(row, uint64(member.Operator)), uint64(member.Epoch))
	}
	return row
}

// decodeRow reuses k.Members. It requires operator IDs below operatorCount.
func (k *CurrentKey) decodeRow(key, row []byte, operatorCount int) error {
	isValid := true
	readUint := func() uint64 {
		value, size := binary.Uvarint(row)
		isValid, row = isValid && size > 0, row[max(size, 0):]
		return value
	}
	k.IssueIndex, k.Members = table.ParseIndexKey(key), k.Members[:0]
	k.OpenIndex = k.IssueIndex - readUint()
	for isValid && len(row) > 0 {
		operator, epoch := readUint(), readUint()
		k.Members = append(k.Members, record.EpochID{Operator: protocol.OperatorID(operator), Epoch: uint32(epoch)})
		isValid = isValid && operator < uint64(operatorCount) && len(k.Members) <= protocol.MaxCommitteeSize
	}
	if !isValid {
		return fmt.Errorf("%w: the row of table %c for ledger index %d is invalid", table.ErrRow, key[1], k.IssueIndex)
	}
	return nil
}

// GetCurrentKey returns nil unless IsCurrent holds.
func (r *ClosedSession) GetCurrentKey() *CurrentKey {
	if !r.IsCurrent() {
		return nil
	}
	return &CurrentKey{Generation{OpenIndex: r.OpenIndex, IssueIndex: r.CloseIndex}, r.Members}
}

// ScanCurrentKeys visits the current generations with issue indices in [startIndex, endIndex) in ascending order, until
// visit returns false or rowLimit rows are read. It returns the index at which to resume, which is at least
// min(endIndex, Size) once the scan is complete. It omits generations that an entry beyond the view has superseded.
// The argument of visit is valid only during the call.
func (v *View) ScanCurrentKeys(
	startIndex, endIndex uint64, rowLimit int, visit func(*CurrentKey) bool,
) (nextIndex uint64, err error) {
	if endIndex = min(endIndex, v.Size); startIndex >= endIndex {
		return startIndex, nil
	}
	visitRow := func(issueIndex uint64, key *CurrentKey) bool {
		if rowLimit--; (key == nil || visit(key)) && rowLimit > 0 {
			return true
		}
		nextIndex = issueIndex + 1
		return false
	}
	if startIndex >= v.currentKeyIndexSize {
		nextIndex = endIndex
		err = table.ScanRows(v.Rows, table.ClosedSessions.NewIndexKey(startIndex), table.ClosedSessions.NewIndexKey(endIndex),
			func(closed *ClosedSession) bool { return visitRow(closed.CloseIndex, closed.GetCurrentKey()) })
		return nextIndex, err
	}
	var current CurrentKey
	nextIndex = min(endIndex, v.currentKeyIndexSize)
	err = v.Rows.Scan(table.CurrentKeys.NewIndexKey(startIndex), table.CurrentKeys.NewIndexKey(nextIndex),
		func(key, row []byte) (bool, error) {
			if err := current.decodeRow(key, row, len(v.Registry.Operators)); err != nil {
				return false, err
			}
			return visitRow(current.IssueIndex, &current), nil
		})
	return nextIndex, err
}

// extendCurrentKeyIndex precedes the record's mutation. The prefix includes the record if it includes all earlier ones.
func (t *transaction) extendCurrentKeyIndex() error {
	view := t.view
	var keys []*CurrentKey
	collectKey := func(key *CurrentKey) bool {
		keys = append(keys, key) // Beyond the prefix, each is a new value.
		return true
	}
	nextIndex, err := view.ScanCurrentKeys(view.currentKeyIndexSize, t.index, maxBackfillCount, collectKey)
	if errors.Is(err, table.ErrRow) { // No rule depends on the index. The scans that read this row report the error.
		return nil
	} else if err != nil {
		return err
	}
	if view.currentKeyIndexSize = nextIndex; nextIndex == t.index {
		view.currentKeyIndexSize++
	}
	for _, key := range keys {
		t.insertCurrentKey(key)
	}
	return nil
}

func (t *transaction) insertCurrentKey(key *CurrentKey) {
	if key.IssueIndex < t.view.currentKeyIndexSize {
		t.insertValue(table.CurrentKeys.NewIndexKey(key.IssueIndex), key.encodeRow())
	}
}

// supersedeGeneration ends the current generation that closed has issued.
func (t *transaction) supersedeGeneration(closed *ClosedSession) {
	closed.SupersededIndex, t.result.Superseded = t.index, closed
	t.writeRow(table.ClosedSessions.NewIndexKey(closed.CloseIndex), closed)
	if closed.CloseIndex < t.view.currentKeyIndexSize {
		t.writer.Delete(table.CurrentKeys.NewIndexKey(closed.CloseIndex))
	}
}
