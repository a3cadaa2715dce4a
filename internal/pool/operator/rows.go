package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// readRow decodes the database row with key into value, and leaves value unchanged if there is none.
func (n *Node) readRow(key string, value wire.Value) (exists bool, err error) {
	encoded, err := n.options.Database.Get([]byte(key))
	if errors.Is(err, kv.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = wire.Decode(encoded, value)
	}
	if err != nil {
		return false, fmt.Errorf("read database row %s: %w", key, err)
	}
	return true, nil
}

// writeRow commits a row and starts its sync. It reports whether the node can continue.
func (n *Node) writeRow(key string, value wire.Value) bool {
	batch := n.options.Database.NewBatch()
	batch.Set([]byte(key), wire.Encode(value))
	if err := batch.Commit(kv.NoSync); err != nil {
		n.stopOnError(fmt.Errorf("write database row %s: %w", key, err))
		return false
	}
	n.syncer.syncNow()
	return true
}
