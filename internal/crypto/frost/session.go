package frost

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// MaxSignerIndex is the largest committee that BIP 445 allows. It applies to both curves.
const MaxSignerIndex = 128

var (
	// ErrInvalidPartial is the only error that shows a fault of a partial signature's author.
	ErrInvalidPartial = errors.New("invalid partial signature")
	// ErrInvalidSignature means that the partial signatures do not sum to a valid signature.
	ErrInvalidSignature = errors.New("the aggregate signature is invalid")
	// ErrNonceUsed means that the secret nonce is no longer available.
	ErrNonceUsed = errors.New("the secret nonce was already used or erased")
	// ErrNonceMismatch means that the session lists another public nonce for the signer.
	ErrNonceMismatch = errors.New("the signer's public nonce in the session does not match the secret nonce")
	// ErrShareMismatch means that the signer's own partial signature failed verification and was discarded.
	ErrShareMismatch = errors.New("the share does not match the key's commitments")
)

// Signer is a participant of a session.
type Signer struct {
	// Index is the share index, from 1.
	Index int
	Nonce PublicNonce
}

// Session holds the public values of one signing attempt. It is a pure function
// of the arguments of NewSession, immutable, and safe for concurrent use.
type Session struct {
	key            *Key
	message        []byte
	groupNonce     []byte
	isNonceNegated bool
	challenge      group.Scalar
	// The slices below have one element per signer.
	indices        []int
	nonces         []noncePoints
	bindingFactors []group.Scalar
	shareFactors   []group.Scalar // The challenge times the Lagrange weight, negated if the key is.
}

// NewSession takes at least a threshold of signers, in ascending order of index. No honest
// signer signs in a session that it refuses, and the refusal is evidence against nobody.
func NewSession(key *Key, signers []Signer, message []byte) (*Session, error) {
	if len(signers) < len(key.commitments) {
		return nil, fmt.Errorf("signer count is %d, expected at least %d", len(signers), len(key.commitments))
	}
	s := &Session{key: key, message: slices.Clone(message)}
	previousIndex := 0
	for _, signer := range signers {
		if signer.Index <= previousIndex || signer.Index > MaxSignerIndex {
			return nil, fmt.Errorf("signer index is %d, expected ascending indices above %d and at most %d",
				signer.Index, previousIndex, MaxSignerIndex)
		}
		nonce, err := signer.Nonce.decodePoints(key.group)
		if err != nil {
			return nil, fmt.Errorf("signer %d: %w", signer.Index, err)
		}
		s.indices, s.nonces, previousIndex = append(s.indices, signer.Index), append(s.nonces, nonce), signer.Index
	}
	var groupNonce group.Point
	s.bindingFactors, groupNonce = key.suite.bindNonces(key, s.indices, s.nonces, message)
	if groupNonce.IsIdentity() { // RFC 9591 requires this check. The probability is 2^-252 for any nonces.
		return nil, errors.New("the group nonce is the identity")
	}
	s.groupNonce, s.isNonceNegated = key.suite.encodePoint(groupNonce)
	s.challenge = key.suite.computeChallenge(s.groupNonce, key.publicKey, message)
	s.shareFactors = vss.ComputeLagrangeWeights(key.group, s.indices)
	for _, factor := range s.shareFactors {
		factor.Multiply(factor, s.challenge)
		if key.isNegated {
			factor.Negate(factor)
		}
	}
	return s, nil
}

func (s *Session) findSigner(index int) (sliceIndex int, err error) {
	sliceIndex, isSigner := slices.BinarySearch(s.indices, index)
	if !isSigner {
		return 0, fmt.Errorf("index %d is not among the signers %v", index, s.indices)
	}
	return sliceIndex, nil
}

// SignPartial returns the partial signature of the signer with the given index, and only one that
// VerifyPartial accepts. It erases nonce even if it fails. share is the untweaked share.
func (s *Session) SignPartial(index int, share group.Scalar, nonce SecretNonce) ([]byte, error) {
	pair, isUnused := nonce.takePair()
	if !isUnused {
		return nil, ErrNonceUsed
	}
	defer pair.secret.eraseScalars()
	sliceIndex, err := s.findSigner(index)
	if err != nil {
		return nil, err
	}
	if listed := s.nonces[sliceIndex]; pair.curve != s.key.group.GetID() ||
		!listed.hiding.Equal(pair.public.hiding) || !listed.binding.Equal(pair.public.binding) {
		return nil, ErrNonceMismatch
	}
	// The intermediate values overwrite the nonce, and are erased with it.
	response, term := pair.secret.hiding, pair.secret.binding
	response.Add(response, term.Multiply(term, s.bindingFactors[sliceIndex]))
	if s.isNonceNegated {
		response.Negate(response)
	}
	response.Add(response, term.Multiply(share, s.shareFactors[sliceIndex]))
	if !s.verifyResponse(sliceIndex, response) {
		return nil, ErrShareMismatch
	}
	return response.Append(nil), nil
}

// VerifyPartial returns nil if partial is the partial signature of the signer with the given index,
// and ErrInvalidPartial if it is not. Any other error means that index is not a signer.
//
// ErrInvalidPartial is evidence only if the signer authenticated partial together with the
// key's commitments and tweaks, the signers, their nonces and the message.
func (s *Session) VerifyPartial(index int, partial []byte) error {
	sliceIndex, err := s.findSigner(index)
	if err != nil {
		return err
	}
	if response, err := s.key.group.DecodeScalar(partial); err != nil || !s.verifyResponse(sliceIndex, response) {
		return fmt.Errorf("signer %d: %w", index, ErrInvalidPartial)
	}
	return nil
}

// verifyResponse is constant-time in response.
func (s *Session) verifyResponse(index int, response group.Scalar) bool {
	g, nonce := s.key.group, s.nonces[index]
	if s.isNonceNegated {
		nonce = noncePoints{g.NewPoint().Negate(nonce.hiding), g.NewPoint().Negate(nonce.binding)}
	}
	expected := g.MultiplyMany(
		[]group.Scalar{s.bindingFactors[index], s.shareFactors[index]},
		[]group.Point{nonce.binding, s.key.commitments.Evaluate(g, s.indices[index])})
	return g.NewPoint().MultiplyBase(response).Equal(expected.Add(expected, nonce.hiding))
}

// AggregatePartials returns the verified signature from one partial signature per signer.
// Call VerifyPartial after ErrInvalidSignature, to identify the faulty signers.
func (s *Session) AggregatePartials(partials [][]byte) ([]byte, error) {
	if len(partials) != len(s.indices) {
		return nil, fmt.Errorf("partial signature count is %d, expected %d", len(partials), len(s.indices))
	}
	g := s.key.group
	sum := g.NewScalar().Multiply(s.challenge, s.key.offset)
	for index, partial := range partials {
		response, err := g.DecodeScalar(partial)
		if err != nil {
			return nil, fmt.Errorf("%w: partial signature %d: %w", ErrInvalidSignature, index, err)
		}
		sum.Add(sum, response)
	}
	signature := sum.Append(slices.Clone(s.groupNonce))
	if !VerifySignature(g, s.key.publicKey, s.message, signature) {
		return nil, ErrInvalidSignature
	}
	return signature, nil
}
