package protocol_test

import (
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The descriptor gives dealer 1 the exchange key and proof of member 2, so a complaint
// by member 3 against dealer 1 would reveal the shared secret of members 2 and 3.
func TestNoComplaintAgainstADealerWithACopiedExchangeKey(t *testing.T) {
	runOnCurves(t, func(t *testing.T, cluster *protocoltest.Cluster, s *protocoltest.Session) {
		descriptor := *s.Descriptor
		descriptor.Members = slices.Clone(s.Members)
		descriptor.Members[0].ExchangeKey = s.Members[1].ExchangeKey
		forged := *s
		forged.Session = protocoltest.Require(protocol.NewSession(&descriptor))
		// Dealer 1 signs a well-formed dealing, whose pads are those of the original session and therefore invalid.
		dealer := *s.Dealers[0]
		dealer.Session = forged.Session
		dealing := dealer.CreateDealing()
		parsed := protocoltest.Require(forged.ValidateDealing(dealing))
		receipt := forged.NewReceipt(parsed, 0b100)
		receipt.Signature = forged.SignAsDealer(1, forged.ComputeReceiptDigest(&dealing.Header, &receipt))
		record := &protocol.KeyRecord{Dispute: &protocol.DisputeRecord{Receipts: []protocol.Receipt{receipt}}}
		record.Headers = []protocol.Header{dealing.Header}

		copiedProofs := slices.Clone(s.Signed.ExchangeProofs)
		copy(copiedProofs, protocol.ExchangeProofs{}.AppendProof(&cluster.Operators[1].Credential.EpochKeys))
		receiver := protocoltest.Require(cluster.Operators[2].Keyring.NewReceiver(forged.Session))
		for name, proofs := range map[string]protocol.ExchangeProofs{"absent": nil, "registered": s.Signed.ExchangeProofs,
			"copied": copiedProofs} {
			if accepted, evidence := receiver.CheckDealing(dealing, proofs); accepted != nil || evidence != nil {
				t.Errorf("%s proofs: CheckDealing accepted the dealing or returned evidence, expected neither", name)
			}
			if found, isComplete := receiver.AuditReceipts(record, proofs); len(found) != 0 || isComplete {
				t.Errorf("%s proofs: AuditReceipts returned %d complaints, expected 0 and an incomplete audit", name, len(found))
			}
		}
	})
}
