package protocol_test

import (
	"fmt"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// busyDispute holds the messages of a 21-of-31 dispute under load, in which the last members are absent.
type busyDispute struct {
	protocol.KeyDraft
	dealings       []*protocol.Dealing
	justifications []*protocol.Justification
	digests        protocol.HeaderDigests
}

func newBusyDispute(s *protocoltest.Session, absentCount int) *busyDispute {
	present := protocol.NewIndexRange(31 - absentCount)
	d := &busyDispute{KeyDraft: protocol.KeyDraft{Qualified: protocol.NewIndexRange(21),
		Dispute: new(protocol.DisputeRecord)}, dealings: s.Dealings[:present.Count()]}
	for index, dealing := range d.dealings {
		d.digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		if index >= 21 {
			d.Dispute.ExcludedHeaders = append(d.Dispute.ExcludedHeaders, dealing.Header)
			continue
		}
		justification := protocoltest.Require(s.Dealers[index].CreateUnsignedJustification(dealing,
			s.GetAllIndices()&^present, protocoltest.NewRandom("justification")))
		d.justifications = append(d.justifications, justification)
		d.Dispute.Receipts = append(d.Dispute.Receipts, justification.Receipt)
	}
	for _, receiver := range s.Receivers[:present.Count()] {
		d.Dispute.Acknowledgements = append(d.Dispute.Acknowledgements,
			receiver.CreateAcknowledgement(present, &d.digests, receiver.CombinePads(present, &d.digests)))
	}
	return d
}

// verifyAsReplica computes what the runner or the second replica does, and returns the inputs of BuildKey.
func (d *busyDispute) verifyAsReplica(s *protocol.Session, isRunner bool) *protocol.DisputeInputs {
	inputs := new(protocol.DisputeInputs)
	if isRunner {
		_, parsed := s.ValidateDealings(d.dealings)
		for index, dealing := range parsed {
			dealing.RestoreHints()
			inputs.Dealings[index] = dealing
		}
	} else {
		for index, dealing := range d.dealings {
			inputs.Dealings[index] = protocoltest.Require(s.ParseBody(dealing))
		}
	}
	inputs.Combination = s.CombineInputPads(d.FindCombinedDealers(), inputs)
	if isRunner {
		var acknowledgements []*protocol.Acknowledgement
		for index := range d.Dispute.Acknowledgements {
			acknowledgements = append(acknowledgements, &d.Dispute.Acknowledgements[index])
		}
		s.VerifyAcknowledgements(&d.digests, inputs.Combination, acknowledgements...)
	}
	for index, justification := range d.justifications {
		inputs.Justifications[index] = &protocol.JustificationCheck{Dealing: inputs.Dealings[index],
			Justification: justification}
	}
	s.VerifyJustifications(inputs.Justifications[:len(d.justifications)])
	return inputs
}

// BenchmarkDisputedKey measures both replicas' cryptography for a key with absent members.
func BenchmarkDisputedKey(b *testing.B) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		for _, absentCount := range []int{1, 2, 10} {
			b.Run(fmt.Sprintf("%v/absent=%d", curve, absentCount), func(b *testing.B) {
				d := newBusyDispute(s, absentCount)
				for b.Loop() {
					for _, isRunner := range []bool{true, false} {
						session := protocoltest.Require(protocol.NewSession(s.Descriptor))
						protocoltest.Require(session.BuildKey(&d.KeyDraft, d.verifyAsReplica(session, isRunner), cluster.VRFKey))
					}
				}
			})
		}
	}
}
