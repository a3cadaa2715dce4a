package cli

import (
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newExemptKeysCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "exempt-keys LEDGER_INDEX...", Short: "Let retirements complete without keys that cannot move",
		Args: cobra.MinimumNArgs(1),
		Long: `Stop waiting for the keys at the ledger indices that "keyforge status" lists.
Their retiring holders are then retired, and never again help to sign with or reshare these keys.`,
	}, func(arguments []string) (actions []record.Action, err error) {
		indices := make([]uint64, len(arguments))
		for index, argument := range arguments {
			if indices[index], err = strconv.ParseUint(argument, 10, 64); err != nil {
				return nil, command.NewUsageError("LEDGER_INDEX is %q, expected a decimal number", argument)
			}
		}
		for batch := range slices.Chunk(indices, record.MaxBatchSize) {
			actions = append(actions, &record.ExemptKeys{IssueIndices: batch})
		}
		return actions, nil
	})
}
