package coordinator

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// archivedSessionCount bounds the archive to about 40 MB for committees of 31.
const archivedSessionCount = 512

// archiveDealings precedes the proposals. A follower gets a copy, which outlasts a restart of the coordinator.
func (c *Coordinator) archiveDealings(s *coordinatedSession, dealings []protocol.Dealing) {
	c.archive.StoreDealings(&message.SignedDealings{Signed: s.Signed, Dealings: dealings})
	// The follower's copy is sent in every session and rarely decoded, so it omits the hints.
	signed := &message.SignedDealings{Signed: s.Signed, Dealings: slices.Clone(dealings)}
	for index := range signed.Dealings {
		signed.Dealings[index].Hints = nil
	}
	c.sendToFollower(s.leader, signed)
}

// sendToFollower sends m to the next connected replica other than leader.
func (c *Coordinator) sendToFollower(leader signature.PublicKey, m message.Message) {
	for offset := range protocol.RefereeCount {
		index := (c.lastFollower + 1 + offset) % protocol.RefereeCount
		if key := c.config.Genesis.Referees[index].Key; c.isReplicaConnected[index] && key != leader {
			c.lastFollower = index
			c.config.Sender.Send(key, m)
			return
		}
	}
}

// announceVerifier precedes the proposals. It lets the verifier assemble the certificate as early as the coordinator.
func (c *Coordinator) announceVerifier(s *coordinatedSession) {
	if s.verifier == nil {
		return
	}
	proposed := new(message.ProposedCertificate)
	proposed.SessionID, proposed.Certificate = s.SessionID, s.certificate
	proposed.Certificate.Endorsements, proposed.Basis.Dealings = nil, s.basis.Dealings
	c.config.Sender.Send(c.config.Genesis.Referees[s.verifier.Replica].Key, proposed)
	for index := range s.Members {
		c.config.Sender.Send(s.Members[index].SigningKey, s.verifier)
	}
}
