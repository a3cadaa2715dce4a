package member

import (
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// justificationRequest is a replica's request for a justification.
type justificationRequest struct {
	runner        signature.PublicKey
	recipients    protocol.IndexSet
	allowUnsigned bool
	// proofs may be empty. The dealer needs them to complain about a signed pad.
	proofs protocol.ExchangeProofs
}

// acceptance lists the dealers whose dealings from one runner gave a valid share, with the digests of their headers.
type acceptance struct {
	dealers protocol.IndexSet
	digests protocol.HeaderDigests
	// unchecked lists those of dealers whose shares the runner checks, by combination.
	unchecked   protocol.IndexSet
	combination *protocol.CombinedPads
}

func (a *acceptance) dropCombination() {
	a.dealers &^= a.unchecked
	a.unchecked, a.combination = 0, nil
}

func (m *Member) handleDisputeUpdate(s *session, runner signature.PublicKey, update *message.DisputeUpdate) {
	if update.NeedDealing {
		m.sendDealing(s, runner)
	}
	if rejected := m.answerDealings(s, runner, update); rejected != 0 {
		m.config.Sender.Send(runner, &message.DealingRejection{SessionID: s.SessionID, Dealers: rejected})
	}
	m.answerUnusedHeaders(s, runner, update.UnusedHeaders)
	if dealer, _ := s.FindRoles(m.config.SigningKey); dealer == 0 || m.replayFilter.isClosed(s.Descriptor) {
		return
	}
	if update.Recipients != 0 && m.checkRunner(s, runner, update.Approval) {
		s.requested = &justificationRequest{runner: runner, recipients: update.Recipients,
			allowUnsigned: update.AllowUnsigned, proofs: update.GetExchangeProofs()}
	}
	if m.isKnownOpen(s, runner) {
		m.sendJustification(s)
		return
	}
	if update.Recipients == 0 && len(update.Dealings) == 0 || !m.admitSessionQuery(runner) {
		return
	}
	for index, replica := range m.config.Genesis.Referees {
		if index != m.config.FindReplica(runner) {
			m.config.Sender.Send(replica.Key, &message.SessionQuery{SessionID: s.SessionID, OpenIndex: s.OpenIndex})
		}
	}
}

// checkRunner reports whether runner may request justifications, which use up the dealer's recipients.
func (m *Member) checkRunner(s *session, runner signature.PublicKey, approval *protocol.Approval) bool {
	replica := m.config.FindReplica(runner)
	s.isApproved[replica] = s.isApproved[replica] ||
		s.IsRunnerApproved(m.config.Authority.GetAuthority(), replica, approval)
	return s.isApproved[replica]
}

// isKnownOpen reports whether the member has a source other than runner's replica for a session's being open: it would
// remember the outcome, or another replica has confirmed it.
func (m *Member) isKnownOpen(s *session, runner signature.PublicKey) bool {
	return !m.replayFilter.mayBeReplayed(s.Descriptor) ||
		s.confirmedBy != nil && m.config.FindReplica(*s.confirmedBy) != m.config.FindReplica(runner)
}

func (m *Member) handleSessionConfirmation(from signature.PublicKey, confirmation *message.SessionConfirmation) {
	s, found := m.sessions.Peek(confirmation.SessionID)
	if found && s.OpenIndex == confirmation.OpenIndex && protocol.ContainsParty(m.config.Genesis.Referees, from) {
		s.confirmedBy = &from
		m.sendJustification(s)
	}
}

// acceptHeaders replaces the combination of state with that of headers, and returns their dealers.
func (m *Member) acceptHeaders(s *session, state *acceptance, headers []protocol.Header) (offered protocol.IndexSet) {
	state.dropCombination()
	for index := range headers {
		header := &headers[index]
		if !s.GetAllIndices().Contains(header.Dealer) || offered.Contains(header.Dealer) {
			continue
		}
		offered.Add(header.Dealer)
		state.dealers.Remove(header.Dealer)
		state.digests[header.Dealer-1] = s.ComputeHeaderDigest(header)
		if m.compareHeader(s, header) {
			state.unchecked.Add(header.Dealer)
		}
	}
	if state.unchecked != 0 {
		state.dealers |= state.unchecked
		state.combination = s.receiver.CombinePads(offered, &state.digests)
	}
	return offered
}

// acceptDealings checks each share of update, and returns the dealers. A dealing of the combination ends that.
func (m *Member) acceptDealings(
	s *session, state *acceptance, update *message.DisputeUpdate,
) (offered protocol.IndexSet) {
	for index := range update.Dealings {
		dealing := &update.Dealings[index]
		dealer := dealing.Header.Dealer
		if !s.GetAllIndices().Contains(dealer) {
			continue
		}
		offered.Add(dealer)
		if state.combination != nil && state.combination.Dealers.Contains(dealer) {
			state.dropCombination()
		}
		digest := s.ComputeHeaderDigest(&dealing.Header)
		if state.dealers.Contains(dealer) && state.digests[dealer-1] == digest {
			continue
		}
		state.dealers.Remove(dealer)
		if m.checkDealing(s, dealing, update.GetExchangeProofs()) {
			state.dealers.Add(dealer)
			state.digests[dealer-1] = digest
		}
	}
	return offered
}

// answerDealings updates the accepted set, so that it refers to the runner's version of each dealing, and acknowledges
// it. It returns the dealers of update that it neither accepts nor has evidence against.
func (m *Member) answerDealings(
	s *session, runner signature.PublicKey, update *message.DisputeUpdate,
) protocol.IndexSet {
	if s.receiver == nil || len(update.Dealings)+len(update.Headers) == 0 {
		return 0
	}
	replica := m.config.FindReplica(runner)
	if s.acceptances[replica] == nil {
		s.acceptances[replica] = new(acceptance)
	}
	state := s.acceptances[replica]
	var offered protocol.IndexSet
	if len(update.Headers) > 0 {
		offered = m.acceptHeaders(s, state, update.Headers)
	}
	offered |= m.acceptDealings(s, state, update)
	m.storeHeaders(s)
	accepted := state.dealers & update.Held
	rejected := offered &^ accepted
	// The outbox sends evidence only to the leader. The runner must have it before the acknowledgement.
	for dealer := range rejected.All() {
		if submission := s.evidence[dealer]; submission != nil {
			m.config.Sender.Send(runner, submission)
			rejected.Remove(dealer) // The complaint window must continue if the evidence is lost.
		}
	}
	answer := &message.AcknowledgementSubmission{SessionID: s.SessionID,
		Acknowledgement: s.receiver.CreateAcknowledgement(accepted, &state.digests, state.combination)}
	m.config.Sender.Send(runner, answer)
	if m.config.FindReplica(update.Verifier) >= 0 {
		m.config.Sender.Send(update.Verifier, answer)
	}
	return rejected
}

// answerUnusedHeaders remembers headers like those that the member acknowledges.
func (m *Member) answerUnusedHeaders(s *session, runner signature.PublicKey, headers []protocol.Header) {
	if s.receiver == nil || len(headers) == 0 {
		return
	}
	var state acceptance
	if m.acceptHeaders(s, &state, headers); state.combination != nil {
		m.storeHeaders(s)
		m.config.Sender.Send(runner, &message.UnusedCombination{SessionID: s.SessionID, Claim: state.combination.GetClaim()})
	}
}

// checkDealing reports whether a dealing is acceptable. If not, it reports any offense that the dealing proves.
func (m *Member) checkDealing(s *session, dealing *protocol.Dealing, proofs protocol.ExchangeProofs) bool {
	if !m.compareHeader(s, &dealing.Header) {
		return false
	}
	header := &dealing.Header
	if s.validShareDealers.Contains(header.Dealer) && protocol.ComputeBodyDigest(dealing.Body) == header.BodyDigest ||
		s.receiver.HasValidShare(dealing) {
		s.validShareDealers.Add(header.Dealer)
		return true
	}
	if _, evidence := s.receiver.CheckDealing(dealing, proofs); evidence != nil {
		m.reportEvidence(s, evidence)
	}
	return false
}
