package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/chain/bitcoin"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// readInputFile reads the standard input if path is "-".
func readInputFile(cmd *cobra.Command, path string, maxSize int64) ([]byte, error) {
	if path != "-" {
		return fileio.ReadFile(path, maxSize)
	}
	content, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), maxSize+1))
	if err == nil && int64(len(content)) > maxSize {
		return nil, fmt.Errorf("the standard input exceeds the size limit of %d bytes", maxSize)
	}
	return content, err
}

func readPSBTFile(cmd *cobra.Command, path string) ([]byte, error) {
	if strings.HasPrefix(path, "cHNidP8") {
		return nil, command.NewUsageError("--psbt is a PSBT, expected a file; save it, or pipe it into --psbt -")
	}
	return readInputFile(cmd, path, bitcoin.MaxFileSize)
}

// printSignedPSBT prints the PSBT, or the raw transaction if isExtracted.
func (c *clientInvocation) printSignedPSBT(signed *client.SignedPSBT, isExtracted bool) (err error) {
	switch {
	case c.json:
		err = printJSONLine(c.stdout, signed)
	case isExtracted:
		_, err = fmt.Fprintln(c.stdout, signed.Transaction)
	default:
		_, err = fmt.Fprintln(c.stdout, signed.PSBT)
	}
	return err
}

// newReviewPrinter returns a PSBTOptions.OnReview that also refuses --extract before anything is signed in vain.
func (c *clientInvocation) newReviewPrinter(isExtracted bool) func(*client.TransactionReview) error {
	return func(review *client.TransactionReview) error {
		if isExtracted && !review.IsComplete {
			return command.NewUsageError("--extract needs a PSBT whose other inputs are finalized; omit it, and pass the " +
				"PSBT to their signers")
		}
		for index, input := range review.Inputs { // Also with --json, which prints nothing after a failure.
			if input.RequestID != "" {
				fmt.Fprintf(c.stderr, "request ID   %s for input %d\n", input.RequestID, index)
			}
		}
		if !c.json {
			fmt.Fprint(c.stderr, review)
		}
		return nil
	}
}

func addExtractFlag(cmd *cobra.Command, isExtracted *bool) {
	cmd.Flags().BoolVar(isExtracted, "extract", false, "print the raw transaction for broadcasting, instead of the PSBT")
}

func newPSBTCommand() *cobra.Command {
	var withdrawal client.Withdrawal
	var network, depositsPath string
	var payments []string
	var create *cobra.Command
	create = newClientCommand(&cobra.Command{
		Use:   "create VAULT_ID --deposits FILE --to ADDRESS=AMOUNT --fee-rate RATE",
		Short: "Print an unsigned Bitcoin transaction that spends deposits",
		Long: `Print an unsigned Bitcoin transaction, as a PSBT for "keyforge sign --psbt".

The file holds the raw transactions of the deposits and of all earlier withdrawals in hex, one per line, as a node's
getrawtransaction prints them. The PSBT spends all of their outputs that belong to the vault, except those that one of
them spends. Keyforge knows no blockchain: for coin selection, let a watch-only wallet with "keyforge key descriptor"
create the PSBT.`,
		Args: cobra.ExactArgs(1),
	}, readTimeout, func(ctx context.Context, call *clientInvocation) (err error) {
		if withdrawal.Payments, err = parsePayments(payments); err != nil {
			return err
		}
		if withdrawal.Deposits, err = readDeposits(create, depositsPath); err != nil {
			return err
		}
		readContext, cancel := context.WithTimeout(ctx, call.timeout)
		defer cancel()
		key, err := call.client.GetExtendedKey(readContext, call.arguments[0])
		if err != nil {
			return err
		}
		psbt, review, err := key.CreatePSBT(ctx, network, &withdrawal)
		if err != nil {
			return err
		} else if call.json {
			return printJSONLine(call.stdout, map[string]any{"psbt": psbt, "review": review})
		}
		fmt.Fprint(call.stderr, review)
		_, err = fmt.Fprintln(call.stdout, psbt)
		return err
	})
	flags := create.Flags()
	addBitcoinNetworkFlag(create, &network)
	flags.StringVar(&depositsPath, "deposits", "", "`FILE` with the raw transactions to spend from (- for standard input)")
	flags.StringArrayVar(&payments, "to", nil,
		"pay `ADDRESS=AMOUNT`, in bitcoins, or ADDRESS=rest for all that remains; repeatable")
	flags.Float64Var(&withdrawal.FeeRate, "fee-rate", 0, "the fee `RATE` in satoshis per virtual byte")
	flags.Uint32Var(&withdrawal.ChangeIndex, "change-index", 0, "send the change to m/1/`INDEX`")
	flags.Uint32Var(&withdrawal.ScanCount, "scan-count", bitcoin.DefaultScanCount,
		"search m/0/i and m/1/i for deposits until this `NUMBER` of consecutive values of i has none")
	for _, name := range []string{"deposits", "to", "fee-rate"} {
		cobra.CheckErr(create.MarkFlagRequired(name))
	}
	return newCommandGroup("psbt", "Create Bitcoin transactions", create)
}

func parsePayments(texts []string) (payments []client.Payment, err error) {
	for _, text := range texts {
		address, amount, _ := strings.Cut(text, "=")
		payment := client.Payment{Address: strings.TrimSpace(address), TakesRemainder: amount == "rest"}
		if !payment.TakesRemainder {
			if payment.Amount, err = bitcoin.ParseAmount(amount); err != nil {
				return nil, command.NewUsageError("--to takes ADDRESS=AMOUNT or ADDRESS=rest: %w", err)
			}
		}
		payments = append(payments, payment)
	}
	return payments, nil
}

func readDeposits(cmd *cobra.Command, path string) (deposits [][]byte, _ error) {
	content, err := readInputFile(cmd, path, bitcoin.MaxFileSize)
	if err != nil {
		return nil, err
	}
	const transactionIDSize = 32
	for word := range strings.FieldsSeq(string(fileio.DecodeText(content))) {
		deposit, err := hex.DecodeString(strings.Trim(word, `"`))
		if err != nil || len(deposit) <= transactionIDSize {
			return nil, command.NewUsageError("deposit %d of %s is %.70q, expected a whole raw transaction in hex, as "+
				"getrawtransaction prints it", len(deposits)+1, path, word)
		}
		deposits = append(deposits, deposit)
	}
	if len(deposits) == 0 {
		return nil, command.NewUsageError("%s is empty, expected raw transactions in hex", path)
	}
	return deposits, nil
}
