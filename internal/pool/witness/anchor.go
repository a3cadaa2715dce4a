package witness

import (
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

// requestAnchorEarly repeats the request when a piece shows that the referee runs. Until the stores of a new cluster
// have anchors, no restore can prove that it is complete.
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

// handleLedgerSize takes the median term and the largest checkpoint, which no replica can inflate.
func (w *Witness) handleLedgerSize(replica int, received *message.LedgerSizeResponse) {
	if w.anchors.timer == nil || received.Nonce != w.anchors.nonce {
		return
	}
	if _, err := validity.VerifyCertifiedCheckpoint(w.options.Authority, &received.Checkpoint,
		record.CertificationQuorum); err != nil {
		return
	}
	w.anchors.responses[replica] = received
	var terms []uint64
	var largest record.Checkpoint
	for _, response := range w.anchors.responses {
		if !w.isCurrentResponse(response) {
			continue
		}
		terms = append(terms, response.Term)
		if response.Checkpoint.Size > largest.Size {
			largest = response.Checkpoint
		}
	}
	if len(terms) == anchorResponseCount {
		slices.Sort(terms)
		w.accepted.anchor = &anchor{term: terms[anchorResponseCount/2], checkpoint: largest}
		w.anchors.stopRequests()
	}
}
