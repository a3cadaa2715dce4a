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
	// spareDelay is how long each round of a run with spare holders waits for the others.
	spareDelay = 200 * time.Millisecond
	// latePartialTimeout is how long a finished run still judges outstanding partial signatures.
	latePartialTimeout = 2 * time.Second
)

// roastRun is one execution of ROAST. A holder signs in one attempt at a time, and is ready for another only after a
// valid partial signature. So a faulty holder blocks at most one attempt, and one of the first n-t+1 succeeds.
//
// A run with spare holders saves processor time at the cost of latency: it asks only the other holders for nonces, and
// verifies their partial signatures in one batch. Those bring no new nonces. After spareDelay in either round, it
// requests the missing nonces and continues like any other.
type roastRun struct {
	*Coordinator
	*message.SigningAssignment
	session   *protocol.SigningSession
	leader    signature.PublicKey
	startTime time.Duration

	// invited holders have not answered a request for a nonce, and ready ones have an unused nonce.
	invited, ready protocol.IndexSet
	// spares have not been invited.
	spares protocol.IndexSet
	// responsive holders have sent a valid partial signature.
	responsive protocol.IndexSet
	nonces     map[protocol.Index]frost.PublicNonce
	// pendingAttempts holds the attempt for which each holder's partial signature is outstanding.
	pendingAttempts map[protocol.Index]*roastAttempt

	// batch is the first attempt of a run with spares, until its responses are verified.
	batch *roastAttempt

	expiryTimer, graceTimer, spareTimer eventloop.Timer
	hasAttempt, isGraceOver, isFinished bool
	roastRepetition
}

type roastAttempt struct {
	request    *message.PartialRequest
	getSession func() (*frost.Session, error)
	// partials has the valid partial signatures in signer order, and nil for the outstanding ones.
	partials [][]byte
	// batchResponses holds the unverified responses of a batch, by signer.
	batchResponses map[protocol.Index]*message.PartialResponse
}

func (c *Coordinator) startROASTRun(leader signature.PublicKey, assignment *message.SigningAssignment) (err error) {
	r := &roastRun{Coordinator: c, SigningAssignment: assignment, leader: leader, startTime: c.config.Loop.Now(),
		nonces: make(map[protocol.Index]frost.PublicNonce), pendingAttempts: make(map[protocol.Index]*roastAttempt)}
	if r.session, err = protocol.NewSigningSession(&r.Request.Context); err != nil {
		return err
	}
	r.scheduleExpiry(runTimeout)
	c.runs.Add(r.Request.RunID, r)
	c.latestROASTRuns[newROASTRequestID(leader, assignment)] = r
	present := listPresentHolders(r.Holders)
	r.spares = present & r.Spares
	if r.spares != 0 {
		r.spareTimer = c.config.Loop.Schedule(spareDelay, r.inviteSpares)
	}
	r.inviteHolders(present &^ r.spares)
	return nil
}

func (r *roastRun) inviteHolders(holders protocol.IndexSet) {
	r.invited, r.spares = r.invited|holders, r.spares&^holders
	for index := range holders.All() {
		r.repeatRequest(index)
	}
}

func (r *roastRun) inviteSpares() { r.inviteHolders(r.spares) }

func (r *roastRun) getHolders() []signature.PublicKey { return r.Holders }

func (r *roastRun) repeatRequest(holder protocol.Index) {
	if !r.isFinished && r.invited.Contains(holder) {
		r.config.Sender.Send(r.Holders[holder-1], &r.Request)
	}
}

func (r *roastRun) handleMessage(holder protocol.Index, received message.RunMessage) {
	switch received := received.(type) {
	case *message.NonceResponse:
		r.handleNonce(holder, received.Nonce)
	case *message.PartialResponse:
		r.handlePartial(holder, received)
	case *message.SigningReceipt:
		r.handleReceipt(holder, received)
	}
}

func (r *roastRun) scheduleExpiry(timeout time.Duration) {
	r.expiryTimer = r.config.Loop.Schedule(timeout, func() { r.runs.Remove(r.Request.RunID) })
}

func (r *roastRun) stopRun() {
	r.isFinished = true
	if id := newROASTRequestID(r.leader, r.SigningAssignment); r.latestROASTRuns[id] == r {
		delete(r.latestROASTRuns, id)
	}
	r.expiryTimer.Stop()
	eventloop.StopTimer(r.graceTimer)
	eventloop.StopTimer(r.spareTimer)
}

// handleNonce ignores a duplicate of the holder's previous nonce, which it has used.
func (r *roastRun) handleNonce(index protocol.Index, nonce frost.PublicNonce) {
	if r.invited.Contains(index) && !slices.Equal(nonce.Points, r.nonces[index].Points) {
		r.invited.Remove(index)
		r.addNonce(index, nonce)
	}
}

// addNonce leaves a holder with a malformed nonce out of the run: no signer would accept an attempt that lists it.
func (r *roastRun) addNonce(index protocol.Index, nonce frost.PublicNonce) {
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

func (r *roastRun) advanceRun() {
	switch {
	case r.isFinished || r.ready.Count() < r.session.Threshold:
	case !r.hasAttempt || r.isGraceOver:
		r.startAttempt()
	case r.graceTimer == nil:
		// Honest holders alone can make t ready, so faulty ones cannot lengthen the elapsed time.
		r.graceTimer = r.config.Loop.Schedule(max(MinGracePeriod, 2*(r.config.Loop.Now()-r.startTime)), r.endGracePeriod)
	}
}

func (r *roastRun) endGracePeriod() {
	r.isGraceOver = true
	r.inviteSpares()
	r.verifyBatch()
	r.advanceRun()
}

func (r *roastRun) startAttempt() {
	request := &message.PartialRequest{RunID: r.Request.RunID}
	candidates := append((r.ready & r.responsive).ListIndices(), (r.ready &^ r.responsive).ListIndices()...)
	for _, index := range candidates[:r.session.Threshold] {
		request.Attempt.Signers.Add(protocol.Index(index))
	}
	for index := range request.Attempt.Signers.All() {
		request.Attempt.Nonces = append(request.Attempt.Nonces, r.nonces[index].Points...)
		request.Hints = append(request.Hints, r.nonces[index].Hints...)
	}
	started := &roastAttempt{request: request, partials: make([][]byte, r.session.Threshold),
		getSession: sync.OnceValues(func() (*frost.Session, error) {
			return r.session.DecodeAttempt(&request.Attempt, request.Hints)
		})}
	if r.Spares != 0 && !r.hasAttempt {
		r.batch, started.batchResponses = started, make(map[protocol.Index]*message.PartialResponse)
		request.OmitsNextNonce = true
		eventloop.StopTimer(r.spareTimer)
		r.spareTimer = r.config.Loop.Schedule(spareDelay, r.endGracePeriod)
	}
	r.recordRequests()
	r.hasAttempt, r.ready = true, r.ready&^request.Attempt.Signers
	for index := range request.Attempt.Signers.All() {
		r.pendingAttempts[index] = started
		r.config.Sender.Send(r.Holders[index-1], request)
	}
}

func (r *roastRun) handlePartial(index protocol.Index, response *message.PartialResponse) {
	pending := r.pendingAttempts[index]
	if pending == nil {
		return
	}
	delete(r.pendingAttempts, index)
	if pending != r.batch {
		r.verifyResponse(pending, index, response)
		return
	}
	pending.batchResponses[index] = response
	if len(pending.batchResponses) == r.session.Threshold {
		eventloop.StopTimer(r.spareTimer)
		r.verifyBatch()
	}
}

// verifyBatch ends the batch, if there is one. Later responses to its attempt are verified one by one.
func (r *roastRun) verifyBatch() {
	batch := r.batch
	if batch == nil {
		return
	}
	r.batch = nil
	signers, partials := batch.request.Attempt.Signers, make([][]byte, r.session.Threshold)
	for index, response := range batch.batchResponses {
		partials[signers.CountBelow(index)] = response.Partial.Value[:]
	}
	var session *frost.Session
	var isValid bool
	r.config.Loop.Offload(func() {
		var err error
		session, err = batch.getSession()
		isValid = err == nil && session.VerifyPartials(partials)
	}, func() {
		if isValid && len(batch.batchResponses) == len(partials) && !r.isFinished {
			r.finishRun(session, partials)
			return
		}
		for index := range signers.All() {
			switch response := batch.batchResponses[index]; {
			case response == nil:
			case isValid:
				r.acceptResponse(batch, session, index, response)
			default:
				r.verifyResponse(batch, index, response)
			}
		}
	})
}

func (r *roastRun) verifyResponse(pending *roastAttempt, index protocol.Index, response *message.PartialResponse) {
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
			r.reportEvidence(&message.SigningEvidenceSubmission{Evidence: *evidence}, r.Holders)
		}
		if err != nil {
			r.endGracePeriod()
		} else {
			r.acceptResponse(pending, session, index, response)
		}
	})
}

// acceptResponse takes a valid partial signature.
func (r *roastRun) acceptResponse(
	pending *roastAttempt, session *frost.Session, index protocol.Index, response *message.PartialResponse,
) {
	r.responsive.Add(index)
	pending.partials[pending.request.Attempt.Signers.CountBelow(index)] = response.Partial.Value[:]
	if !r.isFinished && !slices.ContainsFunc(pending.partials, func(partial []byte) bool { return partial == nil }) {
		r.finishRun(session, pending.partials)
	}
	if pending.request.OmitsNextNonce {
		r.invited.Add(index)
		r.repeatRequest(index)
	} else {
		r.addNonce(index, response.Next.Nonce)
	}
}

// buildEvidence returns nil unless the holder signed its invalid partial signature. It is safe outside the loop.
func (r *roastRun) buildEvidence(
	failed *roastAttempt, index protocol.Index, partial protocol.PartialSignature,
) *protocol.SigningEvidence {
	evidence := &protocol.SigningEvidence{Context: r.Request.Context, Attempt: failed.request.Attempt, Signer: index,
		SigningKey: r.Holders[index-1], Partial: partial}
	if _, err := evidence.Judge(); err != nil {
		return nil
	}
	return evidence
}

func (r *roastRun) finishRun(session *frost.Session, partials [][]byte) {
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
		if r.deferred != nil { // The leader may have forgotten the run's own assignment.
			r.config.Sender.Send(r.leader,
				&message.SigningResult{RunID: r.deferred.Request.RunID, Signature: [64]byte(aggregate)})
		}
	})
}
