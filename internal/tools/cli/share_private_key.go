package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"

	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
)

const maxDescriptorFileSize = 1 << 20

var extendedKeyPattern = regexp.MustCompile(`\b[xt]pub\w{107}\b`)

// readDescriptorFile returns the first extended public key in a file.
func readDescriptorFile(path string) (*bip32.ExtendedKey, error) {
	content, err := fileio.ReadFile(path, maxDescriptorFileSize)
	if err != nil {
		return nil, err
	}
	key, err := bip32.ParseExtendedKey(extendedKeyPattern.FindString(string(fileio.DecodeText(content))))
	if err != nil {
		return nil, fmt.Errorf("%s is not an output of `keyforge key descriptor`: %w", path, err)
	}
	return key, nil
}

// fetchExtendedKey needs no referee on a host that has enrolled.
func fetchExtendedKey(
	ctx context.Context, profilePath string, flags *clientFlags, key *client.Key,
) (*bip32.ExtendedKey, error) {
	connection, err := client.Open(profilePath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, flags.timeout)
	defer cancel()
	extended, err := connection.ExtendKey(ctx, key)
	if err != nil {
		return nil, err
	}
	return bip32.NewExtendedKey(key.PublicKey, extended.ChainCode)
}

// writePrivateKey omits the extended private key if extended is nil.
func writePrivateKey(path string, publicKey client.Hex, result *rescue.Result, extended *bip32.ExtendedKey) error {
	const mainnetWIFVersion, compressedKeyMarker = 0x80, 1
	fields := map[string]any{"curve": result.Curve, "public_key": publicKey, "private_key": client.Hex(result.PrivateKey)}
	if result.Curve == group.Secp256k1 {
		fields["wif"] = base58.CheckEncode(append(result.PrivateKey, compressedKeyMarker), mainnetWIFVersion)
	}
	if extended != nil {
		privateKey, err := group.Secp256k1Group.DecodeScalar(result.PrivateKey)
		if err != nil {
			return err
		}
		for name, isMainnet := range map[string]bool{"xprv": true, "tprv": false} {
			if fields[name], err = extended.EncodePrivate(privateKey, isMainnet); err != nil {
				return fmt.Errorf("--descriptor is another vault's: %w", err)
			}
		}
	}
	content, err := json.MarshalIndent(fields, "", "  ")
	if err != nil {
		return err
	}
	return fileio.CreateFile(path, append(content, '\n'), 0o600)
}
