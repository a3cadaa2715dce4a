package outcomes

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

// uncertifiedBatchRead fills a message.OutcomeBatch outside the loop, for an operator that is not upgraded yet.
type uncertifiedBatchRead struct {
	*batchRead
	// checkpointKey is nil if the batch carries no checkpoint.
	checkpointKey *signature.PrivateKey
}

func (r uncertifiedBatchRead) readBatch() (message.Message, error) {
	batch := &message.OutcomeBatch{Request: r.request}
	r.through = r.view.Size - 1
	err := r.visitOutcomes(func(closed listedOutcome) (int, error) {
		encoded, err := r.encodeOutcome(cacheKey{openIndex: closed.openIndex})
		batch.Outcomes = append(batch.Outcomes, encoded)
		return len(encoded), err
	})
	batch.Through, batch.HasMore = r.through, r.isTruncated
	if err != nil || r.checkpointKey == nil {
		return batch, err
	}
	checkpoint, err := r.view.SignCheckpoint(r.checkpointKey)
	if err != nil {
		return nil, err
	}
	batch.Checkpoint = wire.Encode(checkpoint)
	if pinnedSize := r.request.PinnedSize; pinnedSize > 0 && pinnedSize <= r.view.Size {
		batch.ConsistencyProof, err = r.view.ProveConsistency(pinnedSize)
	}
	return batch, err
}
