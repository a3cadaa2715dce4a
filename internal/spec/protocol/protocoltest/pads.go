package protocoltest

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// GetPadNonce returns the nonce of the session's signed pads, which no other session of the cluster has.
func (s *Session) GetPadNonce() protocol.PadNonce { return protocol.PadNonce(s.Context[:]) }

// NewPad returns an authentic pad of dealer and recipient, whose path has nodes of both trees.
func (s *Session) NewPad(dealer, recipient protocol.Index) protocol.SignedPad {
	const start, count = 126, 3
	member := s.GetMember(recipient)
	ranges := []protocol.PadRange{{Dealer: *s.GetDealer(dealer), Curve: s.Curve, Nonce: s.GetPadNonce(), Count: 1},
		{Dealer: *s.GetDealer(dealer), Curve: s.Curve, Nonce: s.GetPadNonce(), Start: start, Count: count}}
	commitments := Require(s.cluster.GetOperator(member).Keyring.CommitPads(ranges))
	batch := Require(commitments.SplitBatches(s.ClusterID, member, ranges))[1]
	return Require(batch.Parse(s.Group)).GetPad(start + uint32(recipient)%count)
}

// NewInvalidPad returns a pad that recipient has signed with another commitment.
func (s *Session) NewInvalidPad(dealer, recipient protocol.Index, commitment []byte) protocol.SignedPad {
	pad := s.NewPad(dealer, recipient)
	pad.Commitment = commitment
	pad.Signature = s.cluster.GetOperator(s.GetMember(recipient)).SigningKey.Sign(
		pad.ComputeDigest(s.ComputePadStream(dealer, recipient, s.GetPadNonce())))
	return pad
}

// ListPads returns the result of NewPad for each recipient.
func (s *Session) ListPads(dealer protocol.Index, recipients protocol.IndexSet) (pads []protocol.SignedPad) {
	for recipient := range recipients.All() {
		pads = append(pads, s.NewPad(dealer, recipient))
	}
	return pads
}

// JustifyWithPads is Justify with signed pads. It is valid even if the current dealing has corrupted shares.
func (s *Session) JustifyWithPads(dealer protocol.Index, recipients protocol.IndexSet) *protocol.Justification {
	honest := s.Dealers[dealer-1].CreateDealing()
	justification := Require(s.Dealers[dealer-1].CreatePadJustification(&honest.Header, recipients, s.GetPadNonce(),
		s.ListPads(dealer, recipients), true))
	if s.Dealings[dealer-1].Header.HasSameContent(&honest.Header) {
		return justification
	}
	return s.SignJustification(AdaptPadJustification(s.Session, justification, honest, s.Dealings[dealer-1]))
}

// SignJustification adds both signatures of the dealer, for its current dealing.
func (s *Session) SignJustification(justification *protocol.Justification) *protocol.Justification {
	dealer := justification.Receipt.Dealer
	header := &s.Dealings[dealer-1].Header
	justification.Receipt.Signature = s.SignAsDealer(dealer, s.ComputeReceiptDigest(header, &justification.Receipt))
	justification.Signature = s.SignAsDealer(dealer, s.ComputeJustificationDigest(header, justification))
	return justification
}

// AdaptPadJustification turns a valid justification of honest into one of corrupted, which has other encrypted shares.
// The result has no signatures.
func AdaptPadJustification(
	s *protocol.Session, justification *protocol.Justification, honest, corrupted *protocol.Dealing,
) *protocol.Justification {
	before, after := Require(s.ParseDealing(honest)), Require(s.ParseDealing(corrupted))
	content, recipients := Require(s.DecodePadJustification(justification)), justification.Receipt.Recipients
	for recipient := range recipients.All() {
		encoded := content.Uses[recipients.CountBelow(recipient)].Difference[:]
		difference := Require(s.Group.DecodeScalar(encoded))
		difference.Add(difference, after.Ciphertexts[recipient-1]).Subtract(difference, before.Ciphertexts[recipient-1])
		difference.Append(encoded[:0])
	}
	return s.EncodePadJustification(honest.Header.Dealer, recipients, content)
}
