package cli

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newEvidenceCommand() *cobra.Command {
	export := newRequestCommand(&cobra.Command{
		Use:   "export LEDGER_INDEX",
		Short: "Print the evidence of a verdict, for `keyforge-verify evidence`",
		Args:  cobra.ExactArgs(1),
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		index, err := strconv.ParseUint(call.arguments[0], 10, 64)
		if err != nil {
			return command.NewUsageError("LEDGER_INDEX is %q, expected a number from `keyforge verdict list`", call.arguments[0])
		}
		return call.printFileResult(call.client.ExportEvidence(ctx, index))
	})
	return newCommandGroup("evidence", "Export the evidence of verdicts", export)
}

func newKeyExportCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "export VAULT_ID",
		Short: "Print a key with its certificates, for `keyforge-verify key`",
		Args:  cobra.ExactArgs(1),
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		ctx, progress, cancel := withProgressTimeout(ctx, call.timeout)
		defer cancel()
		file, err := call.client.ExportKeyWithProgress(ctx, call.arguments[0], progressWriter{io.Discard, progress})
		return call.printFileResult(file, err)
	})
}

func newLedgerCommand() *cobra.Command {
	var includeRecoveryData bool
	var archiveName string
	export := newClientCommand(&cobra.Command{
		Use:   "export",
		Short: "Print the whole ledger, for `keyforge-verify ledger`",
		Args:  cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		ctx, progress, cancel := withProgressTimeout(ctx, call.timeout)
		defer cancel()
		writeLedger := func(output io.Writer) error {
			if file, isFile := output.(*os.File); isFile {
				output = progressFile{progressWriter{file, progress}, file}
			} else {
				output = progressWriter{output, progress}
			}
			if includeRecoveryData {
				return call.client.ExportLedgerWithRecoveryData(ctx, output)
			}
			return call.client.ExportLedger(ctx, output)
		}
		if archiveName != "" {
			return call.exportWithHistory(ctx, archiveName, writeLedger)
		}
		return writeLedger(call.stdout)
	})
	export.Flags().BoolVar(&includeRecoveryData, "recovery-data", false,
		`add the data that "keyforge share recover" needs for some disputed keys`)
	export.Flags().StringVar(&archiveName, "archive", "",
		"take the pruned entries from this `ARCHIVE`, a directory or s3://BUCKET/PREFIX; needs an administrator")
	return newCommandGroup("ledger", "Export the ledger", export)
}

// printFileResult prints content, which is JSON, or returns err.
func (c *clientInvocation) printFileResult(content []byte, err error) error {
	if err == nil && c.json {
		return printJSONLine(c.stdout, json.RawMessage(content))
	} else if err == nil {
		_, err = c.stdout.Write(content)
	}
	return err
}
