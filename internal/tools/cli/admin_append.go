package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newAppendChangeCommand() *cobra.Command {
	return newAdminSubcommand(&cobra.Command{Use: "append-change PROPOSAL AUTHORITY_FILE", Args: cobra.ExactArgs(2),
		Short: "Add a signed key replacement to a node's .authority file; works offline",
		Long: `Use this only if the current key files of all five replicas are lost, so that none can accept
"keyforge admin submit". docs/disaster-recovery.md has the procedure.`}, appendChange)
}

func appendChange(_ context.Context, call *adminInvocation) error {
	proposalPath, path := call.arguments[0], call.arguments[1]
	proposal, err := call.readProposal(proposalPath)
	if err != nil {
		return err
	}
	change := getAuthorityChange(proposal)
	if change == nil || len(proposal.Changes) != 1 {
		return command.NewUsageError("%s is not the proposal of one authority change", proposalPath)
	}
	stored, err := authorityfile.ReadFile(call.genesis.GetAuthority(), path)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkChangeNumber(proposal, stored), checkChangeNumber(proposal, call.getAuthority())); err != nil {
		return err
	}
	if change.Number > stored.Number+1 {
		return fmt.Errorf("%s ends with authority change %d, expected %d; copy the latest .authority file of an operator",
			path, stored.Number, change.Number-1)
	}
	extended, err := validity.ExtendAuthority(stored, wire.Encode(proposal.Changes[0].GetSignedAction()))
	if err != nil {
		return fmt.Errorf("%s: %w", proposalPath, err)
	}
	if err := authorityfile.ExtendFile(extended, path); err != nil {
		return err
	}
	return call.printNote("%s holds authority change %d. Start its node.\n", path, change.Number)
}
