package witness

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// recentSegmentCount segments are remembered. That is twice the windows of four followers.
	recentSegmentCount = 512
	// After a load, the segments of the last recentFileCount files are stored again without a second sender.
	recentFileCount = 4
	// maxUnprovedCount and maxUnprovedSize limit the pieces of one replica that await a consistency proof.
	maxUnprovedCount = 64
	maxUnprovedSize  = 2 * segment.MaxPieceSize
)

// segmentTracker holds what the witness knows about the recent segments of its term.
type segmentTracker struct {
	// recent has the header digest of each accepted segment.
	recent *simplelru.LRU[protocol.Digest, *recentSegment]
	// forgottenEnd bounds the ends of the stored or deleted segments that recent lacks, except those of recentFileCount.
	forgottenEnd segment.Position
	// deferred holds a verified piece that ends by forgottenEnd, until a replica other than deferredSender sends one too.
	deferred       *storedPiece
	deferredSender int
	// prefixes holds boundaries that the head is known to extend.
	prefixes *simplelru.LRU[segment.Boundary, struct{}]
	// unproved is indexed by the sender, so that a replica that withholds proofs displaces only its own pieces.
	unproved [protocol.RefereeCount][]unprovedPiece
	// hasLoggedConflict limits the log to one conflict per term.
	hasLoggedConflict bool
}

type recentSegment struct {
	end      segment.Position
	isSynced bool
	// isRelayed is set while only a worker has sent the segment, so that no replica expects an acknowledgement.
	isRelayed bool
}

// unprovedPiece is a verified piece whose end is not known to be consistent with the head.
type unprovedPiece struct {
	*storedPiece
	// head is the one for which the proof was requested.
	head segment.Boundary
}

// getProofRange returns the piece's end and the head, in ascending order.
func (p *unprovedPiece) getProofRange() (older, newer segment.Boundary) {
	if p.header.End.Size < p.head.Size {
		return p.header.End, p.head
	}
	return p.head, p.header.End
}

func (p *unprovedPiece) buildRequest() *message.ConsistencyRequest {
	older, newer := p.getProofRange()
	return &message.ConsistencyRequest{OldSize: older.Size, NewSize: newer.Size}
}

func newCache[K comparable, V any](size int) *simplelru.LRU[K, V] {
	cache, err := simplelru.NewLRU[K, V](size, nil)
	if err != nil {
		panic(err)
	}
	return cache
}

func (t *segmentTracker) resetSegments() {
	*t = segmentTracker{recent: newCache[protocol.Digest, *recentSegment](recentSegmentCount),
		prefixes: newCache[segment.Boundary, struct{}](recentSegmentCount)}
}

func (t *segmentTracker) addRecentSegment(piece *storedPiece) {
	header := &piece.header.Header
	if t.recent.Len() == recentSegmentCount {
		_, oldest, _ := t.recent.RemoveOldest()
		t.forgottenEnd = getLaterPosition(t.forgottenEnd, oldest.end)
	}
	t.recent.Add(header.ComputeDigest(), &recentSegment{end: getSegmentProgress(header).lastPosition,
		isRelayed: piece.worker != signature.PublicKey{}})
	t.prefixes.Add(header.Start, struct{}{})
	t.prefixes.Add(header.End, struct{}{})
}

// handlePiece takes a zero worker if replica itself has sent the piece.
func (w *Witness) handlePiece(replica int, worker signature.PublicKey, received *message.SegmentPiece) {
	header := &received.Header
	if header.Term < w.accepted.term {
		w.reportHead(replica, 0)
		return
	}
	if w.writer.store == nil {
		return
	}
	digest := header.ComputeDigest()
	if accepted, isRecent := w.segments.recent.Peek(digest); isRecent {
		if worker == (signature.PublicKey{}) {
			w.acknowledgeRepetition(replica, digest, accepted)
		}
		return
	}
	if received.Piece.WitnessKey != w.options.SigningKey || header.Verify(w.options.Authority.GetAuthority()) != nil ||
		header.VerifyPiece(&received.Piece) != nil {
		return
	}
	if w.acceptTerm(header.Term); w.isAwaitingLeases() {
		return // The followers resend it.
	}
	piece := &storedPiece{received.Header, received.Piece, worker}
	if w.isConsistent(&header.Header) {
		w.acceptPiece(replica, piece)
		w.acceptProvedPieces()
	} else {
		w.requestProof(replica, piece)
	}
}

// handleSegmentQuery sends nothing while the piece awaits its sync, after which the replica gets the acknowledgement.
func (w *Witness) handleSegmentQuery(replica int, query *message.SegmentQuery) {
	if accepted, isRecent := w.segments.recent.Peek(query.HeaderDigest); isRecent {
		w.acknowledgeRepetition(replica, query.HeaderDigest, accepted)
	} else {
		w.sendMessage(replica, &message.SegmentReceipt{SegmentQuery: *query})
	}
}

// isConsistent reports whether the head and the end of a verified header of its term are known to be on one branch.
// A correct replica has signed the header, so its end extends its start.
func (w *Witness) isConsistent(header *segment.Header) bool {
	head := w.accepted.head
	return head.Size == 0 || header.Start == head || header.End == head || w.segments.prefixes.Contains(header.End)
}

// acceptPiece takes a verified piece that is consistent with the head. One that may repeat a forgotten segment is
// stored only together with such a piece of another replica. So one replica cannot displace older pieces by
// repetitions, and followers that need an old range witnessed, which all resend it, still get their acknowledgements.
func (w *Witness) acceptPiece(replica int, piece *storedPiece) {
	switch t := &w.segments; {
	case getSegmentProgress(&piece.header.Header).lastPosition.Compare(t.forgottenEnd) > 0:
		w.queuePiece(piece)
	case t.deferred == nil || t.deferredSender == replica:
		t.deferred, t.deferredSender = piece, replica
	default:
		w.queuePiece(t.deferred)
		w.queuePiece(piece)
		t.deferred = nil
	}
}

func (w *Witness) queuePiece(piece *storedPiece) {
	header, writer := &piece.header.Header, &w.writer
	if writer.store == nil || writer.queuedSize >= maxQueuedSize || w.segments.recent.Contains(header.ComputeDigest()) {
		return
	}
	w.segments.addRecentSegment(piece)
	w.accepted.mergeProgress(getSegmentProgress(header))
	writer.queued, writer.queuedSize = append(writer.queued, piece), writer.queuedSize+len(piece.piece.Data)
}

// acceptProvedPieces accepts the unproved pieces that have become consistent, such as those after a late segment.
func (w *Witness) acceptProvedPieces() {
	for hasAccepted := true; hasAccepted; {
		hasAccepted = false
		for replica, pieces := range w.segments.unproved {
			w.segments.unproved[replica] = slices.DeleteFunc(pieces, func(piece unprovedPiece) bool {
				if !w.isConsistent(&piece.header.Header) {
					return false
				}
				w.acceptPiece(replica, piece.storedPiece)
				hasAccepted = true
				return true
			})
		}
	}
}

func (w *Witness) requestProof(replica int, piece *storedPiece) {
	unproved := unprovedPiece{piece, w.accepted.head}
	if piece.header.End.Size == unproved.head.Size {
		w.logConflict(replica, &unproved)
		return
	}
	isRepeated := func(other unprovedPiece) bool { return other.header.Header == piece.header.Header }
	pieces := append(slices.DeleteFunc(w.segments.unproved[replica], isRepeated), unproved)
	size := 0
	for _, piece := range pieces {
		size += len(piece.piece.Data)
	}
	for len(pieces) > maxUnprovedCount || size > maxUnprovedSize {
		size -= len(pieces[0].piece.Data)
		pieces = slices.Delete(pieces, 0, 1)
	}
	w.segments.unproved[replica] = pieces
	w.sendMessage(replica, unproved.buildRequest())
}

func (w *Witness) handleProof(replica int, proof *message.ConsistencyProof) {
	var proved []unprovedPiece
	w.segments.unproved[replica] = slices.DeleteFunc(w.segments.unproved[replica], func(piece unprovedPiece) bool {
		isMatch := *piece.buildRequest() == proof.ConsistencyRequest
		if isMatch {
			proved = append(proved, piece)
		}
		return isMatch
	})
	for _, piece := range proved {
		older, newer := piece.getProofRange()
		switch {
		case newer.GetCheckpoint().VerifyConsistency(older.GetCheckpoint(), proof.Proof) != nil:
			w.logConflict(replica, &piece)
		// An end that extends an earlier head can still conflict with the current one.
		case newer == piece.head || piece.head == w.accepted.head || w.isConsistent(&piece.header.Header):
			w.acceptPiece(replica, piece.storedPiece)
		default:
			w.requestProof(replica, piece.storedPiece)
		}
	}
	w.acceptProvedPieces()
}

func (w *Witness) logConflict(replica int, piece *unprovedPiece) {
	if !w.segments.hasLoggedConflict {
		w.segments.hasLoggedConflict = true
		w.options.Logger.Error("refused a segment that is not consistent with the witnessed ledger",
			"replica", w.replicas[replica].Name, "term", piece.header.Term, "end_size", piece.header.End.Size,
			"end_root", piece.header.End.Root, "head_size", piece.head.Size, "head_root", piece.head.Root)
	}
}
