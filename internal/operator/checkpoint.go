package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// advancePosition returns the position after batch. It fails if the batch has a checkpoint that does
// not extend the pinned one, or has none although requireCheckpoint is set.
func advancePosition(genesis *protocol.Genesis, position sharestore.Position, batch *message.OutcomeBatch, requireCheckpoint bool) (sharestore.Position, error) {
	if batch.Through < position.Cursor {
		return position, fmt.Errorf("a batch ends at ledger index %d, before the cursor at %d", batch.Through, position.Cursor)
	}
	position.Cursor = batch.Through
	if len(batch.Checkpoint) == 0 {
		if requireCheckpoint {
			return position, errors.New("the first batch of a stream has no checkpoint")
		}
		return position, nil
	}
	var checkpoint ledger.Checkpoint
	err := wire.Decode(batch.Checkpoint, &checkpoint)
	if err == nil {
		err = checkpoint.Verify(genesis)
	}
	if err == nil && position.PinnedSize > 0 {
		err = checkpoint.VerifyConsistency(&ledger.Checkpoint{Size: position.PinnedSize, Root: position.PinnedRoot}, batch.ConsistencyProof)
	}
	position.PinnedSize, position.PinnedRoot = checkpoint.Size, checkpoint.Root
	return position, err
}
