package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newExemptKeysCommand() *cobra.Command {
	return newQueryingActionCommand(&cobra.Command{
		Use: "exempt-keys LEDGER_INDEX...", Short: "Let retirements complete without keys that cannot move",
		Args: cobra.MinimumNArgs(1),
		Long: `Stop waiting for the keys at the ledger indices that "keyforge status" lists.
Their retiring holders are then retired, and never again help to sign with or reshare these keys.
The command must reach a replica, also with --output, because the change names the ledger's root.`,
	}, func(_ context.Context, call *adminInvocation) (actions []record.Action, err error) {
		arguments := call.arguments
		indices := make([]uint64, len(arguments))
		for index, argument := range arguments {
			if indices[index], err = strconv.ParseUint(argument, 10, 64); err != nil {
				return nil, command.NewUsageError("LEDGER_INDEX is %q, expected a decimal number", argument)
			}
		}
		root, err := call.getLedgerRoot()
		if err != nil {
			return nil, err
		}
		for batch := range slices.Chunk(indices, record.MaxBatchSize) {
			actions = append(actions, &record.ExemptBranchKeys{ExemptKeys: record.ExemptKeys{IssueIndices: batch},
				Size: call.status.GetLedgerSize(), Root: root})
		}
		return actions, nil
	})
}

// getLedgerRoot returns the root of the status, for a change that applies only to that ledger.
func (c *adminInvocation) getLedgerRoot() (root protocol.Digest, err error) {
	if root.UnmarshalText([]byte(c.status.GetLedgerRoot())) != nil {
		err = fmt.Errorf("%w: the change names the ledger's root, which no replica has reported", client.ErrUnavailable)
	}
	return root, err
}
