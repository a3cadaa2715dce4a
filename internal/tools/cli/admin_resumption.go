package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newResumeTenantCommand() *cobra.Command {
	return newQueryingActionCommand(&cobra.Command{
		Use: "resume-tenant NAME...", Short: "End the suspension of tenants without a recovery key after a loss",
		Args: cobra.MinimumNArgs(1),
		Long: `Let tenants create, sign, export and close again after "referee recover --accept-loss".
First repeat their lost revocations, record a backup, and ask them to run "key reconcile".
A tenant that had a recovery key in the restored ledger resumes only with that key.
The command must reach a replica, also with --output, because the change names the ledger's root.`,
	}, func(_ context.Context, call *adminInvocation) (actions []record.Action, err error) {
		root, err := call.getLedgerRoot()
		if err != nil {
			return nil, err
		}
		for _, name := range call.arguments {
			if err := protocol.ValidateName("tenant name", name); err != nil {
				return nil, command.NewUsageError("%w", err)
			}
			actions = append(actions, &record.ResumeTenant{Tenant: name, Size: call.status.GetLedgerSize(), Root: root})
		}
		return actions, nil
	})
}
