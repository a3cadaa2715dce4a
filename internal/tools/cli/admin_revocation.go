package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newRevokeTenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "revoke-tenant NAME", Short: "Invalidate a tenant's certificate permanently; its vaults remain",
		Args: cobra.ExactArgs(1),
	}
	key := cmd.Flags().String("key", "", "the certificate's public key in `HEX` (default: the tenant's current key)")
	certificatePath := cmd.Flags().String("certificate", "", "the certificate's `FILE`, in place of --key")
	cmd.MarkFlagsMutuallyExclusive("key", "certificate")
	return newQueryingActionCommand(cmd, func(ctx context.Context, call *adminInvocation) ([]record.Action, error) {
		name := call.arguments[0]
		if *certificatePath != "" {
			party, err := readParty(name, *certificatePath)
			if err == nil {
				call.warnOfRemainingKeys(party)
			}
			return []record.Action{&record.RevokeTenantKey{Party: party}}, err
		}
		err := validateNameArgument("NAME", name)
		if err == nil && *key == "" {
			*key, err = call.findRevocableKey(ctx, name)
		}
		if err != nil || *key == "" {
			return []record.Action{&record.RevokeTenant{Name: name}}, err
		}
		action := &record.RevokeTenantKey{Party: protocol.Party{Name: name}}
		if err := action.Key.UnmarshalText([]byte(*key)); err != nil {
			return nil, command.NewUsageError("--key: %w", err)
		}
		call.warnOfRemainingKeys(action.Party)
		return []record.Action{action}, nil
	})
}

// listActiveTenantKeys returns the hex keys of the tenant name that are not revoked, and whether it has had any key.
func listActiveTenantKeys(status *keyforgev1.GetStatusResponse, name string) (keys []string, isKnown bool) {
	for _, tenant := range status.GetTenants() {
		isKnown = isKnown || tenant.GetName() == name
		if tenant.GetName() == name && !tenant.GetRevoked() {
			keys = append(keys, tenant.GetPublicKey())
		}
	}
	return keys, isKnown
}

// warnOfRemainingKeys names a tenant's active keys if revoked is not among them: it may be the wrong certificate.
func (c *adminInvocation) warnOfRemainingKeys(revoked protocol.Party) {
	if keys, _ := listActiveTenantKeys(c.status, revoked.Name); len(keys) > 0 &&
		!slices.Contains(keys, revoked.Key.String()) {
		fmt.Fprintf(c.stderr, "warning: key %s is not active; tenant %s keeps its access with key %s\n", revoked.Key,
			revoked.Name, strings.Join(keys, " and "))
	}
}

// findRevocableKey returns the current key of the tenant name. It returns "" for an administrator who signs
// offline: the ledger refuses a revocation without a key if it is ambiguous.
func (c *adminInvocation) findRevocableKey(ctx context.Context, name string) (string, error) {
	status, err := c.getCurrentStatus(ctx)
	if err != nil {
		_, err = fmt.Fprintln(c.stderr, "warning: cannot look up the tenant's key:", err)
		return "", err
	}
	keys, isKnown := listActiveTenantKeys(status, name)
	switch {
	case !isKnown:
		return "", fmt.Errorf("no active tenant is named %q", name)
	case len(keys) == 0: // The command is a repetition, which the ledger confirms by the name.
		return "", nil
	case len(keys) == 1:
		return keys[0], nil
	}
	return "", command.NewUsageError("tenant %s has the keys %s: select one with --key or --certificate", name,
		strings.Join(keys, " and "))
}
