package protocol_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The expected digest follows docs/protocol.md. Weights that did not depend on every header would let two dealers
// choose errors that cancel, and a basis without the acknowledgement could be moved to one with unchecked dealers.
func TestBasisSignsTheSpecifiedCombination(t *testing.T) {
	const member, dealers = 2, protocol.IndexSet(0b1111)
	cluster := protocoltest.NewCluster(4, 4, 3)
	s := cluster.NewSession(group.Ed25519)
	g, digests, concatenated := s.Group, new(protocol.HeaderDigests), []byte(nil)
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		concatenated = append(concatenated, digests[index][:]...)
	}
	seed := protocol.ComputeDigest("pad-seed", s.Context[:], binary.AppendUvarint(nil, uint64(dealers)), concatenated)
	sum := g.NewPoint()
	for index, dealing := range s.Dealings {
		parsed := protocoltest.Require(s.ParseBody(dealing))
		digest := protocol.ComputeDigest("pad-weight", s.Context[:], []byte{byte(index + 1)}, seed[:])
		pad := g.NewPoint().MultiplyBase(parsed.Ciphertexts[member-1])
		pad.Subtract(pad, parsed.Commitments[0]).Subtract(pad, group.SumPowers(g, parsed.Commitments[1:], member))
		sum.Add(sum, pad.Multiply(protocoltest.Require(g.DecodeScalar(slices.Concat(digest[:16], make([]byte, 16)))), pad))
	}
	acknowledged := s.ComputeAcknowledgementDigest(member, dealers, digests)
	receiver := s.Receivers[member-1]
	acknowledgement := receiver.CreateAcknowledgement(dealers, digests, receiver.CombinePads(dealers, digests))
	if !protocoltest.Require(g.DecodePoint(acknowledgement.Basis.Commitment)).Equal(sum) {
		t.Fatal("the basis has another commitment than the specified one")
	}
	expected := s.SignAsDealer(member, protocol.ComputeDigest("acknowledgement-basis", s.Context[:], []byte{member},
		acknowledged[:], seed[:], acknowledgement.Basis.Commitment))
	if acknowledgement.Basis.Signature != expected {
		t.Fatal("the basis signs another digest than the specified one")
	}
}

func TestCachedCombinationOfOtherHeadersIsNotUsed(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	s := cluster.NewSession(group.Ed25519)
	earlier := newCombinedDraft(s)
	s.Dealings[3] = s.CorruptShares(4, 0b1, 1)
	later, cached := newCombinedDraft(s), s.CombineInputPads(earlier.FindCombinedDealers(), &earlier.inputs)
	later.inputs.Combination = cached
	if s.CombineInputPads(later.FindCombinedDealers(), &later.inputs) == cached {
		t.Fatal("the combination of another dealing was reused")
	}
}
