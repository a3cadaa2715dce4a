package protocol

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Limits of spending authorizations.
const (
	// MaxMessageSize limits a message to sign, in bytes.
	MaxMessageSize = 16 << 10
	// MaxTweakCount covers a BIP 32 path and a Taproot tweak.
	MaxTweakCount = 16
	// MaxAuthorizationLifetime limits the time from an authorization's record to its expiry.
	MaxAuthorizationLifetime = 10 * time.Minute
	// MaxExportLifetime replaces that for an export that a recovery key authorizes, possibly on an offline machine.
	MaxExportLifetime = time.Hour
	// MaxClockLag extends both lifetimes for a holder whose clock is behind that of the referee.
	MaxClockLag = 5 * time.Minute
	// DefaultEnrollmentDelay is the default of the enrollment_delay setting of replicas and operators.
	DefaultEnrollmentDelay = 7 * 24 * time.Hour
	// MaxSpendingKeySize is that of a P-256 key.
	MaxSpendingKeySize = p256KeySize

	p256KeySize              = 65
	maxSpendingSignatureSize = 72
)

// SpendingKey is the public key of a spending credential: 32 bytes of RFC 8032, or an uncompressed P-256 point.
type SpendingKey []byte

// NewSpendingKey encodes the public key of a crypto.Signer.
func NewSpendingKey(public crypto.PublicKey) (SpendingKey, error) {
	switch public := public.(type) {
	case ed25519.PublicKey:
		return SpendingKey(public), nil
	case *ecdsa.PublicKey:
		if public.Curve != elliptic.P256() {
			return nil, fmt.Errorf("the spending key is on %s, expected Ed25519 or P-256", public.Params().Name)
		}
		return public.Bytes()
	}
	return nil, fmt.Errorf("the spending key has type %T, expected Ed25519 or P-256", public)
}

// Transcode implements wire.Value.
func (k *SpendingKey) Transcode(c *wire.Codec) { c.Bytes((*[]byte)(k), p256KeySize) }

// ValidateKey refuses a key for which nobody can sign, and the Ed25519 keys for which anyone can.
func (k SpendingKey) ValidateKey() error {
	if len(k) == ed25519.PublicKeySize {
		return signature.ValidatePublicKey(signature.PublicKey(k))
	}
	if _, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k); err != nil {
		return fmt.Errorf("key %x is neither an Ed25519 key nor an uncompressed P-256 point", k)
	}
	return nil
}

// SpendingSignature is an Ed25519 signature whose message is a digest, or an ASN.1 ECDSA signature whose hash it is.
type SpendingSignature struct {
	Key   SpendingKey
	Value []byte
}

// NewSpendingSignature has signer sign digest, and verifies the result.
func NewSpendingSignature(signer crypto.Signer, digest Digest) (signed SpendingSignature, err error) {
	if signed.Key, err = NewSpendingKey(signer.Public()); err != nil {
		return signed, err
	}
	var hash crypto.Hash
	if len(signed.Key) == p256KeySize {
		hash = crypto.SHA256
	}
	if signed.Value, err = signer.Sign(rand.Reader, digest[:], hash); err != nil {
		return signed, fmt.Errorf("sign with spending key %x: %w", signed.Key, err)
	}
	return signed, signed.VerifyDigest(digest)
}

// Transcode implements wire.Value.
func (s *SpendingSignature) Transcode(c *wire.Codec) {
	s.Key.Transcode(c)
	c.Bytes(&s.Value, maxSpendingSignatureSize)
}

// VerifyDigest checks that Key signed digest.
func (s *SpendingSignature) VerifyDigest(digest Digest) error {
	var isValid bool
	if len(s.Key) == ed25519.PublicKeySize && len(s.Value) == ed25519.SignatureSize {
		isValid = signature.Verify(signature.PublicKey(s.Key), digest, signature.Signature(s.Value))
	} else if key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), s.Key); err == nil {
		isValid = ecdsa.VerifyASN1(key, digest[:], s.Value)
	}
	if !isValid {
		return fmt.Errorf("the signature of key %x is invalid", s.Key)
	}
	return nil
}

// Purpose says what an Authorization allows.
type Purpose uint8

// The purposes.
const (
	PurposeSign Purpose = iota + 1
	PurposeExport
	// PurposeSignECDSA is to a key with SchemeECDSA what PurposeSign is to one with SchemeSchnorr.
	PurposeSignECDSA
)

// IsSigning reports whether the purpose is a signature, of either scheme.
func (p Purpose) IsSigning() bool { return p == PurposeSign || p == PurposeSignECDSA }

// GetScheme returns the scheme of a signing purpose.
func (p Purpose) GetScheme() Scheme {
	if p == PurposeSignECDSA {
		return SchemeECDSA
	}
	return SchemeSchnorr
}

// RequestID identifies an authorization. The ledger records it once per tenant.
type RequestID [16]byte

// Authorization is a tenant's permission for the holders of one key to sign one message, or to export their shares.
type Authorization struct {
	Purpose Purpose
	// PublicKey has the RFC 9591 encoding. Any generation of the key may act.
	PublicKey []byte
	// MessageDigest is the result of ComputeMessageDigest. It is zero for PurposeExport.
	MessageDigest Digest
	// Tweaks is empty if MessageDigest hides the tweaks, as it must for PurposeSignECDSA.
	Tweaks    []frost.Tweak
	RequestID RequestID
	// Expiry is in milliseconds since the Unix epoch.
	Expiry uint64
	// Signature is that of ComputeDigest.
	Signature SpendingSignature
}

// ValidateMessage checks the size of a message to sign.
func ValidateMessage(message []byte) error {
	if len(message) > MaxMessageSize {
		return fmt.Errorf("the message has %d bytes, expected at most %d", len(message), MaxMessageSize)
	}
	return nil
}

// ComputeMessageDigest hides message and hiddenTweaks from the readers of the ledger, if salt is random.
func ComputeMessageDigest(salt Digest, message []byte, hiddenTweaks ...frost.Tweak) Digest {
	if len(hiddenTweaks) == 0 {
		return ComputeDigest("spending-message", salt[:], message)
	}
	return computeTweakedMessageDigest(DeriveAuditSalt(salt, hiddenTweaks), message)
}

func computeTweakedMessageDigest(auditSalt Digest, message []byte) Digest {
	return ComputeDigest("tweaked-spending-message", auditSalt[:], message)
}

// DeriveAuditSalt returns the argument of MatchesMessageDigest, which does not reveal hiddenTweaks.
func DeriveAuditSalt(salt Digest, hiddenTweaks []frost.Tweak) Digest {
	if len(hiddenTweaks) == 0 {
		return salt
	}
	return computeValueDigest("tweak-salt", (*tweakList)(&hiddenTweaks), salt[:])
}

// MatchesMessageDigest reports whether digest is that of message, under any tweaks.
func MatchesMessageDigest(digest, auditSalt Digest, message []byte) bool {
	return digest == ComputeMessageDigest(auditSalt, message) || digest == computeTweakedMessageDigest(auditSalt, message)
}

// ValidateECDSAInput checks that an ECDSA key can sign digest under tweaks.
func ValidateECDSAInput(digest []byte, tweaks []frost.Tweak) error {
	switch {
	case len(digest) != ECDSADigestSize:
		return fmt.Errorf("the digest has %d bytes, expected %d: an ECDSA key signs a hash, not a message", len(digest),
			ECDSADigestSize)
	case len(tweaks) > 1 || len(tweaks) == 1 && tweaks[0].IsXOnly:
		return errors.New("an ECDSA key takes at most one tweak, which must not be x-only")
	}
	return nil
}

// CheckSigningContext checks that the authorization is for the message and the tweaks of context. salt opens
// MessageDigest. The caller checks the key and the purpose.
func (a *Authorization) CheckSigningContext(salt Digest, context *SigningContext) error {
	var hiddenTweaks []frost.Tweak
	if len(a.Tweaks) == 0 {
		hiddenTweaks = context.Tweaks
	} else if a.Purpose == PurposeSignECDSA || !slices.Equal(a.Tweaks, context.Tweaks) {
		return errors.New("the authorization is for other tweaks")
	}
	if ComputeMessageDigest(salt, context.Message, hiddenTweaks...) != a.MessageDigest {
		return errors.New("the authorization is for another message or other tweaks")
	}
	if a.Purpose == PurposeSignECDSA {
		return ValidateECDSAInput(context.Message, context.Tweaks)
	}
	return nil
}

type tweakList []frost.Tweak

// Transcode implements wire.Value.
func (l *tweakList) Transcode(c *wire.Codec) { transcodeTweaks(c, (*[]frost.Tweak)(l)) }

func transcodeTweaks(c *wire.Codec, tweaks *[]frost.Tweak) {
	wire.ListFunc(c, tweaks, MaxTweakCount, func(tweak *frost.Tweak, c *wire.Codec) {
		c.Fixed(tweak.Value[:])
		c.Bool(&tweak.IsXOnly)
	})
}

// Transcode implements wire.Value.
func (a *Authorization) Transcode(c *wire.Codec) {
	wire.Uint(c, &a.Purpose)
	c.Bytes(&a.PublicKey, maxPointSize)
	c.Fixed(a.MessageDigest[:])
	transcodeTweaks(c, &a.Tweaks)
	c.Fixed(a.RequestID[:])
	wire.Uint(c, &a.Expiry)
	a.Signature.Transcode(c)
}

// ComputeDigest returns what the spending credential signs.
func (a *Authorization) ComputeDigest(clusterID ClusterID) Digest {
	unsigned := *a
	unsigned.Signature = SpendingSignature{}
	return computeValueDigest("spending-authorization", &unsigned, clusterID[:])
}

// HasSameRequest reports whether other differs at most in its expiry and its signature.
func (a *Authorization) HasSameRequest(other Authorization) bool {
	other.Expiry, other.Signature = a.Expiry, a.Signature
	return bytes.Equal(wire.Encode(a), wire.Encode(&other))
}

// CheckExpiry returns an error unless the authorization is in force at now.
func (a *Authorization) CheckExpiry(now time.Time) error {
	if uint64(max(now.UnixMilli(), 0)) > a.Expiry {
		return fmt.Errorf("the authorization expired at %s, and the time is %s",
			time.UnixMilli(int64(a.Expiry)).UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// CheckLifetime returns an error if the authorization stays in force for too long after now.
func (a *Authorization) CheckLifetime(now time.Time, hasChain bool) error {
	limit := MaxAuthorizationLifetime
	if hasChain && a.Purpose == PurposeExport {
		limit = MaxExportLifetime
	}
	if latest := now.Add(limit); a.Expiry > uint64(max(latest.UnixMilli(), 0)) {
		return fmt.Errorf("the authorization expires after %s, more than %v from now; the clock of the host that signed "+
			"it may be fast", latest.UTC().Format(time.RFC3339), limit)
	}
	return nil
}
