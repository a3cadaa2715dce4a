package signing

import (
	"log/slog"
	"slices"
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
	// A coordinator gives the evidence to enough holders that two are honest with its first submission, and to the others
	// with this one, which it makes only if the verdict is late.
	fullRelaySendCount = 3
)

// accuser resends verified evidence to every replica until it learns of a verdict against the culprit.
type accuser struct {
	genesis *protocol.Genesis
	loop    eventloop.Loop
	sender  message.Sender
	logger  *slog.Logger
	// isEjected is nil at a coordinator, which counts the replicas' message.EvidenceSettled instead.
	isEjected func(signature.PublicKey) bool
	// storeAccusation is SignerConfig.StoreAccusation.
	storeAccusation func(signature.PublicKey, message.SignerAccusation)
	accusations     map[signature.PublicKey]*accusation
}

type accusation struct {
	submission message.SignerAccusation
	settledBy  protocol.IndexSet
	sendCount  int
	interval   time.Duration
	timer      eventloop.Timer
	// remainingHolders have not received the evidence from this coordinator yet.
	remainingHolders []signature.PublicKey
}

func newAccuser(genesis *protocol.Genesis, loop eventloop.Loop, sender message.Sender, logger *slog.Logger) *accuser {
	return &accuser{genesis: genesis, loop: loop, sender: sender, logger: logger,
		storeAccusation: func(signature.PublicKey, message.SignerAccusation) {},
		accusations:     make(map[signature.PublicKey]*accusation)}
}

// reportEvidence takes verified evidence. A coordinator has no disk, so it passes the holders of the run.
func (x *accuser) reportEvidence(submission message.SignerAccusation, holders []signature.PublicKey) {
	culprit := submission.GetAccusedKey()
	if x.accusations[culprit] != nil {
		return
	}
	x.logger.Warn("found evidence of cheating in a signature", "culprit", culprit)
	x.storeAccusation(culprit, submission)
	a := &accusation{submission: submission, interval: evidenceResendInterval,
		remainingHolders: slices.DeleteFunc(slices.Clone(holders), func(holder signature.PublicKey) bool {
			return holder == culprit || holder == signature.PublicKey{}
		})}
	x.accusations[culprit] = a
	x.sendEvidence(a)
	x.relayEvidence(a, int(x.genesis.CommitteeSize-x.genesis.Threshold)+1)
}

func (x *accuser) relayEvidence(a *accusation, maxHolderCount int) {
	count := min(maxHolderCount, len(a.remainingHolders))
	for _, holder := range a.remainingHolders[:count] {
		x.sender.Send(holder, a.submission)
	}
	a.remainingHolders = a.remainingHolders[count:]
}

func (x *accuser) sendEvidence(a *accusation) {
	if culprit := a.submission.GetAccusedKey(); x.isEjected != nil && x.isEjected(culprit) {
		delete(x.accusations, culprit)
		x.storeAccusation(culprit, nil)
		return
	}
	for _, replica := range x.genesis.Referees {
		x.sender.Send(replica.Key, a.submission)
	}
	if a.sendCount++; a.sendCount > evidenceBurstCount {
		a.interval = eventloop.ComputeBackoff(a.interval, 0, maxEvidenceResendInterval)
	}
	if a.sendCount == fullRelaySendCount {
		x.relayEvidence(a, len(a.remainingHolders))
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
