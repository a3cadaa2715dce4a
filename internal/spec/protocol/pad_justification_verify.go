package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// padClaim is an authentic PadJustification that is valid if its pads are authentic and its equations hold.
type padClaim struct {
	check *JustificationCheck
	// The slices have an element per recipient, in index order.
	differences []group.Scalar
	commitments []group.Point
	roots       []signedPadRoot
}

type signedPadRoot struct {
	key       signature.PublicKey
	digest    Digest
	signature signature.Signature
}

// validPadRoots is a direct-mapped set of the hashes of verified roots. One root serves up to MaxPadCount sessions.
var validPadRoots [1 << 17]atomic.Pointer[Digest]

// findSlot returns the root's slot of validPadRoots, and its hash unless the slot holds that.
func (r *signedPadRoot) findSlot() (slot *atomic.Pointer[Digest], missing *Digest) {
	hash := ComputeDigest("valid-pad-root", r.key[:], r.digest[:], r.signature[:])
	slot = &validPadRoots[int(binary.LittleEndian.Uint32(hash[:])>>1)%len(validPadRoots)]
	if cached := slot.Load(); cached != nil && *cached == hash {
		return slot, nil
	}
	return slot, new(hash)
}

// decodePadClaim takes an authentic justification whose receipt uses pads. An error proves it invalid.
func (s *Session) decodePadClaim(check *JustificationCheck) (*padClaim, error) {
	content, err := s.DecodePadJustification(check.Justification)
	if err != nil {
		return nil, err
	}
	receipt, pointSize := &check.Justification.Receipt, s.Group.GetPointSize()
	claim := &padClaim{check: check, roots: make([]signedPadRoot, 0, len(content.Uses))}
	encoded := make([]byte, 0, len(content.Uses)*pointSize)
	for recipient := range receipt.Recipients.All() {
		use := &content.Uses[len(claim.roots)]
		difference, err := s.Group.DecodeScalar(use.Difference[:])
		if err != nil || len(use.Pad.Commitment) != pointSize {
			return nil, fmt.Errorf("the pad difference or the commitment of member %d is malformed", recipient)
		}
		claim.differences, encoded = append(claim.differences, difference), append(encoded, use.Pad.Commitment...)
		claim.roots = append(claim.roots, signedPadRoot{s.GetMember(recipient).SigningKey,
			use.Pad.ComputeDigest(s.ComputePadStream(receipt.Dealer, recipient, content.Nonce)), use.Pad.Signature})
	}
	if claim.commitments, err = group.DecodeHintedPoints(s.Group, encoded, check.Justification.Hints); err != nil {
		return nil, fmt.Errorf("pad commitments: %w", err)
	}
	return claim, nil
}

// verifyPadClaims completes the checks of claims. It tests those with the same recipients together.
func (s *Session) verifyPadClaims(claims []*padClaim) {
	areAllAuthentic := authenticatePads(claims)
	for len(claims) > 0 {
		recipients := claims[0].check.Justification.Receipt.Recipients
		var similar, others []*padClaim
		for _, claim := range claims {
			switch {
			case claim.check.Justification.Receipt.Recipients != recipients:
				others = append(others, claim)
			case areAllAuthentic || authenticatePads([]*padClaim{claim}):
				similar = append(similar, claim)
			default:
				claim.check.Err = fmt.Errorf("%w: a pad is not signed by its recipient", ErrInvalidJustification)
			}
		}
		areAllValid := len(similar) > 1 && s.findInvalidPadUse(similar) == 0
		for _, claim := range similar {
			claim.check.padDifferences = claim.differences
			if areAllValid {
				continue
			}
			if recipient := s.findInvalidPadUse([]*padClaim{claim}); recipient != 0 {
				claim.check.padDifferences, claim.check.Err = nil, fmt.Errorf(
					"%w: the signed pad of member %d does not decrypt its share", ErrInvalidJustification, recipient)
			}
		}
		claims = others
	}
}

// authenticatePads reports whether each pad of claims has its recipient's signature.
func authenticatePads(claims []*padClaim) bool {
	var batch signature.Batch
	verified := make(map[*atomic.Pointer[Digest]]*Digest)
	for _, claim := range claims {
		for index := range claim.roots {
			root := &claim.roots[index]
			if slot, hash := root.findSlot(); hash != nil && (verified[slot] == nil || *verified[slot] != *hash) {
				batch.Add(root.key, root.digest, root.signature)
				verified[slot] = hash
			}
		}
	}
	if !batch.Verify() {
		return false
	}
	for slot, hash := range verified {
		slot.Store(hash)
	}
	return true
}

// findInvalidPadUse returns a recipient i for which (c - difference)·G = F(i) + commitment is false in one of claims,
// or 0. The claims have the same recipients. One claim is checked exactly, and several under fresh secret weights.
func (s *Session) findInvalidPadUse(claims []*padClaim) Index {
	g, recipients := s.Group, claims[0].check.Justification.Receipt.Recipients
	rows := make([][]group.Point, len(claims))
	for index, claim := range claims {
		rows[index] = slices.Concat(claim.check.Dealing.Commitments, claim.commitments)
	}
	combined := rows[0]
	var weights dealerWeights
	if len(claims) > 1 {
		weights, combined = group.CombineRowsAtRandom(g, rows)
	}
	ciphertexts, sums := group.NewScalars(g, len(claims)), make([]group.Scalar, 0, recipients.Count())
	for recipient := range recipients.All() {
		for index, claim := range claims {
			ciphertexts[index].Subtract(claim.check.Dealing.Ciphertexts[recipient-1], claim.differences[len(sums)])
		}
		sums = append(sums, weights.combineScalars(g, ciphertexts))
	}
	indices, commitments := recipients.ListIndices(), combined[s.Threshold:]
	products := group.MultiplyBaseEach(g, sums)
	for position, publicShare := range vss.Commitments(combined[:s.Threshold]).EvaluateEach(g, indices) {
		if !publicShare.Add(publicShare, commitments[position]).Equal(products[position]) {
			return Index(indices[position])
		}
	}
	return 0
}
