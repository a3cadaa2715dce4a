package protocol_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// combinedRound holds every member's acknowledgement of all headers, and what a worker checks them with.
type combinedRound struct {
	*protocoltest.Session
	digests          protocol.HeaderDigests
	dealings         []*protocol.ParsedDealing
	acknowledgements []*protocol.Acknowledgement
}

func newCombinedRound(s *protocoltest.Session) *combinedRound {
	r := &combinedRound{Session: s}
	for index, dealing := range s.Dealings {
		r.digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		r.dealings = append(r.dealings, protocoltest.Require(s.ParseBody(dealing)))
	}
	for _, receiver := range s.Receivers {
		r.acknowledgements = append(r.acknowledgements, new(receiver.CreateAcknowledgement(s.GetAllIndices(), &r.digests,
			receiver.CombinePads(s.GetAllIndices(), &r.digests))))
	}
	return r
}

func (r *combinedRound) verifyMembers(combination *protocol.PadCombination, members protocol.IndexSet) bool {
	var acknowledgements []*protocol.Acknowledgement
	for member := range members.All() {
		acknowledgements = append(acknowledgements, r.acknowledgements[member-1])
	}
	return r.VerifyAcknowledgements(&r.digests, combination, acknowledgements...)
}

// signCommitment makes member sign commitment as its own.
func (r *combinedRound) signCommitment(member protocol.Index, commitment []byte) {
	var concatenated []byte
	for _, digest := range r.digests[:len(r.Members)] {
		concatenated = append(concatenated, digest[:]...)
	}
	all := r.GetAllIndices()
	seed := protocol.ComputeDigest("pad-seed", r.Context[:], []byte{byte(all)}, concatenated)
	acknowledged, basis := r.ComputeAcknowledgementDigest(member, all, &r.digests), &r.acknowledgements[member-1].Basis
	basis.Commitment, basis.Signature = commitment, r.SignAsDealer(member, protocol.ComputeDigest("acknowledgement-basis",
		r.Context[:], []byte{byte(member)}, acknowledged[:], seed[:], commitment))
}

// The subsets have fewer than t members, exactly t, and more. The second call extends the members of the first.
func TestCombinationAcceptsExactlyTheSubsetsWithoutAVictim(t *testing.T) {
	const victims = protocol.IndexSet(0b0100100)
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		s.Dealings[0], s.Dealings[3] = s.CorruptShares(1, victims, 1), s.CorruptShares(4, victims, -1)
		r := newCombinedRound(s)
		for members := protocol.IndexSet(1); members <= s.GetAllIndices(); members++ {
			combination := s.CombinePads(r.dealings, nil)
			for _, subset := range []protocol.IndexSet{members, members | 0b100, members &^ victims} {
				if isValid := r.verifyMembers(combination, subset); isValid != (subset&victims == 0) {
					t.Fatalf("%v: after members %b, the result for %b is %t", curve, members, subset, isValid)
				}
			}
		}
	}
}

// Members shift their commitments by the values of a polynomial. Its degree is below t or not, so the error shows only
// in the dealings' commitments, or only in the coefficients that must be zero.
func TestCombinationRefusesErrorsInEachCoefficient(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		for degree := range len(s.Members) {
			r, g := newCombinedRound(s), s.Group
			r.signCommitment(1, r.acknowledgements[0].Basis.Commitment)
			if !r.verifyMembers(s.CombinePads(r.dealings, nil), s.GetAllIndices()) {
				t.Fatalf("%v: the unchanged commitments are refused", curve)
			}
			for member := range s.GetAllIndices().All() {
				power := uint64(1)
				for range degree {
					power *= uint64(member)
				}
				point := protocoltest.Require(g.DecodePoint(r.acknowledgements[member-1].Basis.Commitment))
				r.signCommitment(member, point.Add(point, g.NewPoint().MultiplyBase(g.NewScalar().SetUint64(power))).Append(nil))
			}
			if r.verifyMembers(s.CombinePads(r.dealings, nil), s.GetAllIndices()) {
				t.Errorf("%v: an error in coefficient %d passes", curve, degree)
			}
		}
	}
}

func TestCombinationRefusesAChangedOrMalformedCommitment(t *testing.T) {
	s := protocoltest.NewCluster(7, 7, 5).NewSession(group.Secp256k1)
	r := newCombinedRound(s)
	combination := s.CombinePads(r.dealings, nil)
	if !r.verifyMembers(combination, s.GetAllIndices()) {
		t.Fatal("valid acknowledgements are refused")
	}
	other := r.acknowledgements[1].Basis.Commitment
	for _, commitment := range [][]byte{other, other[1:], nil, s.Group.NewPoint().Append(nil)} {
		r.signCommitment(1, commitment)
		if r.verifyMembers(combination, 0b1) || r.verifyMembers(s.CombinePads(r.dealings, nil), s.GetAllIndices()) {
			t.Errorf("the commitment %x passes", commitment)
		}
		if !r.verifyMembers(combination, 0b1111110) {
			t.Errorf("the commitment %x fails the other members", commitment)
		}
	}
}

// Members 1 and 2 know the weights, and shift their commitments so that the errors cancel.
func TestCombinationUsesItsWeightsNoMoreAfterAFailure(t *testing.T) {
	for _, curve := range protocoltest.Curves {
		for _, hasFailed := range []bool{false, true} {
			s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
			r, g, members := newCombinedRound(s), s.Group, protocol.NewIndexRange(int(s.Threshold))
			combination := s.CombinePads(r.dealings, nil)
			if hasFailed {
				r.signCommitment(7, r.acknowledgements[0].Basis.Commitment)
				if r.verifyMembers(combination, s.GetAllIndices()) {
					t.Fatalf("%v: another member's commitment passes", curve)
				}
			}
			weights := vss.ConvertCoefficientWeights(g, members.ListIndices(), combination.GetTestWeights())
			for index, shift := range []group.Scalar{weights[1], g.NewScalar().Negate(weights[0])} {
				point := protocoltest.Require(g.DecodePoint(r.acknowledgements[index].Basis.Commitment))
				r.signCommitment(protocol.Index(index+1), point.Add(point, g.NewPoint().MultiplyBase(shift)).Append(nil))
			}
			if isAccepted := r.verifyMembers(combination, members); isAccepted == hasFailed {
				t.Errorf("%v: with hasFailed=%t, the result for errors that cancel is %t", curve, hasFailed, isAccepted)
			}
		}
	}
}

// BenchmarkCombinePads measures one worker. With 20 members, it computes the exact commitments too.
func BenchmarkCombinePads(b *testing.B) {
	for _, curve := range protocoltest.Curves {
		r := newCombinedRound(protocoltest.NewCluster(31, 31, 21).NewSession(curve))
		for _, memberCount := range []int{31, 20} {
			b.Run(fmt.Sprintf("%v/members=%d", curve, memberCount), func(b *testing.B) {
				for b.Loop() {
					r.verifyMembers(r.CombinePads(r.dealings, nil), protocol.NewIndexRange(memberCount))
				}
			})
		}
	}
}
