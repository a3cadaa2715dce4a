package cli

import (
	"context"
	"crypto"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/statustext"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Create, read, check, reshare and close vault keys",
		newKeyCreateCommand(), newKeyGetCommand(), newKeyListCommand(), newKeyCheckCommand(), newKeyReshareCommand(),
		newKeyExportCommand(), newKeyAddressCommand(), newKeyCloseCommand(), newKeyReopenCommand(),
		newKeyReconcileCommand(), newKeyDescriptorCommand())
}

func newKeyCreateCommand() *cobra.Command {
	var keyType keyTypeFlags
	var bulk bulkFlags
	cmd := newClientCommand(&cobra.Command{
		Use:   "create {VAULT_ID | --file FILE}",
		Short: "Create a vault's key and wait for it",
		Long: `Create a vault's key, wait until the referee has issued it, verify it and print it.
A vault has one key forever, so repeating the command prints the same key. Its curve and scheme decide its chains:

  --curve ed25519     solana
  --curve secp256k1   bitcoin-taproot
  --scheme ecdsa      ethereum and other EVM chains, tron, bitcoin-segwit

An ECDSA key needs an active recovery key: see "keyforge spending-key enroll". Only models have reviewed
its signing protocol, which needs an external audit before it holds funds.

--file takes one vault ID per line, or CSV with the columns vault_id and optionally curve and scheme.
It refuses other columns unless --ignore-columns names them, and a public_key or an address that is not the vault's.
The whole file is checked before the first request. To resume an interrupted run, repeat it.`,
		Args: func(cmd *cobra.Command, arguments []string) error {
			switch isBulk := cmd.Flags().Changed("file"); {
			case isBulk && len(arguments) > 0, !isBulk && len(arguments) != 1:
				return fmt.Errorf("expected either one VAULT_ID or --file, received %s",
					protocol.FormatCount(len(arguments), "argument", "arguments"))
			case !isBulk && isVaultFileName(arguments[0]):
				return fmt.Errorf("%q is a file: pass it with --file, or run in another directory if it is a vault ID",
					arguments[0])
			case !isBulk && slices.ContainsFunc([]string{"csv", "concurrency", "ignore-columns", "dry-run"},
				cmd.Flags().Changed):
				return fmt.Errorf("--csv, --concurrency, --ignore-columns and --dry-run need --file")
			}
			return nil
		},
	}, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		if err := keyType.validateNames(); err != nil {
			return err
		}
		if len(call.arguments) == 0 {
			return createKeysFromFile(ctx, call, &bulk, keyType)
		}
		ctx, cancel := context.WithTimeout(ctx, call.timeout)
		defer cancel()
		return call.printKeyResult(call.client.CreateKey(ctx, call.arguments[0],
			client.CreateOptions{Curve: keyType.curve, Scheme: keyType.scheme}))
	})
	createKeys := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if bulk.isDryRun {
			return printVaultFile(cmd, &bulk, keyType)
		}
		return createKeys(cmd, arguments)
	}
	cmd.Flags().BoolVar(&bulk.isDryRun, "dry-run", false,
		"with --file, print its vaults, curves and schemes, and create nothing; needs no profile")
	keyType.addFlags(cmd)
	cmd.Flags().StringVar(&bulk.file, "file", "", "create the key of every vault in `FILE` (- for standard input)")
	cmd.Flags().IntVar(&bulk.concurrency, "concurrency", defaultBulkConcurrency,
		"with --file, the `NUMBER` of concurrent requests")
	cmd.Flags().StringSliceVar(&bulk.ignoredColumns, "ignore-columns", nil,
		"with --file, the `NAMES` of the columns that have no bearing on the keys")
	addCSVFlag(cmd, &bulk.csv)
	return cmd
}

// keyTypeFlags holds the arguments of protocol.ParseKeyType.
type keyTypeFlags struct{ curve, scheme string }

func (f *keyTypeFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.curve, "curve", "",
		"`CURVE` of the key: ed25519 (the default, except for ecdsa) or secp256k1; with --file, of rows that name none")
	cmd.Flags().StringVar(&f.scheme, "scheme", "",
		"`SCHEME` of the key: schnorr (the default) or ecdsa; with --file, of rows that name none")
	for name, values := range map[string][]string{"curve": {client.Ed25519, client.Secp256k1},
		"scheme": {client.Schnorr, client.ECDSA}} {
		cobra.CheckErr(cmd.RegisterFlagCompletionFunc(name,
			cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
	}
}

func (f *keyTypeFlags) validateNames() error {
	if _, err := protocol.ParseScheme(f.scheme); err != nil {
		return command.NewUsageError("--scheme: %w", err)
	}
	if _, err := protocol.ParseKeyType(f.curve, f.scheme); err != nil {
		return command.NewUsageError("--curve: %w", err)
	}
	return nil
}

// isVaultFileName detects an omitted --file, which would create a permanent key for the file's name.
func isVaultFileName(argument string) bool {
	if !slices.Contains([]string{".csv", ".tsv", ".txt"}, strings.ToLower(filepath.Ext(argument))) {
		return false
	}
	_, err := os.Stat(argument)
	return err == nil
}

func newKeyGetCommand() *cobra.Command {
	var publicKeyText, addressText string
	cmd := newRequestCommand(&cobra.Command{
		Use:   "get {VAULT_ID | --public-key HEX | --address ADDRESS}",
		Short: "Verify and print a vault's key with its current committee",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if !cmd.Flags().Changed("public-key") && !cmd.Flags().Changed("address") {
				return cobra.ExactArgs(1)(cmd, arguments)
			} else if len(arguments) > 0 {
				return fmt.Errorf("expected only one of VAULT_ID, --public-key and --address")
			}
			return nil
		},
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		if len(call.arguments) == 1 {
			return call.printKeyResult(call.client.GetKey(ctx, call.arguments[0]))
		}
		if addressText != "" {
			return call.printKeyResult(call.client.FindKeyByAddress(ctx, addressText))
		}
		publicKey, err := parseHexFlag("public-key", publicKeyText)
		if err != nil {
			return err
		}
		return call.printKeyResult(call.client.FindKey(ctx, publicKey))
	})
	cmd.Flags().StringVar(&publicKeyText, "public-key", "",
		"find the vault with this public or Taproot output key, in `HEX`")
	cmd.Flags().StringVar(&addressText, "address", "", "find the vault with this `ADDRESS`, of any supported chain")
	cmd.MarkFlagsMutuallyExclusive("public-key", "address")
	return cmd
}

func newKeyReshareCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use:   "reshare VAULT_ID [--spending-key FILE]",
		Short: "Move a key to a new committee and wait; the public key stays the same",
		Args:  cobra.ExactArgs(1),
	}, false, func(ctx context.Context, call *clientInvocation, spendingKey crypto.Signer) error {
		return call.printKeyResult(call.client.ReshareKeyWithSigner(ctx, call.arguments[0], spendingKey))
	})
}

func newKeyListCommand() *cobra.Command {
	var after string
	var useCSV bool
	var format *addressFlags
	cmd := newClientCommand(&cobra.Command{
		Use:   "list",
		Short: "Verify and print the tenant's keys, ordered by vault ID",
		Args:  cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		deriveAddress, err := format.newDeriver()
		if err != nil {
			return err
		} else if deriveAddress != nil {
			call.warnWithoutSpendingKey(ctx)
		}
		list := func(ctx context.Context) iter.Seq2[*client.Key, error] { return call.client.ListKeys(ctx, after) }
		return printSequence(ctx, call.timeout, list, call.newKeyRowPrinter(useCSV, deriveAddress))
	})
	format = addAddressFlags(cmd, "add each open vault's address on `CHAIN`")
	cmd.Flags().StringVar(&after, "after", "", "start after this `VAULT_ID`")
	command.AllowEmptyValue(cmd, "after") // The empty ID precedes all others.
	addCSVFlag(cmd, &useCSV)
	return cmd
}

func addCSVFlag(cmd *cobra.Command, useCSV *bool) {
	cmd.Flags().BoolVar(useCSV, "csv", false, "print CSV in which spreadsheets keep vault IDs as text")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
}

func newKeyCheckCommand() *cobra.Command {
	return newRequestCommand(&cobra.Command{
		Use:   "check VAULT_ID",
		Short: "Ask a key's holders to prove possession of their shares",
		Long: "Ask a key's holders to prove possession of their shares. The exit status is 1 if fewer than the threshold " +
			"do.",
		Args: cobra.ExactArgs(1),
	}, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		result, err := call.client.CheckKey(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		if err := call.printMessage(result, func() string {
			return formatKeyCheck(result) + call.getRepairAdvice(ctx, result)
		}); err != nil {
			return err
		}
		if result.GetProvedCount() < result.GetThreshold() {
			return fmt.Errorf("only %s proved possession, the threshold is %d; the key is unusable until more return",
				protocol.FormatCount(result.GetProvedCount(), "holder", "holders"), result.GetThreshold())
		}
		return nil
	})
}

func formatKeyCheck(result *keyforgev1.CheckKeyResponse) string {
	var text strings.Builder
	fmt.Fprintf(&text, "vault %s, generation %d: %d of %d holders proved possession; threshold %d\n",
		formatVaultID(result.GetVaultId()), result.GetGeneration(), result.GetProvedCount(), len(result.GetHolders()),
		result.GetThreshold())
	for _, holder := range result.GetHolders() {
		if holder.GetResult() != keyforgev1.HolderResult_HOLDER_RESULT_PROVED {
			fmt.Fprintf(&text, "  %2d  %s  %s\n", holder.GetIndex(), holder.GetOperator(),
				statustext.FormatEnum(holder.GetResult()))
		}
	}
	return text.String()
}

// getRepairAdvice returns a line for a usable key that lacks holders, unless the vault's state cannot be read.
func (c *clientInvocation) getRepairAdvice(ctx context.Context, result *keyforgev1.CheckKeyResponse) string {
	if count := result.GetProvedCount(); count < result.GetThreshold() || int(count) >= len(result.GetHolders()) {
		return ""
	}
	switch key, err := c.client.GetKey(ctx, result.GetVaultId()); {
	case err != nil:
		return ""
	case key.State == client.StateClosed:
		return "The vault is closed, so its key is neither reshared nor repaired.\n"
	}
	return "`keyforge key reshare` moves the key to a complete committee.\n"
}
