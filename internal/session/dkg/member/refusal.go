package member

import (
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// A member repeats a refusal after minRefusalDelay, and then at four times the previous delay up to maxRefusalDelay.
const (
	minRefusalDelay = time.Second
	maxRefusalDelay = 256 * time.Second
)

// requestDealings repeats a refusal to every node that may hold the proposal's dealings, until those yield evidence.
// The end of the session does not stop it. The replicas get it at once, in case the member and the coordinator stop.
func (m *Member) requestDealings(coordinator signature.PublicKey, id protocol.SessionID) {
	if !m.openRefusals[id] && len(m.openRefusals) < maxMemberSessions {
		m.openRefusals[id] = true
		refusal := &message.Refusal{SessionID: id}
		m.sendToReplicas(refusal)
		m.scheduleRefusal(coordinator, refusal, minRefusalDelay)
	}
}

func (m *Member) sendToReplicas(sent message.Message) {
	for _, replica := range m.config.Genesis.Referees {
		m.config.Sender.Send(replica.Key, sent)
	}
}

func (m *Member) scheduleRefusal(coordinator signature.PublicKey, refusal *message.Refusal, delay time.Duration) {
	if delay > maxRefusalDelay {
		delete(m.openRefusals, refusal.SessionID)
		return
	}
	m.config.Loop.Schedule(delay, func() {
		if !m.openRefusals[refusal.SessionID] {
			return
		}
		m.config.Sender.Send(coordinator, refusal)
		m.sendToReplicas(refusal)
		m.scheduleRefusal(coordinator, refusal, 4*delay)
	})
}

// auditDealings reports the offenses in the dealings of a refused proposal. The session may have closed, and the
// member may have restarted.
func (m *Member) auditDealings(from signature.PublicKey, received *message.SignedDealings) {
	if !m.chargePeer(from, descriptorCost+time.Duration(len(received.Dealings))*dealingCost) {
		return
	}
	s := m.findSession(&received.Signed.Descriptor)
	if s == nil {
		s, _ = m.newSession(received.Signed, m.getSignerQuota(received.Signed))
	}
	if s == nil || s.receiver == nil {
		return
	}
	for index := range received.Dealings {
		if dealing := &received.Dealings[index]; m.openRefusals[s.SessionID] || !s.hasEndorsed(&dealing.Header) {
			m.checkDealing(s, dealing, received.Signed.ExchangeProofs)
		}
	}
	if s.evidence != nil {
		delete(m.openRefusals, s.SessionID)
	}
}

func (s *session) hasEndorsed(header *protocol.Header) bool {
	return s.endorsed != nil && slices.ContainsFunc(s.endorsed.Headers, func(endorsed protocol.Header) bool {
		return endorsed.HasSameContent(header)
	})
}
