package protocol_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// newPadSession returns a session of 7 members with the threshold 5.
func newPadSession(curve group.ID) (*protocoltest.Cluster, *protocoltest.Session) {
	cluster := protocoltest.NewCluster(9, 7, 5)
	return cluster, cluster.NewSession(curve)
}

func runOnPadSessions(t *testing.T, test func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session)) {
	for _, curve := range protocoltest.Curves {
		cluster, s := newPadSession(curve)
		reshare := cluster.NewReshare(s, s.IssueUnanimous(), 2)
		t.Run(curve.String(), func(t *testing.T) { test(t, cluster, s) })
		t.Run(curve.String()+"/reshare", func(t *testing.T) { test(t, cluster, reshare) })
	}
}

func TestEveryPadOfEveryBatchHasItsRecipientsSignature(t *testing.T) {
	cluster, s := newPadSession(group.Ed25519)
	recipient := s.GetMember(7)
	var ranges []protocol.PadRange
	for index := range 7 {
		ranges = append(ranges, protocol.PadRange{Dealer: s.Members[index], Curve: protocoltest.Curves[index%2],
			Start: uint32(100 * index), Count: uint32(index + 1)})
	}
	commitments := protocoltest.Require(cluster.GetOperator(recipient).Keyring.CommitPads(ranges))
	seen := make(map[string]bool)
	for index, batch := range protocoltest.Require(commitments.SplitBatches(s.ClusterID, recipient, ranges)) {
		parsed := protocoltest.Require(batch.Parse(protocoltest.Require(group.Get(ranges[index].Curve))))
		for padIndex := batch.Start; padIndex < parsed.GetEnd(); padIndex++ {
			pad := parsed.GetPad(padIndex)
			if digest := pad.ComputeDigest(batch.Stream); digest != parsed.SignedDigest ||
				!signature.Verify(recipient.SigningKey, digest, pad.Signature) {
				t.Errorf("pad %d of range %d is not signed", padIndex, index)
			}
			seen[string(pad.Commitment)] = true
		}
	}
	if len(seen) != protocol.CountPads(ranges) {
		t.Errorf("%d distinct commitments, expected %d", len(seen), protocol.CountPads(ranges))
	}
	for name, modify := range map[string]func(*protocol.PadCommitments){
		"invalid signature": func(c *protocol.PadCommitments) { c.Commitments[40] ^= 1 },
		"end in range 7":    func(c *protocol.PadCommitments) { c.Hints = c.Hints[1:] },
		"trailing bytes":    func(c *protocol.PadCommitments) { c.Commitments = append(c.Commitments, 0) },
	} {
		modified := new(protocol.PadCommitments)
		protocoltest.Require(modified, wire.Decode(wire.Encode(commitments), modified))
		modify(modified)
		_, err := modified.SplitBatches(s.ClusterID, recipient, ranges)
		requireError(t, err, name)
	}
}

func TestCommitPadsRefusesMalformedRanges(t *testing.T) {
	cluster, s := newPadSession(group.Ed25519)
	valid := protocol.PadRange{Dealer: s.Members[0], Curve: s.Curve, Count: protocol.MaxPadBatchSize}
	for expected, ranges := range map[string][]protocol.PadRange{
		"0 ranges":          nil,
		"1152 pads":         slices.Repeat([]protocol.PadRange{valid}, 9),
		"has 0 pads":        {{Dealer: valid.Dealer, Curve: s.Curve}},
		"32-bit indices":    {{Dealer: valid.Dealer, Curve: s.Curve, Start: math.MaxUint32, Count: 1}},
		"unknown curve":     {{Dealer: valid.Dealer, Count: 1}},
		"exchange key of o": {{Curve: s.Curve, Count: 1}},
	} {
		_, err := cluster.Operators[1].Keyring.CommitPads(ranges)
		requireError(t, err, expected)
	}
}

// A pad that two streams shared could be used twice, or be requested under another operator's name.
func TestPadsDependOnEveryPartOfTheirStream(t *testing.T) {
	cluster, s := newPadSession(group.Ed25519)
	base := protocol.PadRange{Dealer: s.Members[0], Curve: s.Curve, Count: 1}
	otherNonce, otherIndex, otherSigner, reversed := base, base, base, base
	otherNonce.Nonce[0], otherIndex.Start, otherSigner.Dealer.SigningKey = 1, 1, s.Members[2].SigningKey
	reversed.Dealer = s.Members[1]
	seen := map[string]bool{string(protocoltest.Require(
		cluster.Operators[0].Keyring.CommitPads([]protocol.PadRange{reversed})).Commitments): true}
	for _, r := range []protocol.PadRange{base, otherNonce, otherIndex, otherSigner} {
		seen[string(protocoltest.Require(cluster.Operators[1].Keyring.CommitPads([]protocol.PadRange{r})).Commitments)] = true
	}
	if len(seen) != 5 {
		t.Errorf("%d distinct pads, expected 5", len(seen))
	}
}

func requirePadShare(
	t *testing.T, s *protocoltest.Session, record *protocol.KeyRecord, member protocol.Index, share group.Scalar,
	err error,
) {
	t.Helper()
	if err != nil || !protocoltest.Require(s.DecodeCommitments(&record.Transcript)).VerifyShare(s.Group, int(member),
		share) {
		t.Fatalf("member %d has no valid share: %v", member, err)
	}
}

func TestPoisonedAbsentMemberDerivesItsShareFromSignedPads(t *testing.T) {
	runOnPadSessions(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		const qualified, absent = 0b0111101, 0b1100000
		s.Dealings[0], s.Dealings[3] = s.CorruptShares(1, 0b1000000, 1), s.CorruptShares(4, 0b1000000, 5)
		record, recoveryData := s.IssueWithPads(qualified, absent, qualified)
		decoded := new(protocol.KeyRecord)
		err := errors.Join(wire.Decode(wire.Encode(record), decoded), s.VerifyKeyRecord(decoded, cluster.Genesis.VRFKey))
		if err != nil || recoveryData != nil || decoded.GetEncryptionRecipients() != 0 {
			t.Fatalf("error is %v and the recovery data is %v, expected neither", err, recoveryData)
		}
		for index, receiver := range s.Receivers {
			share, err := receiver.DeriveShare(decoded)
			requirePadShare(t, s, decoded, receiver.Index, share, err)
			evidence, isComplete := receiver.AuditReceipts(decoded, s.Signed.ExchangeProofs)
			if expectedCount := index / 6 * 2; len(evidence) != expectedCount || !isComplete {
				t.Fatalf("member %d found %d invalid receipts, expected %d", index+1, len(evidence), expectedCount)
			} else if expectedCount > 0 {
				requireVerdict(t, evidence[0], protocol.OffenseInvalidShare, s.GetDealer(1))
				requireVerdict(t, evidence[1], protocol.OffenseInvalidShare, s.GetDealer(4))
			}
		}
	})
}

func TestShareIsRecoveredFromPadsAndEncryptionsTogether(t *testing.T) {
	runOnPadSessions(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		const qualified, absent, padDealers = 0b0011111, 0b1100000, 0b0000111
		s.Dealings[0], s.Dealings[4] = s.CorruptShares(1, absent, 1), s.CorruptShares(5, 0b1000000, 2)
		record, recoveryData := s.IssueWithPads(qualified, absent, padDealers)
		share, err := s.Receivers[5].DeriveShare(record)
		requirePadShare(t, s, record, 6, share, err)
		if _, err = s.Receivers[6].DeriveShare(record); !errors.Is(err, protocol.ErrShareNeedsRecoveryData) {
			t.Fatalf("error is %v, expected %v", err, protocol.ErrShareNeedsRecoveryData)
		}
		share, err = s.Receivers[6].RecoverShare(t.Context(), record, recoveryData)
		requirePadShare(t, s, record, 7, share, err)
	})
}

func TestComplaintAboutAValidPadReceiptConvictsTheAccuser(t *testing.T) {
	runOnPadSessions(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		header, receipt := s.Dealings[0].Header, &s.JustifyWithPads(1, 0b1100000).Receipt
		requireVerdict(t, &protocol.Evidence{Descriptor: *s.Descriptor, Header: header, Receipt: receipt,
			Complaint: s.Receivers[6].CreateComplaint(1, s.ComputeReceiptDigest(&header, receipt))},
			protocol.OffenseFalseComplaint, s.GetMember(7))
	})
}

// Replicas that could make a member use another key's pad in a forged key would learn the pad from that key.
func TestMemberUsesNoPadWithoutTheDealersSignatureForTheSession(t *testing.T) {
	_, s := newPadSession(group.Secp256k1)
	s.Dealings[0] = s.CorruptShares(1, 0b1000000, 1)
	for name, modify := range map[string]func(*protocol.DisputeRecord){
		"unsigned": func(r *protocol.DisputeRecord) { r.Receipts[2].Signature[0] ^= 1 },
		"repeated": func(r *protocol.DisputeRecord) { r.Receipts = append(r.Receipts, r.Receipts[1]) },
		"excluded": func(r *protocol.DisputeRecord) { r.Receipts[4] = s.JustifyWithPads(6, 0b1000000).Receipt },
	} {
		record, _ := s.IssueWithPads(0b0011111, 0b1000000, 0b0011111)
		modify(record.Dispute)
		if _, err := s.Receivers[6].DeriveShare(record); err == nil || errors.Is(err, protocol.ErrInvalidShare) {
			t.Errorf("%s receipt: error is %v, expected a refusal before any use", name, err)
		}
	}
}

func TestRecordNeedsOnePadDifferencePerRecipient(t *testing.T) {
	cluster, s := newPadSession(group.Ed25519)
	record, _ := s.IssueWithPads(0b0011111, 0b1100000, 0b0000001)
	for _, differences := range [][]byte{nil, record.PadDifferences[:32], slices.Repeat([]byte{0xff}, 64)} {
		record.PadDifferences = differences
		requireError(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey), "pad difference")
	}
}

func TestEachInvalidPadJustificationOfABatchIsFound(t *testing.T) {
	const recipients = 0b1100000
	runOnPadSessions(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		modifyContent := func(modify func(*protocol.PadJustification)) *protocol.Justification {
			content := protocoltest.Require(s.DecodePadJustification(s.JustifyWithPads(2, recipients)))
			modify(content)
			return s.EncodePadJustification(2, recipients, content)
		}
		otherTags, truncated := s.JustifyWithPads(2, recipients), s.JustifyWithPads(2, recipients)
		otherTags.Receipt.PadTags[0] ^= 1
		truncated.Encryption = truncated.Encryption[:100]
		for expected, invalid := range map[string]*protocol.Justification{
			"member 7 does not decrypt": modifyContent(func(c *protocol.PadJustification) { c.Uses[1].Difference[9] ^= 1 }),
			"member 6 does not decrypt": modifyContent(func(c *protocol.PadJustification) {
				c.Uses[0].Pad = s.NewInvalidPad(2, 6, s.NewPad(1, 6).Commitment)
			}),
			"not signed by its recipient": modifyContent(func(c *protocol.PadJustification) {
				c.Uses[0].Pad = s.NewPad(1,
					6)
			}),
			"a pad is not signed":   modifyContent(func(c *protocol.PadJustification) { c.Uses[0].Pad.Signature[0] ^= 1 }),
			"is not signed":         modifyContent(func(c *protocol.PadJustification) { c.Nonce[0] ^= 1 }),
			"malformed":             modifyContent(func(c *protocol.PadJustification) { c.Uses[0].Pad.Commitment = nil }),
			"not those of the pads": otherTags,
			"truncated":             truncated,
		} {
			checks := make([]*protocol.JustificationCheck, 5)
			for index, justification := range []*protocol.Justification{s.JustifyWithPads(1, recipients),
				s.SignJustification(invalid), s.Justify(3, recipients), s.JustifyWithPads(4, 0b1000000),
				s.JustifyWithPads(5, recipients)} {
				checks[index] = &protocol.JustificationCheck{Dealing: protocoltest.Require(s.ParseDealing(s.Dealings[index])),
					Justification: justification}
			}
			s.VerifyJustifications(checks)
			requireError(t, checks[1].Err, expected)
			for index, check := range checks {
				evidence := s.NewDealingEvidence(s.Dealings[index])
				evidence.Justification = check.Justification
				if check.IsValid() != (index != 1) {
					t.Fatalf("%s: the justification of dealer %d has the error %v", expected, index+1, check.Err)
				} else if index == 1 {
					requireVerdict(t, evidence, protocol.OffenseInvalidJustification, s.GetDealer(2))
				} else if index == 0 {
					requireNoVerdict(t, evidence, "is valid")
				}
			}
		}
	})
}

func TestCancelingErrorsFailTheBatchedPadCheck(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		_, s := newPadSession(curve)
		var checks []*protocol.JustificationCheck
		for index, difference := range []int{1, -1} {
			justification := s.JustifyWithPads(protocol.Index(index+1), 0b1000000)
			s.Dealings[index] = s.CorruptShares(protocol.Index(index+1), 0b1000000, difference)
			checks = append(checks, &protocol.JustificationCheck{Justification: s.SignJustification(justification),
				Dealing: protocoltest.Require(s.ParseDealing(s.Dealings[index]))})
		}
		s.VerifyJustifications(checks)
		for _, check := range checks {
			requireError(t, check.Err, "does not decrypt")
		}
	}
}

func TestInvalidPadConvictsItsRecipientAndNeverItsDealer(t *testing.T) {
	runOnPadSessions(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		dealer, header, nonce := s.Dealers[0], &s.Dealings[0].Header, s.GetPadNonce()
		for _, commitment := range [][]byte{s.NewPad(2, 7).Commitment, make([]byte, s.Group.GetPointSize())} {
			pads := []protocol.SignedPad{s.NewPad(1, 6), s.NewInvalidPad(1, 7, commitment)}
			_, err := dealer.CreatePadJustification(header, 0b1100000, nonce, pads, true)
			invalid, isInvalid := errors.AsType[*protocol.InvalidPadError](err)
			if !isInvalid {
				t.Fatalf("error is %v, expected an invalid pad", err)
			}
			decoded := new(protocol.Evidence)
			protocoltest.Require(decoded, wire.Decode(wire.Encode(dealer.CreatePadEvidence(header, nonce, invalid,
				s.Signed.ExchangeProofs)), decoded))
			requireVerdict(t, decoded, protocol.OffenseInvalidPad, s.GetMember(7))
			if isWithheld := dealer.CreatePadEvidence(header, nonce, invalid, nil) == nil; isWithheld == s.IsReshare() {
				t.Errorf("without exchange proofs, withholding the shared secret is %t", isWithheld)
			}

			framing := s.NewDealingEvidence(s.Dealings[0])
			framing.Justification = protocoltest.Require(dealer.CreatePadJustification(header, 0b1100000, nonce, pads, false))
			requireNoVerdict(t, framing, "has no signature")
			receipt := &framing.Justification.Receipt
			requireVerdict(t, &protocol.Evidence{Descriptor: *s.Descriptor, Header: *header, Receipt: receipt,
				Complaint: s.Receivers[6].CreateComplaint(1, s.ComputeReceiptDigest(header, receipt))},
				protocol.OffenseFalseComplaint, s.GetMember(7))
		}
	})
}

func TestDealerCannotFrameARecipient(t *testing.T) {
	runOnPadSessions(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		for expected, modify := range map[string]func(*protocol.Evidence){
			"is valid":             func(*protocol.Evidence) {},
			"not signed by member": func(e *protocol.Evidence) { e.PadComplaint.Pad.Index++ },
			"is not signed":        func(e *protocol.Evidence) { e.Header = s.Dealings[1].Header },
			"for dealer 1":         func(e *protocol.Evidence) { e.PadComplaint.Nonce[0] ^= 1 },
			"shared secret":        func(e *protocol.Evidence) { e.PadComplaint.SharedSecret = s.Members[0].ExchangeKey },
			"recipient index":      func(e *protocol.Evidence) { e.PadComplaint.Recipient = 8 },
			"matches no offense":   func(e *protocol.Evidence) { e.Body = s.Dealings[0].Body },
		} {
			evidence := s.Dealers[0].CreatePadEvidence(&s.Dealings[0].Header, s.GetPadNonce(),
				&protocol.InvalidPadError{Recipient: 7, Pad: s.NewPad(1, 7)}, s.Signed.ExchangeProofs)
			modify(evidence)
			requireNoVerdict(t, evidence, expected)
		}
	})
}
