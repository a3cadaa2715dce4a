package witness

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

const (
	// In an idle cluster, a follower also sends the other followers' pieces of a segment of up to maxRedundantSize bytes:
	// once they are overdue and redundancyDelay has passed without a quorum, or at once if its round trip takes longer
	// anyway. The latter requires that deliveries take at most maxRedundantDelay more than two round trips.
	redundancyDelay   = 10 * time.Millisecond
	maxRedundantDelay = 50 * time.Millisecond
	maxRedundantSize  = 64 << 10
	// maxLinkQueueSize is the number of unsent bytes above which a link to a witness receives no piece.
	maxLinkQueueSize = 1 << 20
	maxQueueLength   = 2 * maxWindowLength
)

var errInvalidProposal = errors.New("the leader's segment is invalid")

// senderState is a follower's part of the writer.
type senderState struct {
	// queue holds the leader's proposals that are not recomputed yet, in order of arrival.
	queue []*pendingSegment
	// recomputed is the segment that is being recomputed, or nil.
	recomputed *pendingSegment
	// sent holds contiguous recomputed segments, of which the first covers the witnessed size. The follower completes
	// them under any leader.
	sent []*pendingSegment
	// proposalError is that of the last recomputation, until the witnessed size passes invalidIndex.
	proposalError error
	invalidIndex  uint64
	// roundTrip is a result of findRoundTrip, which is used until roundTripExpiry.
	roundTrip, roundTripExpiry time.Duration
	// deliveryDuration is that of the last segment for which measureDelivery had a result.
	deliveryDuration time.Duration
}

func (w *writer) discardSentSegments() {
	for _, s := range w.sent {
		eventloop.StopTimer(s.resendTimer)
	}
	w.senderState = senderState{}
}

// getNextIndex returns the only start at which the follower signs a segment. It therefore signs each entry once, and a
// leader cannot displace the witnesses' older pieces with overlapping segments.
func (w *writer) getNextIndex() uint64 {
	if len(w.sent) == 0 {
		return w.witnessed.Size
	}
	return max(w.witnessed.Size, w.sent[len(w.sent)-1].header.End.Size)
}

func (w *writer) awaitsWitnesses() bool {
	return slices.ContainsFunc(w.sent, func(s *pendingSegment) bool { return !s.isAcknowledged() })
}

func (w *writer) handleProposal(from machine.Peer, proposal *message.SegmentProposal) {
	header := proposal.Header
	if !w.IsLeader(from.Index) || from.Index == w.ReplicaIndex || !w.isReadable() || header.Validate() != nil ||
		header.End.Size-header.Start.Size > log.MaxSegmentLength || header.Start.Size < w.getNextIndex() ||
		slices.ContainsFunc(w.queue, func(s *pendingSegment) bool { return s.header == header }) {
		return
	}
	if len(w.queue) == maxQueueLength {
		w.queue = slices.Delete(w.queue, 0, 1)
	}
	w.queue = append(w.queue, &pendingSegment{header: header, digest: header.ComputeDigest(), proposal: proposal})
	w.recomputeSegment()
}

// recomputeSegment drops what is witnessed, and starts the recomputation of the next segment if that is possible.
func (w *writer) recomputeSegment() {
	for len(w.sent) > 0 && w.sent[0].header.End.Size <= w.witnessed.Size {
		eventloop.StopTimer(w.sent[0].resendTimer)
		w.sent = slices.Delete(w.sent, 0, 1)
	}
	view, nextIndex := w.GetView(), w.getNextIndex()
	w.queue = slices.DeleteFunc(w.queue, func(s *pendingSegment) bool { return s.header.Start.Size < nextIndex })
	index := slices.IndexFunc(w.queue, func(s *pendingSegment) bool {
		return s.header.Start.Size == nextIndex && s.header.End.Size <= view.GetSize() &&
			s.header.Term <= w.witnessed.Term && w.resolveSet(s)
	})
	leader, hasLeader := w.GetLeader()
	if index < 0 || !hasLeader || !w.canSignSegments() || w.recomputed != nil || isWindowFull(w.sent) {
		return
	}
	s := w.queue[index]
	w.recomputed = s
	var err error
	w.Offload(func() { err = w.verifyAndSign(view, leader, s) }, func() {
		if w.recomputed == s {
			w.recomputed = nil
			w.finishRecomputation(s, err)
		}
	})
}

// verifyAndSign runs outside the loop, and sets only s.encoded and s.signed.
func (c *Context) verifyAndSign(view Ledger, leader int, s *pendingSegment) (err error) {
	start, end := s.header.Start.Size, s.header.End.Size
	if !signature.Verify(view.GetAuthority().Referees[leader].Key, s.digest, s.proposal.Signature) {
		return fmt.Errorf("%w: the ledger's key of %s has not signed the header from size %d to %d", errInvalidProposal,
			c.Genesis.Referees[leader].Name, start, end)
	}
	s.encoded, err = c.encodeSegment(view, s.set, start, end, int(s.header.PlaintextSize), s.listAssigned(c.ReplicaIndex))
	if err != nil {
		return err
	}
	if s.encoded.Header != s.header {
		return fmt.Errorf("%w: the header of %s from size %d to %d differs from that of the local entries",
			errInvalidProposal, c.Genesis.Referees[leader].Name, start, end)
	}
	s.signed = segment.SignedHeader{Header: s.header, Approvals: []protocol.Approval{
		{Signer: uint8(leader), Signature: s.proposal.Signature},
		{Signer: uint8(c.ReplicaIndex), Signature: c.SigningKey.Sign(s.digest)}}}
	slices.SortFunc(s.signed.Approvals, func(a, b protocol.Approval) int { return cmp.Compare(a.Signer, b.Signer) })
	return nil
}

func (w *writer) finishRecomputation(s *pendingSegment, err error) {
	w.queue = slices.DeleteFunc(w.queue, func(queued *pendingSegment) bool { return queued == s })
	switch {
	case errors.Is(err, errInvalidProposal):
		w.proposalError, w.invalidIndex = err, s.header.Start.Size
	case err != nil:
		w.ReportFailure(err)
	case s.header.End.Size > w.witnessed.Size:
		s.startTime, w.sent = w.Now(), append(w.sent, s)
		w.cacheRoot(s.header.End)
		w.startSending(s)
	}
	w.updateState()
}

func (w *writer) startSending(s *pendingSegment) {
	s.guards = make([]message.ResendGuard, len(s.set.members))
	w.sendPieces(s, true)
	if w.Now() >= w.roundTripExpiry { // Each link's round trip costs a system call.
		w.roundTrip, w.roundTripExpiry = w.findRoundTrip(s.set), w.Now()+tickInterval
	}
	w.scheduleResend(s, minResendDelay+2*w.roundTrip)
	switch {
	case w.IsBusy() || s.header.PlaintextSize > maxRedundantSize:
	case w.roundTrip >= redundancyDelay &&
		max(w.deliveryDuration, w.findOldestDeliveryAge()) <= maxRedundantDelay+2*w.roundTrip:
		w.sendPieces(s, false)
	default:
		s.allowsRedundancy = true
	}
	w.measureDelivery(s)
}

// sendPieces sends either the pieces that the leader has assigned to this follower, or all others.
func (w *writer) sendPieces(s *pendingSegment, sendsAssigned bool) {
	assigned := s.listAssigned(w.ReplicaIndex)
	for index := range s.set.members {
		if assigned.Contains(protocol.Index(index+1)) == sendsAssigned {
			w.sendPiece(s, index)
		}
	}
}

func (w *writer) sendPiece(s *pendingSegment, index int) (isSent bool) {
	key := s.set.keys[index]
	if s.acknowledgements.Contains(protocol.Index(index+1)) || !w.IsConnected(key) ||
		w.GetQueueSize(key) > maxLinkQueueSize {
		return false
	}
	s.guards[index].RecordCopy()
	w.Send(key, &message.SegmentPiece{Header: s.signed, Piece: *s.encoded.GetPiece(index)})
	return true
}

// findRoundTrip returns the round trip within which a quorum responds. The slowest links do not affect it.
func (w *writer) findRoundTrip(set *witnessSet) time.Duration {
	var roundTrips []time.Duration
	for _, key := range set.keys {
		if w.IsConnected(key) {
			roundTrips = append(roundTrips, w.GetRoundTrip(key))
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[min(set.quorum.AcknowledgementCount, len(roundTrips))-1]
}

// sendPendingPieces serves an operator that has just connected.
func (w *writer) sendPendingPieces(operator protocol.OperatorID) {
	for _, s := range w.sent {
		if index := slices.Index(s.set.members, operator); index >= 0 && !s.isAcknowledged() {
			w.sendPiece(s, index)
		}
	}
}
