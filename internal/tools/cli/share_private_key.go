package cli

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
)

// privateKeyFile is the input of the file that `share combine` writes.
type privateKeyFile struct {
	*rescue.Result
	publicKey []byte
	// extended is nil if the chain code is unknown.
	extended *bip32.ExtendedKey
	// isChainCodeUnverified moves the fields that need extended into an object of their own.
	isChainCodeUnverified bool
	// paths name the children to include. They need extended.
	paths []bip32.Path
}

// describeKey returns the forms in which wallets import a key, with the mainnet addresses that they should then show.
func (f *privateKeyFile) describeKey(privateKey, publicKey client.Hex) (map[string]any, error) {
	const mainnetWIFVersion, compressedKeyMarker = 0x80, 1
	fields := map[string]any{"public_key": publicKey, "private_key": privateKey}
	if f.Curve != group.Secp256k1 {
		return fields, nil
	}
	fields["wif"] = base58.CheckEncode(slices.Concat(privateKey, client.Hex{compressedKeyMarker}), mainnetWIFVersion)
	for _, chain := range address.Chains {
		keyType := chain.GetKeyType()
		if keyType.Curve != f.Curve { // A private key is not bound to a scheme.
			continue
		}
		derived, err := address.DeriveAddress(chain, address.Mainnet, keyType, publicKey)
		if err != nil {
			return nil, err
		}
		fields[strings.ReplaceAll(string(chain), "-", "_")+"_address"] = derived
	}
	return fields, nil
}

func (f *privateKeyFile) describeChild(parent group.Scalar, path bip32.Path) (map[string]any, error) {
	child, err := f.extended.DeriveChild(path)
	if err != nil {
		return nil, err
	}
	privateKey, err := group.Secp256k1Group.DecodeScalar(child.Tweak.Value[:])
	if err != nil {
		return nil, err
	}
	return f.describeKey(privateKey.Add(privateKey, parent).Append(nil), child.PublicKey)
}

// addExtendedKey adds the fields that need the chain code.
func (f *privateKeyFile) addExtendedKey(fields map[string]any) error {
	privateKey, err := group.Secp256k1Group.DecodeScalar(f.PrivateKey)
	if err != nil {
		return err
	}
	for name, isMainnet := range map[string]bool{"xprv": true, "tprv": false} {
		if fields[name], err = f.extended.EncodePrivate(privateKey, isMainnet); err != nil {
			return fmt.Errorf("--descriptor is another vault's: %w", err)
		}
	}
	children := make(map[string]any)
	for _, path := range f.paths {
		if children[path.String()], err = f.describeChild(privateKey, path); err != nil {
			return err
		}
		fields["children"] = children
	}
	return nil
}

func (f *privateKeyFile) writeFile(path string) error {
	fields, err := f.describeKey(f.PrivateKey, f.publicKey)
	switch {
	case err != nil:
	case f.isChainCodeUnverified:
		unverified := make(map[string]any)
		fields["unverified"], err = unverified, f.addExtendedKey(unverified)
	case f.extended != nil:
		err = f.addExtendedKey(fields)
	case len(f.paths) > 0:
		err = command.NewUsageError("--path needs the chain code of a secp256k1 key: pass --descriptor or --profile")
	}
	if err != nil {
		return err
	}
	fields["curve"] = f.Curve
	content, err := json.MarshalIndent(fields, "", "  ")
	if err != nil {
		return err
	}
	return fileio.CreateFile(path, append(content, '\n'), 0o600)
}
