package apiserver_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestOnlyTheOwnerFindsAVaultByItsPublicKey(t *testing.T) {
	s := startService(t)
	alice, bob := s.openClient(t, "alice", client.Config{}), s.openClient(t, "bob", client.Config{})
	key := protocoltest.Require(alice.CreateKey(t.Context(), "v", client.CreateOptions{Curve: client.Secp256k1}))
	for _, publicKey := range [][]byte{key.PublicKey, key.PublicKey[1:]} {
		if found := protocoltest.Require(alice.FindKey(t.Context(), publicKey)); found.VaultID != "v" {
			t.Errorf("public key %x yields vault %q, expected v", publicKey, found.VaultID)
		}
	}
	for _, publicKey := range [][]byte{key.PublicKey, bytes.Repeat([]byte{1}, 32)} {
		_, err := bob.FindKey(t.Context(), publicKey)
		requireError(t, err, client.ErrNotFound, "tenant bob has no vault with public key")
	}
}
