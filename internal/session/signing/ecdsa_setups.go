package signing

import (
	"math"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// maxSetupWaitCount limits how often a run waits for exchanges, which faulty holders can leave unanswered.
	maxSetupWaitCount = 2
	// exchangeAllowance extends that wait for each exchange of a holder, and grows with the concurrent attempts.
	exchangeAllowance = 10 * time.Millisecond
)

// setupWait lets joined holders exchange their missing setups before an attempt. That takes half the work of the fresh
// pass, no failed attempt discards it, and concurrent runs share it. The fresh pass creates whatever remains.
type setupWait struct {
	// members is empty unless the run waits.
	members   protocol.IndexSet
	startTime time.Duration
	// minPendingCount is the lowest number of exchanges that the signers have lacked.
	minPendingCount int
	timer           eventloop.Timer
}

// listPendingPairs returns the missing pairs among members that an exchange can create.
func (c *joinCollection) listPendingPairs(members protocol.IndexSet) (pending pairSet) {
	for holder := range members.All() {
		for peer := range (c.missingPairs[holder] & members).All() {
			pending.setPair(holder, peer,
				!c.joins[holder].RefusedPeers.Contains(peer) && !c.joins[peer].RefusedPeers.Contains(holder))
		}
	}
	return pending
}

// requestSetups starts the attempt, or the wait for its setups. After a failed attempt, every candidate exchanges
// setups, so that the further replacements of signers need none.
func (r *ecdsaRun) requestSetups() {
	c := r.collection
	signers, _ := r.chooseSigners(c)
	if c.listPendingPairs(signers) == (pairSet{}) || r.setupWaitCount == maxSetupWaitCount {
		r.startAttempt(signers)
		return
	}
	r.setupWaitCount++
	c.setupWait = setupWait{members: signers, startTime: r.config.Loop.Now(), minPendingCount: math.MaxInt}
	if r.attemptCount > 0 {
		c.setupWait.members = c.joined & r.listCandidates()
	}
	r.sendSetupRequests()
	r.reviewSetups()
}

func (r *ecdsaRun) sendSetupRequests() {
	for holder := range r.collection.setupWait.members.All() {
		r.sendSetupRequest(holder)
	}
}

// sendSetupRequest names the peers to which holder should make the offer. If both ends lack the setups, their keys
// decide that, so that all coordinators agree and each holder has the same work.
func (r *ecdsaRun) sendSetupRequest(holder protocol.Index) {
	c := r.collection
	if !c.setupWait.members.Contains(holder) {
		return
	}
	request := &message.ECDSASetupRequest{AttemptNumber: c.joins[holder].AttemptNumber}
	for peer := range (c.missingPairs[holder] & c.setupWait.members &^ c.joins[holder].CachedPeers).All() {
		keys := r.getSignerPair(holder, peer)
		if c.joins[peer].CachedPeers.Contains(holder) || keys[(keys[0][1]^keys[1][1])&1] == r.session.Committee[holder-1] {
			request.Peers.Add(peer)
		}
	}
	r.sendToHolder(holder, request)
}

// reviewSetups starts the attempt once the best signers lack no requested setup. While more are pending than faulty
// holders can take part in, honest ones are still computing, so only a lack of progress ends the wait. Then the timeout
// starts, as it does in a round.
func (r *ecdsaRun) reviewSetups() {
	c := r.collection
	wait, honestCount, signerCount := &c.setupWait, r.getMinHonestCount(), r.session.Threshold
	maxFaultyPairCount := (signerCount*(signerCount-1) - honestCount*(honestCount-1)) / 2
	signers, _ := r.chooseSigners(c)
	pending := c.listPendingPairs(signers & wait.members)
	pendingCount, timeout := pending.countPairs(signers), runTimeout
	switch {
	case pendingCount == 0:
		r.startAttempt(signers)
		return
	case pendingCount >= wait.minPendingCount || wait.minPendingCount <= maxFaultyPairCount:
		return
	case pendingCount <= maxFaultyPairCount:
		exchangeCount := 0
		for holder := range signers.All() {
			exchangeCount = max(exchangeCount, (c.missingPairs[holder] & wait.members).Count())
		}
		// At least a quarter of the exchanges have ended, unless some setups existed.
		timeout = r.computeStragglerTimeout(3*(r.config.Loop.Now()-wait.startTime)) +
			time.Duration(exchangeCount*r.countAttempts())*exchangeAllowance
	}
	eventloop.StopTimer(wait.timer)
	wait.minPendingCount, wait.timer = pendingCount, r.config.Loop.Schedule(timeout, func() {
		signers, _ := r.chooseSigners(c)
		r.startAttempt(signers)
	})
}
