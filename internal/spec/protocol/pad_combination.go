package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AcknowledgementBasis says which of an acknowledgement's shares its member has left to the
// two verifying replicas to check. See journal/cheaper-disputes.md.
type AcknowledgementBasis struct {
	// Combined lists the dealers of the PadCombination that Signature covers. It is empty if the member has checked every
	// accepted share itself.
	Combined  IndexSet
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (b *AcknowledgementBasis) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.Combined)
	c.Fixed(b.Signature[:])
}

// PadCombination holds members' commitments to a weighted sum of their pads. A member computes its own from its pads,
// and anyone computes all of them from the dealings. The two agree only if each of the member's shares is valid,
// because the weights have 128 bits and are hashed from all headers. It is immutable.
type PadCombination struct {
	Dealers IndexSet
	seed    Digest
	// commitments holds public encodings, by member index - 1.
	commitments [MaxCommitteeSize][]byte
}

func (s *Session) computePadSeed(dealers IndexSet, headerDigests *HeaderDigests) Digest {
	return ComputeDigest("pad-seed", s.Context[:], encodeInteger(dealers), headerDigests.concatenateDigests(dealers))
}

func (s *Session) derivePadWeights(combination *PadCombination) dealerWeights {
	g, weights := s.Group, make(dealerWeights, 0, combination.Dealers.Count())
	shift := g.NewScalar().SetUint64(1 << 32)
	shift.Multiply(shift, shift)
	for dealer := range combination.Dealers.All() {
		digest := s.computeDigest("pad-weight", dealer, combination.seed[:])
		weight := g.NewScalar().SetUint64(binary.LittleEndian.Uint64(digest[8:]))
		weight.Multiply(weight, shift).Add(weight, g.NewScalar().SetUint64(binary.LittleEndian.Uint64(digest[:])))
		weights = append(weights, weight)
	}
	return weights
}

// CombinePads returns this member's part of the combination of one or more dealers.
func (r *Receiver) CombinePads(dealers IndexSet, headerDigests *HeaderDigests) *PadCombination {
	s := r.Session
	combination := &PadCombination{Dealers: dealers, seed: s.computePadSeed(dealers, headerDigests)}
	sum := r.combinePads(dealers, s.derivePadWeights(combination))
	combination.commitments[r.Index-1] = s.Group.NewPoint().MultiplyBase(sum).AppendPublic(nil)
	return combination
}

// CombinePads returns the combination under which every share of the dealings is valid. Those are at least one, in
// ascending order, and match their headers. It returns cached, which may be nil, if that has the same headers.
func (s *Session) CombinePads(dealings []*ParsedDealing, cached *PadCombination) *PadCombination {
	combination, headerDigests := new(PadCombination), new(HeaderDigests)
	for _, dealing := range dealings {
		combination.Dealers.Add(dealing.Header.Dealer)
		headerDigests[dealing.Header.Dealer-1] = s.ComputeHeaderDigest(&dealing.Header)
	}
	combination.seed = s.computePadSeed(combination.Dealers, headerDigests)
	if cached != nil && cached.seed == combination.seed {
		return cached
	}
	weights := s.derivePadWeights(combination)
	combined := group.CombineRowsByScalars(s.Group, weights, listCommitments(dealings))
	encoded := group.AppendPublicPoints(nil, s.computeCombinedPadCommitments(dealings, weights, combined))
	for index := range s.Members {
		combination.commitments[index] = getElement(encoded, index, s.Group.GetPointSize())
	}
	return combination
}

// computeCombinedPadCommitments returns, by member index - 1, the weighted sum of the commitments to the pads under
// which the member's shares are valid. combined is the weighted sum of the dealings' commitments.
func (s *Session) computeCombinedPadCommitments(
	dealings []*ParsedDealing, weights dealerWeights, combined vss.Commitments,
) []group.Point {
	ciphertexts := make([]group.Scalar, len(s.Members))
	for member := range s.GetAllIndices().All() {
		ciphertexts[member-1] = weights.combineCiphertexts(s, dealings, member)
	}
	padCommitments := group.MultiplyBaseEachPublic(s.Group, ciphertexts)
	for index, publicShare := range combined.ListPublicShares(s.Group, len(s.Members)) {
		padCommitments[index].Subtract(padCommitments[index], publicShare)
	}
	return padCommitments
}

// SignAcknowledgement returns member's acknowledgement. combination is nil if it has checked every accepted share.
func (s *Session) SignAcknowledgement(
	key *signature.PrivateKey, member Index, accepted IndexSet, headerDigests *HeaderDigests, combination *PadCombination,
) Acknowledgement {
	digest := s.ComputeAcknowledgementDigest(member, accepted, headerDigests)
	acknowledgement := Acknowledgement{Member: member, Accepted: accepted, Signature: key.Sign(digest)}
	acknowledgement.Basis.Signature = key.Sign(s.computeBasisDigest(member, digest, combination))
	if combination != nil {
		acknowledgement.Basis.Combined = combination.Dealers
	}
	return acknowledgement
}

// computeBasisDigest returns what member signs as the basis of the acknowledgement with acknowledgementDigest.
// combination is nil if the member has checked every accepted share itself.
func (s *Session) computeBasisDigest(member Index, acknowledgementDigest Digest, combination *PadCombination) Digest {
	var seed, commitment []byte
	if combination != nil {
		seed, commitment = combination.seed[:], combination.commitments[member-1]
	}
	return s.computeDigest("acknowledgement-basis", member, acknowledgementDigest[:], seed, commitment)
}

// addBasis adds the basis of an acknowledgement with a valid member index to batch. It reports false if
// that names other dealers than combination, which may be nil.
func (s *Session) addBasis(
	batch *signature.Batch, acknowledgement *Acknowledgement, digest Digest, combination *PadCombination,
) bool {
	switch combined := acknowledgement.Basis.Combined; {
	case combined == 0:
		combination = nil
	case combination == nil || combination.Dealers != combined:
		return false
	}
	member := acknowledgement.Member
	batch.Add(s.GetMember(member).SigningKey, s.computeBasisDigest(member, digest, combination),
		acknowledgement.Basis.Signature)
	return true
}

// VerifyAcknowledgements reports whether both signatures of each acknowledgement are valid. Their member indices must
// be. combination is that of the dealings, or nil. After a success, another call for any of them costs almost nothing.
func (s *Session) VerifyAcknowledgements(
	headerDigests *HeaderDigests, combination *PadCombination, acknowledgements ...*Acknowledgement,
) bool {
	batch := s.verified.NewBatch()
	for _, acknowledgement := range acknowledgements {
		digest := s.ComputeAcknowledgementDigest(acknowledgement.Member, acknowledgement.Accepted, headerDigests)
		batch.Add(s.GetMember(acknowledgement.Member).SigningKey, digest, acknowledgement.Signature)
		if !s.addBasis(batch, acknowledgement, digest, combination) {
			return false
		}
	}
	return batch.Verify()
}

// FindCombinedDealers returns the dealers of the combination that the draft's acknowledgements rest on, if any.
func (d *KeyDraft) FindCombinedDealers() IndexSet {
	for index := range d.Dispute.Acknowledgements {
		if combined := d.Dispute.Acknowledgements[index].Basis.Combined; combined != 0 {
			return combined
		}
	}
	return 0
}

// CombineInputPads returns the combination of dealers, or nil if there are none or if inputs lacks one of their
// dealings. It reuses inputs.Combination if it can.
func (s *Session) CombineInputPads(dealers IndexSet, inputs *DisputeInputs) *PadCombination {
	var dealings []*ParsedDealing
	for dealer := range dealers.All() {
		dealings = append(dealings, inputs.Dealings[dealer-1])
	}
	if dealers == 0 || slices.Contains(dealings, nil) {
		return nil
	}
	return s.CombinePads(dealings, inputs.Combination)
}

// prepareBases takes a draft that has passed prepareDisputedCertificate. It adds to batch the signatures which show
// that each member has valid shares from the dealers that it accepts. The record keeps none, as it keeps no body.
func (s *Session) prepareBases(
	certificate *Certificate, draft *KeyDraft, inputs *DisputeInputs, batch *signature.Batch,
) error {
	var headerDigests HeaderDigests
	for _, header := range slices.Concat(certificate.Headers, draft.Dispute.ExcludedHeaders) {
		headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(&header)
	}
	combination := s.CombineInputPads(draft.FindCombinedDealers(), inputs)
	for index := range draft.Dispute.Acknowledgements {
		acknowledgement := &draft.Dispute.Acknowledgements[index]
		digest := s.ComputeAcknowledgementDigest(acknowledgement.Member, acknowledgement.Accepted, &headerDigests)
		if !s.addBasis(batch, acknowledgement, digest, combination) {
			return fmt.Errorf("the acknowledgement of member %d rests on dealings that are missing", acknowledgement.Member)
		}
	}
	return nil
}
