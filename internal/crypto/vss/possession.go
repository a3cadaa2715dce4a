package vss

import (
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const (
	possessionNonceDomain     = "keyforge/v1/possession/nonce"
	possessionChallengeDomain = "keyforge/v1/possession/challenge"
	possessionAggregateDomain = "keyforge/v1/possession/aggregate"
)

// ProvePossession returns a deterministic Schnorr proof R || s of knowledge of
// secret. public is the wire encoding of secret times the generator and is
// hashed as given. label binds the context, the author and the purpose.
func ProvePossession(g group.Group, label []byte, secret group.Scalar, public []byte) []byte {
	proof, _ := ProveHintedPossession(g, label, secret, public)
	return proof
}

// ProveHintedPossession is ProvePossession that also returns the hint of R.
func ProveHintedPossession(g group.Group, label []byte, secret group.Scalar, public []byte) ([]byte, group.Hint) {
	nonce := group.NewTranscript(g, possessionNonceDomain).Append(secret.Append(nil), label, public).ComputeScalar()
	proof, hints := group.AppendHintedPoints(make([]byte, 0, g.GetPointSize()+group.ScalarSize),
		[]group.Point{g.NewPoint().MultiplyBase(nonce)})
	response := computePossessionChallenge(g, label, public, proof)
	return response.Multiply(response, secret).Add(response, nonce).Append(proof), group.GetHint(hints, 0)
}

// VerifyPossession reports whether proof shows knowledge of the discrete
// logarithm of the wire point public.
func VerifyPossession(g group.Group, label, public, proof []byte) bool {
	// The first weight of an aggregate is 1, so a proof is an aggregate of one.
	return VerifyAggregatePossession(g, [][]byte{label}, [][]byte{public}, proof)
}

// AggregatePossession compresses proofs into every R followed by one weighted
// sum of the responses (Schnorr half-aggregation). It does not verify them.
func AggregatePossession(g group.Group, labels, publics, proofs [][]byte) ([]byte, error) {
	if len(proofs) == 0 || len(labels) != len(proofs) || len(publics) != len(proofs) {
		return nil, fmt.Errorf("cannot aggregate %d proofs for %d labels and %d public keys: expected equal, positive counts",
			len(proofs), len(labels), len(publics))
	}
	size := g.GetPointSize()
	aggregate := make([]byte, 0, len(proofs)*size+group.ScalarSize)
	for i, proof := range proofs {
		if len(proof) != size+group.ScalarSize {
			return nil, fmt.Errorf("proof of possession %d is %d bytes, expected %d", i, len(proof), size+group.ScalarSize)
		}
		aggregate = append(aggregate, proof[:size]...)
	}
	sum, err := sumResponses(g, proofs, computeAggregateWeights(g, labels, publics, aggregate))
	if err != nil {
		return nil, err
	}
	return sum.Append(aggregate), nil
}

// VerifyAggregatePossession reports whether aggregate shows knowledge of the
// discrete logarithm of every wire point in publics.
func VerifyAggregatePossession(g group.Group, labels, publics [][]byte, aggregate []byte) bool {
	_, isValid := VerifyHintedPossession(g, labels, publics, aggregate, nil)
	return isValid
}

// VerifyHintedPossession is VerifyAggregatePossession that also returns the decoded publics. hints are those of
// group.DecodeHintedPoints, for publics followed by the nonce points of aggregate.
func VerifyHintedPossession(g group.Group, labels, publics [][]byte, aggregate, hints []byte) ([]group.Point, bool) {
	size, count := g.GetPointSize(), len(publics)
	if count == 0 || len(labels) != count || len(aggregate) != count*size+group.ScalarSize {
		return nil, false
	}
	noncePoints := aggregate[:count*size]
	response, err := g.DecodeScalar(aggregate[count*size:])
	if err != nil {
		return nil, false
	}
	if slices.ContainsFunc(publics, func(public []byte) bool { return len(public) != size }) {
		return nil, false
	}
	points, err := group.DecodeHintedPoints(g, append(slices.Concat(publics...), noncePoints...), hints)
	if err != nil {
		return nil, false
	}
	weights := computeAggregateWeights(g, labels, publics, noncePoints)
	return points[:count], verifyWeightedPossession(g, labels, publics, noncePoints, points, weights, response)
}

// PossessionClaim holds the arguments of VerifyPossession, with the decoded Public and the untrusted hint of the
// proof's R.
type PossessionClaim struct {
	Label, Public, Proof []byte
	Point                group.Point
	Hint                 group.Hint
}

// VerifyPossessionBatch reports whether VerifyPossession accepts every claim. Unlike an aggregate's, its weights are
// secret, so errors cannot cancel.
func VerifyPossessionBatch(g group.Group, claims []PossessionClaim) bool {
	size, count := g.GetPointSize(), len(claims)
	labels, publics, proofs := make([][]byte, count), make([][]byte, count), make([][]byte, count)
	noncePoints, points := make([]byte, 0, count*size), make([]group.Point, 2*count)
	for i := range claims {
		claim := &claims[i]
		if len(claim.Proof) != size+group.ScalarSize {
			return false
		}
		nonce, err := group.DecodeHintedPoint(g, claim.Proof[:size], claim.Hint[:])
		if err != nil {
			return false
		}
		labels[i], publics[i], proofs[i] = claim.Label, claim.Public, claim.Proof
		points[i], points[count+i] = claim.Point, nonce
		noncePoints = append(noncePoints, claim.Proof[:size]...)
	}
	weights := group.DrawWeights(g, count)
	response, err := sumResponses(g, proofs, weights)
	return err == nil && verifyWeightedPossession(g, labels, publics, noncePoints, points, weights, response)
}

// sumResponses takes proofs of the right size.
func sumResponses(g group.Group, proofs [][]byte, weights []group.Scalar) (group.Scalar, error) {
	sum := g.NewScalar()
	for i, weight := range weights {
		response, err := g.DecodeScalar(proofs[i][g.GetPointSize():])
		if err != nil {
			return nil, fmt.Errorf("proof of possession %d: %w", i, err)
		}
		sum.Add(sum, response.Multiply(response, weight))
	}
	return sum, nil
}

// verifyWeightedPossession checks the weighted sum of the proofs' equations. points holds the decoded publics, and then
// the decoded noncePoints.
func verifyWeightedPossession(
	g group.Group, labels, publics [][]byte, noncePoints []byte, points []group.Point, weights []group.Scalar,
	response group.Scalar,
) bool {
	size, scalars := g.GetPointSize(), make([]group.Scalar, 0, len(points))
	for i, weight := range weights {
		challenge := computePossessionChallenge(g, labels[i], publics[i], noncePoints[i*size:(i+1)*size])
		scalars = append(scalars, challenge.Multiply(challenge, weight))
	}
	return g.MultiplyMany(append(scalars, weights...), points).Equal(g.NewPoint().MultiplyBase(response))
}

func computePossessionChallenge(g group.Group, label, public, noncePoint []byte) group.Scalar {
	return group.NewTranscript(g, possessionChallengeDomain).Append(label, public, noncePoint).ComputeScalar()
}

// computeAggregateWeights returns 1 followed by 128-bit weights that depend on
// every statement and nonce point.
func computeAggregateWeights(g group.Group, labels, publics [][]byte, noncePoints []byte) []group.Scalar {
	transcript := group.NewTranscript(g, possessionAggregateDomain)
	for i, label := range labels {
		transcript.Append(label, publics[i])
	}
	weights := transcript.Append(noncePoints).ComputeWeights(len(labels) - 1)
	return append([]group.Scalar{g.NewScalar().SetUint64(1)}, weights...)
}
