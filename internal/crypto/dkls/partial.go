package dkls

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// The layout of a partial signature: u, w, the view digest, and the proof's challenge and response.
const (
	viewDigestOffset = 2 * scalarSize
	proofOffset      = viewDigestOffset + sha256.Size
	partialSize      = proofOffset + 2*scalarSize
)

const maxViewSize = MaxCommitteeSize * (pointSize + 2*pairViewSize)

var (
	// ErrUnusableNonce means that R is the identity, or that its x is zero or not below the group order. Nobody is at
	// fault.
	ErrUnusableNonce = errors.New("the sum of the nonce points cannot be used in an ECDSA signature")
	// errInvalidProof is the only error of verifyPartial that convicts.
	errInvalidProof = errors.New("the proof of the partial signature is invalid")
)

// statement holds the values that every signer's proof shares: R, r and Y.
type statement struct {
	nonce, target group.Point
	r             group.Scalar
	isOdd         bool
}

func (s *Session) computeStatement(nonces []group.Point) (*statement, error) {
	sum := curve.NewPoint()
	for _, nonce := range nonces {
		sum.Add(sum, nonce)
	}
	encoded := sum.Append(nil)
	r, err := curve.DecodeScalar(encoded[1:])
	if err != nil || r.IsZero() {
		return nil, ErrUnusableNonce
	}
	return &statement{sum, computeTarget(s.tweakedKey, s.MessageDigest, r), r, encoded[0]&1 == 1}, nil
}

// encodeView returns the view of the signer at offset: every nonce point, and then for each peer the values of the pair
// in which the signer sends, and of that in which it receives.
func encodeView(nonces []group.Point, offset int, getPair func(sender, receiver int) *pairState) []byte {
	view := group.AppendPoints(make([]byte, 0, len(nonces)*(pointSize+2*pairViewSize)), nonces)
	for peer := range nonces {
		if peer != offset {
			view = append(append(view, getPair(offset, peer).view[:]...), getPair(peer, offset).view[:]...)
		}
	}
	return view
}

func (a *BoundAttempt) computeViewDigest(view []byte) Digest {
	return computeDigest("view", a.id[:], view)
}

// computeChallenge takes the encodings of u and w, and the points U, W and the proof's two commitments.
func (a *BoundAttempt) computeChallenge(offset int, values []byte, s *statement, points ...group.Point) group.Scalar {
	return reduceDigest(computeDigest("challenge", a.id[:], []byte{a.Joins[offset].Index}, values,
		group.AppendPoints(nil, append([]group.Point{s.nonce, s.target}, points...))))
}

// provePartial returns the partial signature (u, w) with a Chaum-Pedersen proof of knowledge of the mask φ.
func (a *BoundAttempt) provePartial(offset int, s *statement, view []byte, u, w, mask group.Scalar, seed *Seed) []byte {
	values, viewDigest := w.Append(u.Append(nil)), a.computeViewDigest(view)
	secret := reduceDigest(computeDigest("proof-nonce", a.id[:], seed[:], values, viewDigest[:]))
	defer eraseScalars(secret)
	multiplyPoint := func(factor group.Scalar, p group.Point) group.Point { return curve.NewPoint().Multiply(factor, p) }
	challenge := a.computeChallenge(offset, values, s, multiplyPoint(mask, s.nonce), multiplyPoint(mask, s.target),
		multiplyPoint(secret, s.nonce), multiplyPoint(secret, s.target))
	response := curve.NewScalar().Multiply(challenge, mask)
	return response.Add(response, secret).Append(challenge.Append(append(values, viewDigest[:]...)))
}

// linearCombination is a sum of products.
type linearCombination struct {
	scalars []group.Scalar
	points  []group.Point
}

func (l *linearCombination) addTerm(scalar group.Scalar, point group.Point) {
	l.scalars, l.points = append(l.scalars, scalar), append(l.points, point)
}

// computeSum runs in variable time.
func (l *linearCombination) computeSum() group.Point { return curve.MultiplyMany(l.scalars, l.points) }

func decodeScalars(encoded []byte) ([]group.Scalar, error) {
	var scalars []group.Scalar
	for field := range slices.Chunk(encoded, scalarSize) {
		scalar, err := curve.DecodeScalar(field)
		if err != nil {
			return nil, err
		}
		scalars = append(scalars, scalar)
	}
	return scalars, nil
}

func decodePairView(encoded []byte) (commitments []group.Point, psi group.Scalar, err error) {
	if commitments, err = group.DecodePoints(curve, encoded[:inputCount*pointSize]); err != nil {
		return nil, nil, err
	}
	psi, err = curve.DecodeScalar(encoded[inputCount*pointSize : pairViewSize])
	return commitments, psi, err
}

// sumPairTerms returns Σ (A_ji − A_ij) and Σ (B_ji − B_ij) over the peers j of the signer i at offset.
func (a *BoundAttempt) sumPairTerms(offset int, nonces []group.Point, pairViews []byte) (_, _ group.Point, _ error) {
	var nonceTerms, shareTerms linearCombination
	weights, sentPsiSum := a.computeLagrangeWeights(), curve.NewScalar()
	nonceCommitmentSum, sentShareCommitmentSum := curve.NewPoint(), curve.NewPoint()
	for peer := range nonces {
		if peer == offset {
			continue
		}
		sent, sentPsi, sentErr := decodePairView(pairViews)
		received, receivedPsi, receivedErr := decodePairView(pairViews[pairViewSize:])
		if err := errors.Join(sentErr, receivedErr); err != nil {
			return nil, nil, fmt.Errorf("the view of the pairs with signer %d: %w", a.Joins[peer].Index, err)
		}
		pairViews = pairViews[2*pairViewSize:]
		sentPsiSum.Subtract(sentPsiSum, sentPsi)
		nonceCommitmentSum.Add(nonceCommitmentSum, received[0]).Subtract(nonceCommitmentSum, sent[0])
		sentShareCommitmentSum.Subtract(sentShareCommitmentSum, sent[1])
		nonceTerms.addTerm(receivedPsi, nonces[peer])
		shareTerms.addTerm(weights[peer], received[1])
		shareTerms.addTerm(curve.NewScalar().Multiply(weights[peer], receivedPsi), a.getPublicShare(peer))
	}
	nonceTerms.addTerm(sentPsiSum, nonces[offset])
	shareTerms.addTerm(weights[offset], sentShareCommitmentSum)
	shareTerms.addTerm(curve.NewScalar().Multiply(weights[offset], sentPsiSum), a.getPublicShare(offset))
	return nonceCommitmentSum.Add(nonceCommitmentSum, nonceTerms.computeSum()), shareTerms.computeSum(), nil
}

// verifyPartial checks the partial signature of the signer at offset, which has partialSize bytes, under view.
func (a *BoundAttempt) verifyPartial(offset int, partial, view []byte) error {
	noncesSize := a.Threshold * pointSize
	if expected := noncesSize + 2*(a.Threshold-1)*pairViewSize; len(view) != expected {
		return fmt.Errorf("the view has %d bytes, expected %d", len(view), expected)
	}
	if a.computeViewDigest(view) != Digest(partial[viewDigestOffset:]) {
		return errors.New("the partial signature has the digest of another view")
	}
	values, valuesErr := decodeScalars(partial[:viewDigestOffset])
	proof, proofErr := decodeScalars(partial[proofOffset:])
	nonces, noncesErr := group.DecodePoints(curve, view[:noncesSize])
	if err := errors.Join(valuesErr, proofErr, noncesErr); err != nil {
		return fmt.Errorf("the partial signature or its view is malformed: %w", err)
	}
	s, err := a.computeStatement(nonces)
	if err != nil {
		return err
	}
	maskedNonce, shareSum, err := a.sumPairTerms(offset, nonces, view[noncesSize:])
	if err != nil {
		return err
	}
	maskedNonce.Add(maskedNonce, curve.NewPoint().MultiplyBase(values[0]))
	maskedTarget := curve.MultiplyMany([]group.Scalar{s.r}, []group.Point{shareSum})
	maskedTarget.Add(maskedTarget, curve.NewPoint().MultiplyBase(values[1]))
	factors := []group.Scalar{curve.NewScalar().Negate(proof[0]), proof[1]}
	if !proof[0].Equal(a.computeChallenge(offset, partial[:viewDigestOffset], s, maskedNonce, maskedTarget,
		curve.MultiplyMany(factors, []group.Point{maskedNonce, s.nonce}),
		curve.MultiplyMany(factors, []group.Point{maskedTarget, s.target}))) {
		return errInvalidProof
	}
	return nil
}

// combinePartials returns the verified signature from every signer's partial signature.
func (s *Session) combinePartials(st *statement, partials [][]byte) (signature Signature, err error) {
	uSum, wSum := curve.NewScalar(), curve.NewScalar()
	for _, partial := range partials {
		values, err := decodeScalars(partial[:viewDigestOffset])
		if err != nil {
			return Signature{}, err
		}
		uSum.Add(uSum, values[0])
		wSum.Add(wSum, values[1])
	}
	value := wSum.Multiply(wSum, uSum.Invert(uSum))
	if isHighScalar(value) != st.isOdd {
		signature.RecoveryID = 1
	}
	if isHighScalar(value) {
		value.Negate(value)
	}
	value.Append(st.r.Append(signature.Value[:0]))
	if err := VerifySignature(s.tweakedKey.Append(nil), s.MessageDigest, signature); err != nil {
		return Signature{}, err
	}
	return signature, nil
}
