package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// readBatchDelay is how long a batch collects reads. See journal/reads.md.
	readBatchDelay = 2 * time.Millisecond
	// readBatchTimeout exceeds the time in which a replica without a quorum refuses a read.
	// The duration of the previous batch is added, so that batches on a thin link also finish.
	readBatchTimeout = 10 * time.Second
)

// readBatcher combines concurrent key reads into GetKeys requests. A read joins only a batch that has
// not been sent, so it remains linearizable.
type readBatcher struct {
	replicas *replicaSet
	// read sets the results of a batch.
	read func(context.Context, *readBatch)
	// lastDuration is the time.Duration of the last batch that ended.
	lastDuration atomic.Int64
	mutex        sync.Mutex
	// unsent is the batch that collects reads, or nil.
	unsent *readBatch
}

type readBatch struct {
	lookups []*keyforgev1.KeyLookup
	done    chan struct{}
	// The remaining fields are valid once done is closed.
	results      []*keyforgev1.KeyResult
	replicaIndex int32
	checkpoint   *validity.CertifiedCheckpoint
	callError    error
}

// errBatchIncomplete replaces a refusal that may concern only the closing of another vault in the batch.
var errBatchIncomplete = errors.New("too few operators have stored the closing of a vault in the batch")

// readKey retries like a single request, except after errBatchIncomplete: each attempt joins a new batch.
func (b *readBatcher) readKey(
	ctx context.Context, lookup *keyforgev1.KeyLookup,
) (*keyforgev1.KeyResult, *validity.CertifiedCheckpoint, error) {
	var index int
	batch, err := repeatAttempts(ctx, b.replicas, func() (batch *readBatch, _ int32, _ error) {
		batch, index = b.addLookup(lookup)
		select {
		case <-batch.done:
			if refused := parseRefusal(batch.callError); refused != nil &&
				refused.Reason == keyforgev1.Reason_REASON_TOO_FEW_OPERATORS {
				return nil, batch.replicaIndex, nil
			}
			return batch, batch.replicaIndex, batch.callError
		case <-ctx.Done():
			return nil, 0, ctx.Err()
		}
	})
	if err != nil {
		return nil, nil, err
	}
	if batch == nil {
		return nil, nil, errBatchIncomplete
	}
	return batch.results[index], batch.checkpoint, nil
}

func (b *readBatcher) addLookup(lookup *keyforgev1.KeyLookup) (batch *readBatch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unsent == nil || len(b.unsent.lookups) == apilink.MaxLookupCount {
		created := &readBatch{done: make(chan struct{})}
		b.unsent = created
		time.AfterFunc(readBatchDelay, func() { b.sendBatch(created) })
	}
	b.unsent.lookups = append(b.unsent.lookups, lookup)
	return b.unsent, len(b.unsent.lookups) - 1
}

func (b *readBatcher) sendBatch(batch *readBatch) {
	defer close(batch.done)
	b.mutex.Lock()
	if b.unsent == batch {
		b.unsent = nil
	}
	b.mutex.Unlock()

	startTime := time.Now()
	defer func() { b.lastDuration.Store(int64(time.Since(startTime))) }()
	ctx, cancel := context.WithTimeout(context.Background(), readBatchTimeout+time.Duration(b.lastDuration.Load()))
	defer cancel()
	b.read(ctx, batch)
}

// readKeys makes one attempt at one replica.
func (c *Client) readKeys(ctx context.Context, batch *readBatch) {
	batch.results, batch.replicaIndex, batch.callError = callReplica(c.replicas, chooseFollower,
		func(service serviceClient) ([]*keyforgev1.KeyResult, error) {
			pinned, err := c.pin.getPinned(ctx, service)
			if err != nil {
				return nil, err
			}
			response, err := service.GetKeys(ctx, &keyforgev1.GetKeysRequest{Lookups: batch.lookups, Pin: c.pin.newPin(pinned)})
			if err != nil {
				return nil, err
			}
			if count := len(response.GetResults()); count != len(batch.lookups) {
				return nil, newVerificationError("requested %d keys, received %d results", len(batch.lookups), count)
			}
			if batch.checkpoint, err = c.pin.advanceCheckpoint(pinned, response.GetLedger()); err != nil {
				return nil, err
			}
			return response.GetResults(), c.pin.ensureSavable(ctx, service)
		})
}
