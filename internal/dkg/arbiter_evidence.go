package dkg

import (
	"errors"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// maxPendingJudgments bounds one peer's evidence and late headers that are being judged or proposed, apart from
// evidence within its allowance. Operators resend what is dropped.
const maxPendingJudgments = 24

// offloadJudgment runs work for peer outside the loop.
func (a *Arbiter) offloadJudgment(peer signature.PublicKey, work, done func()) {
	a.pendingJudgments[peer]++
	a.config.Loop.Offload(work, func() {
		a.releaseJudgment(peer)
		if !a.isClosed {
			done()
		}
	})
}

func (a *Arbiter) releaseJudgment(peer signature.PublicKey) {
	if a.pendingJudgments[peer]--; a.pendingJudgments[peer] == 0 {
		delete(a.pendingJudgments, peer)
	}
}

// accusation identifies one member's evidence against one dealer of a session.
type accusation struct {
	accuser signature.PublicKey
	dealer  protocol.Index
}

// HasEvidenceAllowance reports whether submission is exempt from every limit, because dropping it could let a
// cheater qualify. A member has one such submission per dealer of each open session, until one of them is false.
func (a *Arbiter) HasEvidenceAllowance(from signature.PublicKey, submission *message.EvidenceSubmission) bool {
	evidence := &submission.Evidence
	s, dealer := a.sessions[evidence.Descriptor.SessionID], evidence.Header.Dealer
	return s != nil && !a.falseAccusers[from] && protocol.FindIndex(s.Members, from) != 0 && s.GetAllIndices().Contains(dealer) &&
		!slices.Contains(s.accusations, accusation{from, dealer}) && evidence.Descriptor.ComputeContext() == s.Context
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
	var held *arbitratedSession
	if a.HasEvidenceAllowance(from, submission) {
		held = a.sessions[submission.Evidence.Descriptor.SessionID]
		held.accusations = append(held.accusations, accusation{from, submission.Evidence.Header.Dealer})
		held.holdCount++
	} else if a.pendingJudgments[from] >= maxPendingJudgments {
		return
	}
	finishJudgment := func() {
		reportIfSettled()
		if held != nil {
			a.releaseHold(held)
		}
	}
	var verdict protocol.Verdict
	var err error
	a.offloadJudgment(from, func() { verdict, err = submission.Evidence.Judge() }, func() {
		if held != nil && (err != nil || verdict.Culprit.SigningKey != submission.Culprit) {
			a.falseAccusers[from] = true
		}
		if err != nil {
			a.config.Logger.Debug("refused evidence", "sender", from, "error", err)
			finishJudgment()
			return
		}
		// Queued evidence counts toward its sender's limit, which bounds the queue.
		a.pendingJudgments[from]++
		a.proposeVerdict(&submission.Evidence, verdict.Culprit.SigningKey, func() {
			a.releaseJudgment(from)
			finishJudgment()
		})
	})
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
	if a.isClosed {
		return
	}
	a.config.Ledger.ProposeVerdict(a.pendingVerdicts[culprit][0].evidence, func(err error) {
		if a.isClosed {
			return
		}
		if errors.Is(err, ErrProposalNotDecided) {
			a.config.Loop.Schedule(proposalRetryDelay, func() { a.proposeNextVerdict(culprit) })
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
