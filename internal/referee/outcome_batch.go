package referee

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
	// The caches cover several batch intervals at the peak rate.
	encodedCacheSize      = 1024
	abbreviatedCacheSize  = 8192
	maxCachedOutcomeBytes = 64 << 10
)

// outcomeCache holds recent outcomes by close index, so that a replica reads each once for all members.
// It is safe for concurrent use.
type outcomeCache struct {
	encoded     *lru.Cache[uint64, []byte]
	abbreviated *lru.Cache[uint64, *protocol.AbbreviatedOutcome]
}

func newOutcomeCache() (cache outcomeCache) {
	// New fails only for a size below 1.
	cache.encoded, _ = lru.New[uint64, []byte](encodedCacheSize)
	cache.abbreviated, _ = lru.New[uint64, *protocol.AbbreviatedOutcome](abbreviatedCacheSize)
	return cache
}

// batchRead is the part of answering a request that runs outside the loop.
type batchRead struct {
	view     *ledger.View
	cache    outcomeCache
	operator protocol.OperatorID
	// closures lists all of the operator's closures after the request's position, unless needsScan is set.
	closures  []closureIndices
	needsScan bool
	// checkpointKey is nil if the batch carries no checkpoint.
	checkpointKey *signature.PrivateKey
	batch         *message.OutcomeBatch
}

func (r *batchRead) fillBatch() error {
	batch := r.batch
	batch.Through = r.view.Size - 1
	if r.needsScan {
		page, err := r.view.ListOperatorClosures(r.operator, batch.Request.After+1, message.MaxOutcomeBatchCount)
		if err != nil {
			return err
		}
		for _, closure := range page.Closures {
			r.closures = append(r.closures, closureIndices{openIndex: closure.OpenIndex, closeIndex: closure.CloseIndex})
		}
		batch.Through = min(batch.Through, page.NextIndex-1)
	}
	byteCount := 0
	for position, closure := range r.closures {
		if position == message.MaxOutcomeBatchCount || byteCount >= maxBatchBytes {
			batch.Through = closure.closeIndex - 1
			break
		}
		if closure.canAbbreviate && batch.Request.AcceptsAbbreviated {
			if err := r.addAbbreviatedOutcome(closure); err != nil {
				return err
			}
			continue
		}
		encoded, err := r.encodeOutcome(closure)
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

func (r *batchRead) addAbbreviatedOutcome(closure closureIndices) error {
	abbreviated, found := r.cache.abbreviated.Get(closure.closeIndex)
	if !found {
		outcome, err := r.view.GetOutcome(closure.openIndex)
		if err != nil {
			return err
		}
		abbreviated = protocol.AbbreviateOutcome(outcome)
		r.cache.abbreviated.Add(closure.closeIndex, abbreviated)
	}
	r.batch.Abbreviated = append(r.batch.Abbreviated, *abbreviated)
	return nil
}

func (r *batchRead) encodeOutcome(closure closureIndices) ([]byte, error) {
	if encoded, found := r.cache.encoded.Get(closure.closeIndex); found {
		return encoded, nil
	}
	outcome, err := r.view.GetOutcome(closure.openIndex)
	if err != nil {
		return nil, err
	}
	encoded := wire.Append(make([]byte, 0, 13<<10), outcome)
	if !r.needsScan && len(encoded) <= maxCachedOutcomeBytes {
		r.cache.encoded.Add(closure.closeIndex, encoded)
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
