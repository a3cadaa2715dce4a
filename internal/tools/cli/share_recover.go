package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/offline"
	"github.com/fuller-keyforge/keyforge/internal/replica/replication"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newShareRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover LEDGER_FILE [PUBLIC_KEY...] --key-file FILE --genesis FILE",
		Short: "Print an operator's secret shares from its key file and a ledger export; works offline",
		Long: `Print an operator's secret share of each named key, or of all its keys, one per line.

LEDGER_FILE is the output of "keyforge ledger export --recovery-data". Each share is that of the key's last generation
in that file. The replay needs about the file's size free in $TMPDIR.`,
		Args: cobra.MinimumNArgs(1),
	}
	keyPath := cmd.Flags().String("key-file", "", "the operator's key `FILE` (required)")
	genesisPath := cmd.Flags().String("genesis", "", "genesis `FILE` of the cluster (required)")
	getWrapper := addKeyWrapperFlags(cmd, false)
	useJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) (err error) {
		if *keyPath == "" || *genesisPath == "" {
			return command.NewUsageError("--key-file and --genesis are required")
		}
		if err := restrictOutputFile(cmd.OutOrStdout()); err != nil {
			return err
		}
		failureCount := 0
		options := offline.Options{
			OnShare: func(share control.Share) error {
				if *useJSON {
					return printJSONLine(cmd.OutOrStdout(), share)
				}
				_, err := fmt.Fprintf(cmd.OutOrStdout(), "%v: %x\n", share, []byte(share.Share))
				return err
			},
			OnFailure: func(publicKey []byte, cause error) {
				failureCount++
				cmd.PrintErrf("key %x: %v\n", publicKey, cause)
			},
		}
		for _, text := range arguments[1:] {
			publicKey, err := control.ParsePublicKey(text)
			if err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
			options.PublicKeys = append(options.PublicKeys, publicKey)
		}
		if options.Genesis, err = config.LoadGenesis(*genesisPath); err != nil {
			return err
		}
		if options.Keys, err = getWrapper().ReadKeyFile(*keyPath); err != nil {
			return err
		}
		if err := recoverShares(cmd.Context(), arguments[0], options); err != nil || failureCount == 0 {
			return err
		}
		return fmt.Errorf("%s cannot be derived", protocol.FormatCount(failureCount, "share", "shares"))
	}
	return cmd
}

func recoverShares(ctx context.Context, exportPath string, options offline.Options) error {
	input, err := os.Open(exportPath)
	if err != nil {
		return err
	}
	defer input.Close()
	directory, err := os.MkdirTemp("", "keyforge-ledger-")
	if err != nil {
		return err
	}
	defer failstop.AddCleanup(func() error { return os.RemoveAll(directory) })() //nolint:errcheck // Temporary.
	storage, err := replication.OpenStorage(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	options.Export, options.Scratch = input, storage.State
	return errors.Join(offline.RecoverShares(ctx, options), storage.Close())
}
