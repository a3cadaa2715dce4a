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
		record, weights := s.IssueUnanimous(),
			protocoltest.Require(protocol.DrawCheckWeights(protocoltest.NewRandom("weights"), 31))
		combineDealings := func() (protocol.Transcript, []protocol.CombinationCheck) {
			var parsed []*protocol.ParsedDealing
			for _, dealing := range s.Dealings {
				parsed = append(parsed, protocoltest.Require(s.ParseDealing(dealing)))
			}
			protocoltest.Require(s.AggregatePossession(parsed))
			return s.CombineDealings(parsed), s.NewCombinationChecks(parsed, weights)
		}
		transcript, checks := combineDealings()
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
		runStep("Combine", func() error { combineDealings(); return nil })
		runStep("Receive", func() error {
			receiver := protocoltest.Require(self.Keyring.NewReceiver(s.Session))
			protocoltest.Require(receiver.EndorseTranscript(&transcript))
			protocoltest.Require(receiver.DeriveShare(record))
			return receiver.VerifyCombination(transcript.Headers, &checks[receiver.Index-1])
		})
		runStep("VerifyRecord", func() error { return s.VerifyKeyRecord(record, cluster.Genesis.VRFKey) })
		runStep("NewKeyringAndPairKeys", func() error {
			_, err := protocol.NewKeyring(cluster.Genesis.ClusterID, self.SigningKey, 1, self.Secret).NewReceiver(s.Session)
			return err
		})
	}
}
