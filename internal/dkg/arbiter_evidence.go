package dkg

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// maxPendingJudgments bounds one peer's evidence that is being judged or proposed. It covers evidence against
// every faulty member of a committee at once. Operators resend what is dropped.
const maxPendingJudgments = 24

// offloadJudgment runs work for peer outside the loop, and reports false if the peer is over its limit.
func (a *Arbiter) offloadJudgment(peer signature.PublicKey, work, done func()) bool {
	if a.pendingJudgments[peer] >= maxPendingJudgments {
		return false
	}
	a.pendingJudgments[peer]++
	a.config.Loop.Offload(work, func() {
		a.releaseJudgment(peer)
		if !a.isClosed {
			done()
		}
	})
	return true
}

func (a *Arbiter) releaseJudgment(peer signature.PublicKey) {
	if a.pendingJudgments[peer]--; a.pendingJudgments[peer] == 0 {
		delete(a.pendingJudgments, peer)
	}
}

func (a *Arbiter) handleEvidence(from signature.PublicKey, submission *message.EvidenceSubmission) {
	reportIfSettled := func() bool {
		isSettled := a.config.Ledger.IsEjected(submission.Culprit)
		if isSettled {
			a.config.Sender.Send(from, &message.EvidenceSettled{Culprit: submission.Culprit})
		}
		return isSettled
	}
	if reportIfSettled() {
		return
	}
	// The session that the evidence names does not close until the verdict is applied.
	var accuser protocol.Index
	held := a.sessions[submission.Evidence.Descriptor.SessionID]
	if held != nil {
		if accuser = protocol.FindIndex(held.Members, from); accuser == 0 || held.discredited.Contains(accuser) {
			held = nil
		}
	}
	finish := func() {
		isSettled := reportIfSettled()
		if held != nil {
			if !isSettled {
				held.discredited.Add(accuser)
			}
			a.releaseHold(held)
		}
	}
	var verdict protocol.Verdict
	var err error
	isStarted := a.offloadJudgment(from, func() { verdict, err = submission.Evidence.Judge() }, func() {
		if err != nil {
			a.config.Logger.Debug("refused evidence", "sender", from, "error", err)
			finish()
			return
		}
		// Queued evidence counts toward its sender's limit, which bounds the queue.
		a.pendingJudgments[from]++
		a.proposeVerdict(&submission.Evidence, verdict.Culprit.SigningKey, func() {
			a.releaseJudgment(from)
			finish()
		})
	})
	if isStarted && held != nil {
		held.holdCount++
	}
}

func (a *Arbiter) releaseHold(s *arbitratedSession) {
	s.holdCount--
	a.continueSession(s)
}

// convictDealer proposes evidence that the leader found in one of its own sessions.
func (a *Arbiter) convictDealer(s *arbitratedSession, evidence *protocol.Evidence) {
	s.holdCount++
	a.proposeVerdict(evidence, s.GetDealer(evidence.Header.Dealer).SigningKey, func() { a.releaseHold(s) })
}

// pendingVerdict is judged evidence, and the callback to run once the ledger has applied or rejected it.
type pendingVerdict struct {
	evidence *protocol.Evidence
	done     func()
}

// proposeVerdict keeps at most one proposal per culprit in flight. It calls done once the culprit is ejected or
// this evidence is rejected. A culprit can submit evidence against itself that the ledger rejects, such as that of
// another cluster, so a rejection says nothing about the evidence that is queued after it.
func (a *Arbiter) proposeVerdict(evidence *protocol.Evidence, culprit signature.PublicKey, done func()) {
	if a.config.Ledger.IsEjected(culprit) {
		done()
		return
	}
	a.pendingVerdicts[culprit] = append(a.pendingVerdicts[culprit], pendingVerdict{evidence, done})
	if len(a.pendingVerdicts[culprit]) == 1 {
		a.proposeNextVerdict(culprit)
	}
}

func (a *Arbiter) proposeNextVerdict(culprit signature.PublicKey) {
	a.config.Ledger.ProposeVerdict(a.pendingVerdicts[culprit][0].evidence, func(err error) {
		if a.isClosed {
			return
		}
		if err != nil {
			a.config.Logger.Debug("verdict was not recorded", "culprit", culprit, "error", err)
		}
		finished := a.pendingVerdicts[culprit]
		delete(a.pendingVerdicts, culprit)
		if len(finished) > 1 && !a.config.Ledger.IsEjected(culprit) {
			finished, a.pendingVerdicts[culprit] = finished[:1], finished[1:]
			a.proposeNextVerdict(culprit)
		}
		for _, verdict := range finished {
			verdict.done()
		}
	})
}

// handleLateHeader records the first header per closed session and dealer, and convicts on a second.
func (a *Arbiter) handleLateHeader(from signature.PublicKey, late *message.LateHeader) {
	if a.pendingJudgments[from] >= maxPendingJudgments {
		return
	}
	descriptor, known := a.config.Ledger.FindHeader(late.SessionID, late.Header.Dealer)
	if descriptor == nil || protocol.FindIndex(descriptor.Members, from) == 0 || known != nil && known.HasSameContent(&late.Header) {
		return
	}
	var session *protocol.Session
	var err error
	convictOnConflict := func() bool {
		_, known := a.config.Ledger.FindHeader(late.SessionID, late.Header.Dealer)
		if known != nil && !known.HasSameContent(&late.Header) {
			a.proposeVerdict(session.NewEquivocationEvidence(*known, late.Header), session.GetDealer(known.Dealer).SigningKey, func() {})
		}
		return known != nil
	}
	a.offloadJudgment(from, func() {
		if session, err = protocol.NewSession(descriptor); err == nil {
			err = session.VerifyHeader(&late.Header)
		}
	}, func() {
		if err != nil || convictOnConflict() {
			return
		}
		a.config.Ledger.ProposeLateHeader(session, late.Header, func(err error) {
			if err != nil && !a.isClosed {
				convictOnConflict() // Another header may have been recorded first.
			}
		})
	})
}
