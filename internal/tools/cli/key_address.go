package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/address"
	"github.com/fuller-keyforge/keyforge/internal/crypto/bip32"
	"github.com/fuller-keyforge/keyforge/internal/crypto/parallel"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// addressFlags selects an address format.
type addressFlags struct{ chain, network string }

func addAddressFlags(cmd *cobra.Command, chainUsage string) *addressFlags {
	flags := new(addressFlags)
	cmd.Flags().StringVar(&flags.chain, "chain", "", chainUsage+": "+address.ChainNames)
	cmd.Flags().StringVar(&flags.network, "network", "", "`NETWORK`: mainnet (the default), testnet, signet or regtest")
	for name, values := range map[string][]string{
		"chain":   {client.BitcoinTaproot, client.BitcoinSegwit, client.Ethereum, client.Solana, client.Tron},
		"network": {client.Mainnet, client.Testnet, client.Signet, client.Regtest},
	} {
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

// newDeriver returns nil if neither flag is set. A vault that is not open, or of another key type, has no address.
func (f *addressFlags) newDeriver() (addressDeriver, error) {
	if *f == (addressFlags{}) {
		return nil, nil
	} else if f.chain == "" {
		return nil, command.NewUsageError("--network selects the form of addresses, so it needs --chain")
	}
	chain, network, err := f.parseFormat()
	return func(key *client.Key) (string, error) {
		if expected := chain.GetKeyType(); key.State != client.StateOpen || key.Curve != expected.Curve.String() ||
			key.Scheme != expected.Scheme.String() {
			return "", nil
		}
		return key.DeriveNetworkAddress(string(chain), string(network))
	}, err
}

// warnWithoutSpendingKey keeps a tenant from publishing an address that it cannot spend from yet.
func (c *clientInvocation) warnWithoutSpendingKey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if err := c.client.CheckSpendable(ctx); errors.Is(err, client.ErrConflict) ||
		errors.Is(err, client.ErrTenantSuspended) {
		fmt.Fprintln(c.stderr, "warning:", err)
	} else if err != nil {
		fmt.Fprintf(c.stderr, "warning: could not check for an active spending key, without which a deposit cannot be "+
			"spent: %v\n", err)
	}
}

func newKeyAddressCommand() *cobra.Command {
	var pathText string
	var count uint32
	cmd := &cobra.Command{
		Use:   "address VAULT_ID --chain CHAIN [--path PATH]",
		Short: "Verify an open vault's key and print its deposit address",
		Long: `Verify an open vault's key and print its deposit address. "keyforge key list --chain" prints all of them.

A secp256k1 vault has many addresses. Use --path m/0/N for deposits, which is where wallets look for them.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAddressFlags(cmd, "`CHAIN` of the address")
	cobra.CheckErr(cmd.MarkFlagRequired("chain"))
	cmd.Flags().StringVar(&pathText, "path", "", "print the address of the BIP 32 child at `PATH`, such as m/0/5")
	cmd.Flags().Uint32Var(&count, "count", 1, "print this `NUMBER` of addresses, by incrementing the last index of --path")
	return newRequestCommand(cmd, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		chain, network, err := flags.parseFormat()
		if err != nil {
			return err
		}
		path, err := bip32.ParsePath(pathText)
		switch {
		case err != nil:
			return command.NewUsageError("--path: %w", err)
		case len(path) == 0 && count != 1:
			return command.NewUsageError("--count needs --path, such as m/0/0")
		case len(path) == 0:
			return call.printVaultAddress(ctx, chain, network)
		case count == 0 || count-1 > bip32.MaxIndex-path[len(path)-1]:
			return command.NewUsageError("--count is %d, expected 1 to %d", count, bip32.MaxIndex-path[len(path)-1]+1)
		}
		return call.printChildAddresses(ctx, cmd.Context(), chain, network, path, count)
	})
}

func (c *clientInvocation) printVaultAddress(ctx context.Context, chain address.Chain, network address.Network) error {
	key, err := c.client.GetKey(ctx, c.arguments[0])
	if err != nil {
		return err
	}
	derived, err := key.DeriveNetworkAddress(string(chain), string(network))
	if err != nil {
		return err
	}
	c.warnWithoutSpendingKey(ctx)
	return c.printAddress(c.stdout, addressRow{derived, chain, network, "", key.VaultID})
}

// printChildAddresses reads the key within ctx, and then prints until interrupt ends.
func (c *clientInvocation) printChildAddresses(
	ctx, interrupt context.Context, chain address.Chain, network address.Network, path bip32.Path, count uint32,
) error {
	key, err := c.client.GetExtendedKey(ctx, c.arguments[0])
	if err != nil {
		return err
	}
	c.warnWithoutSpendingKey(ctx)
	output := bufio.NewWriter(c.stdout)
	const batchSize = 4096
	for ; count > 0; count -= min(count, batchSize) {
		rows, errs := make([]addressRow, min(count, batchSize)), make([]error, min(count, batchSize))
		parallel.RunEach(len(rows), func(offset int) {
			child := slices.Clone(path)
			child[len(child)-1] += uint32(offset)
			rows[offset] = addressRow{Chain: chain, Network: network, Path: child.String(), VaultID: key.Key.VaultID}
			rows[offset].Address, errs[offset] = key.DeriveAddress(child.String(), string(chain), string(network))
		})
		for offset, row := range rows {
			if err = cmp.Or(errs[offset], interrupt.Err()); err == nil {
				err = c.printAddress(output, row)
			}
			if err != nil {
				return cmp.Or(output.Flush(), err)
			}
		}
		path[len(path)-1] += batchSize
	}
	return output.Flush()
}

type addressRow struct {
	Address string          `json:"address"`
	Chain   address.Chain   `json:"chain"`
	Network address.Network `json:"network"`
	Path    string          `json:"path,omitempty"`
	VaultID string          `json:"vault_id"`
}

func (c *clientInvocation) printAddress(output io.Writer, row addressRow) error {
	if c.json {
		return printJSONLine(output, row)
	}
	_, err := fmt.Fprintln(output, row.Address)
	return err
}
