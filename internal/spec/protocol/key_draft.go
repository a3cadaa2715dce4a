package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// VerificationQuorum is the number of replicas that verify and sign a key record.
const VerificationQuorum = 2

// KeyDraft determines a key record, but does not reveal its offset. Exactly one of Certificate and Dispute is set.
type KeyDraft struct {
	Certificate *Certificate
	// Basis is that of Certificate. It is not part of the encoding, and a message carries it beside that.
	Basis CertificateBasis
	// Dispute lacks its RecoveryDigest, and Qualified lists its qualified dealers.
	Dispute   *DisputeRecord
	Qualified IndexSet
}

// Transcode implements wire.Value.
func (d *KeyDraft) Transcode(c *wire.Codec) {
	(*unhintedDraft)(d).Transcode(c)
	if d.Certificate != nil {
		d.Certificate.TranscodeHints(c)
	}
}

type unhintedDraft KeyDraft

func (d *unhintedDraft) Transcode(c *wire.Codec) {
	wire.Optional(c, &d.Certificate)
	wire.Optional(c, &d.Dispute)
	wire.Uint(c, &d.Qualified)
}

// ComputeDigest returns the hash of the draft without its decoding hints.
func (d *KeyDraft) ComputeDigest() Digest {
	digest := computeValueDigest("key-draft", (*unhintedDraft)(d))
	if d.Basis.IsEmpty() {
		return digest
	}
	return ComputeDigest("key-draft-basis", digest[:], wire.Encode(&d.Basis))
}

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
	// Recovery is nil unless Record has receipts of verifiable encryptions.
	Recovery *Recovery
	// Verifications are replicas' signatures of ComputeVerificationDigest.
	Verifications []Approval
}

// ComputeVerificationDigest returns what a replica signs for a record that its own call of BuildKey returned.
func ComputeVerificationDigest(context Digest, vrfKey signature.PublicKey, record *KeyRecord) Digest {
	recordDigest := record.ComputeDigest()
	return ComputeDigest("key-verification", context[:], vrfKey[:], recordDigest[:])
}

// KeyBuild holds the arguments and the results of one call of BuildKey.
type KeyBuild struct {
	Session *Session
	Draft   *KeyDraft
	Inputs  *DisputeInputs
	VRFKey  *signature.PrivateKey
	// BuildKeys sets either Key or Err.
	Key *VerifiedKey
	Err error
}

// BuildKey verifies a draft from any source, and returns its key without Verifications. Only a dispute needs inputs.
func (s *Session) BuildKey(draft *KeyDraft, inputs *DisputeInputs, vrfKey *signature.PrivateKey) (*VerifiedKey, error) {
	build := &KeyBuild{Session: s, Draft: draft, Inputs: inputs, VRFKey: vrfKey}
	BuildKeys([]*KeyBuild{build})
	return build.Key, build.Err
}

// BuildKeys gives each build the result of BuildKey. It verifies the signatures of all unanimous drafts together.
func BuildKeys(builds []*KeyBuild) {
	var unanimous []*KeyBuild
	var batches []*signature.Batch
	for _, b := range builds {
		switch {
		case (b.Draft.Certificate == nil) == (b.Draft.Dispute == nil):
			b.Err = errors.New("the draft must have either a certificate or a dispute")
		case b.Draft.Dispute != nil:
			b.finishBuild(b.Session.buildDisputedKey(b.Draft, b.Inputs, b.VRFKey))
		default:
			batch := new(signature.Batch)
			b.Err = b.Session.prepareUnanimousCertificate(b.Draft.Certificate, batch)
			if b.Err == nil {
				unanimous, batches = append(unanimous, b), append(batches, batch)
			}
		}
	}
	for index, isValid := range signature.VerifyBatches(batches) {
		b := unanimous[index]
		if !isValid {
			b.Err = errCertificateSignature
			continue
		}
		if b.Err = b.Session.verifyCertificateBasis(b.Draft.Certificate, &b.Draft.Basis); b.Err != nil {
			continue
		}
		record, err := b.Session.NewKeyRecord(b.Draft.Certificate, nil, b.VRFKey)
		b.finishBuild(&VerifiedKey{Record: record}, err)
	}
}

func (b *KeyBuild) finishBuild(key *VerifiedKey, err error) {
	b.Err = err
	if err != nil {
		return
	}
	// More than f members can make the dealings sum to the identity, which has no valid encoding.
	if err := b.Session.checkCommitments(key.Record); err != nil {
		b.Err = fmt.Errorf("joint commitments: %w", err)
		return
	}
	b.Key = key
}

// checkCommitments takes a result of NewKeyRecord, whose offset has outdated the first hint.
func (s *Session) checkCommitments(record *KeyRecord) error {
	if _, err := s.decodeConstant(record.Commitments); err != nil {
		return err
	}
	_, err := vss.DecodeHintedCommitments(s.Group, record.Commitments[s.Group.GetPointSize():],
		record.Hints[min(group.HintSize, len(record.Hints)):], int(s.Threshold)-1)
	return err
}

func (s *Session) buildDisputedKey(
	draft *KeyDraft, inputs *DisputeInputs, vrfKey *signature.PrivateKey,
) (*VerifiedKey, error) {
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
	if err := s.prepareBases(certificate, draft, inputs, bases); err != nil {
		return nil, err
	}
	var isValid []bool
	var dealerErr error
	dispute.RecoveryDigest = (Digest{})
	parallel.RunAll(func() { isValid = signature.VerifyBatches([]*signature.Batch{signatures, bases}) }, func() {
		// The sum of validated dealings passes by construction. The second replica has validated none, and checks that.
		if slices.ContainsFunc(dealings, func(dealing *ParsedDealing) bool { return dealing.validatedIn != s }) {
			dealerErr = s.verifyDealers(certificate)
		}
	}, func() {
		if key.Recovery = s.NewRecovery(justified); key.Recovery != nil {
			dispute.RecoveryDigest = key.Recovery.ComputeDigest()
		}
	})
	switch {
	case dealerErr != nil:
		return nil, dealerErr
	case !isValid[0]:
		return nil, errDisputeSignature
	case !isValid[1]:
		return nil, errors.New("the basis of an acknowledgement has an invalid signature, or covers an invalid share")
	}
	if key.Record, err = s.NewKeyRecord(certificate, &dispute, vrfKey); err != nil {
		return nil, err
	}
	key.Record.PadDifferences = s.SumPadDifferences(draft.Qualified, justified)
	return key, nil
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
