// Package cli implements the keyforge command, with one file per command group.
package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// Run executes keyforge with arguments, which exclude the program name, and returns the exit status.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	return command.Execute(ctx, newRootCommand(), arguments, stdout, stderr)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "keyforge",
		Short: "Accountable distributed key generation",
		Long: `Keyforge lets a pool of independent operators jointly create threshold keys, and proves
to a replicated referee who cheated. Start with "keyforge demo".

Exit status: 0 success, 1 failure, 2 usage, 3 referee unreachable or overloaded, 4 not found.`,
	}
	root.AddCommand(
		newKeyCommand(),
		newSignCommand(),
		newSignatureCommand(),
		newPSBTCommand(),
		newEventCommand(),
		newProxyCommand(),
		newSpendingKeyCommand(),
		newAdminCommand(),
		newShareCommand(),
		newRefereeCommand(),
		newOperatorCommand(),
		newCoordinatorCommand(),
		newVerdictCommand(),
		newEvidenceCommand(),
		newLedgerCommand(),
		newStatusCommand(),
		newConsoleCommand(),
		newSessionCommand(),
		command.NewVersionCommand(),
		newDemoCommand(),
		newDevCommand(),
		newInitCommand(),
		newGenesisCommand(),
		newCredentialsCommand(),
		newUpCommand(),
	)
	return root
}
