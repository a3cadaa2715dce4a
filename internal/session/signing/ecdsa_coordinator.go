package signing

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxAttemptCount limits a coordinator's concurrent ECDSA attempts, each of which holds up to 35 MB.
	maxAttemptCount = 16
	// maxForwardCount limits those that forward their Multiply parts. The transport closes links beyond 128 MiB unsent.
	maxForwardCount = 4

	// minStragglerTimeout and maxStragglerTimeout bound how long a run first waits for the slower half of a round.
	minStragglerTimeout = 50 * time.Millisecond
	maxStragglerTimeout = time.Second

	// relaysPerSecond and relayBurst limit an operator's setup exchanges, of which it starts ten a second.
	relaysPerSecond = 50
	relayBurst      = 100
)

// ecdsaCoordinator holds what a coordinator's ECDSA runs share.
type ecdsaCoordinator struct {
	*Coordinator
	// jobs outlive their runs, so that a repeated assignment neither readmits the suspects nor shortens the timeout.
	jobs                       *simplelru.LRU[protocol.Digest, *ecdsaJob]
	attemptSlots, forwardSlots slotQueue
	// abandonedAttempts holds those that ended without some partial signatures, for runTimeout.
	abandonedAttempts map[message.AttemptNumber]*ecdsaAttempt
	// meanStragglerDelay averages the time between the middle and the last answer of the completed rounds.
	meanStragglerDelay time.Duration
	// A timely signature clears both penalties of a signer. That for one key survives good conduct with the others.
	operatorPenalties penaltyTable[signature.PublicKey]
	keyPenalties      penaltyTable[keyHolder]
	// faultPenalties has only the faults among keyPenalties.
	faultPenalties penaltyTable[keyHolder]
	// resetPenalties has the pairs that were reset although both ends had reported a setup. Nobody can tell which end
	// lied, so the choice of signers avoids the pair.
	resetPenalties penaltyTable[signerPair]
	// resetterPenalties has the operators in more of one attempt's reset pairs than faulty peers could explain.
	resetterPenalties penaltyTable[signature.PublicKey]
	// The maps hold only operators of the pool.
	isConvicted   map[signature.PublicKey]bool
	relayLimiters map[signature.PublicKey]*rate.Limiter
	// progressTimes has when a signer last made progress in a slow round. That counts for all of its attempts, which share
	// its processors and its link.
	progressTimes map[signature.PublicKey]time.Duration
}

// ecdsaJob is the state of one authorization with one generation of its key.
type ecdsaJob struct {
	// run is nil between runs.
	run *ecdsaRun
	// faulty holders have sent something that no honest one sends, and late ones have missed a timeout.
	faulty, late  protocol.IndexSet
	doublingCount int
}

func newECDSACoordinator(c *Coordinator) *ecdsaCoordinator {
	jobs, _ := simplelru.NewLRU[protocol.Digest, *ecdsaJob](maxRunCount, nil) // NewLRU fails only for a size below 1.
	return &ecdsaCoordinator{
		Coordinator: c, jobs: jobs,
		attemptSlots: slotQueue{freeCount: maxAttemptCount}, forwardSlots: slotQueue{freeCount: maxForwardCount},
		operatorPenalties: newPenaltyTable[signature.PublicKey](c.config.Loop),
		keyPenalties:      newPenaltyTable[keyHolder](c.config.Loop),
		faultPenalties:    newPenaltyTable[keyHolder](c.config.Loop),
		resetPenalties:    newPenaltyTable[signerPair](c.config.Loop),
		resetterPenalties: newPenaltyTable[signature.PublicKey](c.config.Loop),
		abandonedAttempts: make(map[message.AttemptNumber]*ecdsaAttempt),
		isConvicted:       make(map[signature.PublicKey]bool),
		relayLimiters:     make(map[signature.PublicKey]*rate.Limiter),
		progressTimes:     make(map[signature.PublicKey]time.Duration),
	}
}

func (c *ecdsaCoordinator) getFaultPenalty(holder keyHolder) int {
	return c.faultPenalties.getPenalty(holder) + c.resetterPenalties.getPenalty(holder.signingKey)
}

func (c *ecdsaCoordinator) countAttempts() int { return maxAttemptCount - c.attemptSlots.freeCount }

// computeBaseTimeout grows with the concurrent attempts, which queue at the members.
func (c *ecdsaCoordinator) computeBaseTimeout() time.Duration {
	return time.Duration(max(c.countAttempts(), 1)) * minStragglerTimeout
}

// estimateStragglerTimeout also grows with the recent delays.
func (c *ecdsaCoordinator) estimateStragglerTimeout() time.Duration {
	return min(max(c.computeBaseTimeout(), 4*c.meanStragglerDelay), maxStragglerTimeout)
}

// sampleStragglerDelay raises the mean only up to limit, which must not depend on it. Otherwise signers that answer
// just within each timeout would raise the next one, up to maxStragglerTimeout.
func (c *ecdsaCoordinator) sampleStragglerDelay(delay, limit time.Duration) {
	delay = min(delay, max(limit, c.meanStragglerDelay), maxStragglerTimeout)
	c.meanStragglerDelay += (delay - c.meanStragglerDelay) / 16
}

// handleLateAnswer judges a partial signature of an abandoned attempt. It ignores any other message.
func (c *ecdsaCoordinator) handleLateAnswer(from signature.PublicKey, received message.RunMessage) {
	answer, isAnswer := received.(*message.ECDSAAnswer)
	if !isAnswer || c.abandonedAttempts[answer.AttemptNumber] == nil {
		return
	}
	a := c.abandonedAttempts[answer.AttemptNumber]
	holder := protocol.Index(slices.Index(a.session.Committee, from) + 1)
	if holder != 0 && a.round.pending.Contains(holder) && answer.Step == a.round.step {
		a.round.pending.Remove(holder)
		a.judgeAnswer(a.signers.CountBelow(holder), answer)
	}
}

// convictSigner takes verified evidence.
func (c *ecdsaCoordinator) convictSigner(evidence *dkls.Evidence, holders []signature.PublicKey) {
	c.isConvicted[evidence.GetAccusedKey()] = true
	c.reportEvidence(newECDSASubmission(evidence), holders)
}

func (c *ecdsaCoordinator) relayExchange(from signature.PublicKey, received *message.SetupExchange) {
	if c.relayLimiters[from] == nil {
		c.relayLimiters[from] = rate.NewLimiter(relaysPerSecond, relayBurst)
	}
	if protocol.FindParty(c.config.Genesis.Referees, received.Peer) < 0 &&
		c.relayLimiters[from].AllowN(eventloop.ConvertLoopTime(c.config.Loop.Now()), 1) {
		relayed := *received
		relayed.Peer = from
		c.config.Sender.Send(received.Peer, &relayed)
	}
}
