package protocol

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// SigningContext is what all attempts to sign one message with one generation of a key have in common.
type SigningContext struct {
	ClusterID ClusterID
	// SessionID is that of the session that issued the generation, and Commitments equals its record's.
	SessionID   SessionID
	Curve       group.ID
	Commitments []byte
	// AuthorizationDigest is the result of Authorization.ComputeDigest.
	AuthorizationDigest Digest
	Tweaks              []frost.Tweak
	Message             []byte
}

// Transcode implements wire.Value.
func (s *SigningContext) Transcode(c *wire.Codec) {
	c.Fixed(s.ClusterID[:])
	c.Fixed(s.SessionID[:])
	wire.Uint(c, &s.Curve)
	c.Bytes(&s.Commitments, MaxCommitteeSize*maxPointSize)
	c.Fixed(s.AuthorizationDigest[:])
	transcodeTweaks(c, &s.Tweaks)
	c.Bytes(&s.Message, MaxMessageSize)
}

// SigningSession is a decoded SigningContext. It is immutable and safe for concurrent use.
type SigningSession struct {
	*SigningContext
	Group group.Group
	Key   *frost.Key
	// PublicKey is the untweaked key in its RFC 9591 encoding.
	PublicKey     []byte
	Threshold     int
	contextDigest Digest
}

type commitmentsKey struct {
	curve   group.ID
	encoded string
}

// decodedCommitments saves busy keys a square root per commitment, in about 1 MB. lru.New fails only for a size below
// 1.
var decodedCommitments, _ = lru.New[commitmentsKey, vss.Commitments](256)

// NewSigningSession decodes context, which the caller must not modify afterwards.
func NewSigningSession(context *SigningContext) (s *SigningSession, err error) {
	s = &SigningSession{SigningContext: context, contextDigest: computeValueDigest("signing-context", context)}
	if s.Group, err = group.Get(context.Curve); err != nil {
		return nil, err
	}
	s.Threshold = len(context.Commitments) / s.Group.GetPointSize()
	if s.Threshold == 0 {
		return nil, errors.New("the signing context has no commitments")
	}
	cacheKey := commitmentsKey{context.Curve, string(context.Commitments)}
	commitments, isCached := decodedCommitments.Get(cacheKey)
	if !isCached {
		if commitments, err = vss.DecodeCommitments(s.Group, context.Commitments, s.Threshold); err != nil {
			return nil, err
		}
		decodedCommitments.Add(cacheKey, commitments)
	}
	if s.Key, err = frost.NewKey(s.Group, commitments, context.Tweaks...); err != nil {
		return nil, err
	}
	s.PublicKey = commitments[0].AppendPublic(nil)
	return s, nil
}

// SigningAttempt selects the signers of one FROST session, with a public nonce of each.
type SigningAttempt struct {
	Signers IndexSet
	// Nonces concatenates the signers' frost.PublicNonce.Points, in index order.
	Nonces []byte
}

// Transcode implements wire.Value.
func (a *SigningAttempt) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Signers)
	c.Bytes(&a.Nonces, 2*MaxCommitteeSize*maxPointSize)
}

// DecodeAttempt returns the FROST session of attempt. hints concatenates the frost.PublicNonce.Hints, or is ignored.
func (s *SigningSession) DecodeAttempt(attempt *SigningAttempt, hints []byte) (*frost.Session, error) {
	signers, nonceSize := make([]frost.Signer, attempt.Signers.Count()), frost.GetNonceSize(s.Group)
	if len(attempt.Nonces) != len(signers)*nonceSize {
		return nil, fmt.Errorf("the nonces have %d bytes, expected %d", len(attempt.Nonces), len(signers)*nonceSize)
	}
	for offset, index := range attempt.Signers.ListIndices() {
		signers[offset] = frost.Signer{Index: index, Nonce: frost.PublicNonce{
			Points: getElement(attempt.Nonces, offset, nonceSize), Hints: getElement(hints, offset, len(hints)/len(signers)),
		}}
	}
	return frost.NewSession(s.Key, signers, s.Message)
}

// PartialSignature is a signer's FROST response, with its identity key's signature of ComputePartialDigest.
type PartialSignature struct {
	Value     [group.ScalarSize]byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (p *PartialSignature) Transcode(c *wire.Codec) {
	c.Fixed(p.Value[:])
	c.Fixed(p.Signature[:])
}

// ComputePartialDigest covers every input of the verification of value, so that a valid one never becomes evidence.
func (s *SigningSession) ComputePartialDigest(
	attempt *SigningAttempt, signer Index, value [group.ScalarSize]byte,
) Digest {
	return computeValueDigest("partial-signature", attempt, s.contextDigest[:], encodeInteger(signer), value[:])
}

// SigningEvidence is a self-contained proof of OffenseInvalidPartialSignature. It publishes the message.
type SigningEvidence struct {
	Context    SigningContext
	Attempt    SigningAttempt
	Signer     Index
	SigningKey signature.PublicKey
	Partial    PartialSignature
}

// Transcode implements wire.Value.
func (e *SigningEvidence) Transcode(c *wire.Codec) {
	e.Context.Transcode(c)
	e.Attempt.Transcode(c)
	wire.Uint(c, &e.Signer)
	c.Fixed(e.SigningKey[:])
	e.Partial.Transcode(c)
}

// Judge has the contract of Evidence.Judge.
func (e *SigningEvidence) Judge() (Verdict, error) {
	s, err := NewSigningSession(&e.Context)
	if err != nil {
		return Verdict{}, err
	}
	if !signature.Verify(e.SigningKey, s.ComputePartialDigest(&e.Attempt, e.Signer, e.Partial.Value),
		e.Partial.Signature) {
		return Verdict{}, fmt.Errorf("signing key %s did not sign this partial signature", e.SigningKey)
	}
	attempt, err := s.DecodeAttempt(&e.Attempt, nil)
	if err != nil {
		return Verdict{}, err
	}
	switch err := attempt.VerifyPartial(int(e.Signer), e.Partial.Value[:]); {
	case err == nil:
		return Verdict{}, fmt.Errorf("the partial signature of signer %d is valid", e.Signer)
	case !errors.Is(err, frost.ErrInvalidPartial):
		return Verdict{}, err
	}
	return Verdict{Offense: OffenseInvalidPartialSignature, Culprit: Member{SigningKey: e.SigningKey},
		Explanation: fmt.Sprintf("signer %d signed a partial signature that does not match its nonce and share",
			e.Signer)}, nil
}
