package apiserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const peerWorkDuration = 100 * time.Millisecond

// workingBackend counts the work of other nodes, which continues after its caller has left.
type workingBackend struct {
	Backend
	runningCount atomic.Int32
}

func (b *workingBackend) runWork(ctx context.Context) error {
	b.runningCount.Add(1)
	time.AfterFunc(peerWorkDuration-1, func() { b.runningCount.Add(-1) })
	eventloop.SleepUnlessDone(ctx, peerWorkDuration)
	return ctx.Err()
}

func (b *workingBackend) SubmitTenantRecord(ctx context.Context, _ signature.PublicKey, _ record.Body) (uint64, error) {
	return 0, b.runWork(ctx)
}

func (b *workingBackend) RedrawKey(ctx context.Context, _ *record.RequestRedraw) error {
	return b.runWork(ctx)
}

func (b *workingBackend) ApproveOwners(
	ctx context.Context, _ signature.PublicKey, _ []string,
) ([][]protocol.Approval, error) {
	return nil, b.runWork(ctx)
}

func TestWorkOfOtherNodesIsBoundedOverAllTenants(t *testing.T) {
	for expectedCount, call := range map[int32]func(context.Context, Backend) error{
		64: func(ctx context.Context, b Backend) error {
			_, err := b.SubmitTenantRecord(ctx, signature.PublicKey{}, nil)
			return err
		},
		512: func(ctx context.Context, b Backend) error { return b.RedrawKey(ctx, nil) },
		8: func(ctx context.Context, b Backend) error {
			_, err := b.ApproveOwners(ctx, signature.PublicKey{}, make([]string, 64))
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			working := new(workingBackend)
			bounded := boundedBackend{working, newWorkBounds()}
			var calls sync.WaitGroup
			startCalls := func(ctx context.Context, expectedErr error) {
				for index := range 1000 {
					calls.Go(func() {
						if err := call(newCallContext(ctx, fmt.Sprint(index%100)), bounded); !errors.Is(err, expectedErr) {
							t.Errorf("the call returned %v, expected %v", err, expectedErr)
						}
					})
				}
				synctest.Wait()
				if count := working.runningCount.Load(); count != expectedCount {
					t.Errorf("the work of %d calls runs, expected %d", count, expectedCount)
				}
			}
			canceled, cancel := context.WithCancel(t.Context())
			startCalls(canceled, context.Canceled)
			cancel()
			calls.Wait()
			startCalls(t.Context(), nil) // The work of the canceled calls keeps its slots.
			calls.Wait()
			time.Sleep(maxPeerSlotDuration)
		})
	}
}

// waitingBackend's redraws wait for the leader's limiter until their context ends.
type waitingBackend struct{ workingBackend }

func (*waitingBackend) RedrawKey(ctx context.Context, _ *record.RequestRedraw) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestWaitingRedrawsDelayNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bounded, startTime := boundedBackend{new(waitingBackend), newWorkBounds()}, time.Now()
		ctx, cancel := context.WithCancel(newCallContext(t.Context(), "alice"))
		for range 2000 {
			go func() { _ = bounded.RedrawKey(ctx, nil) }()
		}
		synctest.Wait()
		_, err := bounded.SubmitTenantRecord(ctx, signature.PublicKey{}, new(record.SpendingRequest))
		if duration := time.Since(startTime); err != nil || duration != peerWorkDuration {
			t.Errorf("the record returned %v after %v, expected nil after %v", err, duration, peerWorkDuration)
		}
		cancel()
		time.Sleep(2 * maxPeerSlotDuration)
	})
}

func TestHoldersOfAnEnrollmentTokenWaitForNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const enrollmentCount = 20
		bounds := newWorkBounds()
		bounds.processorSlots = newSlotPool(1, time.Second)
		var lastSubmissionTime time.Time
		blocking := &blockingBackend{onSubmit: func() { lastSubmissionTime = time.Now() }}
		s := &server{Options: Options{Backend: boundedBackend{blocking, bounds}}}
		ctx, cancel := context.WithCancel(newCallContext(t.Context(), "alice"))
		ctx = context.WithValue(ctx, callerContextKey{}, caller{})
		s.enrollmentTokens.Store("alice", &enrollmentToken{semaphore: make(chan struct{}, 1), value: "v", leadership: ctx})
		var calls sync.WaitGroup
		startTime := time.Now()
		for range enrollmentCount {
			calls.Go(func() {
				_ = slotInterceptor{bounds.processorSlots}.runHandler(ctx, func(ctx context.Context) error {
					_, err := s.commitEnrollment(ctx, &record.Enroll{ID: record.EnrollmentID{Tenant: "alice"}}, "v")
					return err
				})
			})
			synctest.Wait()
		}
		for range 100 { // These holders keep their slots until those expire.
			go bounds.processorSlots.acquireSlots(newCallContext(ctx, "bob"), 1)
			go bounds.peerSlots.acquireSlots(newCallContext(ctx, "bob"), peerSlotCount)
		}
		calls.Wait()
		if duration, expected := lastSubmissionTime.Sub(startTime), enrollmentCount*peerWorkDuration; duration != expected {
			t.Errorf("the lock was free after %v, expected %v", duration, expected)
		}
		cancel()
		time.Sleep(time.Hour)
	})
}

// blockingBackend waits for each record without a processor slot, and then calls onSubmit.
type blockingBackend struct {
	Backend
	onSubmit func()
}

func (b *blockingBackend) SubmitTenantRecord(
	ctx context.Context, _ signature.PublicKey, _ record.Body,
) (uint64, error) {
	RunBlocking(ctx, func() { time.Sleep(peerWorkDuration) })
	b.onSubmit()
	return 0, nil
}
