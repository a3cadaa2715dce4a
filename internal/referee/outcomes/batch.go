package outcomes

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
)

const (
	maxBatchBytes = 1 << 20
	// The cache of encoded outcomes covers several batch intervals at the peak rate of disputes and reshares.
	outcomeCacheSize      = 1024
	maxCachedOutcomeBytes = 64 << 10
)

// batchRead is the part of answering a request that runs outside the loop.
type batchRead struct {
	view     *ledger.View
	cache    *lru.Cache[uint64, []byte]
	operator protocol.OperatorID
	// closedSessions lists all of the operator's closed sessions after the request's cursor, unless needsScan is set.
	closedSessions []listedOutcome
	needsScan      bool
	// checkpointKey is nil if the batch carries no checkpoint.
	checkpointKey *signature.PrivateKey
	batch         *message.OutcomeBatch
}

func (r *batchRead) fillBatch() error {
	batch := r.batch
	batch.Through = r.view.Size - 1
	if r.needsScan {
		page, err := r.view.ListOperatorClosedSessions(r.operator, batch.Request.After+1, message.MaxOutcomeBatchCount)
		if err != nil {
			return err
		}
		for _, closed := range page.ClosedSessions {
			r.closedSessions = append(r.closedSessions, listedOutcome{openIndex: closed.OpenIndex,
				closeIndex: closed.CloseIndex})
		}
		batch.Through = min(batch.Through, page.NextIndex-1)
	}
	byteCount := 0
	for index, closed := range r.closedSessions {
		if index == message.MaxOutcomeBatchCount || byteCount >= maxBatchBytes {
			batch.Through = closed.closeIndex - 1
			break
		}
		if closed.abbreviated != nil && batch.Request.AcceptsAbbreviated {
			batch.Abbreviated = append(batch.Abbreviated, *closed.abbreviated)
			continue
		}
		encoded, err := r.encodeOutcome(closed)
		if err != nil {
			return err
		}
		batch.Outcomes, byteCount = append(batch.Outcomes, encoded), byteCount+len(encoded)
	}
	batch.HasMore = batch.Through < r.view.Size-1
	if r.checkpointKey == nil {
		return nil
	}
	return r.addCheckpoint()
}

func (r *batchRead) encodeOutcome(closed listedOutcome) ([]byte, error) {
	if encoded, found := r.cache.Get(closed.closeIndex); found {
		return encoded, nil
	}
	outcome, err := r.view.GetOutcome(closed.openIndex)
	if err != nil {
		return nil, err
	}
	encoded := wire.Append(make([]byte, 0, 13<<10), outcome)
	if !r.needsScan && len(encoded) <= maxCachedOutcomeBytes {
		r.cache.Add(closed.closeIndex, encoded)
	}
	return encoded, nil
}

func (r *batchRead) addCheckpoint() error {
	checkpoint, err := r.view.SignCheckpoint(r.checkpointKey)
	if err != nil {
		return err
	}
	r.batch.Checkpoint = wire.Encode(checkpoint)
	if pinnedSize := r.batch.Request.PinnedSize; pinnedSize > 0 && pinnedSize <= r.view.Size {
		r.batch.ConsistencyProof, err = r.view.ProveConsistency(pinnedSize)
	}
	return err
}
