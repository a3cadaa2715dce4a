package protocol_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func requireVerdict(t *testing.T, evidence *protocol.Evidence, offense protocol.Offense, culprit *protocol.Member) {
	t.Helper()
	if evidence == nil {
		t.Fatalf("no evidence, expected %v", offense)
	}
	verdict, err := evidence.Judge()
	if err != nil || verdict.Offense != offense || verdict.Culprit.SigningKey != culprit.SigningKey {
		t.Fatalf("verdict is %v against operator %d with error %v, expected %v against operator %d",
			verdict.Offense, verdict.Culprit.Operator, err, offense, culprit.Operator)
	}
}

func requireNoVerdict(t *testing.T, evidence *protocol.Evidence, reason string) {
	t.Helper()
	_, err := evidence.Judge()
	requireError(t, err, reason)
}

func TestInvalidShareConvictsTheDealer(t *testing.T) {
	runOnCurves(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		dealing := s.CorruptShares(2, 0b100, 1)
		if parsed, evidence := s.Receivers[0].CheckDealing(dealing, s.Signed.ExchangeProofs); parsed == nil ||
			evidence != nil {
			t.Fatal("member 1 refused a valid share")
		}
		_, evidence := s.Receivers[2].CheckDealing(dealing, s.Signed.ExchangeProofs)
		requireVerdict(t, evidence, protocol.OffenseInvalidShare, s.GetDealer(2))

		// The dealer cannot turn the complaint against its accuser with a valid dealing or receipt.
		framing := s.NewDealingEvidence(s.Dealings[1])
		framing.Complaint = evidence.Complaint
		requireNoVerdict(t, framing, "invalid signature")
		receipt := s.Justify(2, 0b100).Receipt
		receipt.Signature = s.SignAsDealer(2, s.ComputeReceiptDigest(&dealing.Header, &receipt))
		requireNoVerdict(t, &protocol.Evidence{Descriptor: *s.Descriptor, Header: dealing.Header, Receipt: &receipt,
			Complaint: evidence.Complaint}, "invalid signature")
	})
}

func TestFalseComplaintConvictsTheAccuser(t *testing.T) {
	runOnCurves(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		header := s.Dealings[1].Header
		subject := s.ComputeHeaderDigest(&header)
		evidence := s.NewDealingEvidence(s.Dealings[1])
		evidence.Complaint = s.Receivers[4].CreateComplaint(2, subject)
		requireVerdict(t, evidence, protocol.OffenseFalseComplaint, s.GetMember(5))

		// A wrong shared secret would make the share look invalid.
		evidence.Complaint.SharedSecret = header.Constant[:32]
		evidence.Complaint.Signature = s.SignAsDealer(5, s.ComputeComplaintDigest(2, subject, evidence.Complaint))
		requireVerdict(t, evidence, protocol.OffenseFalseComplaint, s.GetMember(5))

		receipt := s.Justify(2, 0b10000).Receipt
		complaint := s.Receivers[4].CreateComplaint(2, s.ComputeReceiptDigest(&header, &receipt))
		requireVerdict(t, &protocol.Evidence{Descriptor: *s.Descriptor, Header: header, Receipt: &receipt,
			Complaint: complaint},
			protocol.OffenseFalseComplaint, s.GetMember(5))
	})
}

func TestMalformedDealingsConvictTheDealer(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		honest, pointSize := s.Dealings[0], s.Group.GetPointSize()
		constant, body := honest.Header.Constant, honest.Body
		for name, dealing := range map[string]*protocol.Dealing{
			"raised threshold":    s.SignDealing(1, constant, slices.Concat(constant, body)),
			"lowered threshold":   s.SignDealing(1, constant, body[pointSize:]),
			"empty body":          s.SignDealing(1, constant, nil),
			"rogue key":           s.SignDealing(1, s.Dealings[1].Header.Constant, body),
			"copied dealing":      s.SignDealing(1, s.Dealings[1].Header.Constant, s.Dealings[1].Body),
			"identity commitment": s.SignDealing(1, constant, slices.Concat(s.Group.NewPoint().Append(nil), body[pointSize:])),
			"non-canonical scalar": s.SignDealing(1, constant, slices.Concat(body[:len(body)-group.ScalarSize],
				slices.Repeat([]byte{0xff}, group.ScalarSize))),
		} {
			t.Run(name, func(t *testing.T) {
				_, evidence := s.Receivers[3].CheckDealing(dealing, s.Signed.ExchangeProofs)
				requireVerdict(t, evidence, protocol.OffenseMalformedDealing, s.GetDealer(1))
			})
		}
		requireNoVerdict(t, s.NewDealingEvidence(honest), "well formed")
		requireNoVerdict(t, s.NewDealingEvidence(&protocol.Dealing{Header: honest.Header, Body: body[1:]}),
			"does not match its header")

		reshare := cluster.NewReshare(s, s.IssueUnanimous(), 3)
		_, err := cluster.Operators[0].Keyring.NewDealer(reshare.Session, s.Group.NewScalar().SetUint64(7))
		requireError(t, err, "not its public share")
	})
}

func TestEquivocationNeedsTwoDifferentSignedHeaders(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		header := s.Dealings[0].Header
		requireVerdict(t, s.NewEquivocationEvidence(header, s.CorruptShares(1, 1, 1).Header), protocol.OffenseEquivocation,
			s.GetDealer(1))
		requireNoVerdict(t, s.NewEquivocationEvidence(header, header), "do not conflict")
		requireNoVerdict(t, s.NewEquivocationEvidence(header, s.Dealings[1].Header), "do not conflict")
		requireNoVerdict(t, s.NewEquivocationEvidence(header, cluster.NewSession(s.Curve).Dealings[0].Header),
			"invalid signature")
	})
}

func TestInvalidJustificationConvictsOnlyItsSigner(t *testing.T) {
	runOnCurves(t, func(t *testing.T, _ *protocoltest.Cluster, s *protocoltest.Session) {
		evidence := s.NewDealingEvidence(s.Dealings[0])
		evidence.Justification = s.Justify(1, 0b110)
		requireNoVerdict(t, evidence, "is valid")
		evidence.Justification.Encryption[100] ^= 1
		requireNoVerdict(t, evidence, "invalid signature")
		evidence.Justification.Signature = s.SignAsDealer(1, s.ComputeJustificationDigest(&evidence.Header,
			evidence.Justification))
		requireVerdict(t, evidence, protocol.OffenseInvalidJustification, s.GetDealer(1))
	})
}

func FuzzEvidenceNeverConvictsAnHonestOperator(f *testing.F) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		_, complaint := s.Receivers[1].CheckDealing(s.CorruptShares(1, 0b10, 1), s.Signed.ExchangeProofs)
		justified := s.NewDealingEvidence(s.Dealings[2])
		justified.Justification = s.Justify(3, 0b10)
		for _, seed := range []*protocol.Evidence{complaint, justified, s.NewEquivocationEvidence(s.Dealings[2].Header,
			s.Dealings[3].Header)} {
			f.Add(wire.Encode(seed))
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var evidence protocol.Evidence
		if wire.Decode(input, &evidence) != nil {
			return
		}
		verdict, err := evidence.Judge()
		for _, honest := range cluster.Operators[1:] {
			if err == nil && verdict.Culprit.SigningKey == honest.SigningKey.GetPublicKey() {
				t.Fatalf("convicted an honest operator: %s", verdict.Explanation)
			}
		}
	})
}

func FuzzParseGenesis(f *testing.F) {
	seed := protocoltest.EncodeGenesis(protocoltest.NewCluster(4, 4, 3).Genesis)
	protocoltest.Require(protocol.ParseGenesis(seed))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		genesis, err := protocol.ParseGenesis(input)
		if err != nil {
			return
		}
		reparsed, err := protocol.ParseGenesis(protocoltest.Require(json.Marshal(genesis)))
		if err != nil || len(reparsed.Operators) != len(genesis.Operators) {
			t.Fatalf("a parsed genesis does not survive a round trip: %v", err)
		}
	})
}
