package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

var (
	// ErrShareNeedsRecoveryData means that a qualified dealer gave this member an invalid ordinary share.
	ErrShareNeedsRecoveryData = errors.New("the ordinary share is invalid and must be recovered from the justifications")
	// ErrInvalidShare means that a share does not match the joint commitments.
	ErrInvalidShare = errors.New("the share does not match the joint commitments")
)

// Receiver is an operator in its role as a member that receives a share. It is safe for concurrent use.
type Receiver struct {
	participant
	pads []group.Scalar // By dealer index - 1.
}

// NewReceiver fails unless the session's members include exactly this keyring's keys.
func (k *Keyring) NewReceiver(session *Session) (*Receiver, error) {
	self, err := k.newParticipant(session, session.Members, session.getEncryptionCurve())
	if err != nil {
		return nil, err
	}
	pads, err := self.derivePads(session.GetDealers(), false)
	return &Receiver{participant: self, pads: pads}, err
}

// HasValidShare reports whether a dealing with a valid index holds a valid share for this member. It checks no
// signature or proof of possession: every verifier of the key record does.
func (r *Receiver) HasValidShare(dealing *Dealing) bool {
	parsed, err := r.Session.ParseBody(dealing)
	return err == nil && r.verifyDealtShare(parsed)
}

func (r *Receiver) verifyDealtShare(dealing *ParsedDealing) bool {
	g := r.Session.Group
	share := g.NewScalar().Subtract(dealing.Ciphertexts[r.Index-1], r.pads[dealing.Header.Dealer-1])
	return dealing.Commitments.VerifyShare(g, int(r.Index), share)
}

// CheckDealing returns the parsed dealing if it holds a valid share for this member, and otherwise
// evidence against its dealer. It returns neither if the dealer did not sign the dealing, or if the
// share is invalid and proofs lacks a valid proof for the dealer.
func (r *Receiver) CheckDealing(dealing *Dealing, proofs ExchangeProofs) (*ParsedDealing, *Evidence) {
	s := r.Session
	if s.AuthenticateDealing(dealing) != nil {
		return nil, nil
	}
	parsed, err := s.ValidateDealing(dealing)
	if err != nil {
		return nil, s.NewDealingEvidence(dealing)
	}
	if r.verifyDealtShare(parsed) {
		return parsed, nil
	}
	if !s.verifyExchangeProof(dealing.Header.Dealer, proofs) {
		return nil, nil
	}
	evidence := s.NewDealingEvidence(dealing)
	evidence.Complaint = r.CreateComplaint(dealing.Header.Dealer, s.ComputeHeaderDigest(&dealing.Header))
	return nil, evidence
}

// CreateComplaint reveals the secret that this member shares with dealer. It ejects this member unless
// subject is the digest of an authentic header or receipt that holds an invalid share for it.
// The dealer's exchange key must have a verified proof of possession: see ExchangeProofs.
func (r *Receiver) CreateComplaint(dealer Index, subject Digest) *Complaint {
	s, g, secret := r.Session, group.Ed25519Group, r.keyring.scalars[purposeExchange]
	dealerKey, _ := decodeExchangeKey(s.GetDealer(dealer)) // NewReceiver has decoded it.
	complaint := &Complaint{Accuser: r.Index}
	complaint.SharedSecret, complaint.Proof = vss.ProveSharedSecret(g, s.computeComplaintLabel(r.Index, dealer, subject),
		secret, g.NewPoint().MultiplyBase(secret), dealerKey)
	complaint.Signature = r.keyring.signingKey.Sign(s.ComputeComplaintDigest(dealer, subject, complaint))
	return complaint
}

// CreateAcknowledgement accepts dealings that passed CheckDealing, and the unchecked ones of the member's own
// combination, unless that is nil.
func (r *Receiver) CreateAcknowledgement(
	accepted IndexSet, headerDigests *HeaderDigests, combination *CombinedPads,
) Acknowledgement {
	return r.Session.SignAcknowledgement(r.keyring.signingKey, r.Index, accepted, headerDigests, combination)
}

// combinePads returns the weighted sum of this member's pads from dealers.
func (r *Receiver) combinePads(dealers IndexSet, weights dealerWeights) group.Scalar {
	pads := make([]group.Scalar, 0, dealers.Count())
	for dealer := range dealers.All() {
		pads = append(pads, r.pads[dealer-1])
	}
	return weights.combineScalars(r.Session.Group, pads)
}

func (r *Receiver) decryptJointShare(transcript *Transcript) (group.Scalar, error) {
	s := r.Session
	if err := s.ValidateTranscript(transcript); err != nil {
		return nil, err
	}
	share, err := s.Group.DecodeScalar(getElement(transcript.Ciphertexts, int(r.Index)-1, group.ScalarSize))
	if err != nil {
		return nil, fmt.Errorf("joint encrypted share %d: %w", r.Index, err)
	}
	qualified := transcript.GetQualified()
	return share.Subtract(share, r.combinePads(qualified, s.computeWeights(qualified))), nil
}

func (r *Receiver) decryptRecordedShare(record *KeyRecord) (group.Scalar, error) {
	share, err := r.decryptJointShare(&record.Transcript)
	if err != nil {
		return nil, err
	}
	offset, err := r.Session.DeriveOffset(record)
	if err != nil {
		return nil, err
	}
	return share.Add(share, offset), nil
}

func (r *Receiver) checkShare(transcript *Transcript, share group.Scalar) error {
	s := r.Session
	publicShare, err := s.decodeConstant(transcript)
	if err != nil {
		return err
	}
	if s.IsReshare() && !publicShare.Equal(s.previousCommitments[0]) {
		return fmt.Errorf("session %s: the joint constant term is not the public key of generation %d", s.SessionID,
			s.Generation-1)
	}
	points, err := group.DecodeHintedPoints(s.Group, transcript.Commitments[s.Group.GetPointSize():],
		transcript.Hints[min(len(transcript.Hints), group.HintSize):])
	if err != nil {
		return fmt.Errorf("joint commitments: %w", err)
	}
	publicShare.Add(publicShare, group.SumPowers(s.Group, points, int(r.Index)))
	if !publicShare.Equal(s.Group.NewPoint().MultiplyBase(share)) {
		return fmt.Errorf("session %s, index %d: %w", s.SessionID, r.Index, ErrInvalidShare)
	}
	return nil
}

// DeriveShare returns the member's share of a recorded key, checked against the recorded commitments.
// After ErrShareNeedsRecoveryData, RecoverShare returns it.
func (r *Receiver) DeriveShare(record *KeyRecord) (group.Scalar, error) {
	share, err := r.decryptRecordedShare(record)
	if err == nil {
		err = r.checkShare(&record.Transcript, share)
	}
	if errors.Is(err, ErrInvalidShare) && len(record.PadDifferences) > 0 {
		if err = r.substituteSignedPads(record, share); err == nil {
			err = r.checkShare(&record.Transcript, share)
		}
	}
	isEncrypted := func(evidence *Evidence) bool { return !evidence.Receipt.UsesPads() }
	switch {
	case errors.Is(err, ErrInvalidShare) && slices.ContainsFunc(r.listInvalidReceipts(record), isEncrypted):
		return nil, ErrShareNeedsRecoveryData
	case err != nil:
		return nil, err
	}
	return share, nil
}

// listInvalidReceipts returns the authentic receipts that admit an invalid ordinary share for this member.
// A forged one must not make the member reveal the secret that it shares with an honest dealer.
func (r *Receiver) listInvalidReceipts(record *KeyRecord) (found []*Evidence) {
	s := r.Session
	if record.Dispute == nil || s.validateHeaderOrder(record.Headers) != nil {
		return nil
	}
	qualified := record.GetQualified()
	var receipts []*Receipt
	var pads []group.Scalar // Those of the verifiable encryptions.
	for index := range record.Dispute.Receipts {
		receipt := &record.Dispute.Receipts[index]
		if receipt.Recipients.Contains(r.Index) && qualified.Contains(receipt.Dealer) && s.validateReceipt(receipt) == nil {
			receipts = append(receipts, receipt)
			if !receipt.UsesPads() {
				pads = append(pads, r.pads[receipt.Dealer-1])
			}
		}
	}
	var padCommitments []byte
	if len(pads) > 0 {
		padCommitments = group.AppendPublicPoints(nil, group.MultiplyBaseEach(s.Group, pads))
	}
	for _, receipt := range receipts {
		var isValid bool
		if pointSize := s.Group.GetPointSize(); receipt.UsesPads() {
			isValid = s.hasDifferenceTag(receipt, r.Index, r.computePadDifference(receipt))
		} else {
			isValid, padCommitments = s.hasPadTag(receipt, r.Index, padCommitments[:pointSize]), padCommitments[pointSize:]
		}
		header := &record.Headers[qualified.CountBelow(receipt.Dealer)]
		if !isValid && s.authenticateReceipt(header, receipt) == nil {
			found = append(found, &Evidence{Descriptor: *s.Descriptor, Header: *header, Receipt: new(*receipt)})
		}
	}
	return found
}

// AuditReceipts returns evidence against each qualified dealer that gave this member an invalid share
// while it was absent. Errors can cancel, so callers audit a record even if its share is valid.
// It skips a dealer for which proofs lacks a valid proof, and isComplete is then false.
func (r *Receiver) AuditReceipts(record *KeyRecord, proofs ExchangeProofs) (found []*Evidence, isComplete bool) {
	invalid := r.listInvalidReceipts(record)
	found = slices.DeleteFunc(invalid, func(evidence *Evidence) bool {
		return !r.Session.verifyExchangeProof(evidence.Header.Dealer, proofs)
	})
	for _, evidence := range found {
		evidence.Complaint = r.CreateComplaint(evidence.Header.Dealer, r.Session.ComputeReceiptDigest(&evidence.Header,
			evidence.Receipt))
	}
	return found, len(found) == len(invalid)
}
