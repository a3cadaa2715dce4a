package replication

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

// writeQueue commits mutations to a store in order, outside the loop, with group commit.
type writeQueue struct {
	loop  eventloop.Loop
	store kv.Store
	// onCommit runs after the callbacks of each group, and onFailure in their place.
	onCommit  func()
	onFailure func(error)

	mutations []func(kv.Writer)
	callbacks []func()
	busy      bool
	stopped   bool
	// startTime is the start of the latest commit, and lastDuration the duration of the latest completed one.
	startTime, lastDuration time.Duration
}

// getPendingDuration returns the age of the commit in progress, or zero.
func (q *writeQueue) getPendingDuration() time.Duration {
	if !q.busy {
		return 0
	}
	return q.loop.Now() - q.startTime
}

// addMutation queues a mutation, which must capture only immutable data. Mutations that are
// added before the same flush are committed atomically.
func (q *writeQueue) addMutation(mutation func(kv.Writer)) {
	q.mutations = append(q.mutations, mutation)
}

// flushWrites calls done once all queued mutations are durable: immediately if there are none.
func (q *writeQueue) flushWrites(done func()) {
	q.callbacks = append(q.callbacks, done)
	if !q.busy {
		q.commitNextGroup()
	}
}

func (q *writeQueue) commitNextGroup() {
	mutations, callbacks := q.mutations, q.callbacks
	q.mutations, q.callbacks = nil, nil
	if len(mutations) == 0 {
		q.runCallbacks(callbacks)
		return
	}
	q.busy, q.startTime = true, q.loop.Now()
	var err error
	q.loop.Offload(func() {
		batch := q.store.NewBatch()
		for _, mutation := range mutations {
			mutation(batch)
		}
		err = batch.Commit(kv.Sync)
	}, func() {
		if err != nil {
			q.onFailure(fmt.Errorf("write to disk: %w", err))
			return
		}
		q.lastDuration = q.getPendingDuration()
		q.runCallbacks(callbacks)
		q.busy = false
		if !q.stopped {
			q.commitNextGroup()
			q.onCommit()
		}
	})
}

func (q *writeQueue) runCallbacks(callbacks []func()) {
	for _, callback := range callbacks {
		if !q.stopped {
			callback()
		}
	}
}

// requestSync calls done once all earlier commits to the store, through the queue or not, are durable.
func (q *writeQueue) requestSync(done func()) {
	q.addMutation(func(kv.Writer) {})
	q.flushWrites(done)
}
