package dkls

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Request asks a member for its answer in Step. Its lists are indexed by offset.
type Request struct {
	Step Step
	// Attempt is set in the first step.
	Attempt *Attempt
	// Envelopes holds every signer's envelope of the previous step, and Parts their parts for this member.
	Envelopes []Envelope
	Parts     [][]byte
}

// Transcript is the coordinator's record of one attempt. Advance must not overlap with another call.
type Transcript struct {
	*BoundAttempt
	step Step
	// pairs is indexed by the sender's offset, and then the receiver's.
	pairs  [][]pairState
	nonces []group.Point
}

// NewTranscript returns the transcript of an attempt that starts with firstPass, and the request for every signer.
func NewTranscript(attempt *BoundAttempt, firstPass Pass) (*Transcript, *Request) {
	t := &Transcript{BoundAttempt: attempt, step: firstFreshStep, nonces: make([]group.Point, attempt.Threshold)}
	if firstPass == PassCached {
		t.step = firstCachedStep
	}
	t.pairs = slices.Collect(slices.Chunk(make([]pairState, t.Threshold*t.Threshold), t.Threshold))
	return t, &Request{Step: t.step, Attempt: attempt.Attempt}
}

// GetStep returns the step whose answers the transcript expects.
func (t *Transcript) GetStep() Step { return t.step }

func (t *Transcript) getPair(sender, receiver int) *pairState { return &t.pairs[sender][receiver] }

// IsPairAccepted reports whether the pair of the signers at two offsets needs no further part.
func (t *Transcript) IsPairAccepted(sender, receiver int) bool {
	return t.getPair(sender, receiver).isAccepted
}

// IsPairReset reports whether the latest part of that pair gave it up in the cached pass.
func (t *Transcript) IsPairReset(sender, receiver int) bool {
	return t.getPair(sender, receiver).isReset
}

// CountParts returns how many parts the signer at offset sends in the current step.
func (t *Transcript) CountParts(offset int) (count int) {
	for peer := range t.pairs {
		if peer != offset && !t.IsPairAccepted(orderPair(t.step.Round, offset, peer)) {
			count++
		}
	}
	return count
}

// VerifiedAnswer is a signer's well-formed answer in one step.
type VerifiedAnswer struct {
	offset   int
	envelope *Envelope
	parts    [][]byte
	pairs    []pairState
	nonce    group.Point
}

// VerifyAnswer checks the signature, the commitment, and the presence, length and digest of each part. parts is indexed
// by the recipient's offset. An honest signer's answer always passes.
func (t *Transcript) VerifyAnswer(offset int, envelope *Envelope, parts [][]byte) (*VerifiedAnswer, error) {
	nonce, err := t.verifyEnvelope(envelope, offset, t.step)
	if err != nil {
		return nil, err
	}
	answer := &VerifiedAnswer{offset: offset, envelope: envelope, parts: parts, nonce: nonce}
	if t.step.Round == RoundSign {
		return answer, nil
	}
	if len(parts) != t.Threshold {
		return nil, fmt.Errorf("the answer lists %d parts, expected %d", len(parts), t.Threshold)
	}
	answer.pairs = make([]pairState, len(parts))
	for peer, part := range parts {
		pair := t.getPair(orderPair(t.step.Round, offset, peer))
		if answer.pairs[peer], err = t.verifyPart(*pair, envelope, offset, peer, part); err != nil {
			return nil, fmt.Errorf("the part for signer %d in step %v: %w", t.Joins[peer].Index, t.step, err)
		}
	}
	return answer, nil
}

// Advance takes every signer's answer in a step before RoundSign, and returns the next requests. Both are indexed by
// offset. Its only error is ErrUnusableNonce.
func (t *Transcript) Advance(answers []*VerifiedAnswer) ([]*Request, error) {
	envelopes, hasRemainingPair := make([]Envelope, t.Threshold), false
	for offset, answer := range answers {
		envelopes[offset] = *answer.envelope
		if answer.nonce != nil {
			t.nonces[offset] = answer.nonce
		}
		for peer, pair := range answer.pairs {
			*t.getPair(orderPair(t.step.Round, offset, peer)) = pair
			hasRemainingPair = hasRemainingPair || peer != offset && !pair.isAccepted
		}
	}
	if t.step.Round++; t.step.Round == RoundSign {
		if hasRemainingPair {
			t.step = firstFreshStep
		} else if _, err := t.computeStatement(t.nonces); err != nil {
			return nil, err
		}
	}
	requests := make([]*Request, t.Threshold)
	for offset := range requests {
		requests[offset] = &Request{Step: t.step, Envelopes: envelopes, Parts: make([][]byte, t.Threshold)}
		for author, answer := range answers {
			requests[offset].Parts[author] = answer.parts[offset]
		}
	}
	return requests, nil
}

// CombinePartials returns the verified signature from every signer's answer in RoundSign. After an error, JudgePartial
// identifies the faulty signers.
func (t *Transcript) CombinePartials(answers []*VerifiedAnswer) (Signature, error) {
	s, err := t.computeStatement(t.nonces)
	if err != nil {
		return Signature{}, err
	}
	partials := make([][]byte, len(answers))
	for offset, answer := range answers {
		partials[offset] = answer.envelope.Broadcast
	}
	return t.combinePartials(s, partials)
}

// JudgePartial returns an error if an answer in RoundSign is faulty, and evidence if others can verify that.
func (t *Transcript) JudgePartial(answer *VerifiedAnswer) (*Evidence, error) {
	view := encodeView(t.nonces, answer.offset, t.getPair)
	err := t.verifyPartial(answer.offset, answer.envelope.Broadcast, view)
	if errors.Is(err, errInvalidProof) {
		return &Evidence{Context: *t.Context, Attempt: *t.Attempt, Envelope: *answer.envelope, View: view}, err
	}
	return nil, err
}
