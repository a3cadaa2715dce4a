package address

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"golang.org/x/crypto/sha3"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

const tronVersion = 0x41

func computeKeccak(input []byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(input)
	return hash.Sum(nil)
}

// computeEthereumKeyHash returns the end of the Keccak-256 hash of both coordinates.
func computeEthereumKeyHash(point group.Point) ([]byte, error) {
	key, err := secp256k1.ParsePubKey(point.AppendPublic(nil))
	if err != nil {
		return nil, err
	}
	hash := computeKeccak(key.SerializeUncompressed()[1:])
	return hash[len(hash)-HashPayloadSize:], nil
}

// encodeEthereum puts the checksum of EIP-55 in the letters' case.
func encodeEthereum(_ Network, keyHash []byte) (string, error) {
	digits := hex.AppendEncode(nil, keyHash)
	checksum := hex.EncodeToString(computeKeccak(digits))
	for index, digit := range digits {
		if digit >= 'a' && checksum[index] >= '8' {
			digits[index] -= 'a' - 'A'
		}
	}
	return "0x" + string(digits), nil
}

func encodeTron(_ Network, keyHash []byte) (string, error) {
	return base58.CheckEncode(keyHash, tronVersion), nil
}

// parseEthereum takes text with the prefix 0x. Letters of one case carry no checksum.
func parseEthereum(text string) (Chain, []byte, error) {
	digits := text[len("0x"):]
	keyHash, err := hex.DecodeString(digits)
	if err != nil || len(keyHash) != HashPayloadSize {
		return "", nil, fmt.Errorf("%q is no Ethereum address: expected %d hexadecimal digits after 0x", text,
			2*HashPayloadSize)
	}
	expected, err := encodeEthereum(Mainnet, keyHash)
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && !strings.HasSuffix(expected, digits) {
		return "", nil, fmt.Errorf("the Ethereum address %q has an invalid EIP-55 checksum, so it may be mistyped", text)
	}
	return Ethereum, keyHash, err
}
