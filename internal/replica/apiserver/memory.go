package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// The limits of memoryBudget, in bytes. See journal/memory-bounds.md.
const (
	// The shared limit is maxSharedMemory, or less on a host that has under hostMemoryFactor times as much.
	maxSharedMemory  = 400 << 20
	hostMemoryFactor = 4
	// A class of an account may hold classShareFactor times the free shared memory, and the account
	// accountShareFactor times. So one class gets at most 2/3 of the shared limit, and one account 4/5.
	classShareFactor   = 2
	accountShareFactor = 4
	// A class that stays within guaranteedMemory may exceed the shared limit by guaranteeReserve in total.
	guaranteedMemory = 1 << 20
	guaranteeReserve = 64 << 20
)

const (
	// callOverhead is the memory of a call besides its messages. minCallMemory also covers small messages, so that no
	// call is refused for them after it has taken effect.
	callOverhead  = 16 << 10
	minCallMemory = 32 << 10
	// messageCopyCount is the memory per byte of a protobuf encoding: the message, its JSON, and the codec's buffers.
	messageCopyCount = 4
)

// workingSizeByProcedure holds the bytes that a method builds before it can measure them, or that a stream holds at
// a time. Methods that return a list call addResponsePart instead.
var workingSizeByProcedure = map[string]int{
	keyforgev1.KeyforgeServiceBackUpRefereeProcedure:   archive.MaxPageSize,
	keyforgev1.KeyforgeServiceReadArchivePageProcedure: archive.MaxPageSize,
	keyforgev1.KeyforgeServiceExportLedgerProcedure:    256 << 10,
	keyforgev1.KeyforgeServiceStreamKeyFileProcedure:   256 << 10,
	keyforgev1.KeyforgeServiceExportEvidenceProcedure:  128 << 10,
	keyforgev1.KeyforgeServiceGetCredentialsProcedure:  128 << 10,
}

// memoryBudget bounds the memory of the calls and streams of all callers together.
type memoryBudget struct {
	refusals    *refusalLog
	sharedLimit int

	mutex         sync.Mutex
	totalSize     int
	sizeByAccount map[string]int
	sizeByClass   map[quotaKey]int
}

// newMemoryBudget returns the budget for Options.HostMemory.
func newMemoryBudget(refusals *refusalLog, hostMemory int64) *memoryBudget {
	sharedLimit := min(cmp.Or(hostMemory/hostMemoryFactor, maxSharedMemory), maxSharedMemory)
	return &memoryBudget{refusals: refusals, sharedLimit: int(sharedLimit),
		sizeByAccount: make(map[string]int), sizeByClass: make(map[quotaKey]int)}
}

// reservation is the part of a memoryBudget that one call or stream holds. The budget's mutex guards size.
type reservation struct {
	budget *memoryBudget
	key    quotaKey
	size   int
}

// reserveMemory returns a reservation of size bytes, which the caller must release, or a refusal.
func (b *memoryBudget) reserveMemory(key quotaKey, size int) (*reservation, error) {
	r := &reservation{budget: b, key: key}
	return r, r.growTo(size)
}

// growTo raises the reservation to at least size bytes. After a refusal it is unchanged.
func (r *reservation) growTo(size int) error {
	b := r.budget
	b.mutex.Lock()
	increase := max(size-r.size, 0)
	classSize, totalSize := b.sizeByClass[r.key]+increase, b.totalSize+increase
	freeSize := b.sharedLimit - totalSize
	isAdmitted := increase == 0 || classSize <= guaranteedMemory && freeSize >= -guaranteeReserve ||
		classSize <= classShareFactor*freeSize && b.sizeByAccount[r.key.account]+increase <= accountShareFactor*freeSize
	if isAdmitted {
		r.addSize(increase)
	}
	b.mutex.Unlock()
	if isAdmitted {
		return nil
	}
	b.refusals.recordRefusal(limitMemory, r.key.account)
	return &refusal.Error{Reason: refusal.Overloaded, RetryAfter: callerRetryDelay,
		Message: fmt.Sprintf("the requests of class %s of %s exceed their share of this replica's memory; "+
			"make fewer concurrent calls, and read their responses", requestClasses[r.key.class].name, r.key.account)}
}

// shrinkTo lowers the reservation to at most size bytes.
func (r *reservation) shrinkTo(size int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.addSize(min(size-r.size, 0))
}

func (r *reservation) releaseMemory() { r.shrinkTo(0) }

func (r *reservation) getSize() int {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.size
}

// addSize requires the budget's mutex.
func (r *reservation) addSize(change int) {
	r.size += change
	r.budget.totalSize += change
	r.budget.sizeByAccount[r.key.account] += change
	r.budget.sizeByClass[r.key] += change
}

// estimateCallMemory returns the memory of a call whose messages have messageSize bytes together.
func estimateCallMemory(messageSize int) int {
	return max(minCallMemory, callOverhead+messageCopyCount*messageSize)
}

// callMemory is the reservation of one call. Only the call's goroutine changes it.
type callMemory struct {
	*reservation
	// requestSize is the size of the request, and partSize the sum over the calls of addResponsePart.
	requestSize, partSize int
	// limitError is the refusal by the caller's limits, if the call runs in its connection's reserved slot.
	limitError error
	kind       callKind
}

type callMemoryContextKey struct{}

func getCallMemory(ctx context.Context) *callMemory {
	return ctx.Value(callMemoryContextKey{}).(*callMemory)
}

// reserveResponse charges the call of ctx for a response of size bytes. Its error is a retryable refusal.
func reserveResponse(ctx context.Context, size int) error {
	call := getCallMemory(ctx)
	return call.growTo(estimateCallMemory(call.requestSize + size))
}

// addResponsePart is reserveResponse for one more element of a list.
func addResponsePart(ctx context.Context, part proto.Message) error {
	call := getCallMemory(ctx)
	call.partSize += proto.Size(part)
	return reserveResponse(ctx, call.partSize)
}

// fitCallMemory replaces the estimates for the call of ctx with the charge for a response of responseSize bytes.
func fitCallMemory(ctx context.Context, responseSize int) error {
	call := getCallMemory(ctx)
	call.shrinkTo(estimateCallMemory(call.requestSize + responseSize))
	return reserveResponse(ctx, responseSize)
}
