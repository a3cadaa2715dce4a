package sharestore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// Pending is a share of a session whose outcome has not arrived, or may have been lost in a recovery.
// For generation 0, the share and PublicKey lack the referee's offset. PublicKey has the wire encoding.
type Pending struct {
	Entry
	Input protocol.OffsetInput
	// IsDisputed tells apart the two transcripts with which a session may have closed.
	IsDisputed bool
	// VRFKey is that of the session's descriptor.
	VRFKey signature.PublicKey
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

// ScanPending visits each pending share until visit fails. It is safe for concurrent use.
func (s *Store) ScanPending(visit func(*Pending) error) error {
	return s.database.Scan([]byte{prefixPending}, []byte{prefixPending + 1}, func(_, value []byte) (bool, error) {
		pending := new(Pending)
		if err := wire.Decode(bytes.Clone(value), pending); err != nil {
			return false, fmt.Errorf("a pending share is corrupt: %w", err)
		}
		return true, visit(pending)
	})
}

// PutPending stores pending instead of an earlier share of its session and kind.
func (t *Transaction) PutPending(pending *Pending) {
	t.batch.Set(buildPendingKey(pending.Input.Context, pending.IsDisputed), wire.Encode(pending))
	t.restore.hasPending = true
}

// HasPending reports whether the session with context has a pending share.
func (t *Transaction) HasPending(context protocol.Digest) (bool, error) {
	for _, isDisputed := range []bool{false, true} {
		if _, err := t.batch.Get(buildPendingKey(context, isDisputed)); !errors.Is(err, kv.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}

// SettlePending drops the pending shares of the session with context.
func (t *Transaction) SettlePending(context protocol.Digest) {
	t.batch.Delete(buildPendingKey(context, false))
	t.batch.Delete(buildPendingKey(context, true))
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
	t.batch.Delete(buildPendingKey(pending.Input.Context, pending.IsDisputed))
}
