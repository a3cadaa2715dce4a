// Package address derives the blockchain addresses of a public key.
package address

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"
	"github.com/btcsuite/btcd/address/v2/bech32"

	"github.com/fuller-keyforge/keyforge/internal/crypto/frost"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

// Chain names an address format.
type Chain string

// The supported chains.
const (
	// BitcoinTaproot is an output without a script path (BIP 86).
	BitcoinTaproot Chain = "bitcoin-taproot"
	Solana         Chain = "solana"
)

// Network names a chain's main network or one of its test networks. The empty name stands for Mainnet.
type Network string

// The networks. Solana has the same address on each of its own.
const (
	Mainnet Network = "mainnet"
	Testnet Network = "testnet"
	Signet  Network = "signet"
	Regtest Network = "regtest"
)

const taprootWitnessVersion = 1

var bitcoinPrefixes = map[Network]string{Mainnet: "bc", Testnet: "tb", Signet: "tb", Regtest: "bcrt"}

// ErrNeedsECDSA refuses a chain on which Keyforge could not spend.
var ErrNeedsECDSA = errors.New("spending needs ECDSA signatures, and Keyforge signs only with Ed25519 and " +
	"BIP 340 Schnorr, so it could not spend funds sent to such an address")

// ErrVaultNotOpen refuses the address of a vault that is closing or closed.
var ErrVaultNotOpen = errors.New("a closed vault cannot spend a deposit, so only an open one shows its address")

var chainCurves = map[Chain]group.ID{BitcoinTaproot: group.Secp256k1, Solana: group.Ed25519}

// ecdsaChains holds names without the optional prefix "bitcoin-".
var ecdsaChains = []string{
	"ethereum", "eth", "evm", "arbitrum", "avalanche", "base", "bnb", "bsc", "optimism", "polygon",
	"cosmos", "dogecoin", "tron",
	"segwit", "native-segwit", "nested-segwit", "legacy", "p2pkh", "p2sh", "p2wpkh", "p2wsh",
}

// ParseChain returns the supported chain with the given name, ignoring case and surrounding whitespace.
func ParseChain(name string) (Chain, error) {
	normalized := strings.ToLower(strings.TrimSpace(name))
	if _, isSupported := chainCurves[Chain(normalized)]; isSupported {
		return Chain(normalized), nil
	}
	if slices.Contains(ecdsaChains, strings.TrimPrefix(normalized, "bitcoin-")) {
		return "", fmt.Errorf("chain %q: %w; use %s or %s", name, ErrNeedsECDSA, BitcoinTaproot, Solana)
	}
	return "", fmt.Errorf("unknown chain %q: expected %s or %s; chains that need ECDSA are not supported",
		name, BitcoinTaproot, Solana)
}

// GetCurve returns the curve of the keys that have an address on the chain.
func (c Chain) GetCurve() group.ID { return chainCurves[c] }

// ParseNetwork returns the network of chain with the given name, ignoring case and surrounding whitespace.
func ParseNetwork(chain Chain, name string) (Network, error) {
	network := cmp.Or(Network(strings.ToLower(strings.TrimSpace(name))), Mainnet)
	switch {
	case bitcoinPrefixes[network] == "":
		return "", fmt.Errorf("unknown network %q: expected mainnet, testnet, signet or regtest", name)
	case chain == Solana && network != Mainnet && network != Testnet:
		return "", fmt.Errorf("network %s is Bitcoin's; a Solana address is the same on every network", network)
	}
	return network, nil
}

// DeriveAddress returns the address of an untweaked publicKey in its public (RFC 9591) encoding.
func DeriveAddress(chain Chain, network Network, curve group.ID, publicKey []byte) (string, error) {
	chain, err := ParseChain(string(chain))
	if err == nil {
		network, err = ParseNetwork(chain, string(network))
	}
	switch {
	case err != nil:
		return "", err
	case curve != chain.GetCurve():
		return "", fmt.Errorf("chain %s needs a key on %s, and this key is on %s", chain, chain.GetCurve(), curve)
	case chain == Solana:
		return encodeSolana(publicKey)
	}
	return encodeTaproot(bitcoinPrefixes[network], publicKey)
}

func encodeSolana(publicKey []byte) (string, error) {
	if _, err := group.Ed25519Group.DecodePublicPoint(publicKey); err != nil {
		return "", fmt.Errorf("public key: %w", err)
	}
	return base58.Encode(publicKey), nil
}

// DeriveTaprootOutputKey returns the x coordinate of a secp256k1 publicKey after the tweak of BIP 86.
func DeriveTaprootOutputKey(publicKey []byte) ([]byte, error) {
	point, err := group.Secp256k1Group.DecodePublicPoint(publicKey)
	if err != nil {
		return nil, fmt.Errorf("public key: %w", err)
	}
	outputKey, err := frost.NewKey(group.Secp256k1Group, []group.Point{point}, frost.ComputeTaprootTweak(point, nil))
	if err != nil {
		return nil, err
	}
	return outputKey.GetPublicKey(), nil
}

func encodeTaproot(prefix string, publicKey []byte) (string, error) {
	outputKey, err := DeriveTaprootOutputKey(publicKey)
	if err != nil {
		return "", err
	}
	program, err := bech32.ConvertBits(outputKey, 8, 5, true)
	if err != nil {
		return "", err
	}
	return bech32.EncodeM(prefix, append([]byte{taprootWitnessVersion}, program...))
}
