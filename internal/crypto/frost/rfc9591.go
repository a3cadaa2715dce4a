package frost

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const rfc9591Context = "FROST-ED25519-SHA512-v1"

// rfc9591 is FROST(Ed25519, SHA-512). A signer's identifier is its share index.
type rfc9591 struct{}

func hashPrefixed(prefix string, fields ...[]byte) *[sha512.Size]byte {
	hash := sha512.New()
	hash.Write([]byte(prefix))
	for _, field := range fields {
		hash.Write(field)
	}
	return (*[sha512.Size]byte)(hash.Sum(nil))
}

func hashEdwardsScalar(prefix string, fields ...[]byte) group.Scalar {
	return group.Ed25519Group.ReduceScalar(hashPrefixed(prefix, fields...))
}

func (rfc9591) deriveNonce(random *nonceRandomness, share group.Scalar) nonceScalars {
	encodedShare := share.Append(nil)
	defer clear(encodedShare)
	return nonceScalars{
		hiding:  hashEdwardsScalar(rfc9591Context+"nonce", random[:32], encodedShare),
		binding: hashEdwardsScalar(rfc9591Context+"nonce", random[32:], encodedShare),
	}
}

func (rfc9591) encodePoint(point group.Point) ([]byte, bool) { return point.AppendPublic(nil), false }

func (rfc9591) bindNonces(key *Key, indices []int, nonces []noncePoints, message []byte) ([]group.Scalar, group.Point) {
	g := key.group
	points := make([]group.Point, 0, 2*len(nonces))
	for _, nonce := range nonces {
		points = append(points, nonce.hiding, nonce.binding)
	}
	// Public encodings are unique, so the choice among a point's eight wire encodings changes nothing.
	encodedNonces, nonceSize := group.AppendPublicPoints(nil, points), GetNonceSize(g)
	identifiers := make([][]byte, len(indices))
	signerList := make([]byte, 0, len(indices)*(group.ScalarSize+nonceSize))
	for i, index := range indices {
		identifiers[i] = g.NewScalar().SetUint64(uint64(index)).Append(nil)
		signerList = append(append(signerList, identifiers[i]...), encodedNonces[i*nonceSize:][:nonceSize]...)
	}
	prefix := slices.Concat(key.publicKey,
		hashPrefixed(rfc9591Context+"msg", message)[:], hashPrefixed(rfc9591Context+"com", signerList)[:])
	factors, bindingPoints := make([]group.Scalar, len(nonces)), make([]group.Point, len(nonces))
	sum := g.NewPoint()
	for i, nonce := range nonces {
		factors[i], bindingPoints[i] = hashEdwardsScalar(rfc9591Context+"rho", prefix, identifiers[i]), nonce.binding
		sum.Add(sum, nonce.hiding)
	}
	return factors, sum.Add(sum, g.MultiplyMany(factors, bindingPoints))
}

func (rfc9591) computeChallenge(groupNonce, publicKey, message []byte) group.Scalar {
	return hashEdwardsScalar("", groupNonce, publicKey, message)
}

func (rfc9591) verifySignature(publicKey, message, signature []byte) bool {
	return ed25519.Verify(publicKey, message, signature)
}
