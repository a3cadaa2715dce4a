package apiserver

import (
	"context"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// slotsPerProcessor leaves room for handlers that read the disk.
	slotsPerProcessor = 2
	// forwardSlotCount bounds the calls that a follower adds to the leader's work at once.
	forwardSlotCount = 128
	// maxSlotDuration exceeds the time in which a handler computes, and in which the leader queues a forwarded call.
	maxSlotDuration = 250 * time.Millisecond

	// A peer slot stands for about one signature on each replica.
	peerSlotCount, maxPeerSlotDuration = 512, 2 * time.Second
	// recordWeight is that of a commit.
	recordWeight = 8
	// A redraw keeps its slot while it waits for the leader's limiter, so no other work shares its pool.
	redrawSlotCount = 512
	// objectionSlotCount bounds the records for which isObjection holds.
	objectionSlotCount = 64
)

// workBounds holds the bounds over all callers, which the quotas of one caller do not give.
type workBounds struct {
	// processorSlots bounds the handlers that compute. Go serves goroutines and the event loop's mutex in order of
	// arrival, so thousands of them would delay Raft until the replica has no leader.
	processorSlots *slotPool
	// forwardSlots bounds the calls to the leader.
	forwardSlots *slotPool
	// These bound the calls of boundedBackend.
	peerSlots, redrawSlots, objectionSlots *slotPool
}

func newWorkBounds() workBounds {
	return workBounds{newSlotPool(slotsPerProcessor*runtime.GOMAXPROCS(0), maxSlotDuration),
		newSlotPool(forwardSlotCount, maxSlotDuration), newSlotPool(peerSlotCount, maxPeerSlotDuration),
		newSlotPool(redrawSlotCount, maxPeerSlotDuration), newSlotPool(objectionSlotCount, maxPeerSlotDuration)}
}

// processorSlotKey is the context key of a handler's *slotCall.
type processorSlotKey struct{}

// RunBlocking calls wait, which must not compute, without the processor slot of the API call of ctx. It returns once
// that call has a slot again. ctx may also belong to no call. One call's goroutines must not use it concurrently.
func RunBlocking(ctx context.Context, wait func()) {
	call, isCall := ctx.Value(processorSlotKey{}).(*slotCall)
	if !isCall {
		wait()
		return
	}
	call.releaseSlots()
	wait()
	if granted := call.requestSlots(true); granted != nil {
		<-granted
	}
}

// slotInterceptor runs every handler with a processor slot.
type slotInterceptor struct{ pool *slotPool }

func (i slotInterceptor) runHandler(ctx context.Context, handle func(context.Context) error) error {
	call := i.pool.acquireSlots(ctx, 1)
	defer call.releaseSlots()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return handle(context.WithValue(ctx, processorSlotKey{}, call))
}

func (i slotInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
		err = i.runHandler(ctx, func(ctx context.Context) error {
			response, err = next(ctx, request)
			return err
		})
		return response, err
	}
}

func (slotInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i slotInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return i.runHandler(ctx, func(ctx context.Context) error { return next(ctx, slotStream{stream, ctx}) })
	}
}

// slotStream holds no slot while it waits for its caller.
type slotStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s slotStream) Receive(message any) (err error) {
	RunBlocking(s.ctx, func() { err = s.StreamingHandlerConn.Receive(message) })
	return err
}

func (s slotStream) Send(message any) (err error) {
	RunBlocking(s.ctx, func() { err = s.StreamingHandlerConn.Send(message) })
	return err
}

// boundedBackend bounds the calls that make other nodes work, and that no limiter of the referee admits.
type boundedBackend struct {
	Backend
	workBounds
}

func runWithSlots(ctx context.Context, pool *slotPool, weight int, work func() error) error {
	var call *slotCall
	if RunBlocking(ctx, func() { call = pool.acquireSlots(ctx, weight) }); ctx.Err() != nil {
		call.releaseSlots()
		return ctx.Err()
	}
	err := work()
	if ctx.Err() != nil { // The other nodes continue without the caller.
		time.AfterFunc(maxSlotDuration, call.releaseSlots)
	} else {
		call.releaseSlots()
	}
	return err
}

func (b boundedBackend) SubmitTenantRecord(
	ctx context.Context, callerKey signature.PublicKey, body record.Body,
) (index uint64, err error) {
	if _, isEnrollment := body.(*record.Enroll); isEnrollment {
		// The caller holds the lock of its enrollmentToken, which admits one per tenant. Cancellations wait for that lock.
		return b.Backend.SubmitTenantRecord(ctx, callerKey, body)
	}
	pool, weight := b.peerSlots, recordWeight
	if isObjection(body) {
		prioritizeObjection(ctx, b.GetView(), body)
		pool, weight = b.objectionSlots, 1
	}
	err = runWithSlots(ctx, pool, weight, func() error {
		index, err = b.Backend.SubmitTenantRecord(ctx, callerKey, body)
		return err
	})
	return index, err
}

func (b boundedBackend) RedrawKey(ctx context.Context, request *record.RequestRedraw) error {
	return runWithSlots(ctx, b.redrawSlots, 1, func() error { return b.Backend.RedrawKey(ctx, request) })
}

func (b boundedBackend) ApproveOwners(
	ctx context.Context, tenantKey signature.PublicKey, vaultIDs []string,
) (approvals [][]protocol.Approval, err error) {
	err = runWithSlots(ctx, b.peerSlots, len(vaultIDs), func() error {
		approvals, err = b.Backend.ApproveOwners(ctx, tenantKey, vaultIDs)
		return err
	})
	return approvals, err
}
