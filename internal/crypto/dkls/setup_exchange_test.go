package dkls

import (
	"slices"
	"testing"
)

// overwriteBytes returns part with content at position, without its last truncatedCount bytes.
func overwriteBytes(part []byte, position uint32, content []byte, truncatedCount uint16) []byte {
	part = slices.Clone(part)
	copy(part[int(position%uint32(len(part))):], content)
	return part[:len(part)-int(truncatedCount)%(len(part)+1)]
}

func addExchangeSeeds(f *testing.F, positions ...uint32) {
	f.Add(uint32(0), []byte{}, uint16(0))
	f.Add(uint32(0), []byte{}, uint16(1))
	f.Add(uint32(0), make([]byte, ristrettoPointSize), uint16(0))
	for _, position := range positions {
		f.Add(position, []byte{0xa5, 0x5a}, uint16(0))
	}
}

// FuzzSignedOffer lets a peer sign any change of its offer. The recipient caches setups exactly if that decodes.
func FuzzSignedOffer(f *testing.F) {
	addExchangeSeeds(f, setupSize-ristrettoPointSize)
	f.Fuzz(func(t *testing.T, position uint32, content []byte, truncatedCount uint16) {
		c := newCommittee(t, 2, 2, 1)
		keys := c.session.Committee
		offer := c.caches[0].StartExchange(keys[1], c.drawSeed())
		offer.Setup = overwriteBytes(offer.Setup, position, content, truncatedCount)
		offer.Signature = c.keys[0].Sign(computeOfferDigest(computeExchangeID(keys[0], keys[1], offer.Nonce), offer))
		_, decodeErr := decodeSetup(offer.Setup)
		_, err := c.caches[1].AnswerOffer(keys[0], offer, c.drawSeed())
		expected := PeerStatus{CanSend: decodeErr == nil, CanReceive: decodeErr == nil}
		if status := c.getPeerStatus(2, 1); (err == nil) != (decodeErr == nil) || status != expected {
			t.Fatalf("the error is %v and the status %+v, expected the error %v and %+v", err, status, decodeErr, expected)
		}
	})
}

// FuzzSignedReply lets a peer sign any change of its reply. No change yields a setup, one that reaches the check ends
// caching, and the offer's Δ meets no second reply.
func FuzzSignedReply(f *testing.F) {
	addExchangeSeeds(f, saltOffset, correctionsOffset, hashedChoicesOffset, hashedRowsOffset)
	f.Fuzz(func(t *testing.T, position uint32, content []byte, truncatedCount uint16) {
		c := newCommittee(t, 2, 2, 1)
		peer, honest := c.session.Committee[1], c.runExchange()
		reply := &SetupReply{Extend: overwriteBytes(honest.Extend, position, content, truncatedCount)}
		reply.Signature = c.keys[1].Sign(computeReplyDigest(c.caches[0].peers[peer].exchange.offerDigest, reply))
		isHonest := slices.Equal(reply.Extend, honest.Extend)
		isDecodable := len(reply.Extend) == extendSize && CheckPartEncoding(Step{PassFresh, RoundExtend}, reply.Extend) == nil
		err, secondErr := c.caches[0].FinishExchange(peer, reply), c.caches[0].FinishExchange(peer, honest)
		expected := PeerStatus{CanSend: isHonest, CanReceive: isHonest, HasFailedCheck: !isHonest && isDecodable}
		if status := c.getPeerStatus(1, 2); (err == nil) != isHonest || secondErr == nil || status != expected {
			t.Fatalf("the errors are %v and %v, and the status is %+v, expected %+v", err, secondErr, status, expected)
		}
	})
}

// A restart forgets a peer's failed checks and answered offers. That is safe only if no Δ recurs.
func TestReplayedOfferAndRestartsRepeatNoChoices(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 1)
	keys := c.session.Committee
	replayed, isSeen := c.caches[0].StartExchange(keys[1], c.drawSeed()), make(map[block]bool)
	for restartCount := range 3 {
		c.caches[0], c.caches[1] = NewSetupCache(c.keys[0]), NewSetupCache(c.keys[1])
		c.requireNoError(c.caches[0].FinishExchange(keys[1], c.runExchange()))
		reply, err := c.caches[1].AnswerOffer(keys[0], replayed, c.drawSeed())
		c.requireNoError(err)
		if c.caches[0].FinishExchange(keys[1], reply) == nil {
			t.Errorf("process %d accepted the reply to an offer of an earlier process", restartCount)
		}
		for _, setup := range slices.Concat(c.caches[0].peers[keys[1]].senders, c.caches[1].peers[keys[0]].senders) {
			isSeen[setup.choices] = true
		}
	}
	if len(isSeen) != 9 {
		t.Errorf("9 setups have %d distinct values of Δ", len(isSeen))
	}
}

// The reverse Δ is open to the same guess as the forward one, and a wrong guess must erase both.
func TestWrongGuessOfAReverseChoiceErasesBothSetups(t *testing.T) {
	t.Parallel()
	outcomes := make(map[bool]bool)
	for seed := range byte(6) {
		c := newCommittee(t, 2, 2, seed)
		keys := c.session.Committee
		c.requireNoError(c.caches[0].FinishExchange(keys[1], c.runExchange()))
		isRight := c.caches[1].peers[keys[0]].senders[0].choices.getBit(1) == 0
		r := c.startAttempt(PassCached)
		r.forwardAlteredPart(r.guessChoice)
		hasPassed := !IsReset(r.requestAnswer(1).Parts[0])
		expected := PeerStatus{CanSend: isRight, CanReceive: isRight, HasFailedCheck: !isRight}
		if status := c.getPeerStatus(2, 1); hasPassed != isRight || status != expected {
			t.Fatalf("seed %d: passed is %v and the status %+v, expected %v and %+v", seed, hasPassed, status, isRight, expected)
		}
		outcomes[isRight] = true
	}
	if len(outcomes) != 2 {
		t.Error("the seeds do not cover both values of the bit")
	}
}
