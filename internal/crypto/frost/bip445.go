package frost

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// The first bytes of compressed SEC 1 points.
const (
	evenPrefix = 2
	oddPrefix  = 3
)

// emptyNonceContext encodes the absence of NonceGen's optional public arguments.
var emptyNonceContext [8]byte

// bip445 is FROST for BIP 340 signatures. A signer's identifier is its share index minus one.
type bip445 struct{}

// hashTagged is the tagged hash of BIP 340.
func hashTagged(tag string, fields ...[]byte) []byte {
	tagDigest, hash := sha256.Sum256([]byte(tag)), sha256.New()
	hash.Write(tagDigest[:])
	hash.Write(tagDigest[:])
	for _, field := range fields {
		hash.Write(field)
	}
	return hash.Sum(nil)
}

func hashSecpScalar(tag string, fields ...[]byte) group.Scalar {
	var wide [2 * sha256.Size]byte
	copy(wide[sha256.Size:], hashTagged(tag, fields...))
	return group.Secp256k1Group.ReduceScalar(&wide)
}

func (bip445) deriveNonce(random *nonceRandomness, share group.Scalar) nonceScalars {
	seed := maskShare(random[:32], share)
	defer clear(seed)
	return expandNonceSeed(seed, emptyNonceContext[:])
}

func maskShare(random []byte, share group.Scalar) []byte {
	seed := share.Append(nil)
	subtle.XORBytes(seed, seed, hashTagged("BIP0445/aux", random))
	return seed
}

func expandNonceSeed(seed, context []byte) nonceScalars {
	return nonceScalars{
		hiding:  hashSecpScalar("BIP0445/nonce", seed, context, []byte{0}),
		binding: hashSecpScalar("BIP0445/nonce", seed, context, []byte{1}),
	}
}

func (bip445) encodePoint(point group.Point) ([]byte, bool) {
	compressed := point.AppendPublic(nil)
	return compressed[1:], compressed[0] == oddPrefix
}

func (bip445) bindNonces(key *Key, indices []int, nonces []noncePoints, message []byte) ([]group.Scalar, group.Point) {
	g := key.group
	hidingSum, bindingSum := g.NewPoint(), g.NewPoint()
	signerList := binary.BigEndian.AppendUint32(nil, uint32(len(indices)))
	for i, nonce := range nonces {
		signerList = binary.BigEndian.AppendUint32(signerList, uint32(indices[i]-1))
		hidingSum.Add(hidingSum, nonce.hiding)
		bindingSum.Add(bindingSum, nonce.binding)
	}
	negationFlag := []byte{0}
	if key.isNegated {
		negationFlag[0] = 1
	}
	factor := hashSecpScalar("BIP0445/noncecoef",
		signerList, group.AppendPublicPoints(nil, []group.Point{hidingSum, bindingSum}), key.publicKey, negationFlag, message)
	sum := hidingSum.Add(hidingSum, g.MultiplyMany([]group.Scalar{factor}, []group.Point{bindingSum}))
	if sum.IsIdentity() { // A signer canceled the other nonces. The session continues, so that it is identified.
		sum.MultiplyBase(g.NewScalar().SetUint64(1))
	}
	return slices.Repeat([]group.Scalar{factor}, len(nonces)), sum
}

func (bip445) computeChallenge(groupNonce, publicKey, message []byte) group.Scalar {
	return hashSecpScalar("BIP0340/challenge", groupNonce, publicKey, message)
}

func (suite bip445) verifySignature(publicKey, message, signature []byte) bool {
	g, groupNonce := group.Secp256k1Group, signature[:PublicKeySize]
	point, err := g.DecodePublicPoint(append([]byte{evenPrefix}, publicKey...))
	if err != nil {
		return false
	}
	response, err := g.DecodeScalar(signature[PublicKeySize:])
	if err != nil {
		return false
	}
	point.Multiply(suite.computeChallenge(groupNonce, publicKey, message), point)
	point.Subtract(g.NewPoint().MultiplyBase(response), point)
	// The comparison of the prefix refuses an odd y and the identity.
	return bytes.Equal(point.AppendPublic(nil), append([]byte{evenPrefix}, groupNonce...))
}
