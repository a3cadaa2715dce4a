package transport

import (
	"hash/maphash"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
)

// A link drops the repetition of a request whose earlier copy is still in transit. A query frame follows each such
// request, and the peer returns a receipt frame once its handler has taken the request. See journal/thin-links.md.
const (
	// The bodies of both frames start with a byte that is no message's type.
	queryFrameBody   = "\x00q"
	receiptFrameBody = "\x00r"
	// maxTrackedCount bounds a link's requests without a receipt. Further ones are sent without a query.
	maxTrackedCount = 1024
)

var repetitionSeed = maphash.MakeSeed()

// isRepeatedByTimer reports whether the sender of m repeats it, byte for byte, until it has an answer. Such a sender
// also recovers from a dropped copy.
func isRepeatedByTimer(m message.Message) bool {
	switch m.(type) {
	case *message.DealingAuditRequest, *message.LateHeader, *message.StatementQuery, *message.CertifiedOutcomeQuery,
		*message.ApprovalRequest, *message.HeadRequest, *message.ECDSAJoinRequest, *message.SetupExchange,
		*message.HeaderListRequest, *message.PieceRequest:
		return true
	}
	return false
}

// transitTable holds the hashes of a link's requests without a receipt. The zero value is empty.
type transitTable struct {
	// hashes is in the order of the queries.
	hashes    []uint64
	isPending map[uint64]bool
}

// trackRequest follows the queuing of a request's frame at offset start. It removes the frame and returns false if an
// equal one is in transit. It requires l.mutex.
func (l *link) trackRequest(start int) (isQueued bool) {
	t, hash := &l.transit, maphash.Bytes(repetitionSeed, (*l.queue)[start:])
	if t.isPending[hash] {
		if *l.queue = (*l.queue)[:start]; start == 0 { // Keepalives and the writer take nil for an empty queue.
			releaseBuffer(l.queue)
			l.queue = nil
		}
		return false
	}
	if len(t.hashes) < maxTrackedCount {
		if t.isPending == nil {
			t.isPending = make(map[uint64]bool)
		}
		t.hashes, t.isPending[hash] = append(t.hashes, hash), true
		l.enqueueControlFrame(queryFrameBody)
	}
	return true
}

// handleControlFrame reports whether body is that of a query or a receipt.
func (l *link) handleControlFrame(body []byte) bool {
	isQuery := string(body) == queryFrameBody
	if !isQuery && string(body) != receiptFrameBody {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch t := &l.transit; {
	case isQuery:
		if l.checkQueueLimit() {
			l.enqueueControlFrame(receiptFrameBody)
		}
	case len(t.hashes) > 1:
		delete(t.isPending, t.hashes[0])
		t.hashes = t.hashes[1:]
	default:
		*t = transitTable{}
	}
	return true
}
