package dispute

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// HandleForwardedHeader handles a member's late header that the replica from has forwarded.
func (j *Judge) HandleForwardedHeader(from signature.PublicKey, late *message.LateHeader) {
	j.handleLateHeader(from, late, true)
}

// handleLateHeader records the first header per closed session and dealer, and convicts on a second.
func (j *Judge) handleLateHeader(from signature.PublicKey, late *message.LateHeader, isForwarded bool) {
	if j.pendingJudgments[from] >= maxPendingJudgments || j.isProposed(late) {
		return
	}
	descriptor, known := j.config.Ledger.FindHeader(late.SessionID, late.Header.Dealer)
	isObsolete := known == nil && j.config.Ledger.IsSessionObsolete(late.SessionID)
	if !isObsolete && (descriptor == nil || !isForwarded && protocol.FindIndex(descriptor.Members, from) == 0) {
		return
	}
	if isObsolete || known != nil && known.HasSameContent(&late.Header) {
		j.config.Sender.Send(from, &message.LateHeaderSettled{HeaderID: late.GetHeaderID()})
		return
	}
	var session *protocol.Session
	var err error
	j.offloadJudgment(from, func() {
		if session, err = protocol.NewSession(descriptor); err == nil {
			err = session.VerifyHeader(&late.Header)
		}
	}, func() {
		if err == nil && !j.isProposed(late) {
			j.recordLateHeader(from, session, late)
		}
	})
}

// isProposed spares the ledger reads and the verification when all members report one header at once. Their next
// attempts find the result of the proposal.
func (j *Judge) isProposed(late *message.LateHeader) bool {
	proposed := j.proposedHeaders[late.GetHeaderID()]
	return proposed != nil && proposed.HasSameContent(&late.Header)
}

// recordLateHeader takes an authentic header. It keeps at most one proposal per session and dealer in flight.
func (j *Judge) recordLateHeader(from signature.PublicKey, session *protocol.Session, late *message.LateHeader) {
	id := late.GetHeaderID()
	_, known := j.config.Ledger.FindHeader(id.SessionID, id.Dealer)
	if known == nil {
		known = j.proposedHeaders[id]
	}
	j.pendingJudgments[from]++
	finishJudgment := func(isSettled bool) {
		j.releaseJudgment(from)
		if isSettled {
			j.config.Sender.Send(from, &message.LateHeaderSettled{HeaderID: id})
		}
	}
	switch dealer := session.GetDealer(id.Dealer).SigningKey; {
	case known == nil:
		j.proposedHeaders[id] = &late.Header
		j.config.Ledger.ProposeLateHeader(session, late.Header, func(err error) {
			delete(j.proposedHeaders, id)
			finishJudgment(err == nil)
		})
	case known.HasSameContent(&late.Header):
		finishJudgment(false) // The sender's next attempt settles it.
	default:
		j.ProposeVerdict(session.NewEquivocationEvidence(*known, late.Header), dealer, func() {
			finishJudgment(j.config.Ledger.IsEjected(dealer))
		})
	}
}
