package address

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"
)

// ParseAddress returns the chain of an address and the key in it: a Taproot output key of any network, or an Ed25519
// public key. It ignores surrounding whitespace.
func ParseAddress(text string) (Chain, []byte, error) {
	const keySize, maxAddressLength = 32, 90
	text = strings.TrimSpace(text)
	if len(text) > maxAddressLength {
		return "", nil, fmt.Errorf("the address has %d bytes, expected at most %d", len(text), maxAddressLength)
	}
	prefix, words, version, err := bech32.DecodeGeneric(text)
	if err == nil && slices.Contains(slices.Collect(maps.Values(bitcoinPrefixes)), prefix) && len(words) > 0 {
		outputKey, err := bech32.ConvertBits(words[1:], 5, 8, false)
		if err != nil || version != bech32.VersionM || words[0] != taprootWitnessVersion || len(outputKey) != keySize {
			return "", nil, fmt.Errorf("%q is a Bitcoin address, but not a Taproot one, so no vault has it", text)
		}
		return BitcoinTaproot, outputKey, nil
	}
	if publicKey := base58.Decode(text); len(publicKey) == keySize {
		return Solana, publicKey, nil
	}
	return "", nil, fmt.Errorf("%q is neither a Taproot address with a valid checksum nor a Solana address", text)
}
