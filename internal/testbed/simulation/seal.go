package simulation

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// hpkeSuite is a suite_id of RFC 9180.
type hpkeSuite string

const (
	kemSuite    hpkeSuite = "KEM\x00\x20"
	cipherSuite hpkeSuite = "HPKE\x00\x20\x00\x01\x00\x03"
)

func (s hpkeSuite) extractKey(salt []byte, label string, input []byte) []byte {
	return protocoltest.Require(hkdf.Extract(sha256.New, append([]byte("HPKE-v1"+string(s)+label), input...), salt))
}

func (s hpkeSuite) expandKey(key []byte, label string, info []byte, size byte) []byte {
	labeled := string([]byte{0, size}) + "HPKE-v1" + string(s) + label + string(info)
	return protocoltest.Require(hkdf.Expand(sha256.New, key, labeled, int(size)))
}

// sealDeterministically is identity.SealSecret with an ephemeral key that derives from its arguments. crypto/hpke
// accepts no random source, and a random ciphertext would change the ledger's root in every replay of a seed.
func sealDeterministically(recipient signature.PublicKey, secret identity.Secret) identity.SealedSecret {
	seed := protocol.ComputeDigest("simulation-ephemeral-key", recipient[:], secret[:])
	ephemeral := protocoltest.Require(ecdh.X25519().NewPrivateKey(seed[:]))
	public := protocoltest.Require(new(edwards25519.Point).SetBytes(recipient[:])).BytesMontgomery()
	shared := protocoltest.Require(ephemeral.ECDH(protocoltest.Require(ecdh.X25519().NewPublicKey(public))))
	encapsulated := ephemeral.PublicKey().Bytes()
	shared = kemSuite.expandKey(kemSuite.extractKey(nil, "eae_prk", shared), "shared_secret",
		slices.Concat(encapsulated, public), sha256.Size)
	context := slices.Concat([]byte{0}, cipherSuite.extractKey(nil, "psk_id_hash", nil),
		cipherSuite.extractKey(nil, "info_hash", []byte("keyforge/v1/sealed-secret")))
	key := cipherSuite.extractKey(shared, "secret", nil)
	cipher := protocoltest.Require(chacha20poly1305.New(cipherSuite.expandKey(key, "key", context,
		chacha20poly1305.KeySize)))
	nonce := cipherSuite.expandKey(key, "base_nonce", context, chacha20poly1305.NonceSize)
	return identity.SealedSecret(cipher.Seal(encapsulated, nonce, secret[:], nil))
}
