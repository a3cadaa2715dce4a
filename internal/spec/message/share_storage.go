package message

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// MaxStorageKeyCount is the most keys in one ShareStorageQuery or ShareStorageReceipt.
const MaxStorageKeyCount = MaxOutcomeBatchCount

// ShareStorageReceipt names new keys by the ledger indices of their records. An operator sends it to every replica once
// it has synced its shares of those keys. A replica sends it for keys of which a threshold of members have.
type ShareStorageReceipt struct {
	Indices []uint64
}

// Transcode implements wire.Value.
func (m *ShareStorageReceipt) Transcode(c *wire.Codec) {
	wire.ListFunc(c, &m.Indices, MaxStorageKeyCount, func(index *uint64, c *wire.Codec) { wire.Uint(c, index) })
}

// FindReceiptWorker returns the one of a replica's workers that takes ShareStorageReceipts for it.
func FindReceiptWorker(workers []ListedWorker) (worker signature.PublicKey, found bool) {
	for _, duty := range [...]Duty{DutySegments, DutyFanOut, DutyPads} {
		if index := slices.IndexFunc(workers, func(w ListedWorker) bool { return w.Duty == duty }); index >= 0 {
			return workers[index].Key, true
		}
	}
	return worker, false
}

// MaxRelayedReceiptCount is the most operators in one RelayedStorageReceipts.
const MaxRelayedReceiptCount = 256

// OperatorReceipt is a ShareStorageReceipt with its sender.
type OperatorReceipt struct {
	Operator signature.PublicKey
	ShareStorageReceipt
}

// Transcode implements wire.Value.
func (r *OperatorReceipt) Transcode(c *wire.Codec) {
	c.Fixed(r.Operator[:])
	r.ShareStorageReceipt.Transcode(c)
}

// RelayedStorageReceipts (from a separate worker) gives its replica the receipts that operators have sent the worker.
type RelayedStorageReceipts struct {
	Receipts []OperatorReceipt
}

// Transcode implements wire.Value.
func (m *RelayedStorageReceipts) Transcode(c *wire.Codec) {
	wire.List(c, &m.Receipts, MaxRelayedReceiptCount)
}

// IssuedKey is a new key with the ledger index of its record.
type IssuedKey struct {
	Index     uint64
	PublicKey []byte
}

// Transcode implements wire.Value.
func (k *IssuedKey) Transcode(c *wire.Codec) {
	wire.Uint(c, &k.Index)
	c.Bytes(&k.PublicKey, maxPublicKeySize)
}

// ShareStorageQuery asks a member or a replica for a late ShareStorageReceipt. The sender has certified the keys, so a
// member that lacks one requests its outcomes there too.
type ShareStorageQuery struct {
	Keys []IssuedKey
}

// Transcode implements wire.Value.
func (m *ShareStorageQuery) Transcode(c *wire.Codec) { wire.List(c, &m.Keys, MaxStorageKeyCount) }
