package address

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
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
		actual, err := DeriveAddress(c.chain, "", c.curve, publicKey)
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

func TestAddressesOfEveryNetworkParseToTheOutputKey(t *testing.T) {
	const outputKey = "a60869f0dbcf1dc659c9cecbaf8050135ea9e8cdc487053f1dc6880949dc684c" // From BIP 86.
	publicKey, _ := hex.DecodeString("02" + internalKey)
	for network, prefix := range map[Network]string{Mainnet: "bc1p", Testnet: "tb1p", "Signet": "tb1p", Regtest: "bcrt1"} {
		derived, err := DeriveAddress(BitcoinTaproot, network, group.Secp256k1, publicKey)
		chain, key, parseErr := ParseAddress(" " + strings.ToUpper(derived) + "\r\n")
		if !strings.HasPrefix(derived, prefix) || chain != BitcoinTaproot || hex.EncodeToString(key) != outputKey {
			t.Errorf("%s: the address is %q (%v), and parses to %s %x (%v)", network, derived, err, chain, key, parseErr)
		}
	}
	if chain, key, err := ParseAddress(solanaAddress); chain != Solana || hex.EncodeToString(key) != edwardsKey {
		t.Errorf("the Solana address parses to %s %x (%v)", chain, key, err)
	}
	for chain, name := range map[Chain]string{BitcoinTaproot: "devnet", Solana: "regtest"} {
		if _, err := ParseNetwork(chain, name); err == nil {
			t.Errorf("network %s of %s was accepted", name, chain)
		}
	}
}

func TestParseAddressNamesTheProblem(t *testing.T) {
	for text, expectedError := range map[string]string{
		taprootAddress[:len(taprootAddress)-1] + "q": "valid checksum", strings.Repeat("1", 1<<20): "expected at most",
		"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4": "not a Taproot one", "": "neither",
	} {
		if _, _, err := ParseAddress(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("the error for %.70q is %v, expected %q", text, err, expectedError)
		}
	}
}
