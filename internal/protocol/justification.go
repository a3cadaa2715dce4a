package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/group"
	"github.com/fuller-keyforge/keyforge/internal/pve"
	"github.com/fuller-keyforge/keyforge/internal/signature"
	"github.com/fuller-keyforge/keyforge/internal/wire"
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
	// PadTags holds, for each recipient, the tag of the pad under which its encrypted share is valid.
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
	if receipt.Dealer != header.Dealer || !signature.Verify(s.GetDealer(header.Dealer).SigningKey, s.ComputeReceiptDigest(header, receipt), receipt.Signature) {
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

func (s *Session) validateReceipt(receipt *Receipt) error {
	if size := receipt.Recipients.Count() * PadTagSize; len(receipt.PadTags) != size {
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
	// Encryption is a verifiable encryption of each recipient's share.
	Encryption []byte
	Signature  signature.Signature
}

// Transcode implements wire.Value.
func (j *Justification) Transcode(c *wire.Codec) {
	j.Receipt.Transcode(c)
	c.Bytes(&j.Encryption, MaxJustificationSize)
	c.Fixed(j.Signature[:])
}

// ComputeJustificationDigest returns what the dealer of header signs as its justification.
func (s *Session) ComputeJustificationDigest(header *Header, justification *Justification) Digest {
	receiptDigest := s.ComputeReceiptDigest(header, &justification.Receipt)
	return s.computeDigest("justification", header.Dealer, receiptDigest[:], justification.Encryption)
}

// NewEncryptionStatement returns what a justification of dealing with this receipt proves.
func (s *Session) NewEncryptionStatement(dealing *ParsedDealing, receipt *Receipt) (*pve.Statement, error) {
	label := s.ComputeReceiptDigest(&dealing.Header, receipt)
	var encodedKeys []byte
	for recipient := range receipt.Recipients.All() {
		key := s.GetMember(recipient).EncryptionKey
		if len(key) != s.Group.PointSize() {
			return nil, fmt.Errorf("encryption key of member %d has %d bytes, expected %d", recipient, len(key), s.Group.PointSize())
		}
		encodedKeys = append(encodedKeys, key...)
	}
	indices := receipt.Recipients.ListIndices()
	keys, err := s.Group.DecodePoints(encodedKeys)
	if err != nil {
		return nil, fmt.Errorf("encryption key of member %d: %w", indices[len(keys)], err)
	}
	return &pve.Statement{Group: s.Group, Label: label[:], Commitments: dealing.Commitments, Indices: indices, Keys: keys}, nil
}

// VerifyJustification checks the signatures and the content of a justification of a valid dealing.
func (s *Session) VerifyJustification(dealing *ParsedDealing, justification *Justification) (*pve.Ciphertext, error) {
	header := &dealing.Header
	if err := s.authenticateReceipt(header, &justification.Receipt); err != nil {
		return nil, err
	}
	if !signature.Verify(s.GetDealer(header.Dealer).SigningKey, s.ComputeJustificationDigest(header, justification), justification.Signature) {
		return nil, fmt.Errorf("the justification of dealer %d has an invalid signature", header.Dealer)
	}
	return s.validateJustification(dealing, justification)
}

func (s *Session) validateJustification(dealing *ParsedDealing, justification *Justification) (*pve.Ciphertext, error) {
	receipt := &justification.Receipt
	if err := s.validateReceipt(receipt); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJustification, err)
	}
	statement, err := s.NewEncryptionStatement(dealing, receipt)
	if err != nil {
		return nil, err
	}
	padCommitments := s.encodePadCommitments(dealing, receipt.Recipients)
	for recipient := range receipt.Recipients.All() {
		if !s.hasPadTag(receipt, recipient, getElement(padCommitments, receipt.Recipients.CountBelow(recipient), s.Group.PointSize())) {
			return nil, fmt.Errorf("%w: the pad tag of member %d does not match the dealing", ErrInvalidJustification, recipient)
		}
	}
	ciphertext, err := pve.Verify(statement, justification.Encryption)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidJustification, err)
	}
	return ciphertext, nil
}

// encodePadCommitments concatenates, for each of members, the public encoding of the commitment to the only pad
// under which its encrypted share is valid.
func (s *Session) encodePadCommitments(dealing *ParsedDealing, members IndexSet) []byte {
	return s.Group.AppendPublicPoints(nil, s.computePadCommitments(dealing, members))
}

func (s *Session) computePadCommitments(dealing *ParsedDealing, members IndexSet) []group.Point {
	ciphertexts := make([]group.Scalar, 0, members.Count())
	for member := range members.All() {
		ciphertexts = append(ciphertexts, dealing.Ciphertexts[member-1])
	}
	commitments := s.Group.MultiplyBaseEach(ciphertexts)
	for position, publicShare := range dealing.Commitments.EvaluateEach(s.Group, members.ListIndices()) {
		commitments[position].Subtract(commitments[position], publicShare)
	}
	return commitments
}

// NewReceipt returns the unsigned receipt that is consistent with dealing, for valid recipients.
func (s *Session) NewReceipt(dealing *ParsedDealing, recipients IndexSet) Receipt {
	receipt, padCommitments := Receipt{Dealer: dealing.Header.Dealer, Recipients: recipients}, s.encodePadCommitments(dealing, recipients)
	for recipient := range recipients.All() {
		padCommitment := getElement(padCommitments, recipients.CountBelow(recipient), s.Group.PointSize())
		receipt.PadTags = append(receipt.PadTags, s.computePadTag(receipt.Dealer, recipient, padCommitment)...)
	}
	return receipt
}

// CreateJustification encrypts the recipients' shares of the dealer's own dealing.
// It verifies the result before signing, because a signed invalid justification ejects the dealer.
func (d *Dealer) CreateJustification(dealing *Dealing, recipients IndexSet, random io.Reader) (*Justification, error) {
	s := d.Session
	if err := s.validateRecipients(recipients); err != nil {
		return nil, err
	}
	parsed, err := s.ParseDealing(dealing)
	if err != nil {
		return nil, err
	}
	justification := &Justification{Receipt: s.NewReceipt(parsed, recipients)}
	statement, err := s.NewEncryptionStatement(parsed, &justification.Receipt)
	if err != nil {
		return nil, err
	}
	shares := make([]group.Scalar, len(statement.Indices))
	for position, index := range statement.Indices {
		shares[position] = d.polynomial.Evaluate(s.Group, index)
	}
	if justification.Encryption, err = pve.Encrypt(statement, shares, random); err != nil {
		return nil, err
	}
	if _, err := pve.Verify(statement, justification.Encryption); err != nil {
		return nil, fmt.Errorf("verify own justification: %w", err)
	}
	justification.Receipt.Signature = d.keyring.signingKey.Sign(s.ComputeReceiptDigest(&dealing.Header, &justification.Receipt))
	justification.Signature = d.keyring.signingKey.Sign(s.ComputeJustificationDigest(&dealing.Header, justification))
	return justification, nil
}
