package dkls

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// committee is a shared key with every holder's secrets. Its lists are indexed by the holder's index minus 1.
type committee struct {
	testing.TB
	random  *rand.ChaCha8
	session *Session
	shares  []group.Scalar
	keys    []*signature.PrivateKey
	caches  []*SetupCache
}

func newCommittee(tb testing.TB, size, threshold int, seed byte) *committee {
	c := &committee{TB: tb, random: rand.NewChaCha8([32]byte{seed})}
	polynomial := make(vss.Polynomial, threshold)
	for index := range polynomial {
		polynomial[index] = reduceDigest(c.drawSeed())
	}
	context := &Context{ClusterID: [16]byte{1}, SessionID: [16]byte{2}, Commitments: polynomial.Commit(curve).Append(nil),
		AuthorizationDigest: c.drawSeed(), MessageDigest: c.drawSeed(), Coordinator: c.drawSeed(), RunID: [16]byte{3}}
	if seed%2 == 1 {
		context.Tweak = c.drawSeed()
	}
	for range size {
		key := signature.NewPrivateKey(c.drawSeed())
		c.keys, c.caches = append(c.keys, key), append(c.caches, NewSetupCache(key))
		context.Committee = append(context.Committee, key.GetPublicKey())
	}
	var err error
	c.shares = polynomial.ListShares(curve, size)
	c.session, err = NewSession(context)
	c.requireNoError(err)
	return c
}

func (c *committee) drawSeed() (seed Seed) {
	_, _ = c.random.Read(seed[:]) // Never fails.
	return seed
}

func (c *committee) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *committee) getPeerStatus(holder, peer uint8) PeerStatus {
	return c.caches[holder-1].GetPeerStatus(c.session.Committee[peer-1])
}

// attemptRun is an attempt with an honest coordinator. Its lists are indexed by offset.
type attemptRun struct {
	*committee
	*Transcript
	members  []*Member
	requests []*Request
	verified []*VerifiedAnswer
	steps    []Step
}

// startAttempt uses the first holders if indices is empty.
func (c *committee) startAttempt(firstPass Pass, indices ...uint8) *attemptRun {
	for len(indices) < c.session.Threshold {
		indices = append(indices, uint8(len(indices)+1))
	}
	r, attempt := &attemptRun{committee: c}, new(Attempt)
	for _, index := range indices {
		member, err := NewMember(c.session, index, c.shares[index-1], c.caches[index-1], c.drawSeed())
		c.requireNoError(err)
		r.members, attempt.Joins = append(r.members, member), append(attempt.Joins, member.GetJoin())
	}
	bound, err := c.session.BindAttempt(attempt)
	c.requireNoError(err)
	transcript, request := NewTranscript(bound, firstPass)
	r.Transcript, r.requests = transcript, slices.Repeat([]*Request{request}, len(indices))
	return r
}

func (r *attemptRun) requestAnswer(offset int) *Answer {
	r.Helper()
	answer, err := r.members[offset].AnswerRequest(r.requests[offset], r.drawSeed())
	r.requireNoError(err)
	return answer
}

func (r *attemptRun) collectAnswers() []*Answer {
	r.Helper()
	answers := make([]*Answer, len(r.members))
	for offset := range answers {
		answers[offset] = r.requestAnswer(offset)
	}
	return answers
}

// forwardAnswers verifies the answers of the current step, and prepares the next requests unless that is the last.
func (r *attemptRun) forwardAnswers(answers []*Answer) {
	r.Helper()
	var err error
	r.verified, r.steps = make([]*VerifiedAnswer, len(answers)), append(r.steps, r.GetStep())
	for offset, answer := range answers {
		if answer.Envelope == nil {
			r.Fatalf("the signer at offset %d abandoned step %v", offset, r.GetStep())
		}
		r.verified[offset], err = r.VerifyAnswer(offset, answer.Envelope, answer.Parts)
		r.requireNoError(err)
	}
	if r.GetStep().Round != RoundSign {
		r.requests, err = r.Advance(r.verified)
		r.requireNoError(err)
	}
}

// advanceToRound runs honest steps until the members are about to answer in round.
func (r *attemptRun) advanceToRound(round Round) *attemptRun {
	r.Helper()
	for r.GetStep().Round != round {
		r.forwardAnswers(r.collectAnswers())
	}
	return r
}

// finishAttempt runs the remaining steps, and checks the signature with an independent library.
func (r *attemptRun) finishAttempt() Signature {
	r.Helper()
	r.advanceToRound(RoundSign).forwardAnswers(r.collectAnswers())
	signed, err := r.CombinePartials(r.verified)
	r.requireNoError(err)
	const compressedKeyCode = 27 + 4
	recovered, _, err := ecdsa.RecoverCompact(append([]byte{compressedKeyCode + signed.RecoveryID}, signed.Value[:]...),
		r.MessageDigest[:])
	r.requireNoError(err)
	expected, err := TweakPublicKey(r.Commitments[:pointSize], r.Tweak)
	r.requireNoError(err)
	if !slices.Equal(recovered.SerializeCompressed(), expected) {
		r.Fatalf("the signature recovers key %x, expected %x", recovered.SerializeCompressed(), expected)
	}
	return signed
}

// replacePart returns the answer of author with another part for recipient, as a cheater would sign it.
func (r *attemptRun) replacePart(answer *Answer, author, recipient int, part []byte) *Answer {
	envelope, parts := *answer.Envelope, slices.Clone(answer.Parts)
	pair := r.members[author].getPair(orderPair(envelope.Step.Round, author, recipient))
	pair.digest, pair.isAccepted = pair.previousDigest, false
	pair.appendPart(envelope.Step.Round, part)
	envelope.PartDigests = slices.Clone(envelope.PartDigests)
	envelope.PartDigests[recipient], parts[recipient] = pair.digest, part
	return &Answer{Envelope: r.signEnvelope(envelope), Parts: parts}
}

func (r *attemptRun) signEnvelope(envelope Envelope) *Envelope {
	envelope.Signature = r.keys[envelope.Author-1].Sign(r.ComputeEnvelopeDigest(&envelope))
	return &envelope
}

// flipBit returns a copy of encoded in which the lowest bit of one byte differs.
func flipBit(encoded []byte, position int) []byte {
	encoded = slices.Clone(encoded)
	encoded[position] ^= 1
	return encoded
}

// forwardAlteredPart runs the current step, in which the signer at offset 0 alters its part for that at offset 1.
func (r *attemptRun) forwardAlteredPart(alter func(part []byte) []byte) *attemptRun {
	r.Helper()
	answers := r.collectAnswers()
	answers[0] = r.replacePart(answers[0], 0, 1, alter(slices.Clone(answers[0].Parts[1])))
	r.forwardAnswers(answers)
	return r
}

func (r *attemptRun) forwardFlippedBit(position int) *attemptRun {
	r.Helper()
	return r.forwardAlteredPart(func(part []byte) []byte { return flipBit(part, position) })
}
