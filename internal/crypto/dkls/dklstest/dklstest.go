// Package dklstest signs altered messages of threshold ECDSA, as a cheater would.
package dklstest

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

// Cheater is one signer of an attempt.
type Cheater struct {
	Attempt    *dkls.BoundAttempt
	SigningKey *signature.PrivateKey
}

func (c Cheater) signEnvelope(envelope dkls.Envelope) *dkls.Envelope {
	envelope.Signature = c.SigningKey.Sign(c.Attempt.ComputeEnvelopeDigest(&envelope))
	return &envelope
}

// ReplacePart returns envelope with the digest of another part for the signer at offset recipient. previous holds the
// envelopes of the request that envelope answers.
func (c Cheater) ReplacePart(
	envelope *dkls.Envelope, previous []dkls.Envelope, recipient int, part []byte,
) *dkls.Envelope {
	altered, step, author := *envelope, envelope.Step, c.Attempt.FindOffset(envelope.Author)
	var previousDigest dkls.Digest
	if len(previous) > 0 && previous[recipient].Step.Pass == step.Pass {
		previousDigest = previous[recipient].PartDigests[author]
	}
	altered.PartDigests = slices.Clone(altered.PartDigests)
	altered.PartDigests[recipient] = dkls.ComputePartDigest(c.Attempt.ComputePairID(step, author, recipient),
		previousDigest, step.Round, part)
	return c.signEnvelope(altered)
}

// ReplaceBroadcast returns envelope with another broadcast value.
func (c Cheater) ReplaceBroadcast(envelope *dkls.Envelope, broadcast []byte) *dkls.Envelope {
	altered := *envelope
	altered.Broadcast = broadcast
	return c.signEnvelope(altered)
}

// CorruptValue returns a copy of an Extend part, a Multiply part or a partial signature that still decodes, and fails
// its check.
func CorruptValue(encoded []byte) []byte {
	const position = 40 // In the salt, in Q and in w.
	encoded = slices.Clone(encoded)
	encoded[position]++ // Flipped bits of several partial signatures could cancel, and yield a valid signature.
	return encoded
}
