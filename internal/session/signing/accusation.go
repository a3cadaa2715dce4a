package signing

import (
	"log/slog"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	// The interval between the submissions of one piece of evidence doubles after evidenceBurstCount of them.
	evidenceResendInterval    = time.Second
	maxEvidenceResendInterval = 8 * time.Second
	evidenceBurstCount        = 4
)

// accuser resends verified evidence to every replica until it learns of a verdict against the culprit.
type accuser struct {
	genesis *protocol.Genesis
	loop    eventloop.Loop
	sender  message.Sender
	logger  *slog.Logger
	// isEjected is nil at a coordinator, which counts the replicas' message.EvidenceSettled instead.
	isEjected   func(signature.PublicKey) bool
	accusations map[signature.PublicKey]*accusation
}

type accusation struct {
	submission message.SignerAccusation
	settledBy  protocol.IndexSet
	sendCount  int
	interval   time.Duration
	timer      eventloop.Timer
}

func newAccuser(
	genesis *protocol.Genesis, loop eventloop.Loop, sender message.Sender, logger *slog.Logger,
	isEjected func(signature.PublicKey) bool,
) *accuser {
	return &accuser{genesis, loop, sender, logger, isEjected, make(map[signature.PublicKey]*accusation)}
}

func (x *accuser) reportEvidence(submission message.SignerAccusation) {
	if culprit := submission.GetAccusedKey(); x.accusations[culprit] == nil {
		x.logger.Warn("found evidence of cheating in a signature", "culprit", culprit)
		x.accusations[culprit] = &accusation{submission: submission, interval: evidenceResendInterval}
		x.sendEvidence(x.accusations[culprit])
	}
}

func (x *accuser) sendEvidence(a *accusation) {
	if culprit := a.submission.GetAccusedKey(); x.isEjected != nil && x.isEjected(culprit) {
		delete(x.accusations, culprit)
		return
	}
	for _, replica := range x.genesis.Referees {
		x.sender.Send(replica.Key, a.submission)
	}
	if a.sendCount++; a.sendCount > evidenceBurstCount {
		a.interval = eventloop.ComputeBackoff(a.interval, 0, maxEvidenceResendInterval)
	}
	a.timer = x.loop.Schedule(a.interval, func() { x.sendEvidence(a) })
}

func (x *accuser) handleSettled(from, culprit signature.PublicKey) {
	a, replica := x.accusations[culprit], protocol.FindParty(x.genesis.Referees, from)
	if a == nil || replica < 0 {
		return
	}
	a.settledBy.Add(protocol.Index(replica + 1))
	if a.settledBy.Count() >= record.CertificationQuorum {
		a.timer.Stop()
		delete(x.accusations, culprit)
	}
}
