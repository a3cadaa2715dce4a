package protocol_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newUnanimousDraft has every member acknowledge the headers of the current dealings.
func newUnanimousDraft(s *protocoltest.Session) (*protocol.KeyDraft, *protocol.DisputeInputs) {
	all, inputs := s.GetAllIndices(), new(protocol.DisputeInputs)
	draft := &protocol.KeyDraft{Qualified: all, Dispute: new(protocol.DisputeRecord)}
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		inputs.Dealings[index] = protocoltest.Require(s.ParseBody(dealing))
	}
	for _, receiver := range s.Receivers {
		draft.Dispute.Acknowledgements = append(draft.Dispute.Acknowledgements,
			receiver.CreateAcknowledgement(all, &digests, receiver.CombinePads(all, &digests)))
	}
	return draft, inputs
}

func TestAcknowledgementsOfAllMembersYieldAUnanimousRecord(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		draft, inputs := newUnanimousDraft(s)
		verified := protocoltest.Require(s.VerifyDraft(draft, inputs)).Record
		record := protocoltest.Require(protocol.AddOffset(s.Descriptor, verified, cluster.VRFKey))
		requireSuccess(t, s.VerifyKeyRecord(record, cluster.Genesis.VRFKey))
		if record.ComputeDigest() != s.IssueUnanimous().ComputeDigest() || bytes.Equal(verified.PublicKey, record.PublicKey) {
			t.Fatalf("on %v, expected the unanimous record, and another public key before the offset", curve)
		}
	}
}

func TestUnanimousDraftNeedsEveryValidBasis(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		s.Dealings[0], s.Dealings[1] = s.CorruptShares(1, 0b100, 1), s.CorruptShares(2, 0b100, -1)
		for name, changeBasis := range map[string]func(*protocol.AcknowledgementBasis){
			"canceling shares":       func(*protocol.AcknowledgementBasis) {},
			"no combination":         func(b *protocol.AcknowledgementBasis) { b.Combined = 0 },
			"only the valid dealers": func(b *protocol.AcknowledgementBasis) { b.Combined &^= 0b11 },
			"no basis":               func(b *protocol.AcknowledgementBasis) { *b = protocol.AcknowledgementBasis{} },
		} {
			draft, inputs := newUnanimousDraft(s)
			changeBasis(&draft.Dispute.Acknowledgements[2].Basis)
			if _, err := s.VerifyDraft(draft, inputs); err == nil {
				t.Errorf("VerifyDraft accepted a draft with %s on %v", name, curve)
			}
		}
	}
}
