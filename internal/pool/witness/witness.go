// Package witness is an operator's part in witnessing the ledger. It stores pieces of segments before it acknowledges
// them, refuses forks and fenced terms, and returns the pieces to a restore. docs/witnesses.md specifies the protocol.
//
// Witness is a deterministic state machine. It offloads one operation on its store at a time, so the pieces that arrive
// during a sync share the next one. A failure of the store never stops the operator.
package witness

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/storage/filedir"
)

// Options are the dependencies of a Witness.
type Options struct {
	Authority protocol.AuthoritySource
	// SigningKey is the operator's identity.
	SigningKey signature.PublicKey
	// Sign signs with that key.
	Sign      func(digest [32]byte) signature.Signature
	Directory filedir.Directory
	// Limits defaults to DefaultLimits.
	Limits Limits
	Loop   eventloop.Loop
	Sender message.Sender
	// Random must be cryptographically secure.
	Random io.Reader
	Logger *slog.Logger
	// DescribeLedger sets the LedgerTerm, Checkpoint and Recovery of a response.
	DescribeLedger func(*message.FenceResponse)
}

// Witness is the state machine. Its methods must be called inside the loop, and take replicas by their index in the
// genesis.
type Witness struct {
	options  Options
	replicas []protocol.Party
	// accepted includes the pieces and the fence that await their sync.
	accepted storeState
	segments segmentTracker
	anchors  anchorRequest
	writer   storeWriter
	// fenceTerms holds the term of each replica's FenceRequest that awaits a sync, or 0.
	fenceTerms [protocol.RefereeCount]uint64
	reads      []pendingRead
	// leaseWaitEnd is when the read leases have expired that reports of terms before accepted.term can have granted.
	leaseWaitEnd time.Duration
	// certifiedTerm is the highest argument of RaiseTerm.
	certifiedTerm uint64
}

// Status describes a witness's store.
type Status struct {
	message.WitnessState
	// Size is the total size of the log files in bytes.
	Size int64
	// Failure is the error of the last operation on the store, or nil.
	Failure error
}

// New loads the store. It fails only for the store of another operator or cluster, and retries after other errors.
func New(options Options) (*Witness, error) {
	options.Limits = cmp.Or(options.Limits, DefaultLimits)
	w := &Witness{options: options, replicas: options.Authority.GetAuthority().Genesis.Referees}
	w.segments.resetSegments()
	loaded, err := w.loadStore()
	if errors.Is(err, errForeignStore) {
		return nil, err
	}
	w.handleLoad(loaded, err)
	return w, nil
}

// HandleMessage reports whether received is a message to witnesses.
func (w *Witness) HandleMessage(replica int, received message.Message) bool {
	switch received := received.(type) {
	case *message.SegmentPiece:
		w.handlePiece(replica, signature.PublicKey{}, received)
		w.requestAnchorEarly()
	case *message.SegmentQuery:
		w.handleSegmentQuery(replica, received)
	case *message.ConsistencyProof:
		w.handleProof(replica, received)
	case *message.HeadRequest:
		w.anchors.headNonces[replica] = received.Nonce
		w.reportHead(replica, received.Nonce)
	case *message.LedgerSizeResponse:
		w.handleLedgerSize(replica, received)
	case *message.CheckpointRequest:
		w.relayCheckpoint(replica, received)
	case *message.FenceRequest:
		w.handleFence(replica, received)
	case *message.HeaderListRequest, *message.PieceRequest:
		w.queueRead(replica, received)
	default:
		return false
	}
	w.startOperation()
	return true
}

// HandleRelayedPiece handles a piece from a worker of replica. Only that worker gets an acknowledgement, which is
// signed.
func (w *Witness) HandleRelayedPiece(replica int, worker signature.PublicKey, received *message.SegmentPiece) {
	w.handlePiece(replica, worker, received)
	w.requestAnchorEarly()
	w.startOperation()
}

// HandleConnect handles a new link to replica, which may be another process than before.
func (w *Witness) HandleConnect(replica int) {
	w.segments.unproved[replica] = nil
	w.dropReads(replica)
	w.requestLedgerSize(replica)
}

// RaiseTerm has the effect of a fence. term must be that of a certified recovery.
func (w *Witness) RaiseTerm(term uint64) {
	w.certifiedTerm = max(w.certifiedTerm, term)
	w.acceptTerm(term)
	w.startOperation()
}

// GetStatus returns the current status.
func (w *Witness) GetStatus() Status {
	return Status{WitnessState: w.getState(), Size: w.writer.size, Failure: w.writer.failure}
}

func (w *Witness) getState() message.WitnessState {
	return message.WitnessState{Term: w.accepted.term, Head: w.accepted.head, FirstPosition: w.writer.firstPosition}
}

func (w *Witness) acceptTerm(term uint64) {
	if term > w.accepted.term {
		w.accepted.term, w.accepted.head = term, segment.Boundary{}
		w.segments.resetSegments()
		w.leaseWaitEnd = w.options.Loop.Now() + segment.LeaseWait
	}
}

// isAwaitingLeases reports whether replicas of an earlier term may still serve reads. A head shows that an earlier
// process has completed the wait, and a certified recovery that a quorum of witnesses has.
func (w *Witness) isAwaitingLeases() bool {
	return w.accepted.head.Size == 0 && w.accepted.term > w.certifiedTerm && w.options.Loop.Now() < w.leaseWaitEnd
}

// reportHead sends nothing before the store has been read, because too low a head can vouch for a stale replica.
func (w *Witness) reportHead(replica int, nonce uint64) {
	if !w.writer.hasLoaded {
		return
	}
	var ledger message.FenceResponse
	w.options.DescribeLedger(&ledger)
	first := w.accepted.anchor
	report := &message.HeadReport{Nonce: nonce, WitnessState: w.getState(), IsAnchored: first != nil,
		Pinned: segment.NewBoundary(&ledger.Checkpoint), PinnedTerm: ledger.LedgerTerm,
		RetainedPosition: w.writer.retainedPosition, IsFailing: w.writer.failure != nil}
	if first != nil && first.term == report.Term && first.checkpoint.Size > report.Head.Size {
		report.Head = segment.NewBoundary(&first.checkpoint)
	}
	w.sendMessage(replica, report)
}

func (w *Witness) sendMessage(replica int, m message.Message) {
	w.options.Sender.Send(w.replicas[replica].Key, m)
}

func (w *Witness) loadStore() (*store, error) {
	clusterID := w.options.Authority.GetAuthority().Genesis.ClusterID
	loaded, err := loadStore(w.options.Directory, owner{clusterID, w.options.SigningKey}, w.options.Limits)
	if err != nil {
		return nil, fmt.Errorf("read the witness store: %w", err)
	}
	return loaded, nil
}
