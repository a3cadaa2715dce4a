package address

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/group"
)

const (
	// The first receiving key and address of BIP 86 (Chow).
	internalKey    = "cc8a4bc64d897bddc5fbc2f670f7a8ba0b386779106cf1223c6fc5d7cd6fc115"
	taprootAddress = "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr"
	// The first public key of RFC 8032, section 7.1, and its encoding by @scure/base.
	edwardsKey    = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
	solanaAddress = "FVen3X669xLzsi6N2V91DoiyzHzg1uAgqiT8jZ9nS96Z"
)

func TestDeriveAddress(t *testing.T) {
	for _, c := range []struct {
		chain                              Chain
		curve                              group.ID
		publicKey, expected, expectedError string
	}{
		{BitcoinTaproot, group.Secp256k1, "02" + internalKey, taprootAddress, ""},
		{BitcoinTaproot, group.Secp256k1, "03" + internalKey, taprootAddress, ""},
		{Solana, group.Ed25519, edwardsKey, solanaAddress, ""},
		{" Solana\n", group.Ed25519, edwardsKey, solanaAddress, ""},
		{Solana, group.Secp256k1, "02" + internalKey, "", "needs a key on ed25519"},
		{BitcoinTaproot, group.Ed25519, edwardsKey, "", "needs a key on secp256k1"},
		{BitcoinTaproot, group.Secp256k1, internalKey, "", "invalid point"},
		{Solana, group.Ed25519, strings.Repeat("00", 32), "", "invalid point"},
		{"bitcoin", group.Secp256k1, "02" + internalKey, "", "expected bitcoin-taproot or solana"},
		{"ethereum", group.Secp256k1, "02" + internalKey, "", "needs ECDSA"},
	} {
		publicKey, _ := hex.DecodeString(c.publicKey)
		actual, err := DeriveAddress(c.chain, c.curve, publicKey)
		if actual != c.expected || (err == nil) != (c.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), c.expectedError) {
			t.Errorf("%+v: DeriveAddress = %q, %v", c, actual, err)
		}
	}
}

func TestECDSAChainsAreRefused(t *testing.T) {
	for _, name := range []string{"Ethereum", "bitcoin-segwit", "bitcoin-legacy", "P2WPKH"} {
		if _, err := ParseChain(name); !errors.Is(err, ErrNeedsECDSA) {
			t.Errorf("ParseChain(%q) = %v, expected ErrNeedsECDSA", name, err)
		}
	}
}
