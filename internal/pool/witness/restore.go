package witness

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// pendingRead holds a *message.HeaderListRequest or a *message.PieceRequest.
type pendingRead struct {
	replica int
	request message.Message
}

func (w *Witness) handleFence(replica int, request *message.FenceRequest) {
	fenceTerm, isFence := segment.GetFenceTerm(&request.Fence)
	if !isFence {
		return
	}
	if _, err := segment.VerifyFence(w.options.Authority, &request.Fence); err != nil {
		w.sendFenceResponse(replica, fenceTerm, err.Error())
		return
	}
	if fenceTerm > w.accepted.term {
		w.options.Logger.Warn("the administrators have fenced the referee", "term", fenceTerm)
	}
	w.acceptTerm(fenceTerm)
	w.fenceTerms[replica] = fenceTerm
	if w.writer.store == nil {
		w.respondToFences()
	}
}

// respondToFences responds to the fences that are synced or cannot be. No operation may be running on the store.
func (w *Witness) respondToFences() {
	s := w.writer.store
	for replica, term := range w.fenceTerms {
		var refusal string
		switch {
		case term == 0:
			continue
		case term < w.accepted.term:
			refusal = fmt.Sprintf("the fence has term %d, and the witness has already accepted term %d", term, w.accepted.term)
		case s == nil:
			refusal = w.writer.failure.Error()
		case s.state.term < term:
			continue
		}
		w.fenceTerms[replica] = 0
		w.sendFenceResponse(replica, term, refusal)
	}
}

func (w *Witness) sendFenceResponse(replica int, term uint64, refusal string) {
	response := &message.FenceResponse{FenceTerm: term, Refusal: refusal, WitnessState: w.getState(),
		Authority: message.AuthorityChanges{Changes: w.options.Authority.GetAuthority().ListChanges(0)}}
	if w.accepted.anchor != nil {
		response.FirstCheckpoint = w.accepted.anchor.checkpoint
	}
	w.options.DescribeLedger(response)
	w.sendMessage(replica, response)
}

func (w *Witness) queueRead(replica int, request message.Message) {
	pendingCount := 0
	for _, read := range w.reads {
		if read.replica == replica {
			pendingCount++
		}
	}
	if w.writer.store != nil && pendingCount < message.MaxPendingReadCount {
		w.reads = append(w.reads, pendingRead{replica, request})
	}
}

func (w *Witness) dropReads(replica int) {
	w.reads = slices.DeleteFunc(w.reads, func(read pendingRead) bool { return read.replica == replica })
}

// startRead offloads the oldest read, if there is one. The batch that syncs a fence includes every piece that was
// accepted before it, so a listing in the fence's term omits none that is ever acknowledged.
func (w *Witness) startRead(s *store) {
	if len(w.reads) == 0 {
		return
	}
	read := w.reads[0]
	w.reads, w.writer.isBusy = slices.Delete(w.reads, 0, 1), true
	var response message.Message
	w.options.Loop.Offload(func() {
		switch request := read.request.(type) {
		case *message.HeaderListRequest:
			response = s.listHeaders(request)
		case *message.PieceRequest:
			response = s.readChunk(request)
		}
	}, func() {
		w.writer.isBusy = false
		w.sendMessage(read.replica, response)
		w.startOperation()
	})
}
