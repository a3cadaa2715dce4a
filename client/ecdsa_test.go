package client

import (
	"bytes"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
)

// A chain would refuse each of these, or attribute it to another account.
func TestECDSAResponseMustBeCanonicalAndRecoverToTheKey(t *testing.T) {
	const compactHeaderBase = 27 + 4 // That of a compressed key.
	key, digest := secp256k1.PrivKeyFromBytes([]byte{7}), bytes.Repeat([]byte{1}, DigestSize)
	compact, publicKey := ecdsa.SignCompact(key, digest, true), key.PubKey().SerializeCompressed()
	value, recoveryID := compact[1:], uint32(compact[0]-compactHeaderBase)
	values, err := verifyECDSAResponse(
		&keyforgev1.SignResponse{Signature: value, RecoveryId: recoveryID, Der: []byte("ignored")}, publicKey, digest)
	if err != nil || !bytes.Equal(values.DER, ecdsa.Sign(key, digest).Serialize()) ||
		!bytes.Equal(slices.Concat(values.R, values.S), value) {
		t.Fatalf("a valid signature yields %+v and error %v", values, err)
	}
	var s secp256k1.ModNScalar
	s.SetByteSlice(value[32:])
	highS := s.Negate().Bytes()
	for name, response := range map[string]*keyforgev1.SignResponse{
		"the other recovery ID":   {Signature: value, RecoveryId: 1 - recoveryID},
		"a recovery ID above 255": {Signature: value, RecoveryId: 256 + recoveryID},
		"a high s":                {Signature: slices.Concat(value[:32], highS[:]), RecoveryId: 1 - recoveryID},
		"a trailing byte":         {Signature: slices.Concat(value, []byte{0}), RecoveryId: recoveryID},
		"another digest":          {Signature: ecdsa.SignCompact(key, make([]byte, DigestSize), true)[1:]},
	} {
		if _, err := verifyECDSAResponse(response, publicKey, digest); err == nil {
			t.Errorf("a response with %s was accepted", name)
		}
	}
}
