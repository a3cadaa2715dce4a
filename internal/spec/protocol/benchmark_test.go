package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// BenchmarkUnanimousSteps measures each step of a 21-of-31 session once. Deal and Receive run on every member.
func BenchmarkUnanimousSteps(b *testing.B) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	self := cluster.Operators[17]
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		record := s.IssueUnanimous()
		var digests protocol.HeaderDigests
		for index, dealing := range s.Dealings {
			digests[index] = s.ComputeHeaderDigest(&dealing.Header)
		}
		_, parsed := s.ValidateDealings(s.Dealings)
		runStep := func(name string, step func() error) {
			b.Run(curve.String()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if err := step(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runStep("Deal", func() error {
			protocoltest.Require(self.Keyring.NewDealer(s.Session, nil)).CreateDealing()
			return nil
		})
		runStep("Validate", func() error {
			protocoltest.Require(protocol.NewSession(s.Descriptor)).ValidateDealings(s.Dealings)
			return nil
		})
		runStep("CombinePads", func() error { s.CombinePads(parsed, nil); return nil })
		runStep("CombineDealings", func() error { s.CombineDealings(parsed); return nil })
		runStep("Receive", func() error {
			receiver := protocoltest.Require(self.Keyring.NewReceiver(s.Session))
			receiver.CreateAcknowledgement(s.GetAllIndices(), &digests, receiver.CombinePads(s.GetAllIndices(), &digests))
			return getError(receiver.DeriveShare(record))
		})
		runStep("VerifyRecord", func() error { return s.VerifyKeyRecord(record, cluster.Genesis.VRFKey) })
		runStep("NewKeyringAndPairKeys", func() error {
			_, err := protocol.NewKeyring(cluster.Genesis.ClusterID, self.SigningKey, 1, self.Secret).NewReceiver(s.Session)
			return err
		})
	}
}
