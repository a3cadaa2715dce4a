package witness

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

const (
	anchorRetryInterval = time.Second
	// minAnchorRequestInterval limits the requests that pieces cause.
	minAnchorRequestInterval = 20 * time.Millisecond
	// anchorResponseCount responses include two of correct replicas, which bound the median.
	anchorResponseCount = 3
)

// anchorRequest collects the responses from which a store without an anchor takes one. A received segment cannot serve
// for that, because it may be a retransmission.
type anchorRequest struct {
	// timer is nil unless the witness is asking.
	timer eventloop.Timer
	nonce uint64
	// nextRequestTime is the earliest at which a piece repeats the request.
	nextRequestTime time.Duration
	responses       [protocol.RefereeCount]*message.LedgerSizeResponse
	// headNonces holds that of each replica's last message.HeadRequest, which the anchored store answers again.
	headNonces [protocol.RefereeCount]uint64
}

func (r *anchorRequest) stopRequests() {
	eventloop.StopTimer(r.timer)
	*r = anchorRequest{}
}

func (w *Witness) startAnchorRequest() {
	var random [8]byte
	if _, err := io.ReadFull(w.options.Random, random[:]); err != nil {
		panic(fmt.Sprintf("generate a nonce: %v", err))
	}
	w.anchors.nonce = binary.BigEndian.Uint64(random[:])
	w.anchors.timer = w.options.Loop.Schedule(0, w.repeatAnchorRequest)
}

func (w *Witness) repeatAnchorRequest() {
	w.anchors.timer = w.options.Loop.Schedule(anchorRetryInterval, w.repeatAnchorRequest)
	for replica := range w.replicas {
		w.requestLedgerSize(replica)
	}
}

// requestAnchorEarly repeats the request when a piece shows that the referee runs. Until the store has an anchor, it
// neither confirms a ledger nor denies a segment.
func (w *Witness) requestAnchorEarly() {
	if now := w.options.Loop.Now(); w.anchors.timer != nil && now >= w.anchors.nextRequestTime {
		w.anchors.nextRequestTime = now + minAnchorRequestInterval
		w.anchors.timer.Stop()
		w.repeatAnchorRequest()
	}
}

func (w *Witness) requestLedgerSize(replica int) {
	if w.anchors.timer != nil && !w.isCurrentResponse(w.anchors.responses[replica]) {
		w.sendMessage(replica, &message.LedgerSizeRequest{Nonce: w.anchors.nonce})
	}
}

// isCurrentResponse is false for a fenced replica, whose ledger says nothing about the segments of later terms.
func (w *Witness) isCurrentResponse(response *message.LedgerSizeResponse) bool {
	return response != nil && response.Term >= w.accepted.term
}

func (w *Witness) handleLedgerSize(replica int, received *message.LedgerSizeResponse) {
	if w.anchors.timer == nil || received.Nonce != w.anchors.nonce {
		return
	}
	if _, err := validity.VerifyCertifiedCheckpoint(w.options.Authority, &received.Checkpoint,
		record.CertificationQuorum); err != nil {
		return
	}
	w.anchors.responses[replica] = received
	responses := slices.DeleteFunc(slices.Clone(w.anchors.responses[:]), func(r *message.LedgerSizeResponse) bool {
		return !w.isCurrentResponse(r)
	})
	if len(responses) < anchorResponseCount {
		return
	}
	w.accepted.anchor = chooseAnchor(responses)
	w.acceptTerm(w.accepted.anchor.term)
	for replica, nonce := range w.anchors.headNonces {
		if nonce != 0 {
			w.reportHead(replica, nonce)
		}
	}
	w.anchors.stopRequests()
}

// chooseAnchor takes the median term of anchorResponseCount responses, and the second smallest checkpoint of that term.
// So one replica can neither lower the anchor, nor raise it with the checkpoint of an abandoned branch.
func chooseAnchor(responses []*message.LedgerSizeResponse) *anchor {
	slices.SortFunc(responses, func(a, b *message.LedgerSizeResponse) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Checkpoint.Size, b.Checkpoint.Size))
	})
	term := responses[anchorResponseCount/2].Term
	responses = slices.DeleteFunc(responses, func(r *message.LedgerSizeResponse) bool { return r.Term != term })
	return &anchor{term: term, checkpoint: responses[min(1, len(responses)-1)].Checkpoint}
}
