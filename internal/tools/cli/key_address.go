package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// addressFlags selects an address format.
type addressFlags struct{ chain, network string }

func addAddressFlags(cmd *cobra.Command, chainUsage string) *addressFlags {
	flags := new(addressFlags)
	cmd.Flags().StringVar(&flags.chain, "chain", "", chainUsage+": bitcoin-taproot or solana")
	cmd.Flags().StringVar(&flags.network, "network", "", "`NETWORK`: mainnet (the default), testnet, signet or regtest")
	for name, values := range map[string][]string{"chain": {client.BitcoinTaproot, client.Solana},
		"network": {client.Mainnet, client.Testnet, client.Signet, client.Regtest}} {
		cobra.CheckErr(cmd.RegisterFlagCompletionFunc(name,
			cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
	}
	return flags
}

func (f *addressFlags) parseFormat() (address.Chain, address.Network, error) {
	chain, err := address.ParseChain(f.chain)
	if err != nil {
		return "", "", command.NewUsageError("--chain: %w", err)
	}
	network, err := address.ParseNetwork(chain, f.network)
	if err != nil {
		return "", "", command.NewUsageError("--network: %w", err)
	}
	return chain, network, nil
}

// addressDeriver returns a key's address, or "" if it has none.
type addressDeriver func(*client.Key) (string, error)

// newDeriver returns nil if neither flag is set. A vault that is not open, or on another curve, has no address.
func (f *addressFlags) newDeriver() (addressDeriver, error) {
	if *f == (addressFlags{}) {
		return nil, nil
	}
	chain, network, err := f.parseFormat()
	return func(key *client.Key) (string, error) {
		if key.State != client.StateOpen || key.Curve != chain.GetCurve().String() {
			return "", nil
		}
		return key.DeriveNetworkAddress(string(chain), string(network))
	}, err
}

// warnWithoutSpendingKey keeps a tenant from publishing an address that it cannot spend from yet.
func (c *clientInvocation) warnWithoutSpendingKey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if status, err := c.client.GetSpendingKey(ctx); err != nil {
		fmt.Fprintf(c.stderr, "warning: could not check for an active spending key, without which a deposit cannot be "+
			"spent: %v\n", err)
	} else if status.GetActiveKey() == "" {
		fmt.Fprintf(c.stderr, "warning: tenant %s has no active spending key, so it cannot spend a deposit yet; "+
			"see `keyforge spending-key status`\n", status.GetTenant())
	} else if status.GetSuspended() {
		fmt.Fprintf(c.stderr, "warning: the spending key of tenant %s is suspended, so it cannot spend a deposit yet; "+
			"see `keyforge spending-key status`\n", status.GetTenant())
	}
}

func newKeyAddressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "address VAULT_ID --chain CHAIN",
		Short: "Verify an open vault's key and print its deposit address",
		Long:  `Verify an open vault's key and print its deposit address. "keyforge key list --chain" prints all of them.`,
		Args:  cobra.ExactArgs(1),
	}
	flags := addAddressFlags(cmd, "`CHAIN` of the address")
	cobra.CheckErr(cmd.MarkFlagRequired("chain"))
	return newRequestCommand(cmd, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		chain, network, err := flags.parseFormat()
		if err != nil {
			return err
		}
		key, err := call.client.GetKey(ctx, call.arguments[0])
		if err != nil {
			return err
		}
		derived, err := key.DeriveNetworkAddress(string(chain), string(network))
		if err != nil {
			return err
		}
		call.warnWithoutSpendingKey(ctx)
		if call.json {
			return printJSONLine(call.stdout, map[string]any{"vault_id": key.VaultID, "chain": chain, "network": network,
				"address": derived})
		}
		_, err = fmt.Fprintln(call.stdout, derived)
		return err
	})
}
