package operator

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/operator/sharestore"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/validity"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// advanceProgress returns the progress after batch. It fails if the batch has a checkpoint that does
// not extend the pinned one, or has none although requireCheckpoint is set.
func advanceProgress(
	genesis *protocol.Genesis, progress sharestore.Progress, batch *message.OutcomeBatch, requireCheckpoint bool,
) (sharestore.Progress, error) {
	if batch.Through < progress.Cursor {
		return progress, fmt.Errorf("a batch ends at ledger index %d, before the cursor at %d", batch.Through,
			progress.Cursor)
	}
	progress.Cursor = batch.Through
	if len(batch.Checkpoint) == 0 {
		if requireCheckpoint {
			return progress, errors.New("the first batch of a stream has no checkpoint")
		}
		return progress, nil
	}
	var checkpoint record.Checkpoint
	err := wire.Decode(batch.Checkpoint, &checkpoint)
	if err == nil {
		_, err = validity.VerifyCheckpoint(genesis, &checkpoint)
	}
	if err == nil && progress.PinnedSize > 0 {
		err = checkpoint.VerifyConsistency(&record.Checkpoint{Size: progress.PinnedSize, Root: progress.PinnedRoot},
			batch.ConsistencyProof)
	}
	progress.PinnedSize, progress.PinnedRoot = checkpoint.Size, checkpoint.Root
	return progress, err
}
