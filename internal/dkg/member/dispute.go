package member

import (
	"bytes"

	"github.com/fuller-keyforge/keyforge/internal/message"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
	"github.com/fuller-keyforge/keyforge/internal/signature"
)

func (m *Member) handleDisputeUpdate(s *session, leader signature.PublicKey, update *message.DisputeUpdate) {
	if update.NeedDealing {
		m.sendDealing(s, leader)
	}
	if s.receiver != nil && len(update.Dealings) > 0 {
		s.exchangeProofs = bytes.Clone(update.Signed.ExchangeProofs) // The original keeps its whole message in memory.
		// Earlier evidence may have gone to another leader, or have been lost. It must precede the acknowledgement.
		for index := range update.Dealings {
			if submission := s.evidence[update.Dealings[index].Header.Dealer]; submission != nil {
				m.config.Sender.Send(leader, submission)
			}
		}
		m.config.Sender.Send(leader, m.answerDealings(s, update))
	}
	if update.Recipients == 0 || !m.prepareDealing(s) {
		return
	}
	if s.justification == nil || s.justification.Receipt.Recipients != update.Recipients {
		justification, err := s.dealer.CreateJustification(s.dealing, update.Recipients, m.config.Random)
		if err != nil {
			m.config.Logger.Error("cannot justify", "session", s.SessionID, "error", err)
			return
		}
		s.justification = justification
	}
	m.config.Sender.Send(leader, &message.JustificationSubmission{SessionID: s.SessionID, Justification: *s.justification})
}

// answerDealings updates the accepted set, so that it refers to the leader's version of each dealing, and acknowledges
// it.
func (m *Member) answerDealings(s *session, update *message.DisputeUpdate) message.Message {
	if s.acceptedDigests == nil {
		s.acceptedDigests = new(protocol.HeaderDigests)
	}
	areAllValid := false
	if update.Check != nil {
		headers := make([]protocol.Header, len(update.Dealings))
		for index := range headers {
			headers[index] = update.Dealings[index].Header
		}
		areAllValid = m.checkCombination(s, headers, update.Check)
	}
	for index := range update.Dealings {
		dealing := &update.Dealings[index]
		dealer, digest := dealing.Header.Dealer, s.ComputeHeaderDigest(&dealing.Header)
		if s.accepted.Contains(dealer) && s.acceptedDigests[dealer-1] == digest {
			continue
		}
		s.accepted.Remove(dealer)
		if areAllValid || m.checkDealing(s, dealing) != nil {
			s.accepted.Add(dealer)
			s.acceptedDigests[dealer-1] = digest
		}
	}
	return &message.AcknowledgementSubmission{SessionID: s.SessionID,
		Acknowledgement: s.receiver.CreateAcknowledgement(s.accepted&update.Held, s.acceptedDigests)}
}
