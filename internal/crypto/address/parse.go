package address

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"
)

// ParseAddress returns the chain and the payload of an address of any network. It ignores surrounding whitespace.
func ParseAddress(text string) (Chain, []byte, error) {
	const maxAddressLength = 90
	text = strings.TrimSpace(text)
	if len(text) > maxAddressLength {
		return "", nil, fmt.Errorf("the address has %d bytes, expected at most %d", len(text), maxAddressLength)
	}
	if strings.HasPrefix(text, "0x") || strings.HasPrefix(text, "0X") {
		return parseEthereum(text)
	}
	prefix, words, version, err := bech32.DecodeGeneric(text)
	if err == nil && slices.Contains(slices.Collect(maps.Values(bitcoinPrefixes)), prefix) && len(words) > 0 {
		return parseWitnessProgram(text, words, version)
	}
	if publicKey := base58.Decode(text); len(publicKey) == KeyPayloadSize {
		return Solana, publicKey, nil
	}
	if keyHash, version, err := base58.CheckDecode(text); err == nil && version == tronVersion &&
		len(keyHash) == HashPayloadSize {
		return Tron, keyHash, nil
	}
	return "", nil, fmt.Errorf("%q is neither a Taproot, P2WPKH, Ethereum or Tron address with a valid checksum nor a "+
		"Solana address", text)
}
