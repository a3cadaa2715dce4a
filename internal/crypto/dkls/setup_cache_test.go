package dkls

import (
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestFailureInTheCachedPassResetsAndEndsCaching(t *testing.T) {
	t.Parallel()
	for round, position := range map[Round]int{RoundExtend: hashedRowsOffset, RoundMultiply: muOffset} {
		c := newCachedCommittee(t)
		concurrent := c.startAttempt(PassCached).advanceToRound(round + 1)
		r := c.startAttempt(PassCached).advanceToRound(round).forwardFlippedBit(position)
		if answer := r.requestAnswer(1); !IsReset(answer.Parts[0]) || IsReset(answer.Parts[2]) || answer.Evidence != nil {
			t.Fatalf("after a failure in round %d, expected a reset for only that peer, and no evidence", round)
		}
		if !IsReset(concurrent.requestAnswer(1).Parts[0]) {
			t.Errorf("a concurrent attempt passed the check of round %d after another had failed it", round)
		}
		concurrent.requireSteps(bothSteps)
		c.startAttempt(PassCached).requireSteps(bothSteps)
		if status := c.getPeerStatus(2, 1); status != (PeerStatus{HasFailedCheck: true}) {
			t.Errorf("the status of the peer that failed is %+v after two fresh passes", status)
		}
		if _, err := c.caches[1].AnswerOffer(c.session.Committee[0], c.caches[0].StartExchange(c.session.Committee[1],
			c.drawSeed()), c.drawSeed()); err == nil {
			t.Error("answered an offer of the peer that failed")
		}
	}
}

// guessChoice returns an Extend part that passes the check exactly if bit 1 of the sender's Δ is 0.
func (r *attemptRun) guessChoice(part []byte) []byte {
	secrets, pair := &r.members[0].secrets.peers[1], r.members[0].getPair(1, 0)
	getCorrection(part, 1)[0] ^= 1
	matrix := deriveCheckMatrix(pair.id, secrets.setupID, part)
	hashedChoices, rows := matrix.multiplyColumn(&secrets.extension.choices), matrix.multiplyRows(&secrets.extension.rows)
	hashedRows := hashCheckRows(pair.id, &rows)
	return slices.Concat(part[:hashedChoicesOffset], hashedChoices[:], hashedRows[:])
}

// This is the selective failure that the cache must not let a peer repeat.
func TestGuessOfAChoiceBitPassesOnlyIfItIsRight(t *testing.T) {
	t.Parallel()
	outcomes := make(map[bool]bool)
	for seed := range byte(6) {
		c := newCommittee(t, 2, 2, seed)
		c.startAttempt(PassFresh).advanceToRound(RoundSign)
		isRight := c.caches[1].peers[c.session.Committee[0]].senders[0].choices.getBit(1) == 0
		r := c.startAttempt(PassCached)
		r.forwardAlteredPart(r.guessChoice)
		if hasPassed := !IsReset(r.requestAnswer(1).Parts[0]); hasPassed != isRight {
			t.Fatalf("seed %d: passed is %v, and the guess is right: %v", seed, hasPassed, isRight)
		}
		outcomes[isRight] = true
	}
	if len(outcomes) != 2 {
		t.Error("the seeds do not cover both values of the bit")
	}
}

func TestNoCheckRunsAfterAConcurrentFailure(t *testing.T) {
	t.Parallel()
	for _, pass := range []Pass{PassCached, PassFresh} {
		c := newCommittee(t, 2, 2, 1)
		var checkCount, evidenceCount atomic.Int32
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				check := &peerCheck{peer: c.session.Committee[1], run: func() bool {
					buildSetup(Digest{}, &Seed{}) // Lets the other callers arrive.
					return checkCount.Add(1) > 1
				}, buildEvidence: func() *Evidence { return new(Evidence) }}
				if c.caches[0].runChecks(pass, []*peerCheck{check}, nil); check.hasPassed {
					t.Error("a check passed")
				} else if check.evidence != nil {
					evidenceCount.Add(1)
				}
			})
		}
		callers.Wait()
		if checkCount.Load() != 1 || (evidenceCount.Load() == 32) != (pass == PassFresh) {
			t.Errorf("pass %d ran %d checks and returned evidence %d times", pass, checkCount.Load(), evidenceCount.Load())
		}
	}
}

func TestEvidenceAnswersEveryAttemptThatIncludesThePeer(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 3, 2, 1)
	concurrent := c.startAttempt(PassFresh).advanceToRound(RoundSign)
	evidence := c.startAttempt(PassFresh).advanceToRound(RoundExtend).forwardFlippedBit(hashedRowsOffset).
		requestAnswer(1).Evidence
	c.caches[1].EraseSetups()
	for _, r := range []*attemptRun{concurrent, c.startAttempt(PassCached), c.startAttempt(PassFresh)} {
		if answer := r.requestAnswer(1); evidence == nil || !slices.Equal(answer.Evidence, evidence) ||
			answer.Envelope != nil {
			t.Errorf("the answer in step %v is not the earlier evidence", r.GetStep())
		}
	}
	c.startAttempt(PassFresh, 2, 3).finishAttempt()
}

func TestCacheKeepsFourSetupsAndErasesTheOthers(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 1)
	cache, peer := c.caches[0], c.session.Committee[1]
	var stored []*senderSetup
	for id := range byte(maxSetupCount + 1) {
		cache.copySenderSetup(peer, Digest{1}) // Keeps the oldest one in use.
		cache.addSetups(peer, 0, &senderSetup{id: Digest{id + 1}}, nil)
		stored = append(stored, cache.peers[peer].senders[min(id, maxSetupCount-1)])
	}
	for offset, setup := range stored {
		if isKept := cache.copySenderSetup(peer, Digest{byte(offset + 1)}) != nil; isKept != (offset != 1) ||
			isKept == reflect.ValueOf(*setup).IsZero() {
			t.Errorf("setup %d: kept is %v, and its ID is %x", offset, isKept, setup.id)
		}
	}
	if cache.EraseSetups(); !reflect.ValueOf(*stored[0]).IsZero() {
		t.Error("EraseSetups did not overwrite a setup")
	}
}

func TestAttemptFromBeforeAnErasureCachesNothing(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh).advanceToRound(RoundExtend)
	r.caches[0].EraseSetups()
	if r.finishAttempt(); r.getPeerStatus(1, 2) != (PeerStatus{}) {
		t.Errorf("the status is %+v, expected no setup", r.getPeerStatus(1, 2))
	}
}

func TestExchangedSetupsServeTheCachedPass(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 3, 2, 1)
	keys := c.session.Committee
	for sender, receiver := range []int{1, 0} {
		replaced := c.caches[sender].StartExchange(keys[receiver], c.drawSeed())
		offer := c.caches[sender].StartExchange(keys[receiver], c.drawSeed())
		if _, err := c.caches[2].AnswerOffer(keys[sender], offer, c.drawSeed()); err == nil {
			t.Error("another operator answered the offer")
		}
		for _, altered := range []*SetupOffer{{offer.Nonce, replaced.Setup, offer.RequestsOffer, offer.Signature},
			{offer.Nonce, offer.Setup, !offer.RequestsOffer, offer.Signature}} {
			if _, err := c.caches[receiver].AnswerOffer(keys[sender], altered, c.drawSeed()); err == nil {
				t.Error("answered an altered offer")
			}
		}
		var replies []*SetupReply
		duplicate := NewSetupCache(c.keys[receiver])
		for position, cache := range []*SetupCache{c.caches[receiver], duplicate, c.caches[receiver]} {
			reply, err := cache.AnswerOffer(keys[sender], []*SetupOffer{replaced, offer, offer}[position], c.drawSeed())
			c.requireNoError(err)
			replies = append(replies, reply)
		}
		if _, err := c.caches[receiver].AnswerOffer(keys[sender], replaced, c.drawSeed()); err == nil {
			t.Error("answered a replayed offer")
		}
		forged := &SetupReply{replies[1].Point, replies[2].Signature}
		for position, reply := range []*SetupReply{replies[0], forged, replies[2], replies[2], replies[1]} {
			if err := c.caches[sender].FinishExchange(keys[receiver], reply); (err == nil) != (position == 2) {
				t.Errorf("the error of reply %d is %v", position, err)
			}
		}
	}
	c.startAttempt(PassCached).requireSteps(cachedSteps)
}
