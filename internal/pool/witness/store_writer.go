package witness

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// reloadDelay separates a failure of the store from the next attempt.
	reloadDelay = time.Second
	// maxQueuedSize limits the bytes of the pieces that await the next sync. Replicas resend dropped pieces.
	maxQueuedSize = 16 << 20
)

// storeWriter holds the store and its queue. An offloaded operation owns the store, so the loop reads the copies here.
type storeWriter struct {
	// store is nil from a failure until the next load.
	store     *store
	isBusy    bool
	hasLoaded bool
	// failure is the error of the last load or write. Only a successful write clears it.
	failure    error
	queued     []*storedPiece
	queuedSize int

	firstPosition, retainedPosition *segment.Position
	size                            int64
}

func (w *storeWriter) copySummary() {
	w.firstPosition, w.retainedPosition = w.store.getFirstPosition(), w.store.getRetainedPosition()
	w.size = w.store.computeSize()
}

// startOperation offloads a write or else a read, unless an operation is running or none is needed.
func (w *Witness) startOperation() {
	writer, s := &w.writer, w.writer.store
	if s == nil || writer.isBusy {
		return
	}
	pieces, state := writer.queued, w.accepted
	awaitsSync := len(w.reads) > 0 || w.fenceTerms != [protocol.RefereeCount]uint64{}
	mustWrite := len(pieces) > 0 || state != s.state || writer.failure != nil || awaitsSync && !s.isPrepared
	if !mustWrite {
		w.respondToFences()
		w.startRead(s)
		return
	}
	writer.isBusy, writer.queued, writer.queuedSize = true, nil, 0
	var err error
	w.options.Loop.Offload(func() { err = s.appendBatch(pieces, state) }, func() {
		writer.isBusy = false
		if err != nil {
			w.handleFailure(fmt.Errorf("write the witness store: %w", err))
			return
		}
		if writer.failure != nil {
			w.options.Logger.Info("the witness store works again")
		}
		writer.failure = nil
		writer.copySummary()
		for _, piece := range pieces {
			w.acknowledgePiece(piece)
		}
		w.respondToFences()
		w.startRead(s) // Reads and writes alternate, so that neither starves.
		w.startOperation()
	})
}

func (w *Witness) acknowledgePiece(piece *storedPiece) {
	digest := piece.header.ComputeDigest()
	accepted, isRecent := w.segments.recent.Get(digest)
	if isRecent {
		accepted.isSynced = true
	}
	if piece.worker != (signature.PublicKey{}) {
		w.options.Sender.Send(piece.worker, &message.SignedAcknowledgement{SegmentSignature: message.SegmentSignature{
			HeaderDigest: digest, Signature: w.options.Sign(segment.ComputeAcknowledgementDigest(digest))}})
	}
	if !isRecent || !accepted.isRelayed {
		w.broadcastAcknowledgement(digest)
	}
}

// acknowledgeRepetition answers a replica's piece or query of a recent segment. A worker that has sent it first cannot
// keep the acknowledgement from any replica.
func (w *Witness) acknowledgeRepetition(replica int, digest protocol.Digest, accepted *recentSegment) {
	switch {
	case !accepted.isSynced:
	case accepted.isRelayed:
		w.broadcastAcknowledgement(digest)
	default:
		w.sendMessage(replica, &message.SegmentAcknowledgement{HeaderDigest: digest})
	}
	accepted.isRelayed = false
}

func (w *Witness) broadcastAcknowledgement(digest protocol.Digest) {
	acknowledgement := &message.SegmentAcknowledgement{HeaderDigest: digest}
	for replica := range w.replicas {
		w.sendMessage(replica, acknowledgement)
	}
}

// handleFailure drops everything that awaits the store, and loads it again later. The accepted term and head stay.
func (w *Witness) handleFailure(err error) {
	if w.writer.failure == nil {
		w.options.Logger.Error("the witness store has failed, so this operator acknowledges no ledger entries; free "+
			"disk space, or make witness_directory writable", "error", err)
	}
	w.writer = storeWriter{hasLoaded: w.writer.hasLoaded, failure: err, size: w.writer.size}
	w.reads = nil
	w.segments.recent.Purge()
	w.anchors.stopRequests()
	w.respondToFences()
	w.options.Loop.Schedule(reloadDelay, func() {
		var loaded *store
		w.options.Loop.Offload(func() { loaded, err = w.loadStore() }, func() { w.handleLoad(loaded, err) })
	})
}

func (w *Witness) handleLoad(loaded *store, err error) {
	if err != nil {
		w.handleFailure(err)
		return
	}
	if loaded.isDamaged && w.writer.failure == nil {
		w.options.Logger.Error("the witness store has lost synced data; it continues, and denies no earlier segment")
	}
	w.acceptTerm(loaded.state.term)
	w.accepted.mergeProgress(loaded.state.progress)
	w.accepted.anchor = loaded.state.anchor
	w.segments.forgottenEnd = getLaterPosition(w.segments.forgottenEnd, loaded.olderFilesEnd)
	w.writer.store, w.writer.hasLoaded = loaded, true
	w.writer.copySummary()
	if w.accepted.anchor == nil {
		w.startAnchorRequest()
	} else {
		w.acceptTerm(w.accepted.anchor.term) // Release 0.5.0 has stored anchors of later terms than the store's.
	}
	w.startOperation()
}
