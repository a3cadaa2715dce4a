package vectors_test

import (
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newPadEvidence is the dealer's complaint about pad, whether or not that is valid.
func (b *caseBuilder) newPadEvidence(pad protocol.SignedPad) *protocol.Evidence {
	return b.Dealers[dealer-1].CreatePadEvidence(&b.getHonestDealing().Header, b.GetPadNonce(),
		&protocol.InvalidPadError{Recipient: member, Pad: pad}, b.Signed.ExchangeProofs)
}

// newInvalidPad has the commitment of another pair's pad.
func (b *caseBuilder) newInvalidPad() protocol.SignedPad {
	return b.NewInvalidPad(dealer, member, b.NewPad(dealer, uninvolvedMember).Commitment)
}

// newPadJustificationEvidence lets the dealer sign the honest content after modify has changed it.
func (b *caseBuilder) newPadJustificationEvidence(modify func(*protocol.PadJustification)) *protocol.Evidence {
	content := protocoltest.Require(b.DecodePadJustification(b.JustifyWithPads(dealer, recipients)))
	modify(content)
	return b.newJustificationEvidence(func(j *protocol.Justification) {
		*j = *b.EncodePadJustification(dealer, recipients, content)
	})
}

// addPadOffenses adds each form of evidence about signed pads once, and each with honest messages.
func (b *caseBuilder) addPadOffenses() {
	b.addAccepted("invalid-pad", b.newPadEvidence(b.newInvalidPad()), protocol.OffenseInvalidPad)
	b.addRejected("valid-pad", b.newPadEvidence(b.NewPad(dealer, member)), protocol.OffenseInvalidPad, "is valid")

	b.addAccepted("invalid-justification-pad-difference",
		b.newPadJustificationEvidence(func(c *protocol.PadJustification) {
			c.Uses[1].Difference[9] ^= 1
		}), protocol.OffenseInvalidJustification)
	b.addRejected("valid-pad-justification", b.newPadJustificationEvidence(func(*protocol.PadJustification) {}),
		protocol.OffenseInvalidJustification, "is valid")

	honest, corrupt := b.getHonestDealing(), b.CorruptShares(dealer, memberSet, 1)
	justification := b.JustifyWithPads(dealer, recipients)
	b.addAccepted("false-complaint-pad-receipt", b.newReceiptEvidence(honest, &justification.Receipt),
		protocol.OffenseFalseComplaint)
	receipt := &protocoltest.AdaptPadJustification(b.Session.Session, justification, honest, corrupt).Receipt
	receipt.Signature = b.SignAsDealer(dealer, b.ComputeReceiptDigest(&corrupt.Header, receipt))
	b.addAccepted("invalid-share-pad-receipt", b.newReceiptEvidence(corrupt, receipt), protocol.OffenseInvalidShare)
}

// addPadVariants adds the other ways to commit those offenses, and attempts to frame.
func (b *caseBuilder) addPadVariants() {
	for name, modify := range map[string]func(*protocol.PadJustification){
		"other-pair":       func(c *protocol.PadJustification) { c.Uses[0].Pad = b.NewPad(uninvolvedMember, member) },
		"other-nonce":      func(c *protocol.PadJustification) { c.Nonce[0] ^= 1 },
		"other-index":      func(c *protocol.PadJustification) { c.Uses[0].Pad.Index++ },
		"unsigned":         func(c *protocol.PadJustification) { c.Uses[1].Pad.Signature[0] ^= 1 },
		"wrong-commitment": func(c *protocol.PadJustification) { c.Uses[0].Pad = b.newInvalidPad() },
		"overflow": func(c *protocol.PadJustification) {
			c.Uses[0].Difference = [group.ScalarSize]byte(slices.Repeat([]byte{0xff}, group.ScalarSize))
		},
	} {
		b.addAccepted("invalid-justification-pad-"+name, b.newPadJustificationEvidence(modify),
			protocol.OffenseInvalidJustification)
	}
	for name, modify := range map[string]func(*protocol.Justification){
		"receipt-tag":   func(j *protocol.Justification) { j.Receipt.PadTags[0] ^= 1 },
		"receipt-index": func(j *protocol.Justification) { j.Receipt.PadTags[2*protocol.PadTagSize+17] ^= 1 },
		"receipt-size":  func(j *protocol.Justification) { j.Receipt.PadTags = append(j.Receipt.PadTags, 0) },
		"trailing-byte": func(j *protocol.Justification) { j.Encryption = append(j.Encryption, 0) },
	} {
		b.addAccepted("invalid-justification-pad-"+name, b.newJustificationEvidence(func(j *protocol.Justification) {
			*j = *b.JustifyWithPads(dealer, recipients)
			modify(j)
		}), protocol.OffenseInvalidJustification)
	}
	b.addAccepted("invalid-pad-no-point", b.newPadEvidence(b.NewInvalidPad(dealer, member, []byte{1})),
		protocol.OffenseInvalidPad)

	forged := b.NewPad(dealer, member)
	forged.Commitment = b.newInvalidPad().Commitment
	b.addRejected("forged-pad", b.newPadEvidence(forged), protocol.OffenseInvalidPad, "not signed")
	b.addRejected("pad-of-other-dealer", b.newPadEvidence(b.NewPad(uninvolvedMember, member)), protocol.OffenseInvalidPad,
		"not signed")
	evidence := b.newPadEvidence(b.NewPad(dealer, member))
	evidence.PadComplaint.SharedSecret = b.GetMember(uninvolvedMember).ExchangeKey
	b.addRejected("pad-with-wrong-secret", evidence, protocol.OffenseInvalidPad, "shared secret")
	evidence = b.newPadEvidence(b.newInvalidPad())
	evidence.Body = b.getHonestDealing().Body
	b.addRejected("pad-complaint-with-body", evidence, protocol.OffenseInvalidPad, "matches no offense")

	// The recipient of an invalid pad must not be able to pass it off as the dealer's fault.
	evidence = b.NewDealingEvidence(b.getHonestDealing())
	evidence.Justification = protocoltest.Require(b.Dealers[dealer-1].CreatePadJustification(&evidence.Header, memberSet,
		b.GetPadNonce(), []protocol.SignedPad{b.newInvalidPad()}, false))
	b.addRejected("unsigned-justification-with-invalid-pad", evidence, protocol.OffenseInvalidJustification,
		"no signature")
}

// addPadCases covers the first protocol version with signed pads, and the last without.
func (s *suite) addPadCases(operatorCount int) {
	cluster := ledgertest.NewCluster(operatorCount, 7, 5)
	cluster.Genesis.ProtocolVersion = protocol.Version6
	for _, curve := range protocoltest.Curves {
		key := &caseBuilder{Session: cluster.NewSession(curve), suite: s, prefix: curve.String() + "-"}
		key.addPadOffenses()
		key.addPadVariants()
		reshare := &caseBuilder{Session: cluster.NewReshare(key.Session, key.IssueUnanimous(), 4), suite: s,
			prefix: key.prefix + "reshare-"}
		reshare.addPadOffenses()
	}
	latest := cluster.NewSession(group.Ed25519)
	cluster.Genesis.ProtocolVersion = protocol.Version5
	b := &caseBuilder{Session: cluster.NewSession(group.Ed25519), suite: s, prefix: "ed25519-version-5-"}
	b.addRejected("invalid-pad", b.newPadEvidence(b.newInvalidPad()), protocol.OffenseInvalidPad, "has no signed pads")
	b.addAccepted("invalid-justification-pads", b.newJustificationEvidence(func(j *protocol.Justification) {
		*j = *latest.JustifyWithPads(dealer, recipients)
	}), protocol.OffenseInvalidJustification)
}
