package address

import (
	"fmt"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/address/v2/bech32"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const (
	segwitWitnessVersion  = 0
	taprootWitnessVersion = 1
)

var bitcoinPrefixes = map[Network]string{Mainnet: "bc", Testnet: "tb", Signet: "tb", Regtest: "bcrt"}

// computeTaprootOutputKey returns the x coordinate of point after the tweak of BIP 86.
func computeTaprootOutputKey(point group.Point) ([]byte, error) {
	outputKey, err := frost.NewKey(group.Secp256k1Group, []group.Point{point}, frost.ComputeTaprootTweak(point, nil))
	if err != nil {
		return nil, err
	}
	return outputKey.GetPublicKey(), nil
}

func computeBitcoinKeyHash(point group.Point) ([]byte, error) {
	return btcaddress.Hash160(point.AppendPublic(nil)), nil
}

func encodeTaproot(network Network, outputKey []byte) (string, error) {
	words, err := bech32.ConvertBits(outputKey, 8, 5, true)
	if err != nil {
		return "", err
	}
	return bech32.EncodeM(bitcoinPrefixes[network], append([]byte{taprootWitnessVersion}, words...))
}

func encodeSegwit(network Network, keyHash []byte) (string, error) {
	words, err := bech32.ConvertBits(keyHash, 8, 5, true)
	if err != nil {
		return "", err
	}
	return bech32.Encode(bitcoinPrefixes[network], append([]byte{segwitWitnessVersion}, words...))
}

// parseWitnessProgram takes the non-empty words and the checksum's version of the Bitcoin address text.
func parseWitnessProgram(text string, words []byte, version bech32.Version) (Chain, []byte, error) {
	switch program, err := bech32.ConvertBits(words[1:], 5, 8, false); {
	case err != nil:
	case version == bech32.VersionM && words[0] == taprootWitnessVersion && len(program) == KeyPayloadSize:
		return BitcoinTaproot, program, nil
	case version == bech32.Version0 && words[0] == segwitWitnessVersion && len(program) == HashPayloadSize:
		return BitcoinSegwit, program, nil
	}
	return "", nil, fmt.Errorf("%q is a Bitcoin address, but neither Taproot nor P2WPKH, so no vault has it", text)
}
