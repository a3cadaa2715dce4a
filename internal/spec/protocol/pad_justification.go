package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PadJustification is the content of a justification that encrypts each recipient's share under a signed pad.
type PadJustification struct {
	// Nonce is encoded in the receipt, and the rest as Justification.Encryption.
	Nonce PadNonce
	// Uses has an element per recipient, in index order.
	Uses []PadUse
}

// PadUse spends a signed pad on one share.
type PadUse struct {
	// Difference is the pad of the dealing minus the signed pad, as a scalar.
	Difference [group.ScalarSize]byte
	Pad        SignedPad
}

// Transcode implements wire.Value.
func (u *PadUse) Transcode(c *wire.Codec) {
	c.Fixed(u.Difference[:])
	u.Pad.Transcode(c)
}

// Transcode implements wire.Value.
func (j *PadJustification) Transcode(c *wire.Codec) { wire.List(c, &j.Uses, MaxCommitteeSize) }

// PadSelection follows the tags in the receipt of a PadJustification. It lets each recipient derive its signed pad.
type PadSelection struct {
	Nonce PadNonce
	// Indices has an element per recipient, in index order.
	Indices []uint32
}

// Transcode implements wire.Value.
func (p *PadSelection) Transcode(c *wire.Codec) {
	c.Fixed(p.Nonce[:])
	wire.UintList(c, &p.Indices, MaxCommitteeSize)
}

// UsesPads reports whether a well-formed receipt belongs to a PadJustification, and not to a verifiable encryption.
func (r *Receipt) UsesPads() bool { return len(r.PadTags) > r.Recipients.Count()*PadTagSize }

// DecodePadSelection takes a receipt for which UsesPads is true.
func (r *Receipt) DecodePadSelection() (*PadSelection, error) {
	selection, recipientCount := new(PadSelection), r.Recipients.Count()
	if err := wire.Decode(r.PadTags[recipientCount*PadTagSize:], selection); err != nil {
		return nil, fmt.Errorf("pad selection: %w", err)
	}
	if len(selection.Indices) != recipientCount {
		return nil, fmt.Errorf("the pad selection has %d indices, expected %d", len(selection.Indices), recipientCount)
	}
	return selection, nil
}

// computeDifferenceTag takes an encoded scalar.
func (s *Session) computeDifferenceTag(dealer, recipient Index, difference []byte) []byte {
	digest := s.computeDigest("pad-difference-tag", dealer, encodeInteger(recipient), difference)
	return digest[:PadTagSize]
}

// newPadReceipt returns the unsigned receipt of content, which has one use per recipient.
func (s *Session) newPadReceipt(dealer Index, recipients IndexSet, content *PadJustification) Receipt {
	tags := make([]byte, 0, len(content.Uses)*(PadTagSize+4)+len(content.Nonce)+1)
	selection := &PadSelection{Nonce: content.Nonce, Indices: make([]uint32, 0, len(content.Uses))}
	for recipient := range recipients.All() {
		use := &content.Uses[recipients.CountBelow(recipient)]
		tags = append(tags, s.computeDifferenceTag(dealer, recipient, use.Difference[:])...)
		selection.Indices = append(selection.Indices, use.Pad.Index)
	}
	return Receipt{Dealer: dealer, Recipients: recipients, PadTags: wire.Append(tags, selection)}
}

// EncodePadJustification returns the justification of content, without signatures. content has one use per recipient.
func (s *Session) EncodePadJustification(dealer Index, recipients IndexSet, content *PadJustification) *Justification {
	justification := &Justification{Receipt: s.newPadReceipt(dealer, recipients, content),
		Encryption: wire.Encode(content),
		Hints:      make([]byte, 0, len(content.Uses)*group.HintSize)}
	for index := range content.Uses {
		justification.Hints = append(justification.Hints, content.Uses[index].Pad.Hint...)
	}
	return justification
}

// DecodePadJustification returns the content, without hints, of a justification whose receipt uses pads. It fails
// unless the receipt is well formed and describes that content.
func (s *Session) DecodePadJustification(justification *Justification) (*PadJustification, error) {
	receipt, content := &justification.Receipt, new(PadJustification)
	if err := errors.Join(s.validateReceipt(receipt), wire.Decode(justification.Encryption, content)); err != nil {
		return nil, err
	}
	if len(content.Uses) != receipt.Recipients.Count() {
		return nil, fmt.Errorf("%d pads for %d recipients", len(content.Uses), receipt.Recipients.Count())
	}
	copy(content.Nonce[:], receipt.PadTags[len(content.Uses)*PadTagSize:])
	if string(s.newPadReceipt(receipt.Dealer, receipt.Recipients, content).PadTags) != string(receipt.PadTags) {
		return nil, errors.New("the receipt's tags or indices are not those of the pads")
	}
	return content, nil
}

// deriveSignedPad returns a pad that the participant shares with peer, which is one of dealer and recipient.
func (p *participant) deriveSignedPad(peer *Member, stream PadStream, index uint32) group.Scalar {
	// The participant's constructor has decoded the peer's exchange key.
	pairKey, _ := p.keyring.pairKeys.getPairKey(p.keyring.scalars[purposeExchange], peer)
	return stream.derivePad(p.Session.Group, &pairKey, index)
}

// InvalidPadError means that a recipient has signed a commitment that is not that of its pad.
type InvalidPadError struct {
	Recipient Index
	Pad       SignedPad
}

func (e *InvalidPadError) Error() string {
	return fmt.Sprintf("member %d signed an invalid commitment to pad %d", e.Recipient, e.Pad.Index)
}

// CreatePadJustification justifies the dealer's own dealing with one authentic pad per recipient. The caller must never
// pass any of these pads in another session: two uses reveal the difference of two shares.
//
// Unless isSigned, it signs only the receipt and needs no curve arithmetic. Otherwise it first verifies the
// commitments, because a signed invalid justification ejects the dealer, and may return an *InvalidPadError.
func (d *Dealer) CreatePadJustification(
	header *Header, recipients IndexSet, nonce PadNonce, pads []SignedPad, isSigned bool,
) (*Justification, error) {
	s := d.Session
	if err := s.validateRecipients(recipients); err != nil {
		return nil, err
	}
	if !s.Version.hasSignedPads() || len(pads) != recipients.Count() {
		return nil, fmt.Errorf("%d pads for %d recipients in protocol version %d", len(pads), recipients.Count(), s.Version)
	}
	content := &PadJustification{Nonce: nonce, Uses: make([]PadUse, len(pads))}
	for recipient := range recipients.All() {
		use := &content.Uses[recipients.CountBelow(recipient)]
		use.Pad = pads[recipients.CountBelow(recipient)]
		pad := d.deriveSignedPad(s.GetMember(recipient), s.ComputePadStream(d.Index, recipient, nonce), use.Pad.Index)
		if isSigned && !use.Pad.isCommitmentTo(s.Group, pad) {
			return nil, &InvalidPadError{Recipient: recipient, Pad: use.Pad}
		}
		pad.Subtract(d.pads[recipient-1], pad).Append(use.Difference[:0])
	}
	justification := s.EncodePadJustification(d.Index, recipients, content)
	justification.Receipt.Signature, justification.ReceiptHint = d.keyring.signingKey.SignHinted(
		s.ComputeReceiptDigest(header, &justification.Receipt))
	if isSigned {
		justification.Signature = d.keyring.signingKey.Sign(s.ComputeJustificationDigest(header, justification))
	}
	return justification, nil
}
