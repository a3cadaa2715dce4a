package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func newChooseBranchCommand() *cobra.Command {
	return newActionCommand(&cobra.Command{
		Use: "choose-branch LEDGER_FILE", Short: "Resume operators that have stopped at a fork of the ledger",
		Args: cobra.ExactArgs(1),
		Long: `Make operators that hold conflicting certified checkpoints follow the branch of LEDGER_FILE,
which "keyforge ledger export" wrote. First stop the replicas of the other branch.`,
	}, func(arguments []string) ([]record.Action, error) {
		file, err := os.Open(arguments[0])
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		reader, err := export.NewLedgerReader(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", arguments[0], err)
		}
		return []record.Action{&record.ChooseBranch{Size: reader.Checkpoint.Size, Root: reader.Checkpoint.Root}}, nil
	})
}
