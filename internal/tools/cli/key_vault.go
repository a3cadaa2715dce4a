package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
)

func newKeyCloseCommand() *cobra.Command {
	var confirmation string
	cmd := newRecoveryCommand(&cobra.Command{
		Use:   "close VAULT_ID --confirm PUBLIC_KEY [--recovery-key FILE]",
		Short: "End repair and signing for a vault, after a delay",
		Long: `Permanently end repair and signing for a vault. Move its funds first.

That happens after the cluster's closing delay, seven days by default. Until then the key works as before,
and "keyforge key reopen" cancels the closing. The vault never gets another key.
A tenant with a recovery key must pass --recovery-key.`,
		Args: cobra.ExactArgs(1),
	}, false, func(ctx context.Context, call *clientInvocation, keys tenantKeys) error {
		publicKey, err := parseHexFlag("confirm", confirmation)
		if err != nil {
			return err
		}
		return call.printVaultStatus(call.client.CloseKeyWithSigner(ctx, call.arguments[0], publicKey, keys.recovery))
	})
	cmd.Flags().StringVar(&confirmation, "confirm", "", "the vault's `PUBLIC_KEY`, in hex")
	cobra.CheckErr(cmd.MarkFlagRequired("confirm"))
	return cmd
}

func newKeyReopenCommand() *cobra.Command {
	return newRequestCommand(&cobra.Command{
		Use:   "reopen VAULT_ID",
		Short: "Cancel the closing of a vault during its delay",
		Args:  cobra.ExactArgs(1),
	}, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		return call.printVaultStatus(call.client.ReopenKey(ctx, call.arguments[0]))
	})
}

// printVaultStatus prints status, or returns err.
func (c *clientInvocation) printVaultStatus(status *client.VaultStatus, err error) error {
	if err != nil {
		return err
	}
	return c.printMessage(status, func() string {
		text := fmt.Sprintf("vault %s is %s\n", formatVaultID(status.GetVaultId()), status.GetState())
		if status.GetState() == client.StateClosing {
			text += fmt.Sprintf("`keyforge key reopen` cancels that, until %s.\n", status.GetCloseTime())
		}
		return text
	})
}
