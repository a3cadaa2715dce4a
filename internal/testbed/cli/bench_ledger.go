package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/testbed/ledgerbench"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newBenchLedgerCommand() *cobra.Command {
	var options ledgerbench.Options
	var keyCount, reshareCount uint64
	cmd := &cobra.Command{
		Use:   "bench-ledger DIR",
		Short: "Measure what the size of a synthetic ledger costs one replica",
		Long: `With --keys, writes a ledger to DIR. Without, loads it, looks up addresses, and retires one more
operator while vaults close. It then prints the time of each step, and the peak memory.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if options.Directory = arguments[0]; options.Threshold < 1 || options.Threshold > 21 {
				return command.NewUsageError("--threshold is %d, expected 1 to 21", options.Threshold)
			}
			if keyCount > 0 {
				return ledgerbench.Generate(cmd.Context(), options, keyCount, reshareCount)
			}
			result, err := ledgerbench.Measure(cmd.Context(), options)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), result.FormatLine())
			}
			return err
		},
	}
	cmd.Flags().Uint64Var(&keyCount, "keys", 0, "number of keys to write")
	cmd.Flags().Uint64Var(&reshareCount, "reshares", 0, "number of the oldest keys that are then reshared")
	cmd.Flags().IntVar(&options.Threshold, "threshold", 21,
		"threshold of the ledger, and number of headers in a key record; a low one saves disk")
	return cmd
}
