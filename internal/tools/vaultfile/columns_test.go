package vaultfile

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

const generatorKey = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"

func TestEveryUndefinedColumnIsRefusedUnlessItIsIgnored(t *testing.T) {
	const cell = "0000000000000000000000000000000000000000000000000000000000000001"
	for _, name := range []string{"private_key", "addressFormat", "rail", "Blockchain Network", "asset", "algorithm",
		"Währung", "notes", "#", "金库"} {
		content := []byte("vault_id," + name + ",curve\nv-1," + cell + ",secp256k1\n")
		_, err := Parse(content, Options{DefaultCurve: "ed25519", IgnoredColumns: []string{"other"}})
		if expected := fmt.Sprintf("line 1: unknown columns [%q]", name); err == nil ||
			!strings.HasPrefix(err.Error(), expected) || strings.Contains(err.Error(), cell) {
			t.Errorf("the error is %v, expected %q without the cell", err, expected)
		}
		vaults, err := Parse(content, Options{DefaultCurve: "ed25519", IgnoredColumns: []string{strings.ToUpper(name)}})
		if err != nil || formatVaults(vaults) != "v-1/secp256k1" {
			t.Errorf("ignoring %s yields %q and error %v", name, formatVaults(vaults), err)
		}
	}
}

func TestKeyColumnsMustDescribeOneExistingKey(t *testing.T) {
	taproot := protocoltest.Require(address.DeriveAddress(address.BitcoinTaproot, address.Mainnet,
		address.BitcoinTaproot.GetKeyType(),
		protocoltest.Require(hex.DecodeString(generatorKey))))
	const header = "Vault ID,Public Key,state,address\n"
	for rows, expectedError := range map[string]string{
		"v," + generatorKey + ",open," + taproot:            "",
		"v,,,\nv,0x" + strings.ToUpper(generatorKey) + ",,": "",
		"v,,," + taproot:         "line 2: address",
		"v,02ab,open," + taproot: "line 2: address",
		"v," + generatorKey + ",,0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf": "line 2: address",
		"v,,closed,":          "line 2: state",
		"v,ab,Texas,":         "line 2: state",
		"v,xpub661MyMw,,":     "line 2: public_key is not hexadecimal",
		"Total,12,,":          "line 2: public_key has 2 hexadecimal digits, expected 66",
		"v," + testKey + ",,": "line 2: public_key has 64 hexadecimal digits, expected 66",
		"v,02" + testKey + ",,\nv,03" + testKey + ",,\n": `line 3: vault "v" has another public_key on line 2`,
	} {
		vaults, err := Parse([]byte(header+rows), Options{DefaultCurve: "secp256k1"})
		hasKey := len(vaults) == 1 && hex.EncodeToString(vaults[0].PublicKey) == generatorKey
		if expectedError == "" && !hasKey ||
			expectedError != "" && (err == nil || !strings.HasPrefix(err.Error(), expectedError)) {
			t.Errorf("%q yields %v and error %v, expected the error %q", rows, vaults, err, expectedError)
		}
	}
}

func TestDefinedColumnsExceptTheVaultIDCanBeIgnored(t *testing.T) {
	content := []byte("vault_id,public_key,state,address\n'007,ab,Texas,1 Main Street\n")
	options := Options{DefaultCurve: "ed25519", IgnoredColumns: []string{"public_key", "state", "address"}}
	if vaults, err := Parse(content, options); err != nil || formatVaults(vaults) != "007/ed25519" ||
		vaults[0].PublicKey != nil {
		t.Errorf("the vaults are %v with error %v, expected 007 without a key", vaults, err)
	}
	options.IgnoredColumns = []string{"vault_id"}
	if _, err := Parse(content, options); err == nil || !strings.Contains(err.Error(), "cannot be ignored") {
		t.Errorf("ignoring vault_id has error %v", err)
	}
}

func TestUnnamedColumnMustBeEmpty(t *testing.T) {
	vaults, err := Parse([]byte(",vault_id\n,v-1\n"), testOptions)
	if err != nil || formatVaults(vaults) != "v-1/ed25519" {
		t.Errorf("the vaults are %q with error %v, expected v-1", formatVaults(vaults), err)
	}
	requireRefusedLine(t, ",vault_id\n,v-1\nETH,v-2\n", 3)
}

func TestSchemeColumnAndItsDefaultSelectTheKeyType(t *testing.T) {
	for _, c := range []struct {
		content  string
		options  Options
		expected string
	}{
		{"vault_id,Scheme\na,ECDSA\nb,\nc,schnorr", Options{}, "[secp256k1 ecdsa ed25519 schnorr ed25519 schnorr]"},
		{"vault_id,curve,scheme\na,,\nb,secp256k1,schnorr", Options{DefaultScheme: "ecdsa"},
			"[secp256k1 ecdsa secp256k1 schnorr]"},
		{"vault_id,public_key,address,scheme\nv," + generatorKey + ",0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf,ecdsa",
			Options{}, "[secp256k1 ecdsa]"},
		{"vault_id,curve,scheme\na,ed25519,ecdsa", Options{}, "line 2: scheme ecdsa needs curve secp256k1, not ed25519"},
		{"a\nb,ed25519", Options{DefaultScheme: "ecdsa"}, "line 2: scheme ecdsa needs curve secp256k1"},
		{"vault_id,scheme\na,ecdsa", Options{DefaultCurve: "ed25519"}, "line 2: scheme ecdsa needs curve secp256k1"},
		{"vault_id,scheme\na,eddsa", Options{}, `line 2: unknown scheme "eddsa"`},
		{"vault_id,curve,scheme\na,secp256k1,\na,,ecdsa", Options{}, `line 3: vault "a" has scheme ecdsa, but schnorr`},
	} {
		vaults, err := Parse([]byte(c.content), c.options)
		var keyTypes []protocol.KeyType
		for _, vault := range vaults {
			keyTypes = append(keyTypes, vault.KeyType)
		}
		if fmt.Sprint(keyTypes) != c.expected && (err == nil || !strings.HasPrefix(err.Error(), c.expected)) {
			t.Errorf("%q yields %v and error %v, expected %q", c.content, keyTypes, err, c.expected)
		}
	}
}
