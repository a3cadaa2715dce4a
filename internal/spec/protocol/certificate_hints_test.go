package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestCertificateHintsChangeNoResult(t *testing.T) {
	vrfKey := protocoltest.NewKey("vrf")
	for _, curve := range []group.ID{group.Ed25519, group.Secp256k1} {
		s := protocoltest.NewCluster(7, 7, 5).NewSession(curve)
		buildKey := func(certificate *protocol.Certificate) (*protocol.VerifiedKey, error) {
			var draft protocol.KeyDraft
			if err := wire.Decode(wire.Encode(&protocol.KeyDraft{Certificate: certificate}), &draft); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(draft.Certificate.ProofHints.Signatures, certificate.ProofHints.Signatures) {
				t.Fatal("the draft's encoding lost the hints")
			}
			draft.Basis = s.NewUnanimousDraft().Basis
			return s.BuildKey(&draft, nil, vrfKey)
		}
		plain := s.NewCertificate()
		expected := protocoltest.Require(buildKey(plain)).Record.ComputeDigest()
		hints := s.ComputeProofHints(plain)
		hints.AddEndorsements(plain.Endorsements)
		if len(hints.Possession) != 14*group.HintSize || len(hints.Signatures) != 14*group.HintSize {
			t.Fatalf("%s: hints have %d and %d bytes, expected 14 each", curve, len(hints.Possession), len(hints.Signatures))
		}
		for name, candidate := range map[string]protocol.ProofHints{
			"correct":   hints,
			"swapped":   {Possession: hints.Signatures, Signatures: hints.Possession},
			"truncated": {Possession: hints.Possession[1:], Signatures: hints.Signatures[group.HintSize:]},
		} {
			hinted := *plain
			hinted.ProofHints = candidate
			if key, err := buildKey(&hinted); err != nil || key.Record.ComputeDigest() != expected {
				t.Errorf("%s: %s hints change the record: %v", curve, name, err)
			}
			if (&protocol.KeyDraft{Certificate: &hinted}).ComputeDigest() !=
				(&protocol.KeyDraft{Certificate: plain}).ComputeDigest() {
				t.Errorf("%s: %s hints change the draft's digest", curve, name)
			}
			// The hint is that of the valid nonce point, which differs only in its sign.
			hinted.Endorsements = slices.Clone(plain.Endorsements)
			hinted.Endorsements[3][31] ^= 0x80
			if _, err := buildKey(&hinted); err == nil {
				t.Errorf("%s: %s hints make an invalid endorsement valid", curve, name)
			}
		}
	}
}

func BenchmarkBuildKey(b *testing.B) {
	vrfKey := protocoltest.NewKey("vrf")
	for _, curve := range []group.ID{group.Ed25519, group.Secp256k1} {
		s := protocoltest.NewCluster(31, 31, 21).NewSession(curve)
		plain, hinted := s.NewCertificate(), s.NewCertificate()
		plain.Hints, hinted.ProofHints = nil, s.ComputeProofHints(hinted)
		hinted.ProofHints.AddEndorsements(hinted.Endorsements)
		for name, certificate := range map[string]*protocol.Certificate{"plain": plain, "hinted": hinted} {
			b.Run(curve.String()+"/"+name, func(b *testing.B) {
				draft := &protocol.KeyDraft{Certificate: certificate, Basis: s.NewUnanimousDraft().Basis}
				for b.Loop() {
					protocoltest.Require(s.BuildKey(draft, nil, vrfKey))
				}
			})
		}
	}
}
