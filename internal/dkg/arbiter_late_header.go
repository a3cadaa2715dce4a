package dkg

import (
	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

// handleLateHeader records the first header per closed session and dealer, and convicts on a second.
func (a *Arbiter) handleLateHeader(from signature.PublicKey, late *message.LateHeader) {
	if a.pendingJudgments[from] >= maxPendingJudgments {
		return
	}
	descriptor, known := a.config.Ledger.FindHeader(late.SessionID, late.Header.Dealer)
	if descriptor == nil || protocol.FindIndex(descriptor.Members, from) == 0 {
		return
	}
	if known != nil && known.HasSameContent(&late.Header) {
		a.config.Sender.Send(from, &message.LateHeaderSettled{HeaderID: late.GetHeaderID()})
		return
	}
	var session *protocol.Session
	var err error
	a.offloadJudgment(from, func() {
		if session, err = protocol.NewSession(descriptor); err == nil {
			err = session.VerifyHeader(&late.Header)
		}
	}, func() {
		if err == nil {
			a.recordLateHeader(from, session, late)
		}
	})
}

// recordLateHeader takes an authentic header. It keeps at most one proposal per session and dealer in flight.
func (a *Arbiter) recordLateHeader(from signature.PublicKey, session *protocol.Session, late *message.LateHeader) {
	id := late.GetHeaderID()
	_, known := a.config.Ledger.FindHeader(id.SessionID, id.Dealer)
	if known == nil {
		known = a.proposedHeaders[id]
	}
	a.pendingJudgments[from]++
	finishJudgment := func(isSettled bool) {
		if a.releaseJudgment(from); isSettled && !a.isClosed {
			a.config.Sender.Send(from, &message.LateHeaderSettled{HeaderID: id})
		}
	}
	switch dealer := session.GetDealer(id.Dealer).SigningKey; {
	case known == nil:
		a.proposedHeaders[id] = &late.Header
		a.config.Ledger.ProposeLateHeader(session, late.Header, func(err error) {
			delete(a.proposedHeaders, id)
			finishJudgment(err == nil)
		})
	case known.HasSameContent(&late.Header):
		finishJudgment(false) // The sender's next attempt finds the result of that proposal.
	default:
		a.proposeVerdict(session.NewEquivocationEvidence(*known, late.Header), dealer, func() { finishJudgment(a.config.Ledger.IsEjected(dealer)) })
	}
}
