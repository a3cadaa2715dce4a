package protocol_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// addTorsion returns the encoding of an Ed25519 point plus a point of order 8.
func addTorsion(encoded []byte) []byte {
	torsion := protocoltest.Require(new(edwards25519.Point).SetBytes(protocoltest.Require(
		hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	return torsion.Add(torsion, protocoltest.Require(new(edwards25519.Point).SetBytes(encoded))).Bytes()
}

// Whether a small-order component cancels depends on a verifier's secret weights, so it must have no effect.
func TestVerifiersAgreeOnCommitmentsWithSmallOrderComponents(t *testing.T) {
	cluster := protocoltest.NewCluster(7, 7, 5)
	s := cluster.NewSession(group.Ed25519)
	for dealer := range protocol.NewIndexRange(2).All() {
		dealing := s.Dealings[dealer-1]
		body := slices.Clone(dealing.Body)
		commitment := body[int(dealer)*s.Group.GetPointSize():][:s.Group.GetPointSize()]
		copy(commitment, addTorsion(commitment))
		s.Dealings[dealer-1] = s.SignDealing(dealer, dealing.Header.Constant, body)
	}
	r := newCombinedRound(s)
	r.signCommitment(1, addTorsion(r.acknowledgements[0].Basis.Commitment))
	draft := &protocol.KeyDraft{Qualified: s.GetAllIndices(), Dispute: new(protocol.DisputeRecord)}
	for _, acknowledgement := range r.acknowledgements {
		draft.Dispute.Acknowledgements = append(draft.Dispute.Acknowledgements, *acknowledgement)
	}
	var first *protocol.KeyRecord
	for range 16 {
		verifier, inputs := protocoltest.Require(protocol.NewSession(s.Descriptor)), new(protocol.DisputeInputs)
		copy(inputs.Dealings[:], r.dealings)
		key := protocoltest.Require(verifier.BuildKey(draft, inputs, cluster.VRFKey))
		if first == nil {
			first = key.Record
		} else if !bytes.Equal(wire.Encode(key.Record), wire.Encode(first)) {
			t.Fatal("two verifiers have built different records")
		}
	}
	secret := vss.Interpolate(s.Group, []int{1, 2, 3, 4, 5}, s.DeriveShares(first)[:5])
	if publicKey := s.Group.NewPoint().MultiplyBase(secret).AppendPublic(nil); !bytes.Equal(publicKey, first.PublicKey) {
		t.Errorf("the shares yield the public key %x, expected %x", publicKey, first.PublicKey)
	}
}
