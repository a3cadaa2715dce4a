package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/pve"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const (
	// PadTagSize is the size of the hash of a pad's commitment.
	PadTagSize = 16
	// MaxJustificationSize limits the ciphertext and proofs of a justification.
	MaxJustificationSize = 32 << 10
)

// ErrInvalidJustification is wrapped by the errors that are the dealer's provable fault.
var ErrInvalidJustification = errors.New("invalid justification")

// Receipt is the part of a justification that the key record keeps. It lets a recipient convict the
// dealer of an invalid share without the dealing.
type Receipt struct {
	Dealer     Index
	Recipients IndexSet
	// PadTags holds, for each recipient, the tag of the pad under which its encrypted share is valid. If UsesPads,
	// the tags are those of the pad differences, and a PadSelection follows them.
	PadTags   []byte
	Signature signature.Signature
}

// Transcode implements wire.Value.
func (r *Receipt) Transcode(c *wire.Codec) {
	wire.Uint(c, &r.Dealer)
	wire.Uint(c, &r.Recipients)
	c.Bytes(&r.PadTags, MaxCommitteeSize*PadTagSize)
	c.Fixed(r.Signature[:])
}

// ComputeReceiptDigest returns what the dealer of header signs as its receipt.
func (s *Session) ComputeReceiptDigest(header *Header, receipt *Receipt) Digest {
	headerDigest := s.ComputeHeaderDigest(header)
	return s.computeDigest("receipt", receipt.Dealer, headerDigest[:], encodeInteger(receipt.Recipients), receipt.PadTags)
}

func (s *Session) authenticateReceipt(header *Header, receipt *Receipt) error {
	if receipt.Dealer != header.Dealer || !signature.Verify(s.GetDealer(header.Dealer).SigningKey,
		s.ComputeReceiptDigest(header, receipt), receipt.Signature) {
		return fmt.Errorf("the receipt is not signed by dealer %d for this header", header.Dealer)
	}
	return nil
}

func (s *Session) validateRecipients(recipients IndexSet) error {
	if recipients == 0 || recipients&^s.GetAllIndices() != 0 || recipients.Count() > s.GetFaultLimit() {
		return fmt.Errorf("recipients are %v, expected 1 to %d members", recipients.ListIndices(), s.GetFaultLimit())
	}
	return nil
}

// usesPads is Receipt.UsesPads for a receipt that may be malformed.
func (s *Session) usesPads(receipt *Receipt) bool {
	return s.Version.hasSignedPads() && receipt.UsesPads()
}

func (s *Session) validateReceipt(receipt *Receipt) error {
	if s.usesPads(receipt) {
		if _, err := receipt.DecodePadSelection(); err != nil {
			return err
		}
	} else if size := receipt.Recipients.Count() * PadTagSize; len(receipt.PadTags) != size {
		return fmt.Errorf("pad tags have %d bytes, expected %d", len(receipt.PadTags), size)
	}
	return s.validateRecipients(receipt.Recipients)
}

// computePadTag takes the public encoding of the pad's commitment.
func (s *Session) computePadTag(dealer, recipient Index, padCommitment []byte) []byte {
	digest := s.computeDigest("pad-tag", dealer, encodeInteger(recipient), padCommitment)
	return digest[:PadTagSize]
}

// hasPadTag reports whether a validated receipt lists the publicly encoded padCommitment for one of its recipients.
func (s *Session) hasPadTag(receipt *Receipt, recipient Index, padCommitment []byte) bool {
	listed := getElement(receipt.PadTags, receipt.Recipients.CountBelow(recipient), PadTagSize)
	return bytes.Equal(listed, s.computePadTag(receipt.Dealer, recipient, padCommitment))
}

// Justification is a dealer's public answer for the members that have not acknowledged its dealing.
// It reveals no share.
type Justification struct {
	Receipt Receipt
	// Encryption is a verifiable encryption of each recipient's share, or an encoded PadJustification.
	Encryption []byte
	Signature  signature.Signature
	// Hints are those of pve.EncryptHinted, then the recipients' pad commitments and their hints; or those of the
	// signed pads. They are untrusted, and not part of the encoding. A message may carry them beside it.
	Hints []byte
	// ReceiptHint is that of the receipt's signature, and travels like Hints.
	ReceiptHint group.Hint
}

// Transcode implements wire.Value.
func (j *Justification) Transcode(c *wire.Codec) {
	j.Receipt.Transcode(c)
	c.Bytes(&j.Encryption, MaxJustificationSize)
	c.Fixed(j.Signature[:])
}

// IsSigned reports whether the justification has a signature beside its receipt's. Only then can it be evidence.
func (j *Justification) IsSigned() bool { return j.Signature != signature.Signature{} }

// ComputeJustificationDigest returns what the dealer of header signs as its justification.
func (s *Session) ComputeJustificationDigest(header *Header, justification *Justification) Digest {
	receiptDigest := s.ComputeReceiptDigest(header, &justification.Receipt)
	return s.computeDigest("justification", header.Dealer, receiptDigest[:], justification.Encryption)
}

// getEncryptionScheme depends on the descriptor alone, so old evidence and recovery data keep their scheme.
func (s *Session) getEncryptionScheme() pve.Scheme {
	return pve.Scheme{Group: s.Group, KeyGroup: groupByPurpose[s.getEncryptionCurve()]}
}

func (d *Descriptor) getEncryptionCurve() group.ID { return d.Version.selectEncryptionCurve(d.Curve) }

// selectEncryptionCurve returns the curve on which sessions of this version verifiably encrypt shares of keyCurve.
func (v Version) selectEncryptionCurve(keyCurve group.ID) group.ID {
	if v.encryptsOnEd25519() {
		return group.Ed25519
	}
	return keyCurve
}

// NewEncryptionStatement returns what a justification of dealing with this receipt proves.
func (s *Session) NewEncryptionStatement(dealing *ParsedDealing, receipt *Receipt) (*pve.Statement, error) {
	keys, err := s.decodeEncryptionKeys(receipt.Recipients)
	if err != nil {
		return nil, err
	}
	return s.newStatement(dealing, receipt, keys), nil
}

func (s *Session) newStatement(dealing *ParsedDealing, receipt *Receipt, keys []group.Point) *pve.Statement {
	label := s.ComputeReceiptDigest(&dealing.Header, receipt)
	return &pve.Statement{Scheme: s.getEncryptionScheme(), Label: label[:], Commitments: dealing.Commitments,
		Indices: receipt.Recipients.ListIndices(), Keys: keys}
}

func (s *Session) decodeEncryptionKeys(members IndexSet) ([]group.Point, error) {
	var encoded []byte
	g := s.getEncryptionScheme().KeyGroup
	for member := range members.All() {
		key := s.GetMember(member).EncryptionKey
		if len(key) != g.GetPointSize() {
			return nil, fmt.Errorf("encryption key of member %d has %d bytes, expected %d", member, len(key),
				g.GetPointSize())
		}
		encoded = append(encoded, key...)
	}
	keys, err := group.DecodePoints(g, encoded)
	if err != nil {
		return nil, fmt.Errorf("encryption key of member %d: %w", members.ListIndices()[len(keys)], err)
	}
	return keys, nil
}

func (d *ParsedDealing) listCiphertexts(members IndexSet) []group.Scalar {
	ciphertexts := make([]group.Scalar, 0, members.Count())
	for member := range members.All() {
		ciphertexts = append(ciphertexts, d.Ciphertexts[member-1])
	}
	return ciphertexts
}

// computePadCommitments returns, for each of members, the commitment to the only pad under which its encrypted share is
// valid.
func (s *Session) computePadCommitments(dealing *ParsedDealing, members IndexSet) []group.Point {
	commitments := group.MultiplyBaseEach(s.Group, dealing.listCiphertexts(members))
	for index, publicShare := range dealing.Commitments.EvaluateEach(s.Group, members.ListIndices()) {
		commitments[index].Subtract(commitments[index], publicShare)
	}
	return commitments
}

// NewReceipt returns the unsigned receipt that is consistent with dealing, for valid recipients.
func (s *Session) NewReceipt(dealing *ParsedDealing, recipients IndexSet) Receipt {
	return s.tagPadCommitments(dealing.Header.Dealer, recipients, s.computePadCommitments(dealing, recipients))
}

func (s *Session) tagPadCommitments(dealer Index, recipients IndexSet, commitments []group.Point) Receipt {
	receipt, padCommitments := Receipt{Dealer: dealer, Recipients: recipients}, group.AppendPublicPoints(nil, commitments)
	for recipient := range recipients.All() {
		padCommitment := getElement(padCommitments, recipients.CountBelow(recipient), s.Group.GetPointSize())
		receipt.PadTags = append(receipt.PadTags, s.computePadTag(receipt.Dealer, recipient, padCommitment)...)
	}
	return receipt
}

// CreateJustification encrypts the recipients' shares of the dealer's own dealing.
// It verifies the result before signing, because a signed invalid justification ejects the dealer.
func (d *Dealer) CreateJustification(dealing *Dealing, recipients IndexSet, random io.Reader) (*Justification, error) {
	return d.createJustification(dealing, recipients, random, true)
}

// CreateUnsignedJustification signs only the receipt. That saves the verification: an invalid result is no evidence.
func (d *Dealer) CreateUnsignedJustification(
	dealing *Dealing, recipients IndexSet, random io.Reader,
) (*Justification, error) {
	return d.createJustification(dealing, recipients, random, false)
}

func (d *Dealer) createJustification(
	dealing *Dealing, recipients IndexSet, random io.Reader, isSigned bool,
) (*Justification, error) {
	s := d.Session
	if err := s.validateRecipients(recipients); err != nil {
		return nil, err
	}
	parsed, err := s.ParseDealing(dealing)
	if err != nil {
		return nil, err
	}
	// pad * G equals the pad commitment of NewReceipt if the share matches the commitments, which pve.VerifyHinted checks
	// below. Without that check, each pad must be the derived one, whose tag cannot convict the dealer.
	var shares, pads []group.Scalar
	for recipient := range recipients.All() {
		share := d.polynomial.Evaluate(s.Group, int(recipient))
		pad := s.Group.NewScalar().Subtract(parsed.Ciphertexts[recipient-1], share)
		if !isSigned && !pad.Equal(d.pads[recipient-1]) {
			return nil, fmt.Errorf("the dealing does not hold the dealer's share for member %d", recipient)
		}
		shares, pads = append(shares, share), append(pads, pad)
	}
	padCommitments := group.MultiplyBaseEach(s.Group, pads)
	justification := &Justification{Receipt: s.tagPadCommitments(dealing.Header.Dealer, recipients, padCommitments)}
	statement, err := s.NewEncryptionStatement(parsed, &justification.Receipt)
	if err != nil {
		return nil, err
	}
	if justification.Encryption, justification.Hints, err = pve.EncryptHinted(statement, shares, random); err != nil {
		return nil, err
	}
	hints, padHints := group.AppendHintedPoints(justification.Hints, padCommitments)
	justification.Hints = append(hints, padHints...)
	justification.Receipt.Signature = d.keyring.signingKey.Sign(s.ComputeReceiptDigest(&dealing.Header,
		&justification.Receipt))
	if !isSigned {
		return justification, nil
	}
	if _, err := pve.VerifyHinted(statement, justification.Encryption, justification.Hints); err != nil {
		return nil, fmt.Errorf("verify own justification: %w", err)
	}
	justification.Signature = d.keyring.signingKey.Sign(s.ComputeJustificationDigest(&dealing.Header, justification))
	return justification, nil
}
