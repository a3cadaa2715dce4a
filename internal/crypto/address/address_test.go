package address

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	// The first receiving key and address of BIP 86 (Chow).
	internalKey    = "cc8a4bc64d897bddc5fbc2f670f7a8ba0b386779106cf1223c6fc5d7cd6fc115"
	taprootAddress = "bc1p5cyxnuxmeuwuvkwfem96lqzszd02n6xdcjrs20cac6yqjjwudpxqkedrcr"
	// The first public key of RFC 8032, section 7.1, and its encoding by @scure/base.
	edwardsKey      = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
	solanaAddress   = "FVen3X669xLzsi6N2V91DoiyzHzg1uAgqiT8jZ9nS96Z"
	ethereumAddress = "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf"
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
		{"bitcoin", group.Secp256k1, "02" + internalKey, "", "expected bitcoin-taproot, bitcoin-segwit"},
		{"ethereum", group.Secp256k1, "02" + internalKey, "", "needs a key with scheme ecdsa"},
		{"polygon", group.Secp256k1, "02" + internalKey, "", "use ethereum"},
	} {
		publicKey, _ := hex.DecodeString(c.publicKey)
		actual, err := DeriveAddress(c.chain, "", protocol.KeyType{Curve: c.curve}, publicKey)
		if actual != c.expected || (err == nil) != (c.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), c.expectedError) {
			t.Errorf("%+v: DeriveAddress = %q, %v", c, actual, err)
		}
	}
}

// The private key is 1. The addresses are those of BIP 173, and well known on Ethereum and Tron.
func TestECDSAKeyHasOnlyTheAddressesOfItsChains(t *testing.T) {
	publicKey, _ := hex.DecodeString("0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")
	for _, c := range []struct {
		chain    Chain
		network  Network
		expected string
	}{
		{Ethereum, Mainnet, ethereumAddress},
		{Ethereum, Testnet, ethereumAddress},
		{Tron, Mainnet, "TMVQGm1qAQYVdetCeGRRkTWYYrLXuHK2HC"},
		{BitcoinSegwit, Mainnet, "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"},
		{BitcoinSegwit, Signet, "tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx"},
	} {
		if actual, err := DeriveAddress(c.chain, c.network, ecdsaKeyType, publicKey); actual != c.expected {
			t.Errorf("%+v: DeriveAddress = %q, %v", c, actual, err)
		}
		chain, payload, err := ParseAddress(c.expected)
		if chain != c.chain || !chain.MatchesPayload(payload, publicKey) || !HasPayload(ecdsaKeyType, publicKey, payload) {
			t.Errorf("%+v: ParseAddress = %s, %x, %v", c, chain, payload, err)
		}
		schnorr := BitcoinTaproot.GetKeyType()
		if _, err := DeriveAddress(c.chain, c.network, schnorr, publicKey); err == nil ||
			HasPayload(schnorr, publicKey, payload) {
			t.Errorf("%+v: a Schnorr key has the address", c)
		}
	}
	for _, chain := range []Chain{BitcoinTaproot, Solana} {
		if _, err := DeriveAddress(chain, Mainnet, ecdsaKeyType, publicKey); err == nil ||
			!strings.Contains(err.Error(), "needs a key with scheme schnorr") {
			t.Errorf("the error for an ECDSA key on %s is %v", chain, err)
		}
	}
	for _, text := range []string{strings.ToLower(ethereumAddress), strings.ToUpper(ethereumAddress)} {
		if _, payload, err := ParseAddress(text); !Ethereum.MatchesPayload(payload, publicKey) {
			t.Errorf("ParseAddress(%q) = %x, %v", text, payload, err)
		}
	}
}

func TestAddressesOfEveryNetworkParseToTheOutputKey(t *testing.T) {
	const outputKey = "a60869f0dbcf1dc659c9cecbaf8050135ea9e8cdc487053f1dc6880949dc684c" // From BIP 86.
	publicKey, _ := hex.DecodeString("02" + internalKey)
	for network, prefix := range map[Network]string{Mainnet: "bc1p", Testnet: "tb1p", "Signet": "tb1p", Regtest: "bcrt1"} {
		derived, err := DeriveAddress(BitcoinTaproot, network, BitcoinTaproot.GetKeyType(), publicKey)
		chain, key, parseErr := ParseAddress(" " + strings.ToUpper(derived) + "\r\n")
		if !strings.HasPrefix(derived, prefix) || chain != BitcoinTaproot || hex.EncodeToString(key) != outputKey {
			t.Errorf("%s: the address is %q (%v), and parses to %s %x (%v)", network, derived, err, chain, key, parseErr)
		}
	}
	if chain, key, err := ParseAddress(solanaAddress); chain != Solana || hex.EncodeToString(key) != edwardsKey {
		t.Errorf("the Solana address parses to %s %x (%v)", chain, key, err)
	}
	if derived, err := ParseNetwork(Solana, "devnet"); err != nil {
		t.Errorf("Solana's devnet is %q (%v)", derived, err)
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
		"bc1qrp33g0q5c5txsp9arysrx4k6zdkfs4nce4xj0gdcccefvpysxf3qccfmv3": "neither Taproot nor P2WPKH", "": "neither",
		strings.Replace(ethereumAddress, "E", "e", 1): "invalid EIP-55 checksum", ethereumAddress[:40]: "40 hexadecimal",
		"TMVQGm1qAQYVdetCeGRRkTWYYrLXuHK2HD": "valid checksum", "1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH": "neither",
	} {
		if _, _, err := ParseAddress(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("the error for %.70q is %v, expected %q", text, err, expectedError)
		}
	}
}
