package dealingaudit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Each prefix is followed by a session ID and a dealer's index. The next sync of the Raft log covers a write.
const (
	auditPrefix   = "DealingAudit/"
	dealingPrefix = "UnusedDealing/"
)

// requestPrefix is followed by a session ID. The row holds a message.DealingAuditRequest without dealings, so that an
// audit needs no ledger row that can be pruned.
const requestPrefix = "DealingAuditRequest/"

func buildRequestKey(id protocol.SessionID) []byte { return append([]byte(requestPrefix), id[:]...) }

type auditID struct {
	sessionID  protocol.SessionID
	closeIndex uint64
	dealer     protocol.Index
}

// sortAudits puts ids in the order of their sessions' closing records.
func sortAudits(ids []auditID) { slices.SortStableFunc(ids, compareCloseIndices) }

func compareCloseIndices(a, b auditID) int { return cmp.Compare(a.closeIndex, b.closeIndex) }

// audit describes one stored dealing.
type audit struct {
	auditID
	// members lists the operators that have yet to check the dealing.
	members []protocol.OperatorID
}

func (a *audit) Transcode(c *wire.Codec) {
	c.Fixed(a.sessionID[:])
	wire.Uint(c, &a.closeIndex)
	wire.Uint(c, &a.dealer)
	wire.UintList(c, &a.members, protocol.MaxCommitteeSize)
}

func (a auditID) buildKey(prefix string) []byte {
	return slices.Concat([]byte(prefix), a.sessionID[:], []byte{byte(a.dealer)})
}

// writeRow stores a, or deletes it and its dealing if no member is left.
func (a *audit) writeRow(writer kv.Writer) {
	if len(a.members) > 0 {
		writer.Set(a.buildKey(auditPrefix), wire.Encode(a))
		return
	}
	writer.Delete(a.buildKey(auditPrefix))
	writer.Delete(a.buildKey(dealingPrefix))
}

type storedDealing struct{ *protocol.Dealing }

func (d storedDealing) Transcode(c *wire.Codec) {
	d.Dealing.Transcode(c)
	d.Hints.Transcode(c)
}

// readAudit returns an audit without members if store lacks the row.
func readAudit(store kv.Reader, id auditID) (*audit, error) {
	stored := &audit{auditID: id}
	encoded, err := store.Get(id.buildKey(auditPrefix))
	if errors.Is(err, kv.ErrNotFound) {
		return stored, nil
	} else if err == nil {
		err = wire.Decode(encoded, stored)
	}
	return stored, wrapStorageError(err)
}

// scanAudits visits the audits from the key start, or all if that is nil. It returns the key of the audit for which
// visit has returned false, or nil.
func scanAudits(store kv.Reader, start []byte, visit func(*audit) bool) (next []byte, err error) {
	if start == nil {
		start = []byte(auditPrefix)
	}
	err = store.Scan(start, kv.ComputePrefixEnd([]byte(auditPrefix)), func(key, value []byte) (bool, error) {
		stored := new(audit)
		if err := wire.Decode(value, stored); err != nil {
			return false, err
		}
		if !visit(stored) {
			next = slices.Clone(key)
		}
		return next == nil, nil
	})
	return next, wrapStorageError(err)
}

// removeMember ends an audit for operator. It deletes the request of a session together with its last dealing.
func removeMember(batch kv.ReadWriter, id auditID, operator protocol.OperatorID) error {
	stored, err := readAudit(batch, id)
	if err != nil {
		return err
	}
	stored.members = slices.DeleteFunc(stored.members, func(member protocol.OperatorID) bool { return member == operator })
	if stored.writeRow(batch); len(stored.members) > 0 {
		return nil
	}
	prefix, hasOtherDealing := append([]byte(auditPrefix), id.sessionID[:]...), false
	err = batch.Scan(prefix, kv.ComputePrefixEnd(prefix), func(_, _ []byte) (bool, error) {
		hasOtherDealing = true
		return false, nil
	})
	if !hasOtherDealing {
		batch.Delete(buildRequestKey(id.sessionID))
	}
	return wrapStorageError(err)
}

// readEmptyRequest returns nil for a session whose dealings a release before protocol version 7 has stored.
func readEmptyRequest(store kv.Reader, id protocol.SessionID) (*message.DealingAuditRequest, error) {
	encoded, err := store.Get(buildRequestKey(id))
	if errors.Is(err, kv.ErrNotFound) {
		return nil, nil
	}
	request := new(message.DealingAuditRequest)
	if err == nil {
		err = wire.Decode(encoded, request)
	}
	return request, wrapStorageError(err)
}

// readDealings omits the keys that have been deleted.
func readDealings(store kv.Reader, keys [][]byte) (dealings []protocol.Dealing, _ error) {
	for _, key := range keys {
		encoded, err := store.Get(key)
		if errors.Is(err, kv.ErrNotFound) {
			continue
		}
		var dealing protocol.Dealing
		if err == nil {
			err = wire.Decode(encoded, storedDealing{&dealing})
		}
		if err != nil {
			return nil, wrapStorageError(err)
		}
		dealings = append(dealings, dealing)
	}
	return dealings, nil
}

func wrapStorageError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: access the unused dealings: %w", ledger.ErrStorage, err)
}
