package dkls

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	freshSteps  = "[fresh/setup fresh/extend fresh/multiply fresh/accept fresh/sign]"
	cachedSteps = "[cached/extend cached/multiply cached/accept cached/sign]"
	bothSteps   = "[cached/extend cached/multiply cached/accept fresh/setup fresh/extend fresh/multiply fresh/accept " +
		"fresh/sign]"
)

func (r *attemptRun) requireSteps(expected string) {
	r.Helper()
	if r.finishAttempt(); fmt.Sprint(r.steps) != expected {
		r.Fatalf("the attempt took the steps %v, expected %s", r.steps, expected)
	}
}

func TestRandomSignersSignWithAnyCacheContent(t *testing.T) {
	t.Parallel()
	recoveryIDs := make(map[uint8]bool)
	for seed := range byte(6) {
		random, threshold := rand.New(rand.NewPCG(uint64(seed), 0)), 2+int(seed)%3
		c := newCommittee(t, threshold+int(seed)%2*2, threshold, seed)
		for range 4 {
			var indices []uint8
			for _, offset := range random.Perm(len(c.keys))[:threshold] {
				indices = append(indices, uint8(offset+1))
			}
			slices.Sort(indices)
			recoveryIDs[c.startAttempt(PassCached, indices...).finishAttempt().RecoveryID] = true
		}
	}
	if len(recoveryIDs) != 2 {
		t.Errorf("the signatures have the recovery IDs %v, expected both", recoveryIDs)
	}
}

func TestAttemptsReuseSetupsUntilTheyAreErased(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 4, 3, 1)
	c.startAttempt(PassFresh).requireSteps(freshSteps)
	c.startAttempt(PassCached).requireSteps(cachedSteps)

	c.caches[1].EraseSetups()
	r := c.startAttempt(PassCached).advanceToRound(RoundSetup)
	if counts := []int{r.CountParts(0), r.CountParts(1), r.CountParts(2)}; !slices.Equal(counts, []int{1, 2, 1}) {
		t.Errorf("the signers send %v Setup parts, expected only those of the erased cache's pairs", counts)
	}
	r.requireSteps(bothSteps)
	c.startAttempt(PassCached).requireSteps(cachedSteps)
}

func TestDigestsAtAndAboveTheGroupOrderAreSigned(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 2)
	for _, digest := range []Digest{{}, Digest(encodeOrder()), Digest(slices.Repeat([]byte{0xff}, 32))} {
		context := *c.session.Context
		context.MessageDigest = digest
		var err error
		c.session, err = NewSession(&context)
		c.requireNoError(err)
		c.startAttempt(PassCached).finishAttempt()
	}
}

func encodeOrder() []byte {
	encoded := make([]byte, scalarSize)
	element{order0, order1, order2, order3}.storeBytes(encoded)
	return encoded
}

func TestVerifySignatureRefusesEveryOtherForm(t *testing.T) {
	t.Parallel()
	c := newCommittee(t, 2, 2, 2)
	valid, key := c.startAttempt(PassFresh).finishAttempt(), c.session.Commitments[:pointSize]
	c.requireNoError(VerifySignature(key, c.session.MessageDigest, valid))
	for name, alter := range map[string]func(*Signature){
		"the other recovery ID": func(s *Signature) { s.RecoveryID ^= 1 },
		"recovery ID above 1":   func(s *Signature) { s.RecoveryID += 2 },
		"another r":             func(s *Signature) { s.Value[31] ^= 1 },
		"another s":             func(s *Signature) { s.Value[63] ^= 1 },
		"zero s":                func(s *Signature) { clear(s.Value[scalarSize:]) },
		"high s": func(s *Signature) {
			element{}.subtractElement(loadElement(s.Value[scalarSize:])).storeBytes(s.Value[scalarSize:])
			s.RecoveryID ^= 1
		},
	} {
		altered := valid
		if alter(&altered); VerifySignature(key, c.session.MessageDigest, altered) == nil {
			t.Errorf("accepted a signature with %s", name)
		}
	}
	if VerifySignature(key, Digest{1}, valid) == nil {
		t.Error("accepted the signature for another digest")
	}
}
