package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"
	"pgregory.net/rapid"
)

// smallOrderEncodings lists all 14 encodings of the 8 torsion points, the 6
// non-canonical ones last.
var smallOrderEncodings = []string{
	"01" + strings.Repeat("00", 31),
	"ec" + strings.Repeat("ff", 30) + "7f",
	strings.Repeat("00", 32),
	strings.Repeat("00", 31) + "80",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	"01" + strings.Repeat("00", 30) + "80",
	"ec" + strings.Repeat("ff", 31),
	"ed" + strings.Repeat("ff", 30) + "7f",
	"ed" + strings.Repeat("ff", 31),
	"ee" + strings.Repeat("ff", 30) + "7f",
	"ee" + strings.Repeat("ff", 31),
}

func decodeHexString(text string) []byte {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		panic(err)
	}
	return decoded
}

func hashToScalar(fields ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(fields...))
	s, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return s
}

// verifyReference implements ZIP 215 on an independent library.
func verifyReference(key PublicKey, digest [32]byte, s Signature) bool {
	public, publicErr := new(edwards25519.Point).SetBytes(key[:])
	nonce, nonceErr := new(edwards25519.Point).SetBytes(s[:32])
	response, responseErr := edwards25519.NewScalar().SetCanonicalBytes(s[32:])
	if publicErr != nil || nonceErr != nil || responseErr != nil {
		return false
	}
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(hashToScalar(s[:32], key[:], digest[:]),
		public.Negate(public), response)
	return sum.Subtract(sum, nonce).MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

// requireVerdict checks Verify, a batch of one, a batch with valid signatures around s, and VerifyFrequent with a
// table.
func requireVerdict(t rapid.TB, key PublicKey, digest [32]byte, s Signature, expected bool) {
	t.Helper()
	var single, mixed Batch
	single.Add(key, digest, s)
	other := NewPrivateKey([32]byte{9})
	mixed.Add(other.GetPublicKey(), digest, other.Sign(digest))
	mixed.Add(key, digest, s)
	mixed.Add(other.GetPublicKey(), [32]byte{}, other.Sign([32]byte{}))
	for range minTableUseCount {
		findTable(key)
	}
	verdicts := []bool{Verify(key, digest, s), single.Verify(), mixed.Verify(), VerifyFrequent(key, digest, s),
		verifyReference(key, digest, s)}
	if slices.Contains(verdicts, !expected) {
		t.Fatalf("key %s, signature %s: single, batched, mixed, frequent and reference verdicts are %v, expected %t",
			key, s, verdicts, expected)
	}
}

func TestSignaturesMatchStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed, digest := rapid.Make[[32]byte]().Draw(t, "seed"), rapid.Make[[32]byte]().Draw(t, "digest")
		key := NewPrivateKey(seed)
		s := key.Sign(digest)
		if !bytes.Equal(s[:], ed25519.Sign(key.GetSigner().(ed25519.PrivateKey), digest[:])) || key.GetSeed() != seed ||
			ValidatePublicKey(key.GetPublicKey()) != nil {
			t.Fatal("the key or signature differs from crypto/ed25519")
		}
		requireVerdict(t, key.GetPublicKey(), digest, s, true)
		if entry := (batchEntry{key.GetPublicKey(), digest, s}); !entry.satisfiesEquation(findTable(entry.key)) {
			t.Fatal("the key's table does not accept a valid signature")
		}
		bit := rapid.IntRange(0, 511).Draw(t, "bit")
		s[bit/8] ^= 1 << (bit % 8)
		requireVerdict(t, key.GetPublicKey(), digest, s, false)
	})
}

// ZIP 215 accepts all 196 pairs of small-order A and R with s = 0.
func TestSmallOrderPointsVerifyButAreInvalidKeys(t *testing.T) {
	for _, encodedKey := range smallOrderEncodings {
		key := PublicKey(decodeHexString(encodedKey))
		for _, nonce := range smallOrderEncodings {
			requireVerdict(t, key, [32]byte{1}, Signature(decodeHexString(nonce+strings.Repeat("00", 32))), true)
		}
		if ValidatePublicKey(key) == nil {
			t.Errorf("ValidatePublicKey accepted %s", key)
		}
	}
}

// A cofactorless verifier rejects these, and its batches accept some at random.
func TestMixedOrderPointsVerify(t *testing.T) {
	secret, nonce, digest := hashToScalar([]byte("secret")), hashToScalar([]byte("nonce")), [32]byte{1}
	encodeWithTorsion := func(s *edwards25519.Scalar, encodedTorsion string) []byte {
		torsion, _ := new(edwards25519.Point).SetBytes(decodeHexString(encodedTorsion))
		return torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(s)).Bytes()
	}
	for i, keyTorsion := range smallOrderEncodings[:8] {
		key := PublicKey(encodeWithTorsion(secret, keyTorsion))
		for _, nonceTorsion := range smallOrderEncodings[:8] {
			noncePoint := encodeWithTorsion(nonce, nonceTorsion)
			response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(noncePoint, key[:], digest[:]), secret, nonce)
			requireVerdict(t, key, digest, Signature(slices.Concat(noncePoint, response.Bytes())), true)
		}
		if err := ValidatePublicKey(key); (err == nil) != (i == 0) {
			t.Errorf("ValidatePublicKey returned %v for torsion point %d", err, i)
		}
	}
}

func TestUnreducedResponseAndInvalidKeyAreRejected(t *testing.T) {
	const order = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010"
	identity := smallOrderEncodings[0]
	requireVerdict(t, PublicKey(decodeHexString(identity)), [32]byte{}, Signature(decodeHexString(identity+order)), false)
	requireVerdict(t, PublicKey{2}, [32]byte{}, Signature{1}, false) // y = 2 is not on the curve
}

// Swapping two responses keeps their sum, so only distinct weights expose it.
func TestBatchRejectsErrorsThatCancel(t *testing.T) {
	key := NewPrivateKey([32]byte{1})
	first, second := key.Sign([32]byte{1}), key.Sign([32]byte{2})
	var batch Batch
	batch.Add(key.GetPublicKey(), [32]byte{1}, Signature(slices.Concat(first[:32], second[32:])))
	batch.Add(key.GetPublicKey(), [32]byte{2}, Signature(slices.Concat(second[:32], first[32:])))
	if batch.Verify() {
		t.Fatal("a batch with swapped responses was accepted")
	}
}

func TestEmptyBatchIsValid(t *testing.T) {
	if !new(Batch).Verify() {
		t.Fatal("an empty batch was rejected")
	}
}

// The vector is example 19 of RFC 9381.
func TestVRFMatchesRFC9381(t *testing.T) {
	key := NewPrivateKey([32]byte(decodeHexString("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")))
	proof := key.ProveVRF(nil)
	output, err := proof.ComputeOutput()
	const expected = "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cc" +
		"cf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54"
	if err != nil || hex.EncodeToString(output[:]) != expected {
		t.Fatalf("output is %x with error %v, expected %s", output, err, expected)
	}
	if !VerifyVRF(key.GetPublicKey(), nil, proof) {
		t.Fatal("a valid proof was rejected")
	}
	if VerifyVRF(key.GetPublicKey(), []byte{0}, proof) || VerifyVRF(NewPrivateKey([32]byte{}).GetPublicKey(), nil, proof) {
		t.Fatal("the proof was accepted for another input or key")
	}
}

func TestPrivateKeyPrintsRedacted(t *testing.T) {
	key := NewPrivateKey([32]byte(bytes.Repeat([]byte{0xab}, 32)))
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%x"} {
		for _, value := range []any{key, *key, struct{ key PrivateKey }{*key}, struct{ key *PrivateKey }{key}} {
			if printed := fmt.Sprintf(verb, value); strings.Contains(printed, "171 171") ||
				strings.Contains(printed, "abababab") || strings.Contains(printed, "0xab, 0xab") {
				t.Errorf("%s prints the seed of %T", verb, value)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	key := NewPrivateKey([32]byte{1})
	f.Add([]byte(key.GetPublicKey().String()), []byte(key.Sign([32]byte{}).String()))
	f.Fuzz(func(t *testing.T, keyText, signatureText []byte) {
		var public PublicKey
		var s Signature
		if public.UnmarshalText(keyText) != nil || s.UnmarshalText(signatureText) != nil {
			return
		}
		if text, _ := public.MarshalText(); !bytes.EqualFold(text, keyText) {
			t.Fatalf("key %q was parsed as %s", keyText, public)
		}
		requireVerdict(t, public, [32]byte{}, s, verifyReference(public, [32]byte{}, s))
	})
}
