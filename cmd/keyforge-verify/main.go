// Command keyforge-verify is the outside checker: it verifies exported evidence, keys and ledgers offline.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/verify"
)

func main() { command.RunMain(runProgram) }

func runProgram(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:   "keyforge-verify",
		Short: "Verify exported evidence, keys and ledgers offline",
		Long: "Verify exported evidence, keys and ledgers offline, trusting only the genesis file.\n" +
			"FILE may be - for standard input. The exit status is 0 if the file is valid, 1 if not, and 2 for a usage error.",
	}
	var scratchDirectory string
	var listsSignatures bool
	var publicKey []byte
	ledgerCommand := newCheckCommand("ledger",
		"Replay the output of `keyforge ledger export`: checkpoint, draws, keys, verdicts and authorizations",
		func(ctx context.Context, checker *verify.Checker, input io.Reader) (fmt.Stringer, error) {
			if listsSignatures || len(publicKey) > 0 {
				checker = checker.WithSignatures(publicKey)
			}
			return checker.VerifyLedger(ctx, input, scratchDirectory)
		})
	ledgerCommand.Flags().StringVar(&scratchDirectory, "scratch-directory", "",
		"directory for a temporary file of about the export's size (default $TMPDIR)")
	ledgerCommand.Flags().BoolVar(&listsSignatures, "signatures", false, "list every signing authorization")
	ledgerCommand.Flags().BytesHexVar(&publicKey, "public-key", nil,
		"list the signing authorizations of the key with this public key in `HEX`")
	root.AddCommand(
		newCheckCommand("evidence", "Judge the output of `keyforge evidence export`",
			func(_ context.Context, checker *verify.Checker, input io.Reader) (fmt.Stringer, error) {
				return checker.VerifyEvidence(input)
			}),
		newKeyCommand(),
		ledgerCommand,
		command.NewVersionCommand(),
	)
	return command.Execute(ctx, root, arguments, stdout, stderr)
}

func newKeyCommand() *cobra.Command {
	var expected verify.ExpectedKey
	var recoveryKeyPath, spendingKeyPath string
	cmd := newCheckCommand("key", "Verify every generation in the output of `keyforge key export`",
		func(_ context.Context, checker *verify.Checker, input io.Reader) (_ fmt.Stringer, err error) {
			if expected.RecoveryKey, err = readPublicKey(recoveryKeyPath); err != nil {
				return nil, fmt.Errorf("--recovery-key: %w", err)
			}
			if expected.SpendingKey, err = readPublicKey(spendingKeyPath); err != nil {
				return nil, fmt.Errorf("--spending-key: %w", err)
			}
			return checker.WithExpectedKey(expected).VerifyKey(input)
		})
	cmd.Flags().StringVar(&expected.VaultID, "vault", "", "require the key of this `VAULT_ID`")
	cmd.Flags().StringVar(&recoveryKeyPath, "recovery-key", "",
		"require a pin to the recovery key in `FILE`; its public key suffices")
	cmd.Flags().StringVar(&spendingKeyPath, "spending-key", "",
		"require a pin that names the spending key in `FILE`; its public key suffices")
	return cmd
}

// readPublicKey returns nil if path is empty.
func readPublicKey(path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	_, publicKey, err := identity.KeyReader{}.ReadKeyOrPublicKey(path)
	if err != nil {
		return nil, err
	}
	return protocol.NewSpendingKey(publicKey)
}

type checkFunc func(ctx context.Context, checker *verify.Checker, input io.Reader) (report fmt.Stringer, err error)

func newCheckCommand(kind, summary string, check checkFunc) *cobra.Command {
	cmd := &cobra.Command{Use: kind + " FILE --genesis FILE", Short: summary, Args: cobra.ExactArgs(1)}
	genesisPath := cmd.Flags().String("genesis", "",
		"genesis file of the cluster, obtained from a source that you trust (required)")
	authorityPath := cmd.Flags().String("authority", "",
		"a client's .authority `FILE`: refuse checkpoints that a since replaced key has signed")
	allowsUncertified := cmd.Flags().Bool("allow-uncertified", false,
		"accept the key and ledger files of earlier releases, which one replica can forge")
	printsJSON := cmd.Flags().Bool("json", false, "print the report as JSON")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *genesisPath == "" {
			return command.NewUsageError("--genesis is required")
		}
		checker, err := loadChecker(*genesisPath)
		if err == nil && *authorityPath != "" {
			checker, err = checker.WithAuthorityFile(*authorityPath)
		}
		if err != nil {
			return err
		}
		if *allowsUncertified {
			checker = checker.WithUncertifiedFiles()
		}
		input := cmd.InOrStdin()
		if arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			input = file
		}
		report, err := check(cmd.Context(), checker, input)
		if err != nil {
			return fmt.Errorf("%s %s is not verified: %w", kind, arguments[0], err)
		}
		if *printsJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The %s is valid.\n%s\n", kind, report)
		return err
	}
	return cmd
}

func loadChecker(genesisPath string) (*verify.Checker, error) {
	content, err := fileio.ReadFile(genesisPath, config.MaxGenesisSize)
	if err != nil {
		return nil, fmt.Errorf("read the genesis: %w", err)
	}
	checker, err := verify.NewChecker(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", genesisPath, err)
	}
	return checker, nil
}
