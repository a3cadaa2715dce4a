package referee

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/replica/referee/closing"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// pendingReopeningsKey holds closing.PendingReopenings in the log store, which no state transfer replaces.
var pendingReopeningsKey = []byte("PendingReopenings")

// startReopeningStore loads the pending reopenings, and stores each change. The next sync of the Raft log covers it.
func (n *Node) startReopeningStore() error {
	machine.HandleEvent(n.process, func(pending closing.PendingReopenings) {
		batch := n.options.Storage.Log.NewBatch()
		batch.Set(pendingReopeningsKey, wire.Encode(&pending))
		if err := batch.Commit(kv.NoSync); err != nil {
			n.stopOnError(fmt.Errorf("write the pending reopenings: %w", err))
		}
	})
	encoded, err := n.options.Storage.Log.Get(pendingReopeningsKey)
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	}
	var loaded closing.ReopeningsLoaded
	if err == nil {
		err = wire.Decode(encoded, &loaded.Requests)
	}
	if err != nil {
		return fmt.Errorf("read the pending reopenings: %w", err)
	}
	n.router.DeliverEvent(loaded)
	return nil
}
