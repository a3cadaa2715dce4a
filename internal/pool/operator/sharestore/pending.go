package sharestore

import (
	"bytes"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Pending is a share of a session whose outcome had not arrived when the operator lost the referee.
// For generation 0, the share and PublicKey lack the referee's offset. PublicKey has the wire encoding.
type Pending struct {
	Entry
	Input protocol.OffsetInput
	// IsDisputed tells apart the two transcripts with which a session may have closed.
	IsDisputed bool
}

// Transcode implements wire.Value.
func (p *Pending) Transcode(c *wire.Codec) {
	c.Bytes(&p.PublicKey, maxPublicKeySize)
	p.Entry.Transcode(c)
	p.Input.Transcode(c)
	c.Bool(&p.IsDisputed)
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

// SettlePending drops any pending share of a session whose outcome has arrived.
func (t *Transaction) SettlePending(descriptor *protocol.Descriptor) {
	if t.restore.hasPending {
		context := descriptor.ComputeContext()
		t.batch.Delete(buildPendingKey(context, false))
		t.batch.Delete(buildPendingKey(context, true))
	}
}

// DeletePending drops a pending share.
func (t *Transaction) DeletePending(pending *Pending) {
	t.batch.Delete(buildPendingKey(pending.Input.Context, pending.IsDisputed))
}
