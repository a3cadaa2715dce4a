package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
)

func addBitcoinNetworkFlag(cmd *cobra.Command, network *string) {
	cmd.Flags().StringVar(network, "network", client.Mainnet,
		"Bitcoin `NETWORK` of the addresses: mainnet, testnet, signet or regtest")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("network", cobra.FixedCompletions(
		[]string{client.Mainnet, client.Testnet, client.Signet, client.Regtest}, cobra.ShellCompDirectiveNoFileComp)))
}

func newKeyDescriptorCommand() *cobra.Command {
	var network string
	cmd := newRequestCommand(&cobra.Command{
		Use:   "descriptor VAULT_ID",
		Short: "Verify a secp256k1 vault's key, and print the descriptors of its addresses",
		Long: `Verify a secp256k1 vault's key, and print the output descriptors of m/0/*, m/1/* and its own address.
A watch-only wallet imports them, and --json also prints the xpub, from which any BIP 32 library derives the keys.

Keep a copy: a rescue of the key needs it to find the addresses. Whoever reads it can follow all of the vault's funds.`,
		Args: cobra.ExactArgs(1),
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		key, err := call.client.GetExtendedKey(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		descriptor, err := key.GetDescriptor(network)
		if err != nil {
			return err
		}
		call.warnWithoutSpendingKey(ctx)
		if call.json {
			return printJSONLine(call.stdout, descriptor)
		}
		_, err = fmt.Fprintf(call.stdout, "%s\n%s\n%s\n", descriptor.Receive, descriptor.Change, descriptor.Own)
		return err
	})
	addBitcoinNetworkFlag(cmd, &network)
	return cmd
}
