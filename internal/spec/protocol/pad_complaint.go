package protocol

import (
	"errors"
	"fmt"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// PadComplaint is a dealer's proof that a member has signed an invalid commitment. It reveals the pair's
// Diffie-Hellman secret. It has no signature, so a false one convicts nobody.
type PadComplaint struct {
	Recipient    Index
	Nonce        PadNonce
	Pad          SignedPad
	SharedSecret []byte
	Proof        []byte
}

// Transcode implements wire.Value.
func (m *PadComplaint) Transcode(c *wire.Codec) {
	wire.Uint(c, &m.Recipient)
	c.Fixed(m.Nonce[:])
	m.Pad.Transcode(c)
	c.Bytes(&m.SharedSecret, maxPointSize)
	c.Bytes(&m.Proof, maxProofSize)
}

func computePadComplaintLabel(stream PadStream, pad *SignedPad) []byte {
	label := ComputeDigest("pad-complaint-proof", stream[:], encodeInteger(pad.Index), pad.Commitment)
	return label[:]
}

// CreatePadEvidence returns evidence against the recipient of an authentic pad, or nil if proofs lacks a valid proof
// for that member: see ExchangeProofs. A reshare needs no proofs, because its dealers verify the members' credentials.
// header is that of the dealer's own dealing.
func (d *Dealer) CreatePadEvidence(
	header *Header, nonce PadNonce, invalid *InvalidPadError, proofs ExchangeProofs,
) *Evidence {
	s, g, secret := d.Session, group.Ed25519Group, d.keyring.scalars[purposeExchange]
	if !s.IsReshare() && !s.verifyExchangeProof(invalid.Recipient, proofs) {
		return nil
	}
	recipientKey, _ := decodeExchangeKey(s.GetMember(invalid.Recipient)) // NewDealer has decoded it.
	complaint := &PadComplaint{Recipient: invalid.Recipient, Nonce: nonce, Pad: invalid.Pad}
	complaint.Pad.Hint = nil
	label := computePadComplaintLabel(s.ComputePadStream(d.Index, invalid.Recipient, nonce), &complaint.Pad)
	complaint.SharedSecret, complaint.Proof = vss.ProveSharedSecret(g, label, secret, g.NewPoint().MultiplyBase(secret),
		recipientKey)
	return &Evidence{Descriptor: *s.Descriptor, Header: *header, PadComplaint: complaint}
}

func (s *Session) judgePadComplaint(dealer Index, complaint *PadComplaint) (Verdict, error) {
	if !s.Version.hasSignedPads() {
		return Verdict{}, fmt.Errorf("protocol version %d has no signed pads", s.Version)
	}
	if !s.GetAllIndices().Contains(complaint.Recipient) {
		return Verdict{}, fmt.Errorf("recipient index is %d, expected 1 to %d", complaint.Recipient, len(s.Members))
	}
	recipient, pad := s.GetMember(complaint.Recipient), &complaint.Pad
	stream := s.ComputePadStream(dealer, complaint.Recipient, complaint.Nonce)
	if !signature.Verify(recipient.SigningKey, pad.ComputeDigest(stream), pad.Signature) {
		return Verdict{}, fmt.Errorf("pad %d is not signed by member %d for dealer %d", pad.Index, complaint.Recipient,
			dealer)
	}
	recipientKey, recipientErr := decodeExchangeKey(recipient)
	dealerKey, dealerErr := decodeExchangeKey(s.GetDealer(dealer))
	if err := errors.Join(recipientErr, dealerErr); err != nil {
		return Verdict{}, err
	}
	shared, isValid := vss.VerifySharedSecret(group.Ed25519Group, computePadComplaintLabel(stream, pad), dealerKey,
		recipientKey, complaint.SharedSecret, complaint.Proof)
	if !isValid {
		return Verdict{}, errors.New("the proof of the shared secret is invalid")
	}
	if pad.isCommitmentTo(s.Group, stream.derivePad(s.Group, new(derivePairKey(shared)), pad.Index)) {
		return Verdict{}, fmt.Errorf("the commitment of member %d to pad %d is valid", complaint.Recipient, pad.Index)
	}
	return Verdict{Offense: OffenseInvalidPad, Culprit: *recipient, Explanation: fmt.Sprintf(
		"member %d signed for dealer %d a commitment that is not that of their shared pad", complaint.Recipient,
		dealer)}, nil
}
