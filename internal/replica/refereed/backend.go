package refereed

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/tracing"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/replica/scheduler"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

var errStopping = refusal.New(refusal.NoQuorum, "the replica is stopping")

// backend implements apiserver.Backend with blocking calls into a Node's loop.
type backend struct {
	node *referee.Node
	loop *eventloop.Real
	// recorder may be nil.
	recorder *tracing.Recorder
	// leaderID mirrors the node's knowledge, so that responses can name the leader without entering the loop.
	leaderID atomic.Uint64
	// leaderMutex guards leadership, which ends when leaderID changes and is nil until it is watched.
	leaderMutex   sync.Mutex
	leadership    context.Context
	endLeadership context.CancelFunc
	// statusMutex lets only one GetStatus wait for the loop, because each visits every operator there.
	statusMutex sync.Mutex
}

func (b *backend) setLeadership(leadership replication.Leadership) {
	b.leaderMutex.Lock()
	defer b.leaderMutex.Unlock()
	if id := uint64(leadership.Leader); b.leaderID.Swap(id) != id && b.leadership != nil {
		b.endLeadership()
		b.leadership = nil
	}
}

func (b *backend) WatchLeader() context.Context {
	b.leaderMutex.Lock()
	defer b.leaderMutex.Unlock()
	if b.leadership == nil {
		b.leadership, b.endLeadership = context.WithCancel(context.Background())
	}
	return b.leadership
}

func (b *backend) CheckHealth(ctx context.Context) error { return b.WaitForReadBarrier(ctx) }

// waitForResult runs start inside the loop and waits for its callback. If ctx ends first, it calls the cancel function,
// unless that is nil.
func waitForResult[T any](
	ctx context.Context, loop *eventloop.Real, start func(done func(T, error)) (cancel func()),
) (zero T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	var cancel func()
	if !loop.Do(func() { cancel = start(func(value T, err error) { results <- result{value, err} }) }) {
		return zero, errStopping
	}
	if len(results) > 0 {
		r := <-results
		return r.value, r.err
	}
	var r *result
	apiserver.RunBlocking(ctx, func() {
		select {
		case received := <-results:
			r = &received
		case <-ctx.Done():
		}
	})
	if r == nil && cancel != nil {
		loop.Do(cancel)
	}
	if r == nil || errors.Is(ctx.Err(), context.Canceled) { // The caller may have left during the wait for a slot.
		return zero, ctx.Err()
	}
	return r.value, r.err
}

func (b *backend) waitForCompletion(ctx context.Context, start func(done func(error)) (cancel func())) error {
	_, err := waitForResult(ctx, b.loop, func(done func(struct{}, error)) func() {
		return start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (b *backend) GetView() *ledger.View { return b.node.GetView() }

func (b *backend) GetLeader() (index int, known bool) {
	id := int(b.leaderID.Load())
	return id - 1, id != 0
}

func (b *backend) WaitForReadBarrier(ctx context.Context) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() {
		b.node.RequestReadBarrier(done)
		return nil
	})
}

func (b *backend) CheckReadLease() error { return b.node.CheckReadLease() }

func (b *backend) WaitForVerdict(ctx context.Context, afterIndex uint64) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() { return b.node.WaitForVerdict(afterIndex, done) })
}

func (b *backend) GetStatus() *status.Replica {
	b.statusMutex.Lock()
	defer b.statusMutex.Unlock()
	replica := new(status.Replica)
	b.loop.Do(func() { replica = b.node.GetStatus() })
	return replica
}

func (b *backend) WriteBackup(ctx context.Context, output io.Writer) error {
	log, err := b.WaitForCertification(ctx, b.GetView().Size)
	if err != nil {
		return err
	}
	return archive.WriteFile(output, log)
}

func (b *backend) RecordRowError() { b.loop.Do(b.node.RecordRowError) }

func (b *backend) ReportArchive(key signature.PublicKey, size uint64) {
	b.loop.Do(func() { b.node.ReportArchive(key, size) })
}

func (b *backend) ValidateRecovery(authorization *record.SignedAction) error {
	return b.runRecoveryStep(func() error { return b.node.ValidateRecovery(authorization) })
}

func (b *backend) RecoverReplica(authorization *record.SignedAction) error {
	return b.runRecoveryStep(func() error { return b.node.Recover(authorization) })
}

func (b *backend) runRecoveryStep(step func() error) (err error) {
	if !b.loop.Do(func() { err = step() }) {
		return errStopping
	}
	if err != nil {
		return refusal.New(refusal.Rejected, "%v", err)
	}
	return nil
}

func (b *backend) TransferLeadership(target int) (int, error) {
	id, err := replication.ReplicaID(0), replication.ErrNotLeader
	b.loop.Do(func() { id, err = b.node.GetReplica().TransferLeadership(replication.ReplicaID(target + 1)) })
	switch {
	case err == nil:
		return int(id) - 1, nil
	case errors.Is(err, replication.ErrNotLeader):
		return 0, refusal.ErrNotLeader
	}
	return 0, refusal.New(refusal.Rejected, "%v", err)
}

func (b *backend) CreateKey(
	ctx context.Context, tenantKey signature.PublicKey, owner log.Owner, keyType protocol.KeyType, lowPriority bool,
) error {
	var priority scheduler.Priority
	if lowPriority {
		priority = scheduler.PriorityBulk
	}
	return b.waitForCompletion(ctx, func(done func(error)) func() {
		return b.node.CreateKey(tenantKey, owner, keyType, priority, b.traceCreate(owner, done))
	})
}

func (b *backend) ReshareKey(
	ctx context.Context, tenantKey signature.PublicKey, owner log.Owner, generation uint32,
) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() {
		return b.node.ReshareKey(tenantKey, owner, generation, done)
	})
}

func (b *backend) CheckKey(ctx context.Context, owner log.Owner, clientNonce []byte) (machine.CheckResult, error) {
	return waitForResult(ctx, b.loop, func(done func(machine.CheckResult, error)) func() {
		return b.node.CheckKey(owner, clientNonce, done)
	})
}

func (b *backend) SubmitAdminAction(ctx context.Context, action record.Body) (uint64, error) {
	return waitForResult(ctx, b.loop, func(done func(uint64, error)) func() {
		b.node.SubmitAdminAction(action, done)
		return nil
	})
}

func (b *backend) CheckSelectionConditions(isForced bool) (err error) {
	err = errStopping
	b.loop.Do(func() { err = b.node.CheckSelectionConditions(isForced) })
	return err
}

func (b *backend) DescribeVault(owner log.Owner) (session *status.Request, err error) {
	err = errStopping
	b.loop.Do(func() { session, err = b.node.DescribeVault(owner) })
	return session, err
}

func (b *backend) DescribeSession(id protocol.SessionID) (session *status.Request, err error) {
	err = errStopping
	b.loop.Do(func() { session, err = b.node.DescribeSession(id) })
	return session, err
}

var _ apiserver.Backend = (*backend)(nil)
