package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// AcknowledgementBasis says which of an acknowledgement's shares its member has left to the
// two verifying replicas to check. See journal/cheaper-disputes.md.
type AcknowledgementBasis struct {
	// Combined lists the dealers of the member's CombinedPads, and Commitment is its commitment. Both are empty if the
	// member has checked every accepted share itself.
	Combined   IndexSet
	Commitment []byte
	Signature  signature.Signature
	// The hints are those of Commitment, of the acknowledgement's signature, and of Signature. Nothing signs them.
	CommitmentHint, AcknowledgementHint, SignatureHint group.Hint
}

// Transcode implements wire.Value.
func (b *AcknowledgementBasis) Transcode(c *wire.Codec) {
	wire.Uint(c, &b.Combined)
	c.Bytes(&b.Commitment, maxPointSize)
	c.Fixed(b.Signature[:])
	c.Fixed(b.CommitmentHint[:])
	c.Fixed(b.AcknowledgementHint[:])
	c.Fixed(b.SignatureHint[:])
}

// CombinedPads is a member's commitment to a weighted sum of its pads. It agrees with the dealings only if each of the
// member's shares is valid, because the weights have 128 bits and are hashed from all headers. It is immutable.
type CombinedPads struct {
	Dealers IndexSet
	seed    Digest
	// commitment is a wire encoding.
	commitment []byte
	hint       group.Hint
}

func (s *Session) computePadSeed(dealers IndexSet, headerDigests *HeaderDigests) Digest {
	var buffer [MaxCommitteeSize * len(Digest{})]byte
	return ComputeDigest("pad-seed", s.Context[:], encodeInteger(dealers),
		headerDigests.appendDigests(buffer[:0], dealers))
}

func (s *Session) derivePadWeights(dealers IndexSet, seed *Digest) dealerWeights {
	weights := group.NewScalars(s.Group, dealers.Count())
	for dealer := range dealers.All() {
		digest := s.computeDigest("pad-weight", dealer, seed[:])
		group.SetUint128(weights[dealers.CountBelow(dealer)], binary.LittleEndian.Uint64(digest[8:]),
			binary.LittleEndian.Uint64(digest[:]))
	}
	return weights
}

// CombinePads returns this member's part of the combination of one or more dealers.
func (r *Receiver) CombinePads(dealers IndexSet, headerDigests *HeaderDigests) *CombinedPads {
	s := r.Session
	combined := &CombinedPads{Dealers: dealers, seed: s.computePadSeed(dealers, headerDigests)}
	sum := r.combinePads(dealers, s.derivePadWeights(dealers, &combined.seed))
	commitment, hints := group.AppendHintedPoints(nil, []group.Point{s.Group.NewPoint().MultiplyBase(sum)})
	combined.commitment, combined.hint = commitment, group.GetHint(hints, 0)
	return combined
}

// SignAcknowledgement returns member's acknowledgement. combined is nil if it has checked every accepted share.
func (s *Session) SignAcknowledgement(
	key *signature.PrivateKey, member Index, accepted IndexSet, headerDigests *HeaderDigests, combined *CombinedPads,
) Acknowledgement {
	var basis AcknowledgementBasis
	var seed []byte
	if combined != nil {
		basis.Combined, basis.Commitment, basis.CommitmentHint = combined.Dealers, combined.commitment, combined.hint
		seed = combined.seed[:]
	}
	digest := s.ComputeAcknowledgementDigest(member, accepted, headerDigests)
	signatures, hints := key.SignEach(digest, s.computeBasisDigest(member, digest, seed, basis.Commitment))
	basis.Signature, basis.AcknowledgementHint, basis.SignatureHint = signatures[1], group.GetHint(hints, 0),
		group.GetHint(hints, 1)
	return Acknowledgement{Member: member, Accepted: accepted, Signature: signatures[0], Basis: basis}
}

// computeBasisDigest returns what member signs as the basis of the acknowledgement with acknowledgementDigest. seed and
// commitment are empty if the member has checked every accepted share itself.
func (s *Session) computeBasisDigest(member Index, acknowledgementDigest Digest, seed, commitment []byte) Digest {
	return s.computeDigest("acknowledgement-basis", member, acknowledgementDigest[:], seed, commitment)
}

// addBasis adds the basis of an acknowledgement with a valid member index to batch. It reports false if
// that names other dealers than combination, which may be nil.
func (s *Session) addBasis(
	batch *signature.Batch, acknowledgement *Acknowledgement, digest Digest, combination *PadCombination,
) bool {
	basis, member := &acknowledgement.Basis, acknowledgement.Member
	var seed, commitment []byte
	if basis.Combined != 0 {
		if combination == nil || combination.Dealers != basis.Combined {
			return false
		}
		seed, commitment = combination.seed[:], basis.Commitment
	}
	batch.Add(s.GetMember(member).SigningKey, s.computeBasisDigest(member, digest, seed, commitment), basis.Signature)
	batch.SetHint(basis.Signature, basis.SignatureHint)
	return true
}

// VerifyAcknowledgements reports whether both signatures and the commitment of each acknowledgement are valid. Their
// member indices must be. combination is that of the dealings, or nil. After a success, another call for any of them
// costs almost nothing.
func (s *Session) VerifyAcknowledgements(
	headerDigests *HeaderDigests, combination *PadCombination, acknowledgements ...*Acknowledgement,
) bool {
	// The commitments come first, because their test needs t of them, and the caller repeats a failed batch in parts.
	if combination != nil && !combination.checkCommitments(acknowledgements) {
		return false
	}
	batch := s.verified.NewBatch()
	for _, acknowledgement := range acknowledgements {
		digest := s.ComputeAcknowledgementDigest(acknowledgement.Member, acknowledgement.Accepted, headerDigests)
		batch.Add(s.GetMember(acknowledgement.Member).SigningKey, digest, acknowledgement.Signature)
		batch.SetHint(acknowledgement.Signature, acknowledgement.Basis.AcknowledgementHint)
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

// prepareBases takes a draft that has passed prepareDisputedCertificate. The signatures that it adds to batch, and the
// result of checkCommitments, show that each member has valid shares from the dealers that it accepts. The record keeps
// neither, as it keeps no body.
func (s *Session) prepareBases(
	certificate *Certificate, draft *KeyDraft, inputs *DisputeInputs, batch *signature.Batch,
) (checkCommitments func() bool, err error) {
	var headerDigests HeaderDigests
	for _, header := range slices.Concat(certificate.Headers, draft.Dispute.ExcludedHeaders) {
		headerDigests[header.Dealer-1] = s.ComputeHeaderDigest(&header)
	}
	combination := s.CombineInputPads(draft.FindCombinedDealers(), inputs)
	acknowledgements := make([]*Acknowledgement, len(draft.Dispute.Acknowledgements))
	for index := range acknowledgements {
		acknowledgement := &draft.Dispute.Acknowledgements[index]
		digest := s.ComputeAcknowledgementDigest(acknowledgement.Member, acknowledgement.Accepted, &headerDigests)
		if !s.addBasis(batch, acknowledgement, digest, combination) {
			return nil, fmt.Errorf("the acknowledgement of member %d rests on dealings that are missing",
				acknowledgement.Member)
		}
		acknowledgements[index] = acknowledgement
	}
	return func() bool { return combination == nil || combination.checkCommitments(acknowledgements) }, nil
}
