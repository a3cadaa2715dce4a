package cli

import (
	"context"
	"crypto"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func addSpendingKeyFlag(cmd *cobra.Command) {
	cmd.Flags().String("spending-key", "", "`FILE` with the tenant's current spending key")
}

// readSpendingKeyFlag returns nil if --spending-key is absent.
func readSpendingKeyFlag(cmd *cobra.Command) (crypto.Signer, error) {
	if !cmd.Flags().Changed("spending-key") {
		return nil, nil
	}
	return identity.ReadSpendingKey(cmd.Flag("spending-key").Value.String())
}

// newAuthorizedCommand is newRequestCommand with --spending-key. run receives nil if that optional flag is absent.
func newAuthorizedCommand(
	cmd *cobra.Command, isKeyRequired bool, run func(context.Context, *clientInvocation, crypto.Signer) error,
) *cobra.Command {
	addSpendingKeyFlag(cmd)
	if isKeyRequired {
		cobra.CheckErr(cmd.MarkFlagRequired("spending-key"))
	}
	return newRequestCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		credential, err := readSpendingKeyFlag(cmd)
		if err != nil {
			return err
		}
		return run(ctx, call, credential)
	})
}

// parseHexFlag accepts a 0x prefix, and the white space that tools such as xxd insert. Only --message may have
// zero bytes. text is empty if the flag is absent.
func parseHexFlag(name, text string) ([]byte, error) {
	decoded, err := hex.DecodeString(strings.TrimPrefix(strings.Join(strings.Fields(text), ""), "0x"))
	if err != nil {
		return nil, command.NewUsageError("--%s is %.40q, expected an even number of hexadecimal digits", name, text)
	}
	if len(decoded) == 0 && text != "" && name != "message" {
		return nil, command.NewUsageError("--%s has no hexadecimal digits", name)
	}
	return decoded, nil
}

func newSignCommand() *cobra.Command {
	var messageText, digestText, merkleRootText, requestIDText string
	var options client.SignOptions
	cmd := &cobra.Command{
		Use:   "sign VAULT_ID {--message HEX | --digest HEX} --spending-key FILE",
		Short: "Have a key's holders sign a message, and verify the signature",
		Long: `Have a key's holders sign a message, and verify the signature. No share leaves its operator.

A Schnorr key signs --message, by RFC 8032 on ed25519 and by BIP 340 on secp256k1. An ECDSA key signs --digest,
and the output adds the recovery ID and the DER encoding. One request can yield several valid ECDSA
signatures, so track a payment by its nonce or outpoints, never by its transaction ID.

The spending key signs once, and the ledger gains one record, which "keyforge signature list" shows. To retry
after a failure without a second record, pass the same --request-id and message within five minutes.`,
		Args: cobra.ExactArgs(1),
	}
	newAuthorizedCommand(cmd, true, func(ctx context.Context, call *clientInvocation, credential crypto.Signer) error {
		sign, name, text := call.client.Sign, "message", messageText
		if cmd.Flags().Changed("digest") {
			sign, name, text = call.client.SignDigest, "digest", digestText
		}
		message, err := parseHexFlag(name, text)
		if err != nil {
			return err
		}
		if options.MerkleRoot, err = parseHexFlag("merkle-root", merkleRootText); err != nil {
			return err
		}
		if options.RequestID, err = parseHexFlag("request-id", strings.ReplaceAll(requestIDText, "-", "")); err != nil {
			return err
		}
		if size := len(options.RequestID); cmd.Flags().Changed("request-id") && size != client.RequestIDSize {
			return command.NewUsageError("--request-id has %d bytes, expected %d", size, client.RequestIDSize)
		}
		signed, err := sign(ctx, call.arguments[0], message, credential, options)
		if err != nil {
			return err
		}
		if signed.Curve == client.Secp256k1 && signed.Scheme == client.Schnorr && !options.Taproot {
			fmt.Fprintln(call.stderr, "note: this signature is under the internal key, which no address of `keyforge key "+
				"address` uses; to spend from such an address, pass --taproot")
		}
		return call.printSignature(signed)
	})
	cmd.Flags().StringVar(&messageText, "message", "", "the message in `HEX`, at most 16384 bytes; 0x for zero bytes")
	cmd.Flags().StringVar(&digestText, "digest", "", "for an ECDSA key, the 32-byte hash in `HEX`")
	cmd.Flags().StringVar(&options.Path, "path", "", "sign under the BIP 32 child at `PATH`, such as m/0/5")
	cmd.Flags().BoolVar(&options.Taproot, "taproot", false, "sign under the Taproot output key (BIP 86)")
	cmd.Flags().StringVar(&merkleRootText, "merkle-root", "", "with --taproot, the root of a script tree in `HEX`")
	cmd.Flags().StringVar(&requestIDText, "request-id", "",
		"16 bytes in `HEX`, or a UUID, that identify the request (default: random)")
	cmd.MarkFlagsOneRequired("message", "digest")
	cmd.MarkFlagsMutuallyExclusive("message", "digest")
	return cmd
}

func (c *clientInvocation) printSignature(signed *client.Signature) error {
	if c.json {
		return printJSONLine(c.stdout, signed)
	}
	var ecdsaLines string
	if signed.ECDSAValues != nil {
		ecdsaLines = fmt.Sprintf("recovery ID %d\nDER         %s\n", signed.RecoveryID, signed.DER)
	}
	_, err := fmt.Fprintf(c.stdout, "signature   %s\n%spublic key  %s\nrequest ID  %s\nsalt        %s\nrecord      %d\n",
		signed.Signature, ecdsaLines, signed.PublicKey, signed.RequestID, signed.Salt, signed.LedgerIndex)
	return err
}
