package protocol_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The first build makes the session remember every valid signature.
func TestBuildKeyVerifiesEachSignatureThatTheSessionHasNotVerified(t *testing.T) {
	cluster := protocoltest.NewCluster(31, 31, 21)
	s := cluster.NewSession(group.Ed25519)
	d := newBusyDispute(s, 1)
	inputs := d.verifyAsReplica(s.Session, true)
	buildKey := func() error { return getError(s.BuildKey(&d.KeyDraft, inputs, cluster.VRFKey)) }
	requireSuccess(t, buildKey())
	for name, signatures := range map[string][]*signature.Signature{
		"qualified header": {&inputs.Dealings[0].Header.Signature},
		"excluded header":  {&d.Dispute.ExcludedHeaders[0].Signature},
		"acknowledgement":  {&d.Dispute.Acknowledgements[0].Signature},
		"basis":            {&d.Dispute.Acknowledgements[0].Basis.Signature},
		"receipt":          {&d.Dispute.Receipts[0].Signature, &d.justifications[0].Receipt.Signature},
	} {
		flipBits := func() {
			for _, altered := range signatures {
				altered[40] ^= 1
			}
		}
		t.Run(name, func(t *testing.T) {
			flipBits()
			defer flipBits()
			requireError(t, buildKey(), "has an invalid signature")
		})
	}
}

func TestBuildKeyVerifiesThePossessionOfDealingsThatAnotherSessionValidated(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	s, other := cluster.NewSession(group.Ed25519), cluster.NewSession(group.Ed25519)
	d := newCombinedDraft(s)
	_, validated := other.ValidateDealings(other.Dealings)
	copy(d.inputs.Dealings[:], validated)
	requireError(t, getError(s.BuildKey(&d.KeyDraft, &d.inputs, cluster.VRFKey)), "proof of possession is invalid")
}

func TestOneInvalidBasisFailsItsBatchOfAcknowledgements(t *testing.T) {
	s := protocoltest.NewCluster(4, 4, 3).NewSession(group.Ed25519)
	d := newCombinedDraft(s)
	var digests protocol.HeaderDigests
	for index, dealing := range s.Dealings {
		digests[index] = s.ComputeHeaderDigest(&dealing.Header)
	}
	combination, first, second := s.CombineInputPads(d.FindCombinedDealers(), &d.inputs), &d.Dispute.Acknowledgements[0],
		d.Dispute.Acknowledgements[1]
	for _, second.Basis.Combined = range []protocol.IndexSet{0b1111, 0b0111, 0} {
		isValid := s.VerifyAcknowledgements(&digests, combination, first, &second)
		if expected := second.Basis.Combined == combination.Dealers; isValid != expected {
			t.Errorf("with the combined dealers %b, the result is %t, expected %t", second.Basis.Combined, isValid, expected)
		}
	}
}
