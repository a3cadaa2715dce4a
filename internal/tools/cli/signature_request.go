package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func readSignatureRequest(cmd *cobra.Command, path string) (*client.SignatureRequest, error) {
	content, err := readInputFile(cmd, path, client.MaxRequestFileSize)
	if err != nil {
		return nil, err
	}
	request, err := client.ParseSignatureRequest(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return request, nil
}

// writeSignatureRequest implements `sign --output`.
func (c *clientInvocation) writeSignatureRequest(
	ctx context.Context, path, network string, content client.RequestContent,
) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	request, err := c.client.CreateSignatureRequest(ctx, c.arguments[0], content)
	if err != nil {
		return err
	}
	review, err := request.Review(network)
	if err != nil {
		return err
	}
	if err := fileio.CreateFile(path, request.Encode(), 0o600); err != nil { // An existing file may hold approvals.
		return fmt.Errorf("write %s: %w", path, err)
	}
	if c.json {
		return printJSONLine(c.stdout, review)
	}
	_, err = fmt.Fprintf(c.stdout, "%s\nEach approver runs `keyforge signature approve %s --approver-key FILE`.\n"+
		"Then run `keyforge signature submit %[2]s --spending-key FILE`.\n", review, path)
	return err
}

// reviewFlags holds the flags of the commands that show a request, with or without a profile.
type reviewFlags struct {
	*clientFlags
	network   string
	isOffline bool
}

func addReviewFlags(cmd *cobra.Command) *reviewFlags {
	f := &reviewFlags{clientFlags: addClientFlags(cmd, sessionTimeout)}
	addBitcoinNetworkFlag(cmd, &f.network)
	cmd.Flags().BoolVar(&f.isOffline, "offline", false, "ignore $"+profileVariable+", and do not verify the vault's name")
	cmd.MarkFlagsMutuallyExclusive("offline", "profile")
	return f
}

// reviewRequest reads a request once, and verifies its vault if there is a profile.
func (f *reviewFlags) reviewRequest(
	cmd *cobra.Command, path string,
) (*client.SignatureRequest, *client.RequestReview, error) {
	request, err := readSignatureRequest(cmd, path)
	if err != nil {
		return nil, nil, err
	}
	if profilePath := cmp.Or(f.profile, os.Getenv(profileVariable)); profilePath != "" && !f.isOffline {
		connection, err := client.Open(profilePath)
		if err != nil {
			return nil, nil, err
		}
		defer connection.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
		defer cancel()
		if err := connection.VerifySignatureRequest(ctx, request); err != nil {
			return nil, nil, err
		}
	}
	review, err := request.Review(f.network)
	return request, review, err
}

func newSignatureShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show FILE",
		Short: "Print what a request of `keyforge sign --output` would sign, and who has approved it",
		Args:  cobra.ExactArgs(1),
	}
	flags := addReviewFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		_, review, err := flags.reviewRequest(cmd, arguments[0])
		if err != nil {
			return annotateExitStatus(err)
		} else if flags.json {
			return printJSONLine(cmd.OutOrStdout(), review)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), review)
		return err
	}
	return cmd
}

// approvalFlags holds the flags of `signature approve`.
type approvalFlags struct {
	*reviewFlags
	keyPath, outputPath, expected, confirmedDigest string
	isConfirmed                                    bool
}

func newSignatureApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve FILE --approver-key FILE",
		Short: "Show a request, ask, and add an approver's signature to its file; works offline",
		Long: `Show a request of "keyforge sign --output", ask, and add an approver's signature to its file.

What is shown is computed from what the holders will sign. With a profile, the command also verifies the vault's name.
Keyforge decodes only PSBTs. For another chain, compute the message or the digest from the transaction yourself, and
pass it in --expect. Nothing withdraws an approval before the request expires.`,
		Args: cobra.ExactArgs(1),
	}
	f, flags := &approvalFlags{reviewFlags: addReviewFlags(cmd)}, cmd.Flags()
	flags.StringVar(&f.keyPath, "approver-key", "", "`FILE` with the approver's private key, or exec:COMMAND")
	flags.StringVar(&f.outputPath, "output", "", "write the approved request to the new `FILE`, instead of replacing it")
	flags.StringVar(&f.expected, "expect", "", "refuse unless the message, the digest or the transaction ID is this `HEX`")
	flags.StringVar(&f.confirmedDigest, "confirm", "",
		"approve without asking, if the request has the digest `HEX` that \"keyforge signature show\" printed")
	flags.BoolVar(&f.isConfirmed, "yes", false, "approve without asking")
	cobra.CheckErr(cmd.MarkFlagRequired("approver-key"))
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		return annotateExitStatus(f.approveRequest(cmd, arguments[0]))
	}
	return cmd
}

func (f *approvalFlags) approveRequest(cmd *cobra.Command, path string) error {
	if path == "-" && (f.outputPath == "" || !f.isConfirmed && f.confirmedDigest == "") {
		return command.NewUsageError("a request on the standard input needs --output, and --confirm or --yes")
	}
	approver, err := newKeyReader(cmd).ReadSpendingKey(f.keyPath)
	if err != nil {
		return err
	}
	request, review, err := f.reviewRequest(cmd, path)
	if err != nil {
		return err
	}
	cmd.PrintErr(review)
	if err := cmp.Or(request.CheckExpiry(), f.checkExpectations(review),
		request.CheckApprover(approver.Public())); err != nil {
		return err
	}
	if !f.isConfirmed && f.confirmedDigest == "" {
		if review.Message != nil && f.expected == "" {
			cmd.PrintErrln("These bytes could be any transaction of this key. Approve only if you have computed them yourself.")
		}
		cmd.PrintErrln("Enter yes to approve:")
		if answer, _ := readInputLine(cmd.Context(), cmd); answer != "yes" {
			return errors.New("nothing was approved")
		}
	}
	if err := request.Approve(approver); err != nil {
		return err
	}
	return f.saveApproval(cmd, path, request)
}

func (f *approvalFlags) checkExpectations(review *client.RequestReview) error {
	var content []byte
	if review.Message != nil {
		content = review.Message.Content
	} else {
		content, _ = hex.DecodeString(review.Transaction.TransactionID) // The ID is in hex.
	}
	for _, check := range []struct {
		flag, text string
		actual     []byte
	}{{"expect", f.expected, content}, {"confirm", f.confirmedDigest, review.Digest}} {
		if expected, err := parseHexFlag(check.flag, check.text); err != nil {
			return err
		} else if check.text != "" && !bytes.Equal(expected, check.actual) {
			return fmt.Errorf("the request differs from --%s; nothing was approved", check.flag)
		}
	}
	return nil
}

func (f *approvalFlags) saveApproval(cmd *cobra.Command, path string, request *client.SignatureRequest) (err error) {
	if f.outputPath != "" {
		path, err = f.outputPath, fileio.CreateFile(f.outputPath, request.Encode(), 0o600)
	} else {
		err = fileio.UpdateFile(cmd.Context(), path, client.MaxRequestFileSize, func(content []byte) ([]byte, error) {
			current, err := client.ParseSignatureRequest(content) // Other approvers may have written it since the review.
			if err == nil {
				err = request.AddApprovals(current)
			}
			if err != nil {
				return nil, fmt.Errorf("the file has changed since it was shown; nothing was saved: %w", err)
			}
			return request.Encode(), nil
		})
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	review, err := request.Review(f.network)
	if err != nil {
		return err
	} else if f.json {
		return printJSONLine(cmd.OutOrStdout(), review)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Approved. Approvals in %s: %d.\n", path, len(review.ApprovedBy))
	return err
}

func newSignatureSubmitCommand() *cobra.Command {
	var network, requestIDText string
	var isExtracted bool
	cmd := &cobra.Command{
		Use:   "submit FILE... --spending-key FILE",
		Short: "Have the holders sign an approved request",
		Long: `Have the holders sign an approved request, and print what "keyforge sign" would. Several files must be copies
of one request, whose approvals are joined. After a failure, repeat the command. Five minutes after its first record,
the request needs new approvals.`,
		Args: cobra.MinimumNArgs(1),
	}
	addSpendingKeyFlag(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("spending-key"))
	addBitcoinNetworkFlag(cmd, &network)
	addExtractFlag(cmd, &isExtracted)
	addRequestIDFlag(cmd, &requestIDText)
	return newClientCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		credential, keyErr := readSpendingKeyFlag(cmd)
		requestID, idErr := parseRequestIDFlag(requestIDText)
		request, err := readRequestCopies(cmd, call.arguments)
		if err := cmp.Or(keyErr, idErr, err); err != nil {
			return err
		}
		return call.submitRequest(ctx, request, credential, isExtracted,
			client.PSBTOptions{Network: network, RequestID: requestID})
	})
}

func readRequestCopies(cmd *cobra.Command, paths []string) (joined *client.SignatureRequest, _ error) {
	for _, path := range paths {
		request, err := readSignatureRequest(cmd, path)
		if err != nil {
			return nil, err
		} else if joined == nil {
			joined = request
		} else if err := joined.AddApprovals(request); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return joined, nil
}

func (c *clientInvocation) submitRequest(
	ctx context.Context, request *client.SignatureRequest, credential crypto.Signer, isExtracted bool,
	options client.PSBTOptions,
) error {
	if isExtracted && !request.HasPSBT() {
		return command.NewUsageError("--extract needs a request for a PSBT, and %s has a message",
			strings.Join(c.arguments, " "))
	}
	ctx, progress, cancel := withProgressTimeout(ctx, c.timeout)
	defer cancel()
	options.OnReview, options.OnProgress = c.newReviewPrinter(isExtracted), progress.restartTimeout
	options.OnStart = c.newTimeoutExtender(progress)
	signed, err := c.client.SubmitSignatureRequest(ctx, request, credential, options)
	if err != nil {
		return err
	} else if signed.PSBT != nil {
		return c.printSignedPSBT(signed.PSBT, isExtracted)
	}
	return c.printSignature(signed.Signature)
}
