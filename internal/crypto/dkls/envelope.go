package dkls

import (
	"crypto/sha256"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Pass says which setups the pairs use.
type Pass uint8

// The passes. A failed check yields a reset in the cached pass, and evidence in the fresh one.
const (
	PassCached Pass = iota + 1
	PassFresh
)

// Round says what the members send.
type Round uint8

// The rounds. In each but the last, one member of each remaining pair sends the other a part.
const (
	RoundSetup Round = iota + 1
	RoundExtend
	RoundMultiply
	RoundAccept
	RoundSign
)

// Step is one round of one pass. RoundSign has the pass that it follows.
type Step struct {
	Pass  Pass
	Round Round
}

// The steps with which a pass starts.
var (
	firstCachedStep = Step{PassCached, RoundExtend}
	firstFreshStep  = Step{PassFresh, RoundSetup}
)

// Transcode implements wire.Value.
func (s *Step) Transcode(c *wire.Codec) {
	wire.Uint(c, &s.Pass)
	wire.Uint(c, &s.Round)
}

func (s Step) String() string {
	return wire.FormatEnum(s.Pass, "0", "cached", "fresh") + "/" +
		wire.FormatEnum(s.Round, "0", "setup", "extend", "multiply", "accept", "sign")
}

func (s Step) startsPass() bool { return s == firstCachedStep || s == firstFreshStep }

// canFollow reports whether s may come directly after previous, which is zero before the first step.
func (s Step) canFollow(previous Step) bool {
	if previous == (Step{}) {
		return s.startsPass()
	}
	return previous.Round < RoundSign && s == Step{previous.Pass, previous.Round + 1} ||
		previous == Step{PassCached, RoundAccept} && s == firstFreshStep
}

// openingSize is the length of a salt and a nonce point.
const openingSize = sha256.Size + pointSize

// Envelope is what a member signs in one step.
type Envelope struct {
	Author uint8
	Step   Step
	// Broadcast opens the author's commitment in RoundMultiply, and is its partial signature in RoundSign.
	Broadcast []byte
	// PartDigests has the digest of the part for each signer by offset, or zero for none. It is empty in RoundSign.
	PartDigests []Digest
	Signature   signature.Signature
}

// Transcode implements wire.Value.
func (e *Envelope) Transcode(c *wire.Codec) {
	e.transcodeContent(c)
	c.Fixed(e.Signature[:])
}

func (e *Envelope) transcodeContent(c *wire.Codec) {
	wire.Uint(c, &e.Author)
	e.Step.Transcode(c)
	c.Bytes(&e.Broadcast, partialSize)
	wire.ListFunc(c, &e.PartDigests, MaxCommitteeSize, func(digest *Digest, c *wire.Codec) { c.Fixed(digest[:]) })
}

type envelopeContent struct{ *Envelope }

func (e envelopeContent) Transcode(c *wire.Codec) { e.transcodeContent(c) }

// ComputeEnvelopeDigest returns what the author of envelope signs.
func (a *BoundAttempt) ComputeEnvelopeDigest(envelope *Envelope) Digest {
	return computeDigest("envelope", a.id[:], wire.Encode(envelopeContent{envelope}))
}

// checkEnvelope checks everything but the signature. In RoundMultiply it returns the author's nonce point.
func (a *BoundAttempt) checkEnvelope(envelope *Envelope, author int, step Step) (group.Point, error) {
	broadcastSize, digestCount, join := 0, a.Threshold, a.Joins[author]
	switch step.Round {
	case RoundMultiply:
		broadcastSize = openingSize
	case RoundSign:
		broadcastSize, digestCount = partialSize, 0
	}
	switch {
	case envelope.Author != join.Index || envelope.Step != step:
		return nil, fmt.Errorf("the envelope is that of signer %d in step %v, expected signer %d in step %v",
			envelope.Author, envelope.Step, join.Index, step)
	case len(envelope.Broadcast) != broadcastSize || len(envelope.PartDigests) != digestCount:
		return nil, fmt.Errorf("the envelope of signer %d has %d broadcast bytes and %d digests, expected %d and %d",
			join.Index, len(envelope.Broadcast), len(envelope.PartDigests), broadcastSize, digestCount)
	case step.Round != RoundMultiply:
		return nil, nil
	case a.computeCommitment(join.Index, envelope.Broadcast) != join.Commitment:
		return nil, fmt.Errorf("the envelope of signer %d does not open its commitment", join.Index)
	}
	return curve.DecodePoint(envelope.Broadcast[sha256.Size:])
}

// verifyEnvelope is checkEnvelope with the signature.
func (a *BoundAttempt) verifyEnvelope(envelope *Envelope, author int, step Step) (group.Point, error) {
	if key := a.GetSigningKey(author); !signature.Verify(key, a.ComputeEnvelopeDigest(envelope), envelope.Signature) {
		return nil, fmt.Errorf("signing key %s did not sign the envelope for this attempt", key)
	}
	return a.checkEnvelope(envelope, author, step)
}
