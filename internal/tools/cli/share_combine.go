package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/rescue"
)

func newShareCombineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "combine FILE...",
		Short: "Combine exported shares into a private key, in a new file; works offline",
		Long: `Combine the outputs of "keyforge share export --json" or "keyforge share recover --json" into a private key.
Whoever reads the new file can spend, so run this on a machine without a network.

The result is always checked against the public key. With --key, or a tenant's profile, each share is also checked
against the key's commitments, and invalid ones are named and left out.

The addresses of a secp256k1 key's children need the extended private key. The file has that with --descriptor, or
with the tenant's profile. Without the referee, the profile needs the vault's ID, from --key or --vault. Ethereum
wallets import one private key per address, which --path adds.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(cmd, readTimeout)
	keyPath := cmd.Flags().String("key", "", "`FILE` with the output of \"keyforge key get --json\"")
	publicKeyText := cmd.Flags().String("public-key", "", "the key's `HEX`, if the files have shares of several keys")
	descriptorPath := cmd.Flags().String("descriptor", "", "`FILE` with the output of \"keyforge key descriptor\"")
	vaultID := cmd.Flags().String("vault", "", "the `VAULT_ID` of the key, if neither --key nor the referee names it")
	pathTexts := cmd.Flags().StringSlice("path", nil, "add the private keys of the BIP 32 children at these `PATHS`")
	outputPath := cmd.Flags().String("output", "", "the new `FILE` (default: private-key-PUBLIC_KEY.json)")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		publicKey, err := parseHexFlag("public-key", *publicKeyText)
		if err != nil {
			return err
		}
		childPaths := make([]bip32.Path, len(*pathTexts))
		for index, text := range *pathTexts {
			if childPaths[index], err = bip32.ParsePath(text); err != nil {
				return command.NewUsageError("--path: %w", err)
			}
		}
		var key *client.Key
		if *keyPath != "" {
			if key, err = readKeyFile(*keyPath); err != nil {
				return err
			}
			if len(publicKey) == 0 {
				publicKey = key.PublicKey
			}
			*vaultID = cmp.Or(*vaultID, key.VaultID)
		}
		var extended *bip32.ExtendedKey
		if *descriptorPath != "" {
			if extended, err = readDescriptorFile(*descriptorPath); err != nil {
				return err
			}
		}
		shares, err := readShares(paths, publicKey, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		if len(publicKey) == 0 {
			publicKey = shares[0].PublicKey // All files name this key.
		}
		profile, err := openRescueProfile(flags, publicKey)
		if err != nil {
			cmd.PrintErrln("warning: the profile is ignored:", err)
		} else if profile != nil {
			defer profile.connection.Close()
		}
		if key == nil && profile != nil {
			if key, err = profile.findKey(cmd.Context()); err != nil {
				cmd.PrintErrln("warning: cannot read the key's commitments:", err)
			}
		}
		var commitments *rescue.Commitments
		if key != nil {
			commitments = &rescue.Commitments{Generation: key.Generation, Points: key.Commitments}
		}
		result, err := rescue.CombineShares(publicKey, shares, commitments, func(share control.Share) {
			if key != nil && canBelongToAnotherReshare(share, key) {
				cmd.PrintErrf("note: %v does not match the commitments; it may belong to another reshare\n", share)
			} else {
				cmd.PrintErrf("warning: %v is invalid\n", share)
			}
		})
		if err != nil && key == nil {
			return fmt.Errorf("%w; pass --key to check each share", err)
		} else if err != nil {
			return err
		}
		path := cmp.Or(*outputPath, fmt.Sprintf("private-key-%x.json", publicKey))
		isExtensible := result.Curve.String() == client.Secp256k1
		file := &privateKeyFile{Result: result, publicKey: publicKey, extended: extended, paths: childPaths}
		if isExtensible && extended == nil && profile != nil {
			if err := profile.setChainCode(cmd.Context(), file, *vaultID); err != nil && len(childPaths) > 0 {
				return fmt.Errorf("--path needs the key's chain code, or --descriptor: %w", err)
			} else if err != nil {
				cmd.PrintErrln("warning: cannot determine the key's chain code:", err)
			}
		}
		if err := file.writeFile(path); err != nil {
			return err
		}
		if file.isChainCodeUnverified {
			cmd.PrintErrf("warning: nothing confirms that the key is that of vault %q of the profile's tenant, so the "+
				"extended private key is in the field \"unverified\"; compare a derived address with your records\n", *vaultID)
		} else if isExtensible && file.extended == nil {
			cmd.PrintErrln("note: if the vault has derived addresses, pass --descriptor to obtain their extended private key")
		}
		if flags.json {
			return printJSONLine(cmd.OutOrStdout(), map[string]any{"file": path, "public_key": client.Hex(publicKey),
				"generation": result.Generation, "share_count": result.ShareCount,
				"checked_against_commitments": result.IsCheckedIndividually})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d shares of generation %d yield the private key of %x.\nKeep %s secret.\n",
			result.ShareCount, result.Generation, publicKey, path)
		return err
	}
	return cmd
}

// canBelongToAnotherReshare reports whether share names the generation of key, but not its record. After a disaster
// recovery, honest holders export the sharings of several reshares or transcripts under one generation number.
func canBelongToAnotherReshare(share control.Share, key *client.Key) bool {
	return bytes.Equal(share.PublicKey, key.PublicKey) && key.Generation > 0 && share.Generation == key.Generation &&
		share.LedgerIndex != key.LedgerIndex
}

var (
	errEmptyFile      = errors.New("the file is empty")
	errMalformedValue = errors.New("is not an output")
)

// visitJSONValues decodes a file of JSON values, in UTF-8 or with a byte order mark. It continues after an
// invalid value unless the JSON is broken, and returns the first error. Errors never quote the content.
func visitJSONValues[T any](path, producer string, visit func(*T) (isValid bool)) error {
	file, err := fileio.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	var firstErr error
	for count := 0; ; count++ {
		var encoded json.RawMessage
		err := decoder.Decode(&encoded)
		if errors.Is(err, io.EOF) && count == 0 {
			return fmt.Errorf("%s: %w, expected an output of %s", path, errEmptyFile, producer)
		} else if errors.Is(err, io.EOF) {
			return firstErr
		}
		value := new(T)
		if err != nil || json.Unmarshal(encoded, value) != nil || wire.CheckJSONNames(encoded) != nil || !visit(value) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("%s: value %d %w of %s", path, count+1, errMalformedValue, producer))
		}
		if err != nil {
			return firstErr
		}
	}
}

func readKeyFile(path string) (key *client.Key, err error) {
	err = visitJSONValues(path, "`keyforge key get --json`", func(value *client.Key) bool {
		isFirst := key == nil
		key = value
		return isFirst && len(value.Commitments) > 0
	})
	return key, err
}

// readShares returns the shares of publicKey, or of the only key in the files if publicKey is empty. It skips
// an empty file with a warning, because an operator that is not a member leaves one when it redirects its export.
// It also skips malformed values, with which one holder could otherwise stop the rescue.
func readShares(paths []string, publicKey []byte, warnings io.Writer) (shares []control.Share, err error) {
	hasSeveralKeys := false
	var malformedErr error
	for _, path := range paths {
		err := visitJSONValues(path, "`keyforge share export --json`", func(share *control.Share) bool {
			switch {
			case len(share.PublicKey) == 0 || len(share.Share) == 0:
				return false
			case len(publicKey) > 0 && !bytes.Equal(share.PublicKey, publicKey):
			case len(shares) > 0 && !bytes.Equal(share.PublicKey, shares[0].PublicKey):
				hasSeveralKeys = true
			default:
				shares = slices.Concat(shares, []control.Share{*share}, share.OtherGenerations)
			}
			return true
		})
		if errors.Is(err, errEmptyFile) {
			fmt.Fprintf(warnings, "warning: %s is empty, and is skipped\n", path)
		} else if errors.Is(err, errMalformedValue) {
			fmt.Fprintf(warnings, "warning: %v, and is skipped\n", err)
			malformedErr = err
		} else if err != nil {
			return nil, err
		}
	}
	if hasSeveralKeys {
		return nil, command.NewUsageError("the files have shares of several keys; select one with --key or --public-key")
	} else if len(shares) == 0 && malformedErr != nil {
		return nil, malformedErr
	} else if len(shares) == 0 {
		return nil, command.WithExitStatus(command.ExitNotFound, errors.New("the files have no share of the key"))
	}
	return shares, nil
}
