package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Offense is a reason for ejection.
type Offense uint8

// The offenses. There are no others.
const (
	OffenseEquivocation Offense = iota + 1
	OffenseMalformedDealing
	OffenseInvalidShare
	OffenseFalseComplaint
	OffenseInvalidJustification
	OffenseInvalidPartialSignature
	OffenseInvalidPad
	OffenseInvalidExtension
	OffenseInvalidProduct
	OffenseInvalidECDSAPartialSignature
)

func (o Offense) String() string {
	names := [...]string{"equivocation", "malformed-dealing", "invalid-share", "false-complaint", "invalid-justification",
		"invalid-partial-signature", "invalid-pad", "invalid-extension", "invalid-product",
		"invalid-ecdsa-partial-signature"}
	if o == 0 || int(o) > len(names) {
		return fmt.Sprintf("offense(%d)", uint8(o))
	}
	return names[o-1]
}

// IsInSignature reports whether a signer commits the offense. Its evidence then publishes what was being signed.
func (o Offense) IsInSignature() bool {
	return o == OffenseInvalidPartialSignature || o >= OffenseInvalidExtension && o <= OffenseInvalidECDSAPartialSignature
}

// Complaint accuses a dealer of an invalid share, and reveals the pair's Diffie-Hellman secret.
// Its signature binds a subject: the digest of the dealer's header or of its receipt.
type Complaint struct {
	Accuser      Index
	SharedSecret []byte
	Proof        []byte
	Signature    signature.Signature
}

// Transcode implements wire.Value.
func (m *Complaint) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Accuser)
	c.Bytes(&m.SharedSecret, maxPointSize)
	c.Bytes(&m.Proof, maxProofSize)
	c.Fixed(m.Signature[:])
}

// ComputeComplaintDigest returns what the accuser signs.
func (s *Session) ComputeComplaintDigest(dealer Index, subject Digest, complaint *Complaint) Digest {
	return s.computeDigest("complaint", complaint.Accuser, encodeInteger(dealer), subject[:], complaint.SharedSecret,
		complaint.Proof)
}

func (s *Session) computeComplaintLabel(accuser, dealer Index, subject Digest) []byte {
	label := s.computeDigest("complaint-proof", accuser, encodeInteger(dealer), subject[:])
	return label[:]
}

// Evidence is a self-contained proof of an offense. Besides Descriptor and Header, it has one of these forms:
//
//	ConflictingHeader      equivocation
//	Body                   malformed dealing (the body may be empty)
//	Body, Complaint        invalid share or false complaint
//	Receipt, Complaint     invalid share or false complaint, after the key was issued
//	Body, Justification    invalid justification
//	PadComplaint           invalid pad, by a member; Header is the accuser's
type Evidence struct {
	Descriptor        Descriptor
	Header            Header
	Body              []byte
	ConflictingHeader *Header
	Complaint         *Complaint
	Receipt           *Receipt
	Justification     *Justification
	PadComplaint      *PadComplaint
}

// The values that select the last field of encoded Evidence.
const (
	evidenceWithoutSuffix uint8 = iota
	evidenceWithJustification
	evidenceWithPadComplaint
)

// Transcode implements wire.Value.
func (e *Evidence) Transcode(c *wire.Codec) {
	e.Descriptor.Transcode(c)
	e.Header.Transcode(c)
	c.Bytes(&e.Body, MaxBodySize)
	wire.Optional(c, &e.ConflictingHeader)
	wire.Optional(c, &e.Complaint)
	wire.Optional(c, &e.Receipt)
	form := evidenceWithoutSuffix
	if c.IsDecoding() {
		e.Justification, e.PadComplaint = nil, nil
	} else if e.PadComplaint != nil {
		form = evidenceWithPadComplaint
	} else if e.Justification != nil {
		form = evidenceWithJustification
	}
	switch wire.Uint(c, &form); form {
	case evidenceWithoutSuffix:
	case evidenceWithJustification:
		wire.Pointee(c, &e.Justification)
	case evidenceWithPadComplaint:
		wire.Pointee(c, &e.PadComplaint)
	default:
		c.Fail("the evidence has form %d, expected 0 to %d", form, evidenceWithPadComplaint)
	}
}

// NewDealingEvidence returns evidence of a malformed dealing. Adding a Complaint or a Justification changes the charge.
func (s *Session) NewDealingEvidence(dealing *Dealing) *Evidence {
	return &Evidence{Descriptor: *s.Descriptor, Header: dealing.Header, Body: dealing.Body}
}

// NewEquivocationEvidence returns evidence that a dealer signed both headers.
func (s *Session) NewEquivocationEvidence(first, second Header) *Evidence {
	return &Evidence{Descriptor: *s.Descriptor, Header: first, ConflictingHeader: &second}
}

// Verdict is the result of judging evidence.
type Verdict struct {
	Offense Offense
	// Culprit is identified by its signing key. Its other fields are only as trustworthy as the descriptor.
	Culprit Member
	// Explanation says what the culprit did, in terms of committee indices.
	Explanation string
}

// Judge returns whom the evidence convicts, or an error if it convicts nobody. It depends on nothing
// but the evidence, and convicts only a key that signed something that no honest operator signs.
func (e *Evidence) Judge() (Verdict, error) {
	s, err := NewSession(&e.Descriptor)
	if err != nil {
		return Verdict{}, err
	}
	if err := s.VerifyHeader(&e.Header); err != nil {
		return Verdict{}, err
	}
	switch hasBody := len(e.Body) > 0; {
	case e.PadComplaint != nil:
		if e.ConflictingHeader == nil && !hasBody && e.Complaint == nil && e.Receipt == nil && e.Justification == nil {
			return s.judgePadComplaint(e.Header.Dealer, e.PadComplaint)
		}
	case e.ConflictingHeader != nil && !hasBody && e.Complaint == nil && e.Receipt == nil && e.Justification == nil:
		return s.judgeEquivocation(&e.Header, e.ConflictingHeader)
	case e.ConflictingHeader == nil && e.Receipt != nil && e.Complaint != nil && !hasBody && e.Justification == nil:
		return s.judgeReceipt(&e.Header, e.Receipt, e.Complaint)
	case e.ConflictingHeader == nil && e.Receipt == nil && (e.Complaint == nil || e.Justification == nil):
		return s.judgeDealing(&Dealing{Header: e.Header, Body: e.Body}, e.Complaint, e.Justification)
	}
	return Verdict{}, errors.New("the evidence has a combination of messages that matches no offense")
}

func (s *Session) convictDealer(dealer Index, offense Offense, explanation string) Verdict {
	return Verdict{Offense: offense, Culprit: *s.GetDealer(dealer), Explanation: fmt.Sprintf("dealer %d %s", dealer,
		explanation)}
}

func (s *Session) judgeEquivocation(first, second *Header) (Verdict, error) {
	if first.Dealer != second.Dealer || first.HasSameContent(second) {
		return Verdict{}, errors.New("the headers do not conflict: they have different dealers or the same content")
	}
	if err := s.VerifyHeader(second); err != nil {
		return Verdict{}, err
	}
	return s.convictDealer(first.Dealer, OffenseEquivocation, "signed two different dealings for one session"), nil
}

func (s *Session) judgeDealing(dealing *Dealing, complaint *Complaint, justification *Justification) (Verdict, error) {
	dealer := dealing.Header.Dealer
	if ComputeBodyDigest(dealing.Body) != dealing.Header.BodyDigest {
		return Verdict{}, fmt.Errorf("the body of dealer %d does not match its header", dealer)
	}
	parsed, err := s.ValidateDealing(dealing)
	switch {
	case complaint == nil && justification == nil:
		if err == nil {
			return Verdict{}, fmt.Errorf("the dealing of dealer %d is well formed", dealer)
		}
		return s.convictDealer(dealer, OffenseMalformedDealing, "signed a malformed dealing: "+err.Error()), nil
	case err != nil:
		return Verdict{}, fmt.Errorf("a malformed dealing must be submitted alone: %w", err)
	case complaint != nil:
		return s.judgeComplaint(dealer, s.ComputeHeaderDigest(&dealing.Header), complaint,
			func(pairKey *Secret) bool {
				var accuser IndexSet
				accuser.Add(complaint.Accuser)
				return s.commitToPad(pairKey, dealer, complaint.Accuser).Equal(s.computePadCommitments(parsed, accuser)[0])
			})
	}
	switch _, err = s.VerifyJustification(parsed, justification); {
	case errors.Is(err, ErrInvalidJustification):
		return s.convictDealer(dealer, OffenseInvalidJustification, "signed an "+err.Error()), nil
	case err == nil:
		return Verdict{}, fmt.Errorf("the justification of dealer %d is valid", dealer)
	}
	return Verdict{}, err
}

func (s *Session) judgeReceipt(header *Header, receipt *Receipt, complaint *Complaint) (Verdict, error) {
	if err := errors.Join(s.authenticateReceipt(header, receipt), s.validateReceipt(receipt)); err != nil {
		return Verdict{}, err
	}
	if !receipt.Recipients.Contains(complaint.Accuser) {
		return Verdict{}, fmt.Errorf("accuser %d is not a recipient of the receipt", complaint.Accuser)
	}
	return s.judgeComplaint(header.Dealer, s.ComputeReceiptDigest(header, receipt), complaint,
		func(pairKey *Secret) bool {
			accuser := complaint.Accuser
			if receipt.UsesPads() {
				return s.hasDifferenceTag(receipt, accuser, s.derivePadDifference(pairKey, receipt, accuser))
			}
			return s.hasPadTag(receipt, accuser, s.commitToPad(pairKey, header.Dealer, accuser).AppendPublic(nil))
		})
}

func (s *Session) commitToPad(pairKey *Secret, dealer, member Index) group.Point {
	return s.Group.NewPoint().MultiplyBase(s.derivePad(pairKey, dealer, member))
}

// judgeComplaint convicts the dealer unless the true pair key satisfies isShareValid, and otherwise the accuser.
func (s *Session) judgeComplaint(
	dealer Index, subject Digest, complaint *Complaint, isShareValid func(pairKey *Secret) bool,
) (Verdict, error) {
	if !s.GetAllIndices().Contains(complaint.Accuser) {
		return Verdict{}, fmt.Errorf("accuser index is %d, expected 1 to %d", complaint.Accuser, len(s.Members))
	}
	accuser := s.GetMember(complaint.Accuser)
	if !signature.Verify(accuser.SigningKey, s.ComputeComplaintDigest(dealer, subject, complaint), complaint.Signature) {
		return Verdict{}, fmt.Errorf("the complaint of member %d has an invalid signature", complaint.Accuser)
	}
	accuserKey, accuserErr := decodeExchangeKey(accuser)
	dealerKey, dealerErr := decodeExchangeKey(s.GetDealer(dealer))
	if err := errors.Join(accuserErr, dealerErr); err != nil {
		return Verdict{}, err
	}
	reason := "with an invalid proof of their shared secret"
	label := s.computeComplaintLabel(complaint.Accuser, dealer, subject)
	if shared, isValid := vss.VerifySharedSecret(group.Ed25519Group, label, accuserKey, dealerKey, complaint.SharedSecret,
		complaint.Proof); isValid {
		if !isShareValid(new(derivePairKey(shared))) {
			return s.convictDealer(dealer, OffenseInvalidShare,
				fmt.Sprintf("signed a share for member %d that does not match its commitments", complaint.Accuser)), nil
		}
		reason = "although its share is valid"
	}
	return Verdict{Offense: OffenseFalseComplaint, Culprit: *accuser,
		Explanation: fmt.Sprintf("member %d signed a complaint against dealer %d %s", complaint.Accuser, dealer, reason)}, nil
}
