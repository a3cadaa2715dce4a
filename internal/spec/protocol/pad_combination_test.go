package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// combinedDraft is a draft of dealers 1 to 3, whose members have acknowledged the headers of all four by combination.
type combinedDraft struct {
	protocol.KeyDraft
	inputs protocol.DisputeInputs
}

func newCombinedDraft(s *protocoltest.Session) *combinedDraft {
	d := &combinedDraft{KeyDraft: protocol.KeyDraft{Qualified: 0b0111,
		Dispute: &protocol.DisputeRecord{ExcludedHeaders: []protocol.Header{s.Dealings[3].Header}}}}
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		d.inputs.Dealings[index] = protocoltest.Require(s.ParseBody(dealing))
	}
	for _, receiver := range s.Receivers {
		d.Dispute.Acknowledgements = append(d.Dispute.Acknowledgements,
			receiver.CreateAcknowledgement(0b1111, &digests, receiver.CombinePads(0b1111, &digests)))
	}
	return d
}

func TestVerifierBuildsNoKeyFromAnInvalidCombinedShare(t *testing.T) {
	const invalidBasis = "the basis of an acknowledgement has an invalid signature"
	for _, curve := range protocoltest.Curves {
		cluster := protocoltest.NewCluster(4, 4, 3)
		s := cluster.NewSession(curve)
		buildKey := func(d *combinedDraft) error { return getError(s.BuildKey(&d.KeyDraft, &d.inputs, cluster.VRFKey)) }
		valid := newCombinedDraft(s)
		requireSuccess(t, buildKey(valid))
		cached := s.CombineInputPads(valid.FindCombinedDealers(), &valid.inputs)

		// The errors cancel in the sum of all dealings, but not in that of the qualified ones.
		s.Dealings[0], s.Dealings[3] = s.CorruptShares(1, 0b10, 1), s.CorruptShares(4, 0b10, -1)
		d := newCombinedDraft(s)
		requireError(t, buildKey(d), invalidBasis)
		d.inputs.Combination = cached
		requireError(t, buildKey(d), invalidBasis)

		// The runner claims that the victim has checked its shares itself, or combined those of other dealers.
		victim := &d.Dispute.Acknowledgements[1]
		victim.Basis.Combined = 0
		requireError(t, buildKey(d), invalidBasis)
		victim.Basis.Combined = 0b0110
		requireError(t, buildKey(d), "rests on dealings that are missing")
		victim.Basis = protocol.AcknowledgementBasis{}
		requireError(t, buildKey(d), invalidBasis)

		d = newCombinedDraft(s)
		d.inputs.Dealings[3] = nil
		requireError(t, buildKey(d), "rests on dealings that are missing")
	}
}
