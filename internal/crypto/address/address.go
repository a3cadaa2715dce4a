// Package address derives the blockchain addresses of a public key.
package address

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// Chain names an address format.
type Chain string

// The supported chains.
const (
	// BitcoinTaproot is an output without a script path (BIP 86).
	BitcoinTaproot Chain = "bitcoin-taproot"
	// BitcoinSegwit is a P2WPKH output (BIP 141).
	BitcoinSegwit Chain = "bitcoin-segwit"
	// Ethereum is also the format of every other EVM chain.
	Ethereum Chain = "ethereum"
	Solana   Chain = "solana"
	Tron     Chain = "tron"
)

// Chains lists the supported chains.
var Chains = []Chain{BitcoinTaproot, BitcoinSegwit, Ethereum, Solana, Tron}

// ChainNames lists Chains in a sentence.
const ChainNames = "bitcoin-taproot, bitcoin-segwit, ethereum, solana or tron"

// Network names a chain's main network or one of its test networks. The empty name stands for Mainnet.
type Network string

// The networks. Only Bitcoin's addresses differ between them.
const (
	Mainnet Network = "mainnet"
	Testnet Network = "testnet"
	Signet  Network = "signet"
	Regtest Network = "regtest"

	solanaDevnet Network = "devnet"
)

// The sizes of a payload, which is the key or the hash of a key that an address encodes.
const (
	KeyPayloadSize  = 32
	HashPayloadSize = 20
)

// ErrVaultNotOpen refuses the address of a vault that is closing or closed.
var ErrVaultNotOpen = errors.New("a closed vault cannot spend a deposit, so only an open one shows its address")

type format struct {
	// keyType is that of the only keys that can spend from an address.
	keyType        protocol.KeyType
	computePayload func(group.Point) ([]byte, error)
	encodePayload  func(Network, []byte) (string, error)
}

var ecdsaKeyType = protocol.KeyType{Curve: group.Secp256k1, Scheme: protocol.SchemeECDSA}

var formats = map[Chain]format{
	BitcoinTaproot: {protocol.KeyType{Curve: group.Secp256k1}, computeTaprootOutputKey, encodeTaproot},
	BitcoinSegwit:  {ecdsaKeyType, computeBitcoinKeyHash, encodeSegwit},
	Ethereum:       {ecdsaKeyType, computeEthereumKeyHash, encodeEthereum},
	Tron:           {ecdsaKeyType, computeEthereumKeyHash, encodeTron},
	Solana: {protocol.KeyType{Curve: group.Ed25519},
		func(point group.Point) ([]byte, error) { return point.AppendPublic(nil), nil },
		func(_ Network, publicKey []byte) (string, error) { return base58.Encode(publicKey), nil }},
}

var evmChainNames = []string{"eth", "evm", "arbitrum", "avalanche", "base", "bnb", "bsc", "optimism", "polygon"}

// ParseChain returns the supported chain with the given name, ignoring case and surrounding whitespace.
func ParseChain(name string) (Chain, error) {
	chain := Chain(strings.ToLower(strings.TrimSpace(name)))
	switch {
	case slices.Contains(Chains, chain):
		return chain, nil
	case slices.Contains(evmChainNames, string(chain)):
		return "", fmt.Errorf("unknown chain %q: use %s, whose address is that of every EVM chain", name, Ethereum)
	}
	return "", fmt.Errorf("unknown chain %.64q: expected %s", name, ChainNames)
}

// GetKeyType returns the type of the keys that have an address on the chain.
func (c Chain) GetKeyType() protocol.KeyType { return formats[c].keyType }

// ComputePayload returns what the chain's address of publicKey encodes. publicKey has its RFC 9591 encoding.
func (c Chain) ComputePayload(publicKey []byte) ([]byte, error) {
	g, err := group.Get(c.GetKeyType().Curve)
	if err != nil {
		return nil, err
	}
	point, err := g.DecodePublicPoint(publicKey)
	if err != nil {
		return nil, fmt.Errorf("public key: %w", err)
	}
	return formats[c].computePayload(point)
}

// MatchesPayload reports whether ComputePayload returns payload for publicKey.
func (c Chain) MatchesPayload(payload, publicKey []byte) bool {
	computed, err := c.ComputePayload(publicKey)
	return err == nil && bytes.Equal(computed, payload)
}

// ListPayloads returns the distinct payloads of a key's addresses. An invalid key has none.
func ListPayloads(keyType protocol.KeyType, publicKey []byte) (payloads [][]byte) {
	for _, chain := range Chains {
		if chain.GetKeyType() != keyType || chain == Tron { // Tron has Ethereum's payload.
			continue
		}
		if payload, err := chain.ComputePayload(publicKey); err == nil {
			payloads = append(payloads, payload)
		}
	}
	return payloads
}

// HasPayload reports whether ListPayloads includes payload.
func HasPayload(keyType protocol.KeyType, publicKey, payload []byte) bool {
	return slices.ContainsFunc(ListPayloads(keyType, publicKey), func(listed []byte) bool {
		return bytes.Equal(listed, payload)
	})
}

// ParseNetwork returns the network of chain with the given name, ignoring case and surrounding whitespace.
func ParseNetwork(chain Chain, name string) (Network, error) {
	network := cmp.Or(Network(strings.ToLower(strings.TrimSpace(name))), Mainnet)
	switch isBitcoin := chain == BitcoinTaproot || chain == BitcoinSegwit; {
	case chain == Solana && network == solanaDevnet:
	case !isBitcoin && network != Mainnet && network != Testnet:
		return "", fmt.Errorf("an address of chain %s is the same on every network, so omit network %.40q", chain, name)
	case bitcoinPrefixes[network] == "":
		return "", fmt.Errorf("unknown network %.40q: expected mainnet, testnet, signet or regtest", name)
	}
	return network, nil
}

// DeriveAddress returns the address of an untweaked publicKey in its public (RFC 9591) encoding. It refuses a chain on
// which a key of keyType could not spend.
func DeriveAddress(chain Chain, network Network, keyType protocol.KeyType, publicKey []byte) (string, error) {
	chain, err := ParseChain(string(chain))
	if err == nil {
		network, err = ParseNetwork(chain, string(network))
	}
	switch expected := chain.GetKeyType(); {
	case err != nil:
		return "", err
	case keyType.Scheme != expected.Scheme:
		return "", fmt.Errorf("chain %s needs a key with scheme %s, and this key has scheme %s, so it could not spend a "+
			"deposit; create another vault with `--curve %s --scheme %[2]s`", chain, expected.Scheme, keyType.Scheme,
			expected.Curve)
	case keyType.Curve != expected.Curve:
		return "", fmt.Errorf("chain %s needs a key on %s, and this key is on %s", chain, expected.Curve, keyType.Curve)
	}
	payload, err := chain.ComputePayload(publicKey)
	if err != nil {
		return "", err
	}
	return formats[chain].encodePayload(network, payload)
}
