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

// audit describes one stored dealing.
type audit struct {
	sessionID  protocol.SessionID
	closeIndex uint64
	dealer     protocol.Index
	// members lists the operators that have yet to check the dealing.
	members []protocol.OperatorID
}

func (a *audit) Transcode(c *wire.Codec) {
	c.Fixed(a.sessionID[:])
	wire.Uint(c, &a.closeIndex)
	wire.Uint(c, &a.dealer)
	wire.UintList(c, &a.members, protocol.MaxCommitteeSize)
}

func (a *audit) buildKey(prefix string) []byte {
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

// readAudits returns the stored audits in the order of their sessions' closing records.
func readAudits(store kv.Reader) (audits []*audit, err error) {
	prefix := []byte(auditPrefix)
	err = store.Scan(prefix, kv.ComputePrefixEnd(prefix), func(_, value []byte) (bool, error) {
		audits = append(audits, new(audit))
		return true, wire.Decode(value, audits[len(audits)-1])
	})
	slices.SortStableFunc(audits, func(a, b *audit) int { return cmp.Compare(a.closeIndex, b.closeIndex) })
	return audits, wrapStorageError(err)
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
