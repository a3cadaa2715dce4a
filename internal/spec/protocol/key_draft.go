package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VerificationQuorum is the number of replicas that verify and sign a key record.
const VerificationQuorum = 2

// KeyDraft determines a key record, but does not reveal its offset.
type KeyDraft struct {
	// Dispute lacks its RecoveryDataDigest. The draft of a unanimous key has only its acknowledgements.
	Dispute   *DisputeRecord
	Qualified IndexSet
}

// Transcode implements wire.Value.
func (d *KeyDraft) Transcode(c *wire.Codec) {
	if c.IsDecoding() {
		d.Dispute = new(DisputeRecord)
	}
	d.Dispute.Transcode(c)
	wire.Uint(c, &d.Qualified)
}

// ComputeDigest returns the hash of the draft.
func (d *KeyDraft) ComputeDigest() Digest { return computeValueDigest("key-draft", d) }

// DisputeInputs holds what a disputed key record sums, by dealer index - 1.
type DisputeInputs struct {
	// Dealings have bodies that match their headers.
	Dealings       [MaxCommitteeSize]*ParsedDealing
	Justifications [MaxCommitteeSize]*JustificationCheck
	// Combination is nil, or an earlier result of CombinePads in the same session.
	Combination *PadCombination
}

// VerifiedKey is what the ledger needs to issue a key.
type VerifiedKey struct {
	Record *KeyRecord
	// RecoveryData is nil unless Record has receipts of verifiable encryptions.
	RecoveryData *RecoveryData
	// Verifications are replicas' signatures of ComputeVerificationDigest.
	Verifications []Approval
}

// ComputeVerificationDigest returns what a replica signs for a record that one of its own workers has verified.
func ComputeVerificationDigest(context Digest, vrfKey signature.PublicKey, record *KeyRecord) Digest {
	return ComputeEncodedVerificationDigest(context, vrfKey, wire.Encode(record))
}

// ComputeEncodedVerificationDigest is ComputeVerificationDigest for the encoding of a record.
func ComputeEncodedVerificationDigest(context Digest, vrfKey signature.PublicKey, encodedRecord []byte) Digest {
	recordDigest := ComputeDigest(keyRecordTag, encodedRecord)
	return ComputeDigest("key-verification", context[:], vrfKey[:], recordDigest[:])
}

// BuildKey is VerifyDraft followed by AddOffset.
func (s *Session) BuildKey(draft *KeyDraft, inputs *DisputeInputs, vrfKey *signature.PrivateKey) (*VerifiedKey, error) {
	key, err := s.VerifyDraft(draft, inputs)
	if err == nil {
		key.Record, err = AddOffset(s.Descriptor, key.Record, vrfKey)
	}
	return key, err
}

// VerifyDraft verifies a draft from any source. It returns the key without its offset and Verifications.
func (s *Session) VerifyDraft(draft *KeyDraft, inputs *DisputeInputs) (*VerifiedKey, error) {
	key, err := s.buildDisputedKey(draft, inputs)
	if err != nil {
		return nil, err
	}
	// More than f members can make the dealings sum to the identity, which has no valid encoding.
	record := key.Record
	commitments, err := vss.DecodeHintedCommitments(s.Group, record.Commitments, record.Hints, int(s.Threshold))
	if err != nil {
		return nil, fmt.Errorf("joint commitments: %w", err)
	}
	record.PublicKey = commitments[0].AppendPublic(nil)
	if s.isUnanimous(draft) {
		for _, acknowledgement := range record.Dispute.Acknowledgements {
			record.Endorsements = append(record.Endorsements, acknowledgement.Signature)
		}
		record.Dispute = nil
	}
	return key, nil
}

// isUnanimous reports whether every member has accepted exactly the qualified dealers of a valid draft.
func (s *Session) isUnanimous(draft *KeyDraft) bool {
	dispute := draft.Dispute
	return (s.IsReshare() || draft.Qualified == s.GetAllIndices()) && dispute.Ejected == 0 &&
		len(dispute.ExcludedHeaders)+len(dispute.Receipts) == 0
}

// AddOffset returns the record that the ledger stores for a result of VerifyDraft, which it does not modify. That
// record must stay on the replicas until it is committed.
func AddOffset(descriptor *Descriptor, verified *KeyRecord, vrfKey *signature.PrivateKey) (*KeyRecord, error) {
	if descriptor.IsReshare() {
		return verified, nil
	}
	session, err := NewSession(descriptor)
	if err != nil {
		return nil, err
	}
	record, err := session.NewKeyRecord(&verified.Certificate, verified.Dispute, vrfKey)
	if err == nil {
		record.PadDifferences = verified.PadDifferences
	}
	return record, err
}

func (s *Session) buildDisputedKey(draft *KeyDraft, inputs *DisputeInputs) (*VerifiedKey, error) {
	if draft.Qualified.Count() < int(s.Threshold) || draft.Qualified&^s.GetAllIndices() != 0 {
		return nil, fmt.Errorf("the qualified dealers are %v, expected at least %d of %d", draft.Qualified.ListIndices(),
			s.Threshold, len(s.Members))
	}
	var dealings []*ParsedDealing
	for dealer := range draft.Qualified.All() {
		if inputs.Dealings[dealer-1] == nil {
			return nil, fmt.Errorf("the dealing of dealer %d is missing or malformed", dealer)
		}
		dealings = append(dealings, inputs.Dealings[dealer-1])
	}
	key, dispute := new(VerifiedKey), *draft.Dispute
	justified, err := inputs.listJustified(draft)
	if err != nil {
		return nil, err
	}
	certificate := &Certificate{Transcript: s.CombineDealings(dealings)}
	if certificate.Possession, err = s.AggregatePossession(dealings); err != nil {
		return nil, err
	}
	signatures, bases := s.verified.NewBatch(), s.verified.NewBatch()
	if err := s.prepareDisputedCertificate(certificate, &dispute, signatures); err != nil {
		return nil, err
	}
	addSignatureHints(signatures, dealings, justified, dispute.Acknowledgements)
	checkCommitments, err := s.prepareBases(certificate, draft, inputs, bases)
	if err != nil {
		return nil, err
	}
	var areCommitmentsCorrect bool
	var isValid []bool
	var dealerErr error
	dispute.RecoveryDataDigest = (Digest{})
	parallel.RunAll(func() { isValid = signature.VerifyBatches([]*signature.Batch{signatures, bases}) }, func() {
		// The certificate of valid dealings passes verifyDealers by construction. The verifier has validated none.
		dealerErr = s.verifyConstants(slices.DeleteFunc(slices.Clone(dealings), func(dealing *ParsedDealing) bool {
			return dealing.validatedIn == s
		}))
	}, func() { areCommitmentsCorrect = checkCommitments() }, func() {
		if key.RecoveryData = s.NewRecoveryData(justified); key.RecoveryData != nil {
			dispute.RecoveryDataDigest = key.RecoveryData.ComputeDigest()
		}
	})
	switch {
	case dealerErr != nil:
		return nil, dealerErr
	case !isValid[0]:
		return nil, errDisputeSignature
	case !isValid[1] || !areCommitmentsCorrect:
		return nil, errors.New("the basis of an acknowledgement has an invalid signature, or covers an invalid share")
	}
	key.Record = &KeyRecord{Certificate: *certificate, Dispute: &dispute,
		PadDifferences: s.SumPadDifferences(draft.Qualified, justified)}
	return key, nil
}

// addSignatureHints supplies the hints that the messages carry beside the signatures of a key record.
func addSignatureHints(
	batch *signature.Batch, dealings []*ParsedDealing, justified []*JustificationCheck, acknowledgements []Acknowledgement,
) {
	for _, dealing := range dealings {
		batch.SetHint(dealing.Header.Signature, dealing.SignatureHint)
	}
	for _, check := range justified {
		batch.SetHint(check.Justification.Receipt.Signature, check.Justification.ReceiptHint)
	}
	for index := range acknowledgements {
		batch.SetHint(acknowledgements[index].Signature, acknowledgements[index].Basis.AcknowledgementHint)
	}
}

// listJustified returns the verified justification of each receipt of draft.
func (i *DisputeInputs) listJustified(draft *KeyDraft) (justified []*JustificationCheck, err error) {
	for _, receipt := range draft.Dispute.Receipts {
		var check *JustificationCheck
		if draft.Qualified.Contains(receipt.Dealer) {
			check = i.Justifications[receipt.Dealer-1]
		}
		if check == nil || !check.IsValid() || check.Dealing != i.Dealings[receipt.Dealer-1] ||
			!bytes.Equal(wire.Encode(&receipt), wire.Encode(&check.Justification.Receipt)) {
			return nil, fmt.Errorf("the receipt of dealer %d has no valid justification", receipt.Dealer)
		}
		justified = append(justified, check)
	}
	return justified, nil
}
