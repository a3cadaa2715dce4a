package query

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
)

const (
	compressedKeySize = 33
	// taprootPageSize is the number of keys that an update derives between two checks of its context.
	taprootPageSize = 4096
)

// outputKeyPrefix is long enough that no two issued keys share one. A searched key can still differ after it.
type outputKeyPrefix [16]byte

// TaprootIndex maps Taproot output keys to vaults. Deriving one takes a point multiplication, which would slow down
// Apply, so the index is in memory and grows only when a search misses. It is safe for concurrent use.
type TaprootIndex struct {
	mutex       sync.Mutex
	openIndices map[outputKeyPrefix]uint64
	// completeSize is a ledger size such that every key whose session opened before it is indexed.
	completeSize uint64
	// cursor is the row at which an interrupted pass continues, or nil. passSize becomes completeSize after that pass.
	cursor   []byte
	passSize uint64
}

// SearchVault is View.SearchVault for input that may also be a Taproot output key without a script path. If ctx ends
// first, the next call continues the indexing.
func (x *TaprootIndex) SearchVault(ctx context.Context, view *View, publicKey []byte) (*state.Vault, error) {
	vault, err := view.SearchVault(publicKey)
	if !errors.Is(err, table.ErrNotFound) || len(publicKey) != compressedKeySize-1 {
		return vault, err
	}
	for hasStartedPass := false; ctx.Err() == nil; {
		x.mutex.Lock()
		openIndex, isFound := x.openIndices[outputKeyPrefix(publicKey)]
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
			return view.getTaprootVault(openIndex, publicKey)
		case isFound || isComplete:
			return nil, err
		}
	}
	return nil, context.Cause(ctx)
}

// getTaprootVault is GetIssuedVault, but returns ErrNotFound unless the vault's key has outputKey.
func (v *View) getTaprootVault(openIndex uint64, outputKey []byte) (*state.Vault, error) {
	vault, err := v.GetIssuedVault(openIndex)
	if err != nil {
		return nil, err
	}
	keyRecord, err := v.GetKeyRecord(vault.Generations[0].IssueIndex)
	if err != nil {
		return nil, err
	}
	derived, err := address.DeriveTaprootOutputKey(keyRecord.PublicKey)
	if err != nil || !bytes.Equal(derived, outputKey) {
		return nil, fmt.Errorf("output key %x: %w", outputKey, table.ErrNotFound)
	}
	return vault, nil
}

func (x *TaprootIndex) indexNextPage(view *View) error {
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
	var publicKeys [][]byte
	var openIndices []uint64
	var nextCursor []byte
	err := view.Rows.Scan(x.cursor, table.PublicKeys.NewKey([]byte{4}), func(key, value []byte) (bool, error) {
		if len(publicKeys) == taprootPageSize {
			nextCursor = bytes.Clone(key)
			return false, nil
		}
		var openIndex table.IndexRow
		err := table.DecodeRow(key, value, &openIndex)
		if publicKey := key[2:]; len(publicKey) == compressedKeySize && uint64(openIndex) >= x.completeSize {
			publicKeys, openIndices = append(publicKeys, bytes.Clone(publicKey)), append(openIndices, uint64(openIndex))
		}
		return true, err
	})
	if err != nil {
		return err
	}
	if x.openIndices == nil {
		x.openIndices = make(map[outputKeyPrefix]uint64)
	}
	for index, outputKey := range deriveOutputKeys(publicKeys) {
		if outputKey != nil {
			x.openIndices[outputKeyPrefix(outputKey)] = openIndices[index]
		}
	}
	x.cursor = nextCursor
	if nextCursor == nil {
		x.completeSize = max(x.completeSize, x.passSize)
	}
	return nil
}

// deriveOutputKeys uses half of the cores. It returns nil for an invalid key, which has no address.
func deriveOutputKeys(publicKeys [][]byte) [][]byte {
	outputKeys, workerCount := make([][]byte, len(publicKeys)), max(1, runtime.GOMAXPROCS(0)/2)
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < len(publicKeys); index += workerCount {
				outputKeys[index], _ = address.DeriveTaprootOutputKey(publicKeys[index])
			}
		})
	}
	workers.Wait()
	return outputKeys
}
