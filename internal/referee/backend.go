package referee

import (
	"context"
	"io"
	"sync/atomic"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/ledger"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/record"
	"github.com/fuller-keyforge/keyforge/internal/referee/admission"
	"github.com/fuller-keyforge/keyforge/internal/replication"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

var errStopping = newRefusal(keyforgev1.Reason_REASON_NO_QUORUM, 0, "the replica is stopping")

// backend implements apiserver.Backend with blocking calls into a Node's loop.
type backend struct {
	node *Node
	loop *eventloop.Real
	// leaderID mirrors the node's knowledge, so that responses can name the leader without entering the loop.
	leaderID atomic.Uint64
}

func (b *backend) setLeadership(leadership replication.Leadership) {
	b.leaderID.Store(uint64(leadership.Leader))
}

// waitForResult runs start inside the loop and waits for its callback. If ctx ends first, it calls the cancel function, unless that is nil.
func waitForResult[T any](ctx context.Context, loop *eventloop.Real, start func(done func(T, error)) (cancel func())) (zero T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	var cancel func()
	if !loop.Do(func() { cancel = start(func(value T, err error) { results <- result{value, err} }) }) {
		return zero, errStopping
	}
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		if cancel != nil {
			loop.Do(cancel)
		}
		return zero, ctx.Err()
	}
}

func (b *backend) waitForCompletion(ctx context.Context, start func(done func(error)) (cancel func())) error {
	_, err := waitForResult(ctx, b.loop, func(done func(struct{}, error)) func() {
		return start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (b *backend) GetView() *ledger.View { return b.node.getView() }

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

func (b *backend) WaitForVerdict(ctx context.Context, afterIndex uint64) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() { return b.node.WaitForVerdict(afterIndex, done) })
}

func (b *backend) GetStatus() *keyforgev1.GetStatusResponse {
	status := new(keyforgev1.GetStatusResponse)
	b.loop.Do(func() { status = b.node.GetStatus() })
	return status
}

func (b *backend) WriteBackup(output io.Writer) error {
	snapshot := b.node.options.Storage.State.NewSnapshot()
	defer snapshot.Close()
	return replication.WriteBackup(output, snapshot, b.node.genesis.ComputeDigest())
}

func (b *backend) RecoverReplica(recovery replication.Recovery) (err error) {
	if !b.loop.Do(func() { err = b.node.replica.Recover(recovery) }) {
		return errStopping
	}
	if err != nil {
		return newRefusal(keyforgev1.Reason_REASON_REJECTED, 0, "%v", err)
	}
	return nil
}

func (b *backend) CreateKey(ctx context.Context, tenantKey signature.PublicKey, owner ledger.Owner, curve group.ID, lowPriority bool) error {
	var priority admission.Priority
	if lowPriority {
		priority = admission.PriorityBulk
	}
	return b.waitForCompletion(ctx, func(done func(error)) func() { return b.node.CreateKey(tenantKey, owner, curve, priority, done) })
}

func (b *backend) ReshareKey(ctx context.Context, tenantKey signature.PublicKey, owner ledger.Owner, generation uint32) error {
	return b.waitForCompletion(ctx, func(done func(error)) func() { return b.node.ReshareKey(tenantKey, owner, generation, done) })
}

func (b *backend) CheckKey(ctx context.Context, owner ledger.Owner) (generation uint32, proved, failed protocol.IndexSet, err error) {
	result, err := waitForResult(ctx, b.loop, func(done func(CheckResult, error)) func() {
		b.node.CheckKey(owner, done)
		return nil
	})
	return result.Generation, result.Proved, result.Failed, err
}

func (b *backend) SubmitAdminAction(ctx context.Context, action record.Body) (uint64, error) {
	return waitForResult(ctx, b.loop, func(done func(uint64, error)) func() {
		b.node.SubmitAdminAction(action, done)
		return nil
	})
}

func (b *backend) DescribeVault(owner ledger.Owner) (session *keyforgev1.Session, err error) {
	err = errStopping
	b.loop.Do(func() { session, err = b.node.DescribeVault(owner) })
	return session, err
}

func (b *backend) DescribeSession(id protocol.SessionID) (session *keyforgev1.Session, err error) {
	err = errStopping
	b.loop.Do(func() { session, err = b.node.DescribeSession(id) })
	return session, err
}

var _ apiserver.Backend = (*backend)(nil)
