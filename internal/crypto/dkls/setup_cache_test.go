package dkls

import (
	"errors"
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

// runExchange returns the reply of the second holder to the offer of the first.
func (c *committee) runExchange() *SetupReply {
	keys := c.session.Committee
	reply, err := c.caches[1].AnswerOffer(keys[0], c.caches[0].StartExchange(keys[1], c.drawSeed()), c.drawSeed())
	c.requireNoError(err)
	return reply
}

func TestOneExchangeServesTheCachedPassInBothDirections(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 3, 2, 1)
	keys := c.session.Committee
	replaced, offer := c.caches[0].StartExchange(keys[1], c.drawSeed()), c.caches[0].StartExchange(keys[1], c.drawSeed())
	if _, err := c.caches[2].AnswerOffer(keys[0], offer, c.drawSeed()); !errors.Is(err, ErrOfferRefused) {
		t.Errorf("another operator answered the offer with error %v", err)
	}
	for _, altered := range []*SetupOffer{{offer.Nonce, replaced.Setup, offer.Signature},
		{replaced.Nonce, offer.Setup, offer.Signature}} {
		if _, err := c.caches[1].AnswerOffer(keys[0], altered, c.drawSeed()); !errors.Is(err, ErrOfferRefused) {
			t.Errorf("answered an altered offer with error %v", err)
		}
	}
	var replies []*SetupReply
	for position, cache := range []*SetupCache{c.caches[1], NewSetupCache(c.keys[1]), c.caches[1]} {
		reply, err := cache.AnswerOffer(keys[0], []*SetupOffer{replaced, offer, offer}[position], c.drawSeed())
		c.requireNoError(err)
		replies = append(replies, reply)
	}
	if _, err := c.caches[1].AnswerOffer(keys[0], replaced, c.drawSeed()); !errors.Is(err, ErrOfferRefused) {
		t.Errorf("answered a replayed offer with error %v", err)
	}
	// A coordinator must not be able to make the check of an honest peer's reply fail.
	forged := &SetupReply{flipBit(replies[2].Extend, hashedRowsOffset), replies[2].Signature}
	for position, reply := range []*SetupReply{replies[0], forged, replies[2], replies[2], replies[1]} {
		if err := c.caches[0].FinishExchange(keys[1], reply); (err == nil) != (position == 2) ||
			err != nil && !errors.Is(err, ErrNoPendingOffer) {
			t.Errorf("the error of reply %d is %v", position, err)
		}
	}
	c.startAttempt(PassCached).requireSteps(cachedSteps)
}

func TestReverseSetupHasItsOwnChoicesAndOneKeyPerColumn(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 1)
	keys := c.session.Committee
	c.requireNoError(c.caches[0].FinishExchange(keys[1], c.runExchange()))
	author, peer := c.caches[0].peers[keys[1]], c.caches[1].peers[keys[0]]
	sender, receiver := peer.senders[0], author.receivers[0]
	if sender.id != receiver.id || sender.id == author.senders[0].id || sender.choices == author.senders[0].choices ||
		sender.choices == (block{}) {
		t.Error("the reverse setup lacks a common ID, or shares a value with the forward one")
	}
	for column, key := range sender.keys {
		if choice := sender.choices.getBit(column); key != receiver.keys[choice][column] ||
			key == receiver.keys[1-choice][column] {
			t.Errorf("column %d: the sender's key is not that of choice %d alone", column, choice)
		}
	}
}

// Otherwise a peer could repeat exchanges until it has guessed many bits of one Δ.
func TestInvalidExtensionInAReplyEndsCaching(t *testing.T) {
	t.Parallel()
	c := newCachedCommittee(t)
	keys := c.session.Committee
	finishAltered := func(alter func([]byte) []byte) error {
		reply := &SetupReply{Extend: alter(c.runExchange().Extend)}
		reply.Signature = c.keys[1].Sign(computeReplyDigest(c.caches[0].peers[keys[1]].exchange.offerDigest, reply))
		return c.caches[0].FinishExchange(keys[1], reply)
	}
	if finishAltered(func(extend []byte) []byte { return extend[:1] }) == nil || c.getPeerStatus(1, 2).HasFailedCheck {
		t.Error("a short reply was accepted, or counted as a failed check")
	}
	if finishAltered(func(extend []byte) []byte { return flipBit(extend, hashedRowsOffset) }) == nil ||
		finishAltered(slices.Clone) == nil {
		t.Error("the invalid reply, or a valid one after it, was accepted")
	}
	if status := c.getPeerStatus(1, 2); status != (PeerStatus{HasFailedCheck: true}) || status.NeedsExchange() {
		t.Errorf("the status is %+v, expected only a failed check", status)
	}
}

func TestExchangeFromBeforeAnErasureCachesNothing(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 1)
	reply := c.runExchange()
	c.caches[0].EraseSetups()
	if err := c.caches[0].FinishExchange(c.session.Committee[1], reply); err == nil ||
		c.getPeerStatus(1, 2) != (PeerStatus{}) {
		t.Errorf("the error is %v and the status %+v, expected an error and no setup", err, c.getPeerStatus(1, 2))
	}
}
