package witness

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A follower queries the silent witnesses after minResendDelay plus two round trips, and doubles that up to
// maxResendDelay. It resends a piece only for the receipt of such a query.
const (
	minResendDelay = 100 * time.Millisecond
	maxResendDelay = time.Second
)

var resendsMetric = machine.NewMetric("referee_resent_pieces_total", "Pieces that were sent after a timeout.")

// resendState is the part of a pendingSegment from which a follower tells a lost piece from one in transit.
type resendState struct {
	resendTimer eventloop.Timer
	// guards is indexed like the set's members. It is nil until the follower has sent its pieces.
	guards []message.ResendGuard
	// receipts holds the witnesses that have sent one, by their index in the set plus 1.
	receipts protocol.IndexSet
	// isDelivered is set by measureDelivery. The other followers' pieces are then overdue from overdueTime.
	isDelivered bool
	overdueTime time.Duration
	// allowsRedundancy is explained with redundancyDelay.
	allowsRedundancy bool
}

// measureDelivery records when the links have carried s: half of this follower's own witnesses have answered, or a
// correct one of any follower has. The remaining pieces get as long again. A slow follower cannot lengthen that for the
// others, and faulty witnesses cannot for all.
func (w *writer) measureDelivery(s *pendingSegment) {
	if s.guards == nil || s.isDelivered {
		return
	}
	assigned := s.listAssigned(w.ReplicaIndex)
	if s.acknowledgements.Count() <= s.set.quorum.FaultCount &&
		(assigned == 0 || 2*(assigned&(s.acknowledgements|s.receipts)).Count() < assigned.Count()) {
		return
	}
	w.deliveryDuration = w.Now() - s.startTime
	s.isDelivered, s.overdueTime = true, w.Now()+w.deliveryDuration
	if s.allowsRedundancy && w.deliveryDuration <= maxRedundantDelay {
		w.Schedule(max(w.deliveryDuration, redundancyDelay-w.deliveryDuration), func() {
			if slices.Contains(w.sent, s) && !s.isAcknowledged() {
				w.sendPieces(s, false)
			}
		})
	}
}

// findOldestDeliveryAge returns the age of the first sent segment that is not delivered, or 0.
func (w *writer) findOldestDeliveryAge() time.Duration {
	if index := slices.IndexFunc(w.sent, func(s *pendingSegment) bool { return !s.isDelivered }); index >= 0 {
		return w.Now() - w.sent[index].startTime
	}
	return 0
}

// areOthersOverdue reports whether the pieces of s that other followers send should have arrived. A query on this
// follower's link says nothing about their links.
func (w *writer) areOthersOverdue(s *pendingSegment) bool {
	return s.isDelivered && w.Now() >= s.overdueTime || w.Now() >= max(s.startTime, w.progressTime)+stallTimeout
}

func (w *writer) scheduleResend(s *pendingSegment, delay time.Duration) {
	s.resendTimer = w.Schedule(min(delay, maxResendDelay), func() {
		if s.isAcknowledged() {
			return
		}
		queried := s.listAssigned(w.ReplicaIndex)
		// The other witnesses' acknowledgements of the first segment may be lost, and would show its delivery.
		if w.areOthersOverdue(s) || !slices.ContainsFunc(w.sent, func(other *pendingSegment) bool {
			return other.header.Start.Size < s.header.Start.Size && !other.isAcknowledged()
		}) {
			queried = protocol.NewIndexRange(len(s.set.members))
		}
		for witness := range (queried &^ s.acknowledgements).All() {
			if key := s.set.keys[witness-1]; w.IsConnected(key) && w.GetQueueSize(key) <= maxLinkQueueSize {
				w.Send(key, &message.SegmentQuery{HeaderDigest: s.digest, Mark: s.guards[witness-1].RecordQuery()})
			}
		}
		w.scheduleResend(s, eventloop.ComputeBackoff(delay, 0, maxResendDelay))
	})
}

func (w *writer) handleSegmentReceipt(from machine.Peer, receipt *message.SegmentReceipt) {
	for _, s := range w.sent {
		if s.digest != receipt.HeaderDigest || s.isAcknowledged() {
			continue
		}
		index := slices.Index(s.set.members, from.Operator.ID)
		if index < 0 || !s.guards[index].AllowsResend(receipt.Mark) {
			continue
		}
		s.receipts.Add(protocol.Index(index + 1))
		w.measureDelivery(s)
		isAssigned := s.listAssigned(w.ReplicaIndex).Contains(protocol.Index(index + 1))
		if (isAssigned || w.areOthersOverdue(s)) && w.sendPiece(s, index) {
			w.RecordMetric(resendsMetric, 1)
		}
	}
}
