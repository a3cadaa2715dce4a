package member

import (
	"errors"

	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// PadInventory holds the operator's unused signed pads.
type PadInventory interface {
	// TakePads returns one authentic pad per recipient, in index order, or nil. It never returns a pad twice.
	TakePads(session *protocol.Session, dealer protocol.Index, recipients protocol.IndexSet) []protocol.SignedPad
	// GetNonce returns the nonce of all pads that TakePads has returned.
	GetNonce() protocol.PadNonce
	// DiscardPads drops the pads of a recipient that has signed an invalid one.
	DiscardPads(session *protocol.Session, dealer, recipient protocol.Index)
}

// sendJustification answers the pending request, if there is one and the session is known to be open.
func (m *Member) sendJustification(s *session) {
	request := s.requested
	if request == nil || !m.isKnownOpen(s, request.runner) || !m.prepareDealing(s) {
		return
	}
	s.requested = nil
	if request.recipients&^s.GetAllIndices() != 0 ||
		!request.isAnsweredBy(s.justification) && !m.justifyWithPads(s, request) && !m.justifyWithEncryption(s, request) {
		return
	}
	submission := &message.JustificationSubmission{SessionID: s.SessionID, Justification: *s.justification}
	sendSubmission := func() { m.config.Sender.Send(request.runner, submission) }
	if s.justification.Receipt.UsesPads() {
		sendSubmission()
	} else {
		m.config.Host.RequestSync(sendSubmission) // Its recipients must be durable first.
	}
}

// isAnsweredBy accepts a nil justification.
func (r *justificationRequest) isAnsweredBy(justification *protocol.Justification) bool {
	return justification != nil && justification.Receipt.Recipients == r.recipients &&
		(r.allowUnsigned || justification.IsSigned())
}

// justifyWithPads sets s.justification, and reports false instead if a recipient has no valid pad.
func (m *Member) justifyWithPads(s *session, request *justificationRequest) bool {
	if m.config.Pads == nil || request.recipients.Count() > s.GetFaultLimit() || !m.takePads(s, request.recipients) ||
		!m.chargeBudget(s, request.runner) {
		return false
	}
	pads := make([]protocol.SignedPad, 0, request.recipients.Count())
	for recipient := range request.recipients.All() {
		pads = append(pads, s.pads[recipient])
	}
	header, nonce := &s.dealing.Header, m.config.Pads.GetNonce()
	justification, err := s.dealer.CreatePadJustification(header, request.recipients, nonce, pads, !request.allowUnsigned)
	if invalid, isInvalid := errors.AsType[*protocol.InvalidPadError](err); isInvalid {
		m.config.Pads.DiscardPads(s.Session, s.dealer.Index, invalid.Recipient)
		if evidence := s.dealer.CreatePadEvidence(header, nonce, invalid, request.proofs); evidence != nil {
			m.submitEvidence(s, &message.EvidenceSubmission{Culprit: s.GetMember(invalid.Recipient).SigningKey,
				Evidence: *evidence})
		}
	}
	if err == nil {
		s.justification = justification
	}
	return err == nil
}

// takePads reports whether s.pads covers recipients. A session takes at most one pad per member, however often and by
// whom it is asked: the same pad always yields the same difference there.
func (m *Member) takePads(s *session, recipients protocol.IndexSet) bool {
	for recipient := range s.pads {
		recipients.Remove(recipient)
	}
	if recipients == 0 {
		return true
	}
	taken := m.config.Pads.TakePads(s.Session, s.dealer.Index, recipients)
	if taken == nil {
		return false
	}
	if s.pads == nil {
		s.pads = make(map[protocol.Index]protocol.SignedPad, len(taken))
	}
	for recipient := range recipients.All() {
		s.pads[recipient] = taken[recipients.CountBelow(recipient)]
	}
	return true
}

// justifyWithEncryption sets s.justification, possibly for the earlier recipients, and reports whether it has.
func (m *Member) justifyWithEncryption(s *session, request *justificationRequest) bool {
	// Replicas that forge records can use a recipient as a decryption oracle, so they must never hold encryptions of more
	// than f shares of this dealing. The earlier recipients tell an honest runner what it can still request.
	request.recipients = m.config.Host.ReserveRecipients(s.Session, request.recipients)
	if request.recipients == 0 || request.isAnsweredBy(s.justification) {
		return request.recipients != 0
	}
	if !m.chargeBudget(s, request.runner) {
		return false
	}
	createJustification := s.dealer.CreateJustification
	if request.allowUnsigned {
		createJustification = s.dealer.CreateUnsignedJustification
	}
	justification, err := createJustification(s.dealing, request.recipients, m.config.Random)
	if err != nil {
		m.config.Logger.Error("cannot justify", "session", s.SessionID, "error", err)
		return false
	}
	s.justification = justification
	return true
}
