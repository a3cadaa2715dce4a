package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

const (
	compressedKeySize = 33
	// addressPageSize is the number of closed sessions that one call of ExtendIndex reads.
	addressPageSize = 1024
	// payloadPrefixSize is long enough that no two issued keys share a prefix. A searched key can still differ after it.
	payloadPrefixSize = 16
)

// AddressIndex maps the payloads of secp256k1 keys' addresses to vaults. A Taproot output key takes a point
// multiplication, so each replica derives the index by itself, after Apply. See journal/current-keys.md. It is safe for
// concurrent use.
type AddressIndex struct {
	rows  table.Rows
	store kv.Store
	// keyPrefix is the key of the checkpoint of the indexed entries. Followed by a payload's prefix, it is the key of the
	// open index of that key's generation 0.
	keyPrefix []byte

	mutex sync.Mutex
	// indexedSize is the size of that checkpoint, or 0 until it has been compared with the ledger.
	indexedSize uint64
}

// NewAddressIndex returns the index that store holds under keyPrefix, which may be empty or that of another ledger.
func NewAddressIndex(store kv.Store, keyPrefix []byte) *AddressIndex {
	return &AddressIndex{rows: table.Rows{Reader: store}, store: store, keyPrefix: keyPrefix}
}

func (x *AddressIndex) newPayloadKey(payload []byte) []byte {
	return slices.Concat(x.keyPrefix, payload[:payloadPrefixSize])
}

// SearchVault is View.SearchVault for input that may also be the payload of an address. It indexes the missing entries
// as far as it must. If ctx ends first, the next call continues with them.
func (x *AddressIndex) SearchVault(ctx context.Context, view *View, publicKey []byte) (*state.Vault, error) {
	if len(publicKey) != address.KeyPayloadSize && len(publicKey) != address.HashPayloadSize {
		return view.SearchVault(publicKey)
	}
	if vault, err := x.findVault(view, publicKey); !errors.Is(err, table.ErrNotFound) {
		return vault, err
	}
	vault, err := view.SearchVault(publicKey)
	for isComplete := false; !isComplete && errors.Is(err, table.ErrNotFound); vault, err = x.findVault(view, publicKey) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if isComplete, err = x.ExtendIndex(view); err != nil {
			return nil, err
		}
	}
	return vault, err
}

// findVault checks the row's key against payload, so a row of another ledger has no effect.
func (x *AddressIndex) findVault(view *View, payload []byte) (*state.Vault, error) {
	openIndex, err := x.rows.FindIndex(x.newPayloadKey(payload), "address payload")
	if err != nil {
		return nil, err
	}
	vault, err := view.GetIssuedVault(openIndex)
	if err != nil {
		return nil, err
	}
	keyRecord, err := view.GetKeyRecord(vault.Generations[0].IssueIndex)
	if err != nil {
		return nil, err
	}
	if !address.HasPayload(vault.GetKeyType(), keyRecord.PublicKey, payload) {
		return nil, fmt.Errorf("address payload %x: %w", payload, table.ErrNotFound)
	}
	return vault, nil
}

// ExtendIndex adds one page of entries, and reports whether the index then covers view.
func (x *AddressIndex) ExtendIndex(view *View) (isComplete bool, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.indexedSize == 0 {
		if x.indexedSize, err = x.loadIndexedSize(view); err != nil {
			return false, err
		}
	}
	if x.indexedSize >= view.Size {
		return true, nil
	}
	var keys []indexedKey
	nextSize, err := view.ScanClosedSessions(x.indexedSize, addressPageSize, func(closed *state.ClosedSession) bool {
		if closed.State.IsIssued() && len(closed.PreviousMembers) == 0 {
			keys = append(keys, indexedKey{openIndex: closed.OpenIndex})
		}
		return true
	})
	if err := cmp.Or(err, view.computePayloads(keys)); err != nil {
		return false, err
	}
	checkpoint, err := view.ComputePrefixCheckpoint(nextSize)
	if err != nil {
		return false, err
	}
	batch := x.store.NewBatch()
	for _, key := range keys {
		for _, payload := range key.payloads {
			batch.Set(x.newPayloadKey(payload), wire.Encode((*table.IndexRow)(&key.openIndex)))
		}
	}
	batch.Set(x.keyPrefix, wire.Encode(checkpoint))
	if err := batch.Commit(kv.NoSync); err != nil {
		return false, err
	}
	x.indexedSize = nextSize
	return nextSize == view.Size, nil
}

// loadIndexedSize returns 1 unless view extends the stored checkpoint. While a replica runs, its ledger only grows.
func (x *AddressIndex) loadIndexedSize(view *View) (uint64, error) {
	var stored record.Checkpoint
	if isFound, err := x.rows.FindRow(x.keyPrefix, &stored); !isFound || err != nil || stored.Size > view.Size {
		return 1, nil //nolint:nilerr // An invalid row is derived again.
	}
	prefix, err := view.ComputePrefixCheckpoint(stored.Size)
	if err != nil {
		return 0, err
	}
	if prefix.Root != stored.Root {
		return 1, nil
	}
	return stored.Size, nil
}

// indexedKey is a key, with the open index of the session that issued it.
type indexedKey struct {
	openIndex uint64
	payloads  [][]byte
}

// computePayloads uses half of the cores.
func (v *View) computePayloads(keys []indexedKey) error {
	workerCount := min(max(1, runtime.GOMAXPROCS(0)/2), len(keys))
	var workers errgroup.Group
	for first := range workerCount {
		workers.Go(func() (err error) {
			for index := first; index < len(keys) && err == nil; index += workerCount {
				keys[index].payloads, err = v.listPayloads(keys[index].openIndex)
			}
			return err
		})
	}
	return workers.Wait()
}

// listPayloads returns nil for an Ed25519 key, whose payload is its public key.
func (v *View) listPayloads(openIndex uint64) ([][]byte, error) {
	session, err := v.GetSession(openIndex)
	if err != nil || session.Curve != group.Secp256k1 {
		return nil, err
	}
	keyRecord, err := v.GetKeyRecord(session.CloseIndex)
	if err != nil {
		return nil, err
	}
	return address.ListPayloads(session.GetKeyType(), keyRecord.PublicKey), nil
}
