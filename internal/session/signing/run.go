package signing

import (
	"slices"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// MinGracePeriod is the least time for which the second attempt waits for the first. Without it, ROAST would start
	// a second attempt in every run, as soon as 2t-n signers of the first have responded.
	MinGracePeriod = 20 * time.Millisecond
	// latePartialTimeout is how long a finished run still judges outstanding partial signatures.
	latePartialTimeout = 2 * time.Second
)

// run is one execution of ROAST. A holder signs in one attempt at a time, and is ready for another only after a
// valid partial signature. So a faulty holder blocks at most one attempt, and one of the first n-t+1 succeeds.
type run struct {
	*Coordinator
	*message.SigningAssignment
	session   *protocol.SigningSession
	leader    signature.PublicKey
	startTime time.Duration

	// invited holders have not sent their first nonce, and ready ones have an unused nonce.
	invited, ready protocol.IndexSet
	// responsive holders have sent a valid partial signature.
	responsive protocol.IndexSet
	nonces     map[protocol.Index]frost.PublicNonce
	// pendingAttempts holds the attempt for which each holder's partial signature is outstanding.
	pendingAttempts map[protocol.Index]*attempt

	expiryTimer, graceTimer             eventloop.Timer
	hasAttempt, isGraceOver, isFinished bool
}

type attempt struct {
	request    *message.PartialRequest
	getSession func() (*frost.Session, error)
	// partials has the valid partial signatures in signer order, and nil for the outstanding ones.
	partials [][]byte
}

func (c *Coordinator) startRun(leader signature.PublicKey, assignment *message.SigningAssignment) {
	r := &run{Coordinator: c, SigningAssignment: assignment, leader: leader, startTime: c.config.Loop.Now(),
		nonces: make(map[protocol.Index]frost.PublicNonce), pendingAttempts: make(map[protocol.Index]*attempt)}
	var err error
	if r.session, err = protocol.NewSigningSession(&r.Request.Context); err != nil {
		c.config.Logger.Warn("refused a signing assignment", "error", err)
		return
	}
	r.scheduleExpiry(runTimeout)
	c.runs.Add(r.Request.RunID, r)
	for offset, holder := range r.Holders {
		if holder != (signature.PublicKey{}) {
			r.invited.Add(protocol.Index(offset + 1))
			c.config.Sender.Send(holder, &r.Request)
		}
	}
}

func (r *run) scheduleExpiry(timeout time.Duration) {
	r.expiryTimer = r.config.Loop.Schedule(timeout, func() { r.runs.Remove(r.Request.RunID) })
}

func (r *run) stopRun() {
	r.isFinished = true
	r.expiryTimer.Stop()
	eventloop.StopTimer(r.graceTimer)
}

func (r *run) handleNonce(index protocol.Index, nonce frost.PublicNonce) {
	if r.invited.Contains(index) {
		r.invited.Remove(index)
		r.addNonce(index, nonce)
	}
}

// addNonce leaves a holder with a malformed nonce out of the run: no signer would accept an attempt that lists it.
func (r *run) addNonce(index protocol.Index, nonce frost.PublicNonce) {
	// Some platforms compute no hints. Zeros keep those of the other nonces aligned, and a decoder ignores wrong ones.
	if len(nonce.Hints) != 2*group.HintSize {
		nonce.Hints = make([]byte, 2*group.HintSize)
	}
	if !r.isFinished && nonce.CheckEncoding(r.session.Group) == nil {
		r.nonces[index] = nonce
		r.ready.Add(index)
		r.advanceRun()
	}
}

func (r *run) advanceRun() {
	switch {
	case r.isFinished || r.ready.Count() < r.session.Threshold:
	case !r.hasAttempt || r.isGraceOver:
		r.startAttempt()
	case r.graceTimer == nil:
		// Honest holders alone can make t ready, so faulty ones cannot lengthen the elapsed time.
		r.graceTimer = r.config.Loop.Schedule(max(MinGracePeriod, 2*(r.config.Loop.Now()-r.startTime)), r.endGracePeriod)
	}
}

func (r *run) endGracePeriod() {
	r.isGraceOver = true
	r.advanceRun()
}

func (r *run) startAttempt() {
	request := &message.PartialRequest{RunID: r.Request.RunID}
	candidates := append((r.ready & r.responsive).ListIndices(), (r.ready &^ r.responsive).ListIndices()...)
	for _, index := range candidates[:r.session.Threshold] {
		request.Attempt.Signers.Add(protocol.Index(index))
	}
	for index := range request.Attempt.Signers.All() {
		request.Attempt.Nonces = append(request.Attempt.Nonces, r.nonces[index].Points...)
		request.Hints = append(request.Hints, r.nonces[index].Hints...)
	}
	started := &attempt{request: request, partials: make([][]byte, r.session.Threshold),
		getSession: sync.OnceValues(func() (*frost.Session, error) {
			return r.session.DecodeAttempt(&request.Attempt, request.Hints)
		})}
	r.hasAttempt, r.ready = true, r.ready&^request.Attempt.Signers
	for index := range request.Attempt.Signers.All() {
		r.pendingAttempts[index] = started
		r.config.Sender.Send(r.Holders[index-1], request)
	}
}

func (r *run) handlePartial(index protocol.Index, response *message.PartialResponse) {
	pending := r.pendingAttempts[index]
	if pending == nil {
		return
	}
	delete(r.pendingAttempts, index)
	var session *frost.Session
	var evidence *protocol.SigningEvidence
	var err error
	r.config.Loop.Offload(func() {
		if session, err = pending.getSession(); err == nil {
			err = session.VerifyPartial(int(index), response.Partial.Value[:])
		}
		if err != nil {
			evidence = r.buildEvidence(pending, index, response.Partial)
		}
	}, func() {
		if evidence != nil {
			r.reportEvidence(evidence)
		}
		if err != nil {
			r.endGracePeriod()
			return
		}
		r.responsive.Add(index)
		pending.partials[pending.request.Attempt.Signers.CountBelow(index)] = response.Partial.Value[:]
		if !r.isFinished && !slices.ContainsFunc(pending.partials, func(partial []byte) bool { return partial == nil }) {
			r.finishRun(session, pending.partials)
		}
		r.addNonce(index, response.Next.Nonce)
	})
}

// buildEvidence returns nil unless the holder signed its invalid partial signature. It is safe outside the loop.
func (r *run) buildEvidence(
	failed *attempt, index protocol.Index, partial protocol.PartialSignature,
) *protocol.SigningEvidence {
	evidence := &protocol.SigningEvidence{Context: r.Request.Context, Attempt: failed.request.Attempt, Signer: index,
		SigningKey: r.Holders[index-1], Partial: partial}
	if _, err := evidence.Judge(); err != nil {
		return nil
	}
	return evidence
}

func (r *run) finishRun(session *frost.Session, partials [][]byte) {
	r.stopRun()
	if len(r.pendingAttempts) > 0 {
		r.scheduleExpiry(latePartialTimeout)
	} else {
		r.runs.Remove(r.Request.RunID)
	}
	var aggregate []byte
	var err error
	r.config.Loop.Offload(func() { aggregate, err = session.AggregatePartials(partials) }, func() {
		if err != nil {
			r.config.Logger.Error("valid partial signatures did not aggregate", "error", err)
			return
		}
		r.config.Sender.Send(r.leader, &message.SigningResult{RunID: r.Request.RunID, Signature: [64]byte(aggregate)})
	})
}
