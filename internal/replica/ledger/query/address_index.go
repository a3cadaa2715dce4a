package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

const (
	compressedKeySize = 33
	// addressPageSize is the number of keys that an update derives between two checks of its context.
	addressPageSize = 4096
)

// payloadPrefix is long enough that no two issued keys share one. A searched key can still differ after it.
type payloadPrefix [16]byte

// AddressIndex maps the payloads of secp256k1 keys' addresses to vaults. A Taproot output key takes a point
// multiplication, which would slow down Apply, so the index is in memory and grows only when a search misses. It is
// safe for concurrent use.
type AddressIndex struct {
	mutex       sync.Mutex
	openIndices map[payloadPrefix]uint64
	// completeSize is a ledger size such that every key whose session opened before it is indexed.
	completeSize uint64
	// cursor is the row at which an interrupted pass continues, or nil. passSize becomes completeSize after that pass.
	cursor   []byte
	passSize uint64
}

// SearchVault is View.SearchVault for input that may also be the payload of an address. If ctx ends first, the next
// call continues the indexing.
func (x *AddressIndex) SearchVault(ctx context.Context, view *View, publicKey []byte) (*state.Vault, error) {
	vault, err := view.SearchVault(publicKey)
	if !errors.Is(err, table.ErrNotFound) ||
		len(publicKey) != address.KeyPayloadSize && len(publicKey) != address.HashPayloadSize {
		return vault, err
	}
	for hasStartedPass := false; ctx.Err() == nil; {
		x.mutex.Lock()
		openIndex, isFound := x.openIndices[payloadPrefix(publicKey)]
		isComplete := x.completeSize >= view.Size || hasStartedPass && x.cursor == nil
		var indexErr error
		if !isFound && !isComplete {
			hasStartedPass = hasStartedPass || x.cursor == nil
			indexErr = x.indexNextPage(view)
		}
		x.mutex.Unlock()
		switch {
		case indexErr != nil:
			return nil, indexErr
		case isFound && openIndex < view.Size:
			return view.getAddressVault(openIndex, publicKey)
		case isFound || isComplete:
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// getAddressVault is GetIssuedVault, but returns ErrNotFound unless the vault's key has an address with payload.
func (v *View) getAddressVault(openIndex uint64, payload []byte) (*state.Vault, error) {
	vault, err := v.GetIssuedVault(openIndex)
	if err != nil {
		return nil, err
	}
	keyRecord, err := v.GetKeyRecord(vault.Generations[0].IssueIndex)
	if err != nil {
		return nil, err
	}
	if !address.HasPayload(vault.GetKeyType(), keyRecord.PublicKey, payload) {
		return nil, fmt.Errorf("address payload %x: %w", payload, table.ErrNotFound)
	}
	return vault, nil
}

func (x *AddressIndex) indexNextPage(view *View) error {
	if x.cursor == nil {
		sessions, err := view.ListOpenSessions()
		if err != nil {
			return err
		}
		x.cursor, x.passSize = table.PublicKeys.NewKey([]byte{2}), view.Size
		for _, session := range sessions {
			x.passSize = min(x.passSize, session.OpenIndex)
		}
	}
	var keys []indexedKey
	var nextCursor []byte
	err := view.Rows.Scan(x.cursor, table.PublicKeys.NewKey([]byte{4}), func(key, value []byte) (bool, error) {
		if len(keys) == addressPageSize {
			nextCursor = bytes.Clone(key)
			return false, nil
		}
		var openIndex table.IndexRow
		err := table.DecodeRow(key, value, &openIndex)
		if publicKey := key[2:]; len(publicKey) == compressedKeySize && uint64(openIndex) >= x.completeSize {
			keys = append(keys, indexedKey{publicKey: bytes.Clone(publicKey), openIndex: uint64(openIndex)})
		}
		return true, err
	})
	if err := cmp.Or(err, view.computePayloads(keys)); err != nil {
		return err
	}
	if x.openIndices == nil {
		x.openIndices = make(map[payloadPrefix]uint64)
	}
	for _, key := range keys {
		for _, payload := range key.payloads {
			x.openIndices[payloadPrefix(payload)] = key.openIndex
		}
	}
	x.cursor = nextCursor
	if nextCursor == nil {
		x.completeSize = max(x.completeSize, x.passSize)
	}
	return nil
}

// indexedKey is a secp256k1 key, with the open index of the session that issued it.
type indexedKey struct {
	publicKey []byte
	openIndex uint64
	payloads  [][]byte
}

// computePayloads uses half of the cores.
func (v *View) computePayloads(keys []indexedKey) error {
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	var workers errgroup.Group
	for first := range workerCount {
		workers.Go(func() error {
			for index := first; index < len(keys); index += workerCount {
				// The row is read directly, since a later view may search a key that this one lacks.
				var session state.Session
				if err := v.Rows.ReadRow(table.Sessions.NewIndexKey(keys[index].openIndex), &session); err != nil {
					return err
				}
				keys[index].payloads = address.ListPayloads(session.GetKeyType(), keys[index].publicKey)
			}
			return nil
		})
	}
	return workers.Wait()
}
