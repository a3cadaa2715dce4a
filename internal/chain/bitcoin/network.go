package bitcoin

import (
	"bytes"
	"fmt"
	"strings"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
)

func getParameters(network address.Network) *chaincfg.Params {
	switch network {
	case address.Testnet, address.Signet:
		return &chaincfg.TestNet3Params
	case address.Regtest:
		return &chaincfg.RegressionNetParams
	default:
		return &chaincfg.MainNetParams
	}
}

// formatAddress returns the address whose payment has exactly script, or "".
func formatAddress(script []byte, network address.Network) string {
	_, addresses, _, err := txscript.ExtractPkScriptAddrs(script, getParameters(network))
	if err != nil || len(addresses) != 1 {
		return ""
	}
	// A bare public key or multisignature script would otherwise appear as the address of its key's hash.
	text := addresses[0].EncodeAddress()
	if expected, err := parseAddress(text, network); err != nil || !bytes.Equal(expected, script) {
		return ""
	}
	return text
}

// parseAddress returns the script that pays to an address of network.
func parseAddress(text string, network address.Network) ([]byte, error) {
	parameters := getParameters(network)
	decoded, err := btcaddress.DecodeAddress(text, parameters)
	// DecodeAddress also accepts a public key, and reads a 20-byte program of witness version 1 as one of version 0.
	if err != nil || !decoded.IsForNet(parameters) || !strings.EqualFold(decoded.EncodeAddress(), text) {
		return nil, fmt.Errorf("%.100q is not a valid Bitcoin address on %s", text, network)
	}
	return txscript.PayToAddrScript(decoded)
}
