// Package recovery restores the ledger after a disaster. A Reader fences the witnesses and reads their segments into a
// stopped replica's storage, and ChooseLedger derives the administrators' recovery from the results. The package has no
// I/O of its own. docs/disaster-recovery.md describes the procedure, and journal/restore-from-witnesses.md its design.
package recovery

import (
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	// DefaultTimeout leaves operators the time to restart after a power loss.
	DefaultTimeout = 30 * time.Second
	// gracePeriod is how long the Reader waits for a witness whose response it does not need.
	gracePeriod = 10 * time.Second
	// retryInterval is the time after which an unanswered request is repeated.
	retryInterval = 2 * time.Second
	tickInterval  = 250 * time.Millisecond
)

var (
	// ErrUnprovable is wrapped by the result of a Reader that cannot rule out the loss of an acknowledged entry.
	ErrUnprovable = errors.New("the restored ledger may lack acknowledged entries")
	// ErrOutdatedFence accompanies ErrUnprovable if a correct witness has passed the fence, so that only a new one helps.
	ErrOutdatedFence = errors.New("the fence is outdated")
	// ErrFenceSigners accompanies ErrUnprovable if a correct witness has refused the fence, and its signers are no quorum
	// of the administrators that the witnesses and the replica know.
	ErrFenceSigners = errors.New("the witnesses know other administrators than the fence's signers")
)

// Options are the ports and the inputs of a Reader.
type Options struct {
	// Rebuilder holds a certified or witnessed prefix of the ledger, which may be the genesis alone.
	Rebuilder *ledger.Rebuilder
	// Fence is a record.Fence. The witnesses verify its signatures.
	Fence     *record.SignedAction
	Keys      *segment.Keys
	Authority *protocol.AuthorityTracker
	Loop      eventloop.Loop
	Sender    message.Sender
	// Timeout limits the time without progress.
	Timeout time.Duration
	// OnFinish is called once, when the Reader no longer uses Rebuilder. marker describes the rebuilt ledger, and its Term
	// is 0 unless err is nil. The caller passes it to CompleteRestore.
	OnFinish func(marker Marker, err error)
}

// Reader extends a ledger by every entry that the witnesses may have acknowledged. It implements message.Handler.
// Unless stated otherwise, its methods must be called inside the loop.
type Reader struct {
	options Options
	term    uint64
	view    *ledger.View
	// sourceSize is the size of the ledger at the start.
	sourceSize uint64
	// anchorSize exceeds every index that too few witnesses covered. A certified checkpoint must confirm that size.
	anchorSize uint64
	// poolChangeTime is that of the start, or of the last added admission. Only then can that operator connect.
	poolChangeTime time.Duration

	// witnesses holds every operator that has connected or belonged to a set, in that order.
	witnesses     []*witness
	witnessByKey  map[signature.PublicKey]*witness
	segments      segmentIndex
	progressTime  time.Duration
	waitReason    error
	isAdding      bool
	isFinished    bool
	isStepPending bool
	// failure is reported once no segment is being added.
	failure error
}

// NewReader may be called outside the loop.
func NewReader(options Options) (*Reader, error) {
	fence, isFence := options.Fence.Action.(*record.Fence)
	if !isFence {
		return nil, fmt.Errorf("the action is not a fence: the administrators %s", options.Fence.Action.Describe())
	}
	view := options.Rebuilder.GetView()
	if fence.Term <= view.GetTerm() {
		return nil, newUsedFenceError(fence.Term)
	}
	options.Rebuilder.VerifiesKeys = false // Two replicas have signed each segment, as they sign a key.
	options.Authority.AdvanceTo(view.GetAuthority())
	return &Reader{options: options, term: fence.Term, view: view, sourceSize: view.Size,
		witnessByKey: make(map[signature.PublicKey]*witness),
		segments:     segmentIndex{byHeader: make(map[segment.Header]*storedSegment)}}, nil
}

func newUsedFenceError(term uint64) error {
	return fmt.Errorf("a recovery has already used the fence of term %d or a later one; every attempt needs a new one "+
		"from `keyforge referee fence`", term)
}

// Start precedes every message.
func (r *Reader) Start() {
	r.poolChangeTime = r.options.Loop.Now()
	r.recordProgress()
	r.handleTick()
}

// Stop ends the Reader without a call of Options.OnFinish.
func (r *Reader) Stop() { r.isFinished = true }

// IsOperator reports whether the ledger so far has admitted key. It is safe outside the loop.
func (r *Reader) IsOperator(key signature.PublicKey) bool {
	return r.options.Rebuilder.GetView().Registry.FindOperatorByKey(key) != nil
}

// GetProgress returns the size of the ledger so far, and the reason why the Reader waits, or nil.
func (r *Reader) GetProgress() (size uint64, waitReason error) {
	if r.waitReason != nil {
		waitReason = errors.New(r.waitReason.Error()) // The original reads the Reader's state.
	}
	return r.view.Size, waitReason
}

// HandleConnect implements message.Handler.
func (r *Reader) HandleConnect(key signature.PublicKey) {
	if !r.isFinished && r.IsOperator(key) {
		w := r.getWitness(key)
		w.isConnected = true
		r.restartListing(w)
		r.scheduleStep()
	}
}

// HandleDisconnect implements message.Handler.
func (r *Reader) HandleDisconnect(key signature.PublicKey) {
	if w := r.witnessByKey[key]; w != nil {
		w.isConnected, w.downloads = false, nil
		r.scheduleStep()
	}
}

// HandleMessage implements message.Handler.
func (r *Reader) HandleMessage(from signature.PublicKey, received message.Message) {
	w := r.witnessByKey[from]
	if w == nil || r.isFinished {
		return
	}
	switch received := received.(type) {
	case *message.AuthorityChanges:
		validity.LearnAuthority(r.options.Authority, received.Changes)
	case *message.FenceResponse:
		r.handleFenceResponse(w, received)
	case *message.HeaderList:
		r.handleHeaderList(w, received)
	case *message.PieceChunk:
		r.handlePieceChunk(w, received)
	default:
		return
	}
	r.scheduleStep()
}

func (r *Reader) handleTick() {
	if r.isFinished {
		return
	}
	r.options.Loop.Schedule(tickInterval, r.handleTick)
	for _, w := range r.witnesses {
		if r.options.Loop.Now() >= w.retryTime {
			r.sendListingRequest(w)
		}
		r.retryDownloads(w)
	}
	r.scheduleStep()
}

func (r *Reader) recordProgress() { r.progressTime = r.options.Loop.Now() }

// scheduleStep runs one step for all events of the current instant.
func (r *Reader) scheduleStep() {
	if !r.isStepPending {
		r.isStepPending = true
		r.options.Loop.Schedule(0, func() {
			r.isStepPending = false
			r.runStep()
		})
	}
}

// runStep adds the next entries to the ledger, or finishes, or records why it can do neither.
func (r *Reader) runStep() {
	if r.isFinished || r.isAdding {
		return
	}
	if r.failure != nil {
		r.finish(r.failure)
		return
	}
	next, err := r.chooseEntries()
	r.waitReason = nil
	wait, isWait := errors.AsType[*waitError](err)
	switch {
	case isWait && (wait.isBounded || !wait.isFinal && r.options.Loop.Now() < r.progressTime+r.options.Timeout):
		r.waitReason = wait
	case isWait && r.isFenceOutdated():
		r.finish(fmt.Errorf("%w: %w: %s", ErrUnprovable, ErrOutdatedFence, wait.Error()))
	case isWait && r.areFenceSignersRefused():
		r.finish(fmt.Errorf("%w: %w: %s", ErrUnprovable, ErrFenceSigners, wait.Error()))
	case isWait:
		r.finish(fmt.Errorf("%w: %s", ErrUnprovable, wait.Error()))
	case err != nil || next == nil:
		r.finish(err)
	default:
		r.addEntries(next)
	}
}

func (r *Reader) addEntries(next *choice) {
	r.isAdding = true
	added := &log.Segment{Start: r.view.Size, Entries: next.source.getEntries(r.view.Size, next.endSize)}
	var err error
	r.options.Loop.Offload(func() { err = r.options.Rebuilder.AddSegment(added) }, func() {
		if len(r.options.Rebuilder.GetView().Registry.Operators) > len(r.view.Registry.Operators) {
			r.poolChangeTime = r.options.Loop.Now()
		}
		r.isAdding, r.view = false, r.options.Rebuilder.GetView()
		end := next.source.header.End
		if err == nil && r.view.Size == end.Size && r.view.ComputeCheckpoint().Root != end.Root {
			err = errors.New("its entries do not have the root of its header")
		}
		if err != nil {
			r.failure = fmt.Errorf("add the %s: %w", next.source, err)
		}
		r.options.Authority.AdvanceTo(r.view.GetAuthority())
		r.recordProgress()
		r.scheduleStep()
	})
}

// finish checks the complete ledger unless err is set.
func (r *Reader) finish(err error) {
	r.isFinished = true
	marker := Marker{Ledger: segment.NewBoundary(r.view.ComputeCheckpoint())}
	var readErr error
	marker.CertifiedSize, readErr = r.findCertifiedSize()
	if err = errors.Join(err, readErr); err == nil {
		err = r.checkCompleteLedger(marker.CertifiedSize)
	}
	if err == nil {
		marker.Term = r.term
	}
	r.options.OnFinish(marker, err)
}
