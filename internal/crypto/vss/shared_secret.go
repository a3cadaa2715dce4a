package vss

import "github.com/fuller-keyforge/keyforge/internal/crypto/group"

const (
	sharedSecretNonceDomain     = "keyforge/v1/shared-secret/nonce"
	sharedSecretChallengeDomain = "keyforge/v1/shared-secret/challenge"
)

// SharedSecretProofSize is the length in bytes of a proof from ProveSharedSecret.
const SharedSecretProofSize = 2 * group.ScalarSize

// ProveSharedSecret returns the wire encoding of the Diffie-Hellman point
// secret * peer, and a deterministic Chaum-Pedersen proof c || s that it has
// the same discrete logarithm as public. label binds the context, the author
// and the purpose.
func ProveSharedSecret(
	g group.Group, label []byte, secret group.Scalar, public, peer group.Point,
) (shared, proof []byte) {
	sharedPoint := g.NewPoint().Multiply(secret, peer)
	nonce := group.NewTranscript(g, sharedSecretNonceDomain).
		Append(secret.Append(nil), label, public.AppendPublic(nil), peer.AppendPublic(nil)).ComputeScalar()
	challenge := computeSharedSecretChallenge(g, label, public, peer, sharedPoint,
		g.NewPoint().MultiplyBase(nonce), g.NewPoint().Multiply(nonce, peer))
	response := g.NewScalar().Multiply(challenge, secret)
	return sharedPoint.Append(nil), response.Add(response, nonce).Append(challenge.Append(nil))
}

// VerifySharedSecret returns the decoded Diffie-Hellman point of public and
// peer if proof shows that shared encodes it. Derive keys from the point's
// AppendPublic encoding: the prover chooses among its wire encodings.
func VerifySharedSecret(
	g group.Group, label []byte, public, peer group.Point, shared, proof []byte,
) (group.Point, bool) {
	if len(proof) != SharedSecretProofSize {
		return nil, false
	}
	sharedPoint, err := g.DecodePoint(shared)
	if err != nil {
		return nil, false
	}
	challenge, err := g.DecodeScalar(proof[:group.ScalarSize])
	if err != nil {
		return nil, false
	}
	response, err := g.DecodeScalar(proof[group.ScalarSize:])
	if err != nil {
		return nil, false
	}
	negated := g.NewScalar().Negate(challenge)
	baseNonce := g.NewPoint().MultiplyBase(response)
	baseNonce.Add(baseNonce, g.MultiplyMany([]group.Scalar{negated}, []group.Point{public}))
	peerNonce := g.MultiplyMany([]group.Scalar{response, negated}, []group.Point{peer, sharedPoint})
	if !challenge.Equal(computeSharedSecretChallenge(g, label, public, peer, sharedPoint, baseNonce, peerNonce)) {
		return nil, false
	}
	return sharedPoint, true
}

func computeSharedSecretChallenge(g group.Group, label []byte, points ...group.Point) group.Scalar {
	transcript := group.NewTranscript(g, sharedSecretChallengeDomain).Append(label)
	for _, point := range points {
		transcript.Append(point.AppendPublic(nil))
	}
	return transcript.ComputeScalar()
}
