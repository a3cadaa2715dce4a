package signature

import (
	"crypto"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	"github.com/oasisprotocol/curve25519-voi/primitives/h2c"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VRFProof is a proof of ECVRF-EDWARDS25519-SHA512-ELL2 (RFC 9381). Its text
// form is hexadecimal.
type VRFProof [80]byte

// The constants of the suite. The variables of this file have the names of the RFC, and the wire encoding of each point
// is the RFC's encoding.
const (
	vrfSuite                            = 4
	vrfCurveDomain                      = "ECVRF_edwards25519_XMD:SHA-512_ELL2_NU_\x04"
	vrfChallengeDomain, vrfOutputDomain = 2, 3
	// A proof is Gamma, the challenge and the response.
	vrfPointSize, vrfResponseStart = 32, 48
)

func hashToCurve(key PublicKey, input []byte) group.Point {
	var uniform [group.UniformFieldSize]byte
	// It fails only for another hash function or size.
	_ = h2c.ExpandMessageXMD(uniform[:], crypto.SHA512, []byte(vrfCurveDomain), slices.Concat(key[:], input))
	return group.MapToEdwardsPoint(&uniform)
}

// hashVRFPoints returns the challenge, the output and the encoding of gamma. The points share one inversion.
func hashVRFPoints(key PublicKey, h, gamma, u, v group.Point) (challenge []byte, output [64]byte, encodedGamma []byte) {
	cleared := group.Ed25519Group.NewPoint().MultiplyByPowerOfTwo(3, gamma)
	encoded := group.AppendPoints(nil, []group.Point{cleared, h, gamma, u, v})
	digest := sha512.Sum512(slices.Concat([]byte{vrfSuite, vrfChallengeDomain}, key[:], encoded[vrfPointSize:], []byte{0}))
	output = sha512.Sum512(slices.Concat([]byte{vrfSuite, vrfOutputDomain}, encoded[:vrfPointSize], []byte{0}))
	return digest[:vrfResponseStart-vrfPointSize], output, encoded[2*vrfPointSize:][:vrfPointSize]
}

func (p *VRFProof) decodeChallenge() group.Scalar {
	var wide [64]byte
	copy(wide[:], p[vrfPointSize:vrfResponseStart])
	return group.Ed25519Group.ReduceScalar(&wide)
}

// ProveVRF returns the deterministic proof for input. A call of its ComputeOutput that follows soon is fast.
func (k *PrivateKey) ProveVRF(input []byte) (proof VRFProof) {
	g, key, publicKey := group.Ed25519Group, *k.key, k.GetPublicKey()
	h := hashToCurve(publicKey, input)
	nonce := g.ReduceScalar(new(sha512.Sum512(h.Append(slices.Clone(key.noncePrefix[:])))))
	challenge, output, gamma := hashVRFPoints(publicKey, h, g.NewPoint().Multiply(key.scalar, h),
		g.NewPoint().MultiplyBase(g.NewScalar().Multiply(nonce, cofactor)), g.NewPoint().Multiply(nonce, h))
	copy(proof[copy(proof[:], gamma):], challenge)
	response := proof.decodeChallenge()
	response.Multiply(response, key.scalar).Add(response, nonce).Append(proof[:vrfResponseStart])
	vrfOutputs.getSlot(proof[:]).Store(&vrfOutput{proof, output})
	return proof
}

// VerifyVRF reports whether proof is valid for key and input. Like VerifyFrequent, it keeps a table for key.
func VerifyVRF(key PublicKey, input []byte, proof VRFProof) bool {
	arguments := vrfInput{key, string(input), proof}
	if validVRFProofs.containsInput(proof[:], arguments) {
		return true
	}
	table := findTable(key)
	isValid := table != nil && table.hasPrimeOrder && proof.satisfiesEquations(key, table, input)
	if !isValid {
		isValid, _ = ecvrf.Verify(key[:], proof[:], input)
	}
	if isValid {
		validVRFProofs.getSlot(proof[:]).Store(&arguments)
	}
	return isValid
}

// satisfiesEquations takes a key of prime order. False does not refute the proof: the RFC also accepts a Gamma of small
// order, which is no wire point.
func (p *VRFProof) satisfiesEquations(key PublicKey, table *keyTable, input []byte) bool {
	g := group.Ed25519Group
	gamma, pointErr := g.DecodePoint(p[:vrfPointSize])
	s, scalarErr := g.DecodeScalar(p[vrfResponseStart:])
	if pointErr != nil || scalarErr != nil {
		return false
	}
	// Gamma may have a torsion component, so it is negated instead of c.
	c, h, u := p.decodeChallenge(), hashToCurve(key, input), g.NewPoint()
	v := g.MultiplyMany([]group.Scalar{s, c}, []group.Point{h, g.NewPoint().Negate(gamma)})
	table.AddMultiple(u, c)
	getBaseTable().AddMultiple(u.Negate(u), s)
	challenge, output, _ := hashVRFPoints(key, h, gamma, u, v)
	if string(challenge) != string(p[vrfPointSize:vrfResponseStart]) {
		return false
	}
	vrfOutputs.getSlot(p[:]).Store(&vrfOutput{*p, output})
	return true
}

// ComputeOutput returns the pseudorandom output. It does not verify the proof.
func (p VRFProof) ComputeOutput() ([64]byte, error) {
	if cached := vrfOutputs.getSlot(p[:]).Load(); cached != nil && cached.proof == p {
		return cached.output, nil
	}
	output, err := ecvrf.ProofToHash(p[:])
	if err != nil {
		return [64]byte{}, fmt.Errorf("malformed VRF proof: %w", err)
	}
	return [64]byte(output), nil
}

// MarshalText implements encoding.TextMarshaler.
func (p VRFProof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *VRFProof) UnmarshalText(text []byte) error { return wire.DecodeHex(p[:], text, "VRF proof") }
