package signing

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const evidenceResendInterval = time.Second

// accusation is evidence that is resent until a majority of the replicas reports a verdict against its culprit.
type accusation struct {
	submission *message.SigningEvidenceSubmission
	settledBy  protocol.IndexSet
	timer      eventloop.Timer
}

func (c *Coordinator) reportEvidence(evidence *protocol.SigningEvidence) {
	if culprit := evidence.SigningKey; c.accusations[culprit] == nil {
		c.config.Logger.Warn("found an invalid partial signature", "culprit", culprit)
		c.accusations[culprit] = &accusation{submission: &message.SigningEvidenceSubmission{Evidence: *evidence}}
		c.sendEvidence(c.accusations[culprit])
	}
}

func (c *Coordinator) sendEvidence(a *accusation) {
	for _, replica := range c.config.Genesis.Referees {
		c.config.Sender.Send(replica.Key, a.submission)
	}
	a.timer = c.config.Loop.Schedule(evidenceResendInterval, func() { c.sendEvidence(a) })
}

func (c *Coordinator) handleSettled(from, culprit signature.PublicKey) {
	a, replica := c.accusations[culprit], protocol.FindParty(c.config.Genesis.Referees, from)
	if a == nil || replica < 0 {
		return
	}
	a.settledBy.Add(protocol.Index(replica + 1))
	if a.settledBy.Count() >= record.CertificationQuorum {
		a.timer.Stop()
		delete(c.accusations, culprit)
	}
}
