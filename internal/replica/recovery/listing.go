package recovery

import (
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// witness is the Reader's knowledge of one operator. Every operator gets the fence, and a member of a set also lists
// its headers, once for all sets.
type witness struct {
	key         signature.PublicKey
	isConnected bool
	// report is the latest response to the fence, accepted or not.
	report   *message.FenceResponse
	isFenced bool
	// problem says why the witness counts as absent although it has responded. isRejected is set if that is final.
	problem    string
	isRejected bool
	// hasPassedFence is set if it has reported a later term than the fence's, or a segment of that term.
	hasPassedFence bool

	// isMember is set from memberTime, when the ledger first reached a set with the witness.
	isMember                 bool
	memberTime, progressTime time.Duration
	// request is that of the next page. retryTime is when it or the fence is sent again.
	request     message.HeaderListRequest
	retryTime   time.Duration
	isVerifying bool
	isListed    bool
	// coverage holds the latest first position of any page.
	coverage message.WitnessState

	downloads []*download
	// failureCount counts the pieces that were late or invalid.
	failureCount int
}

func (w *witness) isSettled() bool { return w.isListed || w.isRejected }

func (w *witness) covers(position segment.Position) bool {
	return w.isListed && w.coverage.Covers(position)
}

func (w *witness) rejectListing(format string, arguments ...any) {
	w.isRejected, w.problem = true, fmt.Sprintf(format, arguments...)
}

func (r *Reader) getWitness(key signature.PublicKey) *witness {
	w := r.witnessByKey[key]
	if w == nil {
		w = &witness{key: key}
		r.witnesses, r.witnessByKey[key] = append(r.witnesses, w), w
	}
	return w
}

// listMembers returns the witnesses with ids, and starts the listings of the new ones.
func (r *Reader) listMembers(ids []protocol.OperatorID) (members []*witness) {
	for _, id := range ids {
		w := r.getWitness(r.view.Registry.Operators[id].SigningKey)
		if !w.isMember {
			w.isMember, w.memberTime, w.progressTime = true, r.options.Loop.Now(), r.options.Loop.Now()
			w.request = message.HeaderListRequest{Term: r.term, StartIndex: r.view.Size}
			r.sendListingRequest(w)
		}
		members = append(members, w)
	}
	return members
}

// restartListing starts an incomplete listing again, because a cursor is valid only for one store.
func (r *Reader) restartListing(w *witness) {
	if !w.isSettled() {
		w.isFenced, w.request.Cursor = false, 0
		r.sendListingRequest(w)
	}
}

// sendListingRequest sends the fence or the request of the next page, whichever w has yet to answer.
func (r *Reader) sendListingRequest(w *witness) {
	if !w.isConnected || w.isSettled() || w.isVerifying {
		return
	}
	w.retryTime = r.options.Loop.Now() + retryInterval
	switch {
	case !w.isFenced:
		if changes := r.options.Authority.GetAuthority().ListChanges(0); len(changes) > 0 {
			r.options.Sender.Send(w.key, &message.AuthorityChanges{Changes: changes}) // They may name the fence's signers.
		}
		r.options.Sender.Send(w.key, &message.FenceRequest{Fence: *r.options.Fence})
	case w.isMember:
		r.options.Sender.Send(w.key, new(w.request))
	}
}

func (r *Reader) handleFenceResponse(w *witness, response *message.FenceResponse) {
	if response.FenceTerm != r.term || w.isFenced || w.isSettled() {
		return
	}
	validity.LearnAuthority(r.options.Authority, response.Authority.Changes)
	w.report = response
	switch {
	case !r.checkTerm(w, &response.WitnessState):
	case response.Refusal != "" || response.Term != r.term:
		w.problem = fmt.Sprintf("refused the fence: %.200q", response.Refusal)
	default:
		w.isFenced, w.problem = true, ""
		r.sendListingRequest(w)
	}
}

// checkTerm rejects a witness that has passed the fence. Its claim is unsigned, and so fails no restore by itself.
func (r *Reader) checkTerm(w *witness, state *message.WitnessState) bool {
	switch {
	case state.Term > r.term:
		w.rejectListing("have a later fence, of term %d", state.Term)
	case state.Term == r.term && state.Head.Size > 0:
		w.rejectListing("store segments of the fence's term, so it was already used")
	default:
		return true
	}
	w.hasPassedFence = true
	return false
}

// isFenceOutdated reports whether more witnesses have passed the fence than can lie.
func (r *Reader) isFenceOutdated() bool {
	passedCount := 0
	for _, w := range r.witnesses {
		if w.hasPassedFence {
			passedCount++
		}
	}
	return passedCount > r.getMaxFaultCount()
}

// areFenceSignersRefused reports whether more witnesses have refused the fence than can lie, and it is invalid under
// the latest authority that any of them has shown.
func (r *Reader) areFenceSignersRefused() bool {
	refusalCount := 0
	for _, w := range r.witnesses {
		if w.report != nil && w.report.Refusal != "" {
			refusalCount++
		}
	}
	_, err := segment.VerifyFence(r.options.Authority, r.options.Fence)
	return err != nil && refusalCount > r.getMaxFaultCount()
}

func (r *Reader) handleHeaderList(w *witness, page *message.HeaderList) {
	if !w.isMember || !w.isFenced || w.isSettled() || w.isVerifying || page.Request != w.request ||
		!r.checkTerm(w, &page.WitnessState) {
		return
	}
	if page.Term != r.term { // The store was replaced after the fence.
		w.isFenced, w.request.Cursor = false, 0
		return
	}
	authority := r.options.Authority.GetAuthority()
	// signers holds the latest authority that has signed each header. It stays nil where isVerified is set.
	signers, isVerified := make([]*protocol.Authority, len(page.Headers)), make([]bool, len(page.Headers))
	for index := range page.Headers {
		isVerified[index] = r.segments.isVerified(&page.Headers[index].Header, w, authority)
	}
	w.isVerifying = true
	r.options.Loop.Offload(func() {
		for index := range page.Headers {
			if !isVerified[index] {
				signers[index] = authority.FindLatest(func(a *protocol.Authority) bool {
					return page.Headers[index].Header.Verify(a) == nil
				})
				if signers[index] == nil {
					return
				}
			}
		}
	}, func() {
		w.isVerifying = false
		if !r.isFinished && w.isFenced && page.Request == w.request {
			r.addPage(w, page, signers, isVerified)
			r.scheduleStep()
		}
	})
}

func (r *Reader) addPage(w *witness, page *message.HeaderList, signers []*protocol.Authority, isVerified []bool) {
	for index := range page.Headers {
		listed, signer := &page.Headers[index], signers[index]
		switch {
		case signer == nil && !isVerified[index]:
			w.rejectListing("list a header that no known replica keys have signed")
			return
		case listed.Header.Term >= r.term:
			w.rejectListing("list a header of the fence's term or a later one")
			if signer != nil && signer.Number == r.options.Authority.GetAuthority().Number {
				r.failure = newUsedFenceError(r.term)
			}
			return
		case listed.Header.End.Size > r.view.Size && r.segments.addHolder(listed, w, signer):
			w.progressTime = r.options.Loop.Now()
			r.recordProgress()
		}
	}
	if page.Request.Cursor == 0 || page.FirstPosition == nil || w.coverage.FirstPosition != nil &&
		page.FirstPosition.Compare(*w.coverage.FirstPosition) > 0 {
		w.coverage = page.WitnessState
	}
	switch {
	case page.IsComplete:
		w.isListed = true
		r.recordProgress()
	case page.NextCursor == 0:
		w.rejectListing("return an incomplete listing without a cursor")
	default:
		w.request.Cursor = page.NextCursor
		r.sendListingRequest(w)
	}
}
