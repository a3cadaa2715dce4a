package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// BenchmarkJustifications measures each step for one key, in which 21 dealers justify for 10 recipients.
func BenchmarkJustifications(b *testing.B) {
	const dealerCount = 21
	cluster, recipients := protocoltest.NewCluster(31, 31, dealerCount), protocol.NewIndexRange(10)<<dealerCount
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		var ranges []protocol.PadRange
		var pads [][]protocol.SignedPad
		for dealer := range protocol.NewIndexRange(dealerCount).All() {
			ranges = append(ranges, protocol.PadRange{Dealer: *s.GetDealer(dealer), Curve: curve, Count: 10})
			pads = append(pads, s.ListPads(dealer, recipients))
		}
		b.Run(curve.String()+"/pads/commit", func(b *testing.B) {
			for b.Loop() {
				protocoltest.Require(cluster.Operators[30].Keyring.CommitPads(ranges))
			}
		})
		for _, kind := range []string{"pads", "encryption"} {
			checks, padDealers := make([]protocol.JustificationCheck, dealerCount), protocol.IndexSet(0)
			justify := func(index int) (*protocol.Justification, error) {
				if padDealers != 0 {
					return s.Dealers[index].CreatePadJustification(&s.Dealings[index].Header, recipients, s.GetPadNonce(),
						pads[index], false)
				}
				return s.Dealers[index].CreateUnsignedJustification(s.Dealings[index], recipients, protocoltest.NewRandom(kind))
			}
			if kind == "pads" {
				padDealers = s.GetAllIndices()
			}
			for index := range checks {
				checks[index] = protocol.JustificationCheck{Dealing: protocoltest.Require(s.ParseDealing(s.Dealings[index])),
					Justification: protocoltest.Require(justify(index))}
			}
			b.Run(curve.String()+"/"+kind+"/justify", func(b *testing.B) {
				for b.Loop() {
					for index := range checks {
						protocoltest.Require(justify(index))
					}
				}
			})
			b.Run(curve.String()+"/"+kind+"/verify", func(b *testing.B) {
				for b.Loop() {
					copies := make([]*protocol.JustificationCheck, dealerCount)
					for index, check := range checks {
						copies[index] = &check
					}
					protocoltest.Require(protocol.NewSession(s.Descriptor)).VerifyJustifications(copies)
					protocoltest.Require(copies[0], copies[0].Err)
				}
			})
			b.Run(curve.String()+"/"+kind+"/audit", func(b *testing.B) {
				record, _ := s.IssueWithPads(protocol.NewIndexRange(dealerCount), recipients, padDealers)
				for b.Loop() {
					for _, receiver := range s.Receivers[dealerCount:] {
						receiver.AuditReceipts(record, nil)
					}
				}
				b.ReportMetric(float64(len(wire.Encode(record))), "record-bytes")
			})
		}
	}
}
