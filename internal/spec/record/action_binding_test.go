package record_test

import (
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestBindingIsEncodedAndSigned(t *testing.T) {
	signed := record.SignedAction{Action: &record.Retire{Operator: "operator-1"}}
	unboundDigest := signed.ComputeDigest(protocol.ClusterID{})
	signed.Binding = &record.AuthorityBinding{Number: 7, AdministratorTag: [3]byte{1, 2, 3}}
	var decoded record.SignedAction
	if err := wire.Decode(wire.Encode(&signed), &decoded); err != nil {
		t.Fatal(err)
	}
	if _, isRetire := decoded.Action.(*record.Retire); !isRetire || *decoded.Binding != *signed.Binding {
		t.Errorf("decoded a %T with binding %v, expected a Retire with %v", decoded.Action, decoded.Binding, signed.Binding)
	}
	if decoded.ComputeDigest(protocol.ClusterID{}) == unboundDigest {
		t.Error("the digest does not cover the binding")
	}
}

func TestStoredActionKeepsTheBindingInItsNonce(t *testing.T) {
	var signed record.SignedAction
	copy(signed.Nonce[:], "bound\x00\x00\x00\x07")
	if number, isBound := signed.GetAuthorityNumber(); number != 7 || !isBound {
		t.Errorf("GetAuthorityNumber returned %d and %t, expected 7 and true", number, isBound)
	}
}
