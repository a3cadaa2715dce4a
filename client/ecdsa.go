package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/dkls"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// DigestSize is the size of what an ECDSA key signs, in bytes.
const DigestSize = protocol.ECDSADigestSize

// ECDSAValues holds the forms of an ECDSA signature that chains use.
type ECDSAValues struct {
	// R and S have 32 big-endian bytes each. S is at most half of the group order, as Ethereum and Bitcoin require.
	R Hex `json:"r"`
	S Hex `json:"s"`
	// RecoveryID is 0 or 1: Ethereum's y parity, or its v minus 27.
	RecoveryID uint8 `json:"recovery_id"`
	// DER is the ASN.1 encoding, without Bitcoin's sighash byte.
	DER Hex `json:"der"`
}

// SignDigest is Sign for a vault with an ECDSA key. digest has DigestSize bytes, and is not hashed again.
//
// Each call can yield another signature, and a faulty holder can learn one that the caller does not receive. So track a
// payment by its account nonce or its outpoints, never by its transaction ID.
func (c *Client) SignDigest(
	ctx context.Context, vaultID string, digest []byte, credential crypto.Signer, options SignOptions,
) (*Signature, error) {
	if err := protocol.ValidateECDSAInput(digest, nil); err != nil {
		return nil, newArgumentError(err)
	}
	return c.signInput(ctx, vaultID, signingInput{message: digest, scheme: protocol.SchemeECDSA}, credential, options)
}

// checkScheme keeps an ECDSA key from taking a message of DigestSize bytes for a digest.
func checkScheme(key *Key, input signingInput) error {
	switch isECDSA := key.Scheme == ECDSA; {
	case isECDSA && input.scheme != protocol.SchemeECDSA:
		return errors.New("its key has scheme ecdsa, which signs only a digest; use --digest, or SignDigest")
	case !isECDSA && input.scheme == protocol.SchemeECDSA:
		return errors.New("its key has scheme schnorr, and makes no ECDSA signature; use --message, or Sign")
	case isECDSA && input.isTaproot:
		return errors.New("a Taproot signature needs a key with scheme schnorr, and its key has scheme ecdsa")
	}
	return nil
}

// verifyECDSAResponse returns the signature in response, if publicKey signed digest.
func verifyECDSAResponse(response *keyforgev1.SignResponse, publicKey, digest []byte) (*ECDSAValues, error) {
	signed := dkls.Signature{RecoveryID: uint8(min(response.GetRecoveryId(), 2))}
	if size := len(response.GetSignature()); size != len(signed.Value) {
		return nil, fmt.Errorf("it has %d bytes, expected %d", size, len(signed.Value))
	}
	copy(signed.Value[:], response.GetSignature())
	if err := dkls.VerifySignature(publicKey, [DigestSize]byte(digest), signed); err != nil {
		return nil, err
	}
	return &ECDSAValues{R: signed.Value[:32:32], S: signed.Value[32:], RecoveryID: signed.RecoveryID,
		DER: dkls.EncodeDER(signed.Value)}, nil
}
