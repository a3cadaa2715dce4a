package bip32

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Test vector 2 of BIP 32 (Wuille): the keys m and m/0.
const (
	masterPublic = "xpub661MyMwAqRbcFW31YEwpkMuc5THy2PSt5bDMsktWQcFF8syAmRUapSCGu8ED9W6oDMSgv6Zz8idoc4a6mr8BDzTJY47" +
		"LJhkJ8UB7WEGuduB"
	masterPrivate = "xprv9s21ZrQH143K31xYSDQpPDxsXRTUcvj2iNHm5NUtrGiGG5e2DtALGdso3pGz6ssrdK4PFmM8NSpSBHNqPqm55Qn3LqF" +
		"tT2emdEXVYsCzC2U"
	childPublic = "xpub69H7F5d8KSRgmmdJg2KhpAK8SR3DjMwAdkxj3ZuxV27CprR9LgpeyGmXUbC6wb7ERfvrnKZjXoUmmDznezpbZb7ap6r" +
		"1D3tgFxHmwMkQTPH"
)

func decodeExtendedKey(text string) (key []byte, chainCode [ChainCodeSize]byte) {
	decoded := base58.Decode(text)
	return decoded[45:78], [ChainCodeSize]byte(decoded[13:45])
}

func TestDerivationMatchesThePublishedVector(t *testing.T) {
	g := group.Secp256k1Group
	for _, invalid := range []string{"", childPublic, masterPrivate, strings.Replace(masterPublic, "uduB", "uduC", 1)} {
		if _, err := ParseExtendedKey(invalid); err == nil {
			t.Errorf("%q was parsed", invalid)
		}
	}
	master, err := ParseExtendedKey(masterPublic)
	if err != nil {
		t.Fatal(err)
	}
	fingerprint := master.GetFingerprint()
	if master.EncodePublic(true) != masterPublic || hex.EncodeToString(fingerprint[:]) != "bd16bee5" {
		t.Errorf("the key is %s with fingerprint %x", master.EncodePublic(true), fingerprint)
	}
	encodedPrivate, _ := decodeExtendedKey(masterPrivate)
	privateKey, _ := g.DecodeScalar(encodedPrivate[1:])
	if encoded, err := master.EncodePrivate(privateKey, true); encoded != masterPrivate {
		t.Errorf("the private key is %s (%v)", encoded, err)
	}
	if _, err := master.EncodePrivate(g.NewScalar().SetUint64(1), true); err == nil {
		t.Error("another key's private key was encoded")
	}
	expected, _ := decodeExtendedKey(childPublic)
	if child, err := master.DeriveChild(Path{0}); !bytes.Equal(child.PublicKey, expected) {
		t.Errorf("m/0 is %x (%v), expected %x", child.PublicKey, err, expected)
	}
	intermediate, _ := NewExtendedKey(decodeExtendedKey(childPublic))
	expectedChild, _ := intermediate.DeriveChild(Path{7, MaxIndex})
	child, _ := master.DeriveChild(Path{0, 7, MaxIndex})
	tweak, _ := g.DecodeScalar(child.Tweak.Value[:])
	tweaked := g.NewPoint().MultiplyBase(tweak.Add(tweak, privateKey)).AppendPublic(nil)
	if !bytes.Equal(child.PublicKey, expectedChild.PublicKey) || !bytes.Equal(tweaked, child.PublicKey) {
		t.Errorf("the child is %x and the tweaked key %x, expected %x", child.PublicKey, tweaked, expectedChild.PublicKey)
	}
}

func TestParsePath(t *testing.T) {
	for text, expected := range map[string]string{
		"": "m", "m": "m", "0/5": "m/0/5", " M/1/2147483647\r\n": "m/1/2147483647",
	} {
		if path, err := ParsePath(text); err != nil || path.String() != expected {
			t.Errorf("ParsePath(%q) = %s, %v, expected %s", text, path, err, expected)
		}
	}
	for text, expectedError := range map[string]string{
		"m/86'/0": "hardened", "0h": "hardened", "2147483648": "hardened", "m/": "component", "0//1": "component",
		"-1": "component", "+1": "component", "0/*": "component", "4294967296": "component",
		strings.Repeat("0/", MaxDepth) + "0": "indices", strings.Repeat("0", 1<<20): "bytes",
	} {
		if _, err := ParsePath(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("the error for %.40q is %v, expected %q", text, err, expectedError)
		}
	}
}
