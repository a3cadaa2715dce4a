package protocol

import (
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// degreesPerPart divides computeCommitments among idle cores. Smaller parts share too few inversions on secp256k1.
const degreesPerPart = 6

// PadCombination checks the members' CombinedPads against the dealings. A member's commitment is correct if it is the
// weighted sum of the commitments to the pads under which its shares are valid. It is safe for concurrent use.
//
// Computing those sums takes a product of 128 bits for each commitment of each dealing. So it first tests t or more
// members together, with products of 48 bits, and computes the sums only after a failure or for fewer members.
// journal/combination-test.md has the argument.
type PadCombination struct {
	Dealers  IndexSet
	seed     Digest
	session  *Session
	dealings []*ParsedDealing
	weights  dealerWeights
	// ciphertexts holds the weighted sum of each member's encrypted shares, by member index - 1.
	ciphertexts []group.Scalar
	// testPoint is the sum of testWeights times the weighted sums of the dealings' commitments. Both are secret.
	testWeights []group.Scalar
	testPoint   group.Point

	mutex sync.Mutex
	// correct holds the correct commitment of each of known, by member index - 1.
	correct []group.Point
	known   IndexSet
}

// CombinePads returns the combination of dealings, which are at least one, in ascending order, and match their headers.
// It returns cached, which may be nil, if that has the same headers.
func (s *Session) CombinePads(dealings []*ParsedDealing, cached *PadCombination) *PadCombination {
	c, headerDigests := &PadCombination{session: s, dealings: dealings}, new(HeaderDigests)
	for _, dealing := range dealings {
		c.Dealers.Add(dealing.Header.Dealer)
		headerDigests[dealing.Header.Dealer-1] = s.ComputeHeaderDigest(&dealing.Header)
	}
	if c.seed = s.computePadSeed(c.Dealers, headerDigests); cached != nil && cached.seed == c.seed {
		return cached
	}
	c.weights, c.correct = s.derivePadWeights(c.Dealers, &c.seed), make([]group.Point, len(s.Members))
	c.ciphertexts = c.weights.combineCiphertexts(s, dealings)
	rowsByDegree, points := make([][]group.Point, s.Threshold), make([]group.Point, int(s.Threshold)*len(dealings))
	for degree := range rowsByDegree {
		rowsByDegree[degree] = points[degree*len(dealings):][:len(dealings)]
		for index, dealing := range dealings {
			rowsByDegree[degree][index] = dealing.Commitments[degree]
		}
	}
	var sumsByDealer []group.Point
	c.testWeights, sumsByDealer = group.CombineRowsAtRandom(s.Group, rowsByDegree)
	c.testPoint = s.Group.MultiplyMany(c.weights, sumsByDealer)
	return c
}

// checkCommitments reports whether each of acknowledgements that rests on the combination has the correct commitment.
// Their member indices must be valid. After a success, another call for any of them needs no product.
func (c *PadCombination) checkCommitments(acknowledgements []*Acknowledgement) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var members []Index
	var claims []group.Point
	areAllDecoded, candidates, tested := true, slices.Clone(c.correct), c.known
	for _, acknowledgement := range acknowledgements {
		basis, member := &acknowledgement.Basis, acknowledgement.Member
		if basis.Combined != c.Dealers {
			continue
		}
		claim, err := group.DecodeHintedPoint(c.session.Group, basis.Commitment, basis.CommitmentHint[:])
		if err != nil {
			areAllDecoded = false
			continue
		}
		members, claims = append(members, member), append(claims, claim)
		if !tested.Contains(member) {
			candidates[member-1] = claim
			tested.Add(member)
		}
	}
	switch {
	case tested == c.known:
	case tested.Count() >= int(c.session.Threshold) && c.testCommitments(tested, candidates):
		c.correct, c.known = candidates, tested
	default: // No test follows, so a failure reveals nothing that an attacker could use.
		c.correct, c.known = c.computeCommitments(), c.session.GetAllIndices()
	}
	for index, member := range members {
		if !claims[index].Equal(c.correct[member-1]) {
			return false
		}
	}
	return areAllDecoded
}

// testCommitments reports whether the commitments of at least t members are correct, and errs with a probability of at
// most 2^-48. They are if ciphertext·G - commitment interpolates to the weighted sum of the dealings' commitments, with
// zeros above the degree t - 1. It compares one weighted sum of those coefficients.
func (c *PadCombination) testCommitments(members IndexSet, commitments []group.Point) bool {
	g, indices := c.session.Group, members.ListIndices()
	weights := dealerWeights(vss.ConvertCoefficientWeights(g, indices,
		slices.Concat(c.testWeights, group.DrawWeights(g, len(indices)-len(c.testWeights)))))
	points, ciphertexts := make([]group.Point, len(indices)), make([]group.Scalar, len(indices))
	for position, index := range indices {
		points[position], ciphertexts[position] = commitments[index-1], c.ciphertexts[index-1]
	}
	sum := g.MultiplyMany(weights, points)
	return sum.Add(sum, c.testPoint).Equal(g.NewPoint().MultiplyBase(weights.combineScalars(g, ciphertexts)))
}

// computeCommitments returns the correct commitments, by member index - 1.
func (c *PadCombination) computeCommitments() []group.Point {
	g, combined := c.session.Group, make(vss.Commitments, c.session.Threshold)
	parallel.RunEach((len(combined)+degreesPerPart-1)/degreesPerPart, func(part int) {
		start, rows := part*degreesPerPart, listCommitments(c.dealings)
		for index, row := range rows {
			rows[index] = row[start:min(start+degreesPerPart, len(row))]
		}
		copy(combined[start:], group.CombineRowsByScalars(g, c.weights, rows))
	})
	commitments := group.MultiplyBaseEachPublic(g, c.ciphertexts)
	for index, publicShare := range combined.ListPublicShares(g, len(commitments)) {
		commitments[index].Subtract(commitments[index], publicShare)
	}
	return commitments
}
