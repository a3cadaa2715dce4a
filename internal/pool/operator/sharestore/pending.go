package sharestore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// maxPendingRowCount limits the rows of a session to which AddPending adds one for another transcript.
const maxPendingRowCount = 16

// Pending is a share of a session whose outcome has not arrived, or may have been lost in a recovery.
// For generation 0, the share and PublicKey lack the referee's offset. PublicKey has the wire encoding.
type Pending struct {
	Entry
	Input protocol.OffsetInput
	// IsDisputed is set if the transcript is that of a dispute.
	IsDisputed bool
	// VRFKey is that of the session's descriptor.
	VRFKey signature.PublicKey
	// rowKey is nil for the default row of the session and kind.
	rowKey []byte
}

// Transcode implements wire.Value.
func (p *Pending) Transcode(c *wire.Codec) {
	c.Bytes(&p.PublicKey, maxPublicKeySize)
	p.Entry.Transcode(c)
	p.Input.Transcode(c)
	c.Bool(&p.IsDisputed)
	if c.HasSuffix(p.VRFKey != signature.PublicKey{}) {
		c.Fixed(p.VRFKey[:])
	}
}

func buildPendingKey(context protocol.Digest, isDisputed bool) []byte {
	if isDisputed {
		return append(buildKey(prefixPending, context[:]), 1)
	}
	return buildKey(prefixPending, context[:])
}

func (p *Pending) getRowKey() []byte {
	if p.rowKey != nil {
		return p.rowKey
	}
	return buildPendingKey(p.Input.Context, p.IsDisputed)
}

// ComputeTranscriptDigest returns the Entry.TranscriptDigest of the completed share. It is nil for a default row, and
// for generation 0, whose transcripts have different public keys.
func (p *Pending) ComputeTranscriptDigest() []byte {
	if p.Generation == 0 || bytes.Equal(p.getRowKey(), buildPendingKey(p.Input.Context, p.IsDisputed)) {
		return nil
	}
	return p.Input.ComputeDigest()
}

// ScanPending visits each pending share until visit fails. It is safe for concurrent use.
func (s *Store) ScanPending(visit func(*Pending) error) error {
	return s.database.Scan([]byte{prefixPending}, []byte{prefixPending + 1}, func(key, value []byte) (bool, error) {
		pending := &Pending{rowKey: bytes.Clone(key)}
		if err := wire.Decode(bytes.Clone(value), pending); err != nil {
			return false, fmt.Errorf("a pending share is corrupt: %w", err)
		}
		return true, visit(pending)
	})
}

// AddPending stores a new pending share. Each disputed transcript gets its own row, because notices can arrive in any
// order. Those beyond maxPendingRowCount share one row.
func (t *Transaction) AddPending(pending *Pending) error {
	if pending.IsDisputed {
		keys, err := t.listKeys(buildPendingKey(pending.Input.Context, false))
		if err != nil {
			return err
		}
		key := append(buildPendingKey(pending.Input.Context, true), pending.Input.ComputeDigest()...)
		isSameKey := func(other []byte) bool { return bytes.Equal(other, key) }
		if len(keys) >= maxPendingRowCount && !slices.ContainsFunc(keys, isSameKey) {
			key = append(buildPendingKey(pending.Input.Context, true), 0)
		}
		pending.rowKey = key
	}
	t.PutPending(pending)
	return nil
}

// PutPending overwrites the row of pending.
func (t *Transaction) PutPending(pending *Pending) {
	t.batch.Set(pending.getRowKey(), wire.Encode(pending))
	t.restore.hasPending = true
}

func (t *Transaction) listKeys(prefix []byte) (keys [][]byte, err error) {
	err = t.batch.Scan(prefix, kv.ComputePrefixEnd(prefix), func(key, _ []byte) (bool, error) {
		keys = append(keys, bytes.Clone(key))
		return true, nil
	})
	return keys, err
}

// PutCompleted stores entry, the unrecorded share of pending. That of a new key of protocol version 5, which has a
// VRFKey, still counts as a pending share of its session. Before that version, an outcome with the same context may
// follow a recovery that has lost the key.
func (t *Transaction) PutCompleted(pending *Pending, entry *Entry) {
	t.PutUnrecorded(entry)
	if pending.VRFKey != (signature.PublicKey{}) {
		t.batch.Set(slices.Concat(buildKey(prefixCompleted, pending.Input.Context[:]), buildUnrecordedKey(entry)), nil)
	}
}

// listSessionKeys returns the keys of a session's pending and completed shares, and of the rows that name the latter.
func (t *Transaction) listSessionKeys(context protocol.Digest) ([][]byte, error) {
	keys, err := t.listKeys(buildPendingKey(context, false))
	if !t.restore.hasUnrecorded {
		return keys, err
	}
	prefix := buildKey(prefixCompleted, context[:])
	completed, completedErr := t.listKeys(prefix)
	for _, key := range completed {
		keys = append(keys, key, key[len(prefix):])
	}
	return keys, errors.Join(err, completedErr)
}

// HasPending reports whether the session with context has a pending share, including those of PutCompleted.
func (t *Transaction) HasPending(context protocol.Digest) (bool, error) {
	keys, err := t.listSessionKeys(context)
	return len(keys) > 0, err
}

// SettlePending drops the shares that HasPending reports.
func (t *Transaction) SettlePending(context protocol.Digest) error {
	keys, err := t.listSessionKeys(context)
	for _, key := range keys {
		t.batch.Delete(key)
	}
	return err
}

// ClosedSession locates the records of a session that has an outcome, and may still have pending shares.
type ClosedSession struct {
	Context               protocol.Digest
	OpenIndex, CloseIndex uint64
}

// Transcode implements wire.Value.
func (s *ClosedSession) Transcode(c *wire.Codec) {
	c.Fixed(s.Context[:])
	wire.Uint(c, &s.OpenIndex)
	wire.Uint(c, &s.CloseIndex)
}

// PutClosedSession stores closed until DeleteClosedSession.
func (t *Transaction) PutClosedSession(closed *ClosedSession) {
	t.batch.Set(buildKey(prefixClosed, closed.Context[:]), wire.Encode(closed))
}

// DeleteClosedSession keeps the session's pending shares.
func (t *Transaction) DeleteClosedSession(context protocol.Digest) {
	t.batch.Delete(buildKey(prefixClosed, context[:]))
}

// ListClosedSessions returns the arguments of PutClosedSession.
func (s *Store) ListClosedSessions() (sessions []ClosedSession, err error) {
	err = s.database.Scan([]byte{prefixClosed}, []byte{prefixClosed + 1}, func(_, value []byte) (bool, error) {
		sessions = append(sessions, ClosedSession{})
		return true, wire.Decode(value, &sessions[len(sessions)-1])
	})
	return sessions, err
}

// DeletePending drops a pending share.
func (t *Transaction) DeletePending(pending *Pending) {
	t.batch.Delete(pending.getRowKey())
}
