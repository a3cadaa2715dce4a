// Package dkls implements threshold ECDSA on secp256k1: DKLs23 over a VOLE and SoftSpokenOT, with public messages and
// evidence of cheating. docs/ecdsa-protocol.md specifies it. Only models have reviewed this composition, and it has no
// published proof.
//
// A Member holds one signer's secrets for one attempt, and enforces the state rules. A Transcript is the coordinator's
// view of that attempt, and has no secrets. Evidence is judged without either. The package has no clock and no I/O, and
// its callers supply the randomness. Arithmetic on secrets is constant-time.
package dkls

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const (
	scalarSize = group.ScalarSize
	pointSize  = 33
)

var curve = group.Secp256k1Group

// Signature is an ECDSA signature whose s is at most half of the group order.
type Signature struct {
	// Value is r followed by s, both big-endian.
	Value [2 * scalarSize]byte
	// RecoveryID is the parity of the nonce point's y.
	RecoveryID uint8
}

// TweakPublicKey returns publicKey plus tweak times the generator. Both keys are compressed.
func TweakPublicKey(publicKey []byte, tweak [scalarSize]byte) ([]byte, error) {
	point, err := curve.DecodePoint(publicKey)
	if err == nil {
		point, err = applyTweak(point, tweak)
	}
	if err != nil {
		return nil, err
	}
	return point.Append(nil), nil
}

func applyTweak(publicKey group.Point, tweak [scalarSize]byte) (group.Point, error) {
	scalar, err := curve.DecodeScalar(tweak[:])
	if err != nil {
		return nil, fmt.Errorf("the tweak: %w", err)
	}
	tweaked := curve.NewPoint().MultiplyBase(scalar)
	if tweaked.Add(tweaked, publicKey).IsIdentity() {
		return nil, errors.New("the tweaked public key is the identity")
	}
	return tweaked, nil
}

// VerifySignature checks that the compressed publicKey signed digest, that s is low, and that the recovery ID yields
// publicKey.
func VerifySignature(publicKey []byte, digest [32]byte, signature Signature) error {
	key, keyErr := curve.DecodePoint(publicKey)
	r, rErr := curve.DecodeScalar(signature.Value[:scalarSize])
	s, sErr := curve.DecodeScalar(signature.Value[scalarSize:])
	nonce, nonceErr := curve.DecodePoint(append([]byte{2 | signature.RecoveryID&1}, signature.Value[:scalarSize]...))
	switch err := errors.Join(keyErr, rErr, sErr, nonceErr); {
	case err != nil:
		return fmt.Errorf("the ECDSA signature or its key is malformed: %w", err)
	case signature.RecoveryID > 1:
		return fmt.Errorf("the recovery ID is %d, expected 0 or 1", signature.RecoveryID)
	case r.IsZero() || s.IsZero() || isHighScalar(s):
		return errors.New("the ECDSA signature has a zero r, or an s that is zero or above half of the group order")
	case !curve.NewPoint().Multiply(s, nonce).Equal(computeTarget(key, digest, r)):
		return errors.New("the ECDSA signature does not match the public key, the digest and the recovery ID")
	}
	return nil
}

// computeTarget returns Y = digest·G + r·publicKey, which s·R equals in a valid signature.
func computeTarget(publicKey group.Point, digest [32]byte, r group.Scalar) group.Point {
	target := curve.NewPoint().MultiplyBase(reduceDigest(digest))
	return target.Add(target, curve.MultiplyMany([]group.Scalar{r}, []group.Point{publicKey}))
}

// reduceDigest reads a big-endian integer modulo the group order, which is within 2^-127 of 2^256.
func reduceDigest(digest [32]byte) group.Scalar {
	var wide [64]byte
	defer clear(wide[:])
	copy(wide[32:], digest[:])
	return curve.ReduceScalar(&wide)
}

// isHighScalar reports whether the public s is above half of the group order.
func isHighScalar(s group.Scalar) bool {
	return string(s.Append(nil)) > string(curve.NewScalar().Negate(s).Append(nil))
}
