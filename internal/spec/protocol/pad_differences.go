package protocol

import (
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// GetPadRecipients returns the members for which a qualified dealer has spent a signed pad.
func (r *DisputeRecord) GetPadRecipients() (recipients IndexSet) {
	for index := range r.Receipts {
		if receipt := &r.Receipts[index]; receipt.UsesPads() {
			recipients |= receipt.Recipients
		}
	}
	return recipients
}

// SumPadDifferences returns KeyRecord.PadDifferences for the valid justifications of some qualified dealers.
func (s *Session) SumPadDifferences(qualified IndexSet, checks []*JustificationCheck) (encoded []byte) {
	var recipients IndexSet
	var weights dealerWeights
	sums, product := group.NewScalars(s.Group, len(s.Members)), s.Group.NewScalar()
	for _, check := range checks {
		receipt := &check.Justification.Receipt
		if !receipt.UsesPads() {
			continue
		}
		if recipients == 0 {
			weights = s.computeWeights(qualified)
		}
		recipients |= receipt.Recipients
		for recipient := range receipt.Recipients.All() {
			product.Set(check.padDifferences[receipt.Recipients.CountBelow(recipient)])
			if weights != nil {
				product.Multiply(product, weights[qualified.CountBelow(receipt.Dealer)])
			}
			sums[recipient-1].Add(sums[recipient-1], product)
		}
	}
	for recipient := range recipients.All() {
		encoded = sums[recipient-1].Append(encoded)
	}
	return encoded
}

// decodePadDifferences returns the record's sum for each member of GetPadRecipients.
func (s *Session) decodePadDifferences(record *KeyRecord) (sums []group.Scalar, err error) {
	if record.Dispute != nil {
		sums = make([]group.Scalar, record.Dispute.GetPadRecipients().Count())
	}
	if len(record.PadDifferences) != len(sums)*group.ScalarSize {
		return nil, fmt.Errorf("the pad differences have %d bytes, expected %d scalars", len(record.PadDifferences),
			len(sums))
	}
	for index := range sums {
		if sums[index], err = s.Group.DecodeScalar(getElement(record.PadDifferences, index, group.ScalarSize)); err != nil {
			return nil, fmt.Errorf("pad difference %d: %w", index+1, err)
		}
	}
	return sums, nil
}

// computePadDifference returns the difference that an honest dealer reveals with a well-formed receipt of signed pads
// that lists this member.
func (r *Receiver) computePadDifference(receipt *Receipt) group.Scalar {
	s := r.Session
	pairKey, _ := r.keyring.pairKeys.getPairKey(r.keyring.scalars[purposeExchange], s.GetDealer(receipt.Dealer))
	return s.derivePadDifference(&pairKey, receipt, r.Index)
}

// derivePadDifference takes a well-formed receipt of signed pads that lists recipient.
func (s *Session) derivePadDifference(pairKey *Secret, receipt *Receipt, recipient Index) group.Scalar {
	selection, _ := receipt.DecodePadSelection()
	signedPad := s.ComputePadStream(receipt.Dealer, recipient, selection.Nonce).derivePad(s.Group, pairKey,
		selection.Indices[receipt.Recipients.CountBelow(recipient)])
	return signedPad.Subtract(s.derivePad(pairKey, receipt.Dealer, recipient), signedPad)
}

// hasDifferenceTag reports whether a well-formed receipt of signed pads lists difference for one of its recipients.
func (s *Session) hasDifferenceTag(receipt *Receipt, recipient Index, difference group.Scalar) bool {
	listed := getElement(receipt.PadTags, receipt.Recipients.CountBelow(recipient), PadTagSize)
	return string(listed) == string(s.computeDifferenceTag(receipt.Dealer, recipient, difference.Append(nil)))
}

// substituteSignedPads changes share, a result of decryptRecordedShare, to what the signed pads decrypt, for each
// dealer that has spent one on this member.
//
// It requires each such dealer's signature for this session. Otherwise replicas could cite the pad of another key in a
// forged record, and learn that pad from the forged key.
func (r *Receiver) substituteSignedPads(record *KeyRecord, share group.Scalar) error {
	s := r.Session
	if len(record.PadDifferences) == 0 || record.Dispute == nil || !record.Dispute.GetPadRecipients().Contains(r.Index) {
		return nil
	}
	sums, err := s.decodePadDifferences(record)
	if err != nil {
		return err
	}
	qualified := record.GetQualified()
	weights, unused := s.computeWeights(qualified), qualified
	for index := range record.Dispute.Receipts {
		receipt := &record.Dispute.Receipts[index]
		if !receipt.UsesPads() || !receipt.Recipients.Contains(r.Index) {
			continue
		}
		position := qualified.CountBelow(receipt.Dealer)
		if !unused.Contains(receipt.Dealer) || s.validateReceipt(receipt) != nil ||
			s.authenticateReceipt(&record.Headers[position], receipt) != nil {
			return fmt.Errorf("session %s: the receipt of dealer %d is repeated, malformed or not signed by a qualified dealer",
				s.SessionID, receipt.Dealer)
		}
		unused.Remove(receipt.Dealer)
		difference := r.computePadDifference(receipt)
		if weights != nil {
			difference.Multiply(difference, weights[position])
		}
		share.Add(share, difference)
	}
	share.Subtract(share, sums[record.Dispute.GetPadRecipients().CountBelow(r.Index)])
	return nil
}
