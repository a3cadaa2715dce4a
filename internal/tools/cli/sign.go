package cli

import (
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func addSpendingKeyFlag(cmd *cobra.Command) {
	cmd.Flags().String("spending-key", "", "`FILE` with the tenant's current spending key, or exec:COMMAND")
}

// readSpendingKeyFlag returns nil if --spending-key is absent.
func readSpendingKeyFlag(cmd *cobra.Command) (crypto.Signer, error) {
	if !cmd.Flags().Changed("spending-key") {
		return nil, nil
	}
	return newKeyReader(cmd).ReadSpendingKey(cmd.Flag("spending-key").Value.String())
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

// signFlags holds the flags of `sign`.
type signFlags struct {
	cmd                                                           *cobra.Command
	message, digest, merkleRoot, requestID, psbt, network, maxFee string
	output                                                        string
	lifetime                                                      time.Duration
	isExtracted                                                   bool
	options                                                       client.SignOptions
}

func newSignCommand() *cobra.Command {
	f := &signFlags{cmd: &cobra.Command{
		Use:   "sign VAULT_ID {--message HEX | --digest HEX | --psbt FILE} {--spending-key FILE | --output FILE}",
		Short: "Have a key's holders sign a message or a Bitcoin transaction, and verify the signatures",
		Long: `Have a key's holders sign a message, and verify the signature. No share leaves its operator.

A Schnorr key signs --message, by RFC 8032 on ed25519 and by BIP 340 on secp256k1. An ECDSA key signs --digest,
and the output adds the recovery ID and the DER encoding. One request can yield several valid ECDSA
signatures, so track a payment by its nonce or outpoints, never by its transaction ID.

With --psbt, the command shows the transaction's payments, change and fee on standard error, signs each of the vault's
inputs, and prints the PSBT in base64.

A tenant with approvers passes --output instead of --spending-key, and continues with "keyforge signature approve".

For each signature, the spending key signs once, and the ledger gains one record, which "keyforge signature list" shows.
To retry after a failure without a second record, pass the same --request-id and message within five minutes.`,
		Args: cobra.ExactArgs(1),
	}}
	cmd, flags := newClientCommand(f.cmd, sessionTimeout, f.runSign), f.cmd.Flags()
	addSpendingKeyFlag(cmd)
	flags.StringVar(&f.output, "output", "", "sign nothing yet, and write a request for the approvers to the new `FILE`")
	flags.DurationVar(&f.lifetime, "expires-in", client.MaxRequestLifetime,
		"with --output, the time for approving and submitting the request")
	flags.StringVar(&f.message, "message", "", "the message in `HEX`, at most 16384 bytes; 0x for zero bytes")
	flags.StringVar(&f.digest, "digest", "", "for an ECDSA key, the 32-byte hash in `HEX`")
	flags.StringVar(&f.options.Path, "path", "", "sign under the BIP 32 child at `PATH`, such as m/0/5")
	flags.BoolVar(&f.options.Taproot, "taproot", false, "sign under the Taproot output key (BIP 86)")
	flags.StringVar(&f.merkleRoot, "merkle-root", "", "with --taproot, the root of a script tree in `HEX`")
	flags.StringVar(&f.psbt, "psbt", "", "`FILE` with a PSBT in base64, hex or binary (- for standard input)")
	flags.StringVar(&f.maxFee, "max-fee", "0.1", "with --psbt, refuse a fee above this `AMOUNT` of bitcoins")
	addBitcoinNetworkFlag(cmd, &f.network)
	addExtractFlag(cmd, &f.isExtracted)
	addRequestIDFlag(cmd, &f.requestID)
	cmd.MarkFlagsOneRequired("spending-key", "output")
	for _, name := range []string{"spending-key", "extract", "request-id"} {
		cmd.MarkFlagsMutuallyExclusive(name, "output")
	}
	cmd.MarkFlagsMutuallyExclusive("expires-in", "spending-key")
	cmd.MarkFlagsOneRequired("message", "digest", "psbt")
	cmd.MarkFlagsMutuallyExclusive("message", "digest", "psbt")
	for _, name := range []string{"path", "taproot", "merkle-root"} {
		cmd.MarkFlagsMutuallyExclusive(name, "psbt")
	}
	for _, name := range []string{"max-fee", "network", "extract"} {
		cmd.MarkFlagsMutuallyExclusive(name, "message", "digest")
	}
	return cmd
}

func addRequestIDFlag(cmd *cobra.Command, text *string) {
	cmd.Flags().StringVar(text, "request-id", "",
		"16 bytes in `HEX`, or a UUID, that identify the request (default: random)")
}

func parseRequestIDFlag(text string) ([]byte, error) {
	id, err := parseHexFlag("request-id", strings.ReplaceAll(text, "-", ""))
	if err == nil && text != "" && len(id) != client.RequestIDSize {
		return nil, command.NewUsageError("--request-id has %d bytes, expected %d", len(id), client.RequestIDSize)
	}
	return id, err
}

func (f *signFlags) readContent() (content client.RequestContent, err error) {
	content = client.RequestContent{Path: f.options.Path, Taproot: f.options.Taproot, Lifetime: f.lifetime}
	if content.MerkleRoot, err = parseHexFlag("merkle-root", f.merkleRoot); err != nil {
		return content, err
	}
	if content.MaxFee, err = bitcoin.ParseAmount(f.maxFee); err != nil || content.MaxFee == 0 {
		return content, command.NewUsageError("--max-fee is %.40q, expected a positive amount of bitcoins, such as 0.001",
			f.maxFee)
	}
	switch {
	case f.lifetime <= 0:
		err = command.NewUsageError("--expires-in is %v, expected a positive duration such as 2h", f.lifetime)
	case f.psbt != "":
		content.PSBT, err = readPSBTFile(f.cmd, f.psbt)
	case f.digest != "":
		content.Digest, err = parseHexFlag("digest", f.digest)
	default:
		content.Message, err = parseHexFlag("message", f.message)
	}
	return content, err
}

// runSign applies --timeout to each signature.
func (f *signFlags) runSign(ctx context.Context, call *clientInvocation) error {
	credential, keyErr := readSpendingKeyFlag(f.cmd)
	requestID, idErr := parseRequestIDFlag(f.requestID)
	content, err := f.readContent()
	if err := cmp.Or(keyErr, err, idErr); err != nil {
		return err
	} else if f.output != "" {
		return call.writeSignatureRequest(ctx, f.output, f.network, content)
	}
	ctx, progress, cancel := withProgressTimeout(ctx, call.timeout)
	defer cancel()
	f.options.OnStart = call.newTimeoutExtender(progress)
	if f.psbt != "" {
		signed, err := call.client.SignPSBT(ctx, call.arguments[0], content.PSBT, credential, client.PSBTOptions{
			Network: f.network, MaxFee: content.MaxFee, RequestID: requestID, OnStart: f.options.OnStart,
			OnReview: call.newReviewPrinter(f.isExtracted), OnProgress: progress.restartTimeout})
		if err != nil {
			return err
		}
		return call.printSignedPSBT(signed, f.isExtracted)
	}
	sign, message := call.client.Sign, content.Message
	if f.digest != "" {
		sign, message = call.client.SignDigest, content.Digest
	}
	f.options.MerkleRoot, f.options.RequestID = content.MerkleRoot, requestID
	signed, err := sign(ctx, call.arguments[0], message, credential, f.options)
	if err != nil {
		return err
	}
	if signed.Curve == client.Secp256k1 && signed.Scheme == client.Schnorr && !f.options.Taproot {
		fmt.Fprintln(call.stderr, "note: this signature is under the internal key, which no address of `keyforge key "+
			"address` uses; to spend from such an address, pass --taproot")
	}
	return call.printSignature(signed)
}

// newTimeoutExtender returns a client.SignOptions.OnStart that gives progress the timeout of an ECDSA key.
func (c *clientInvocation) newTimeoutExtender(progress *progressTimer) func(*client.Key) {
	return func(key *client.Key) {
		if key.Scheme == client.ECDSA {
			progress.timeout = c.getECDSATimeout()
			progress.restartTimeout()
		}
	}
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
