package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/tools/proxy"
)

func newProxyCommand() *cobra.Command {
	var socketPath, approverPath string
	var allowsGroup bool
	cmd := &cobra.Command{
		Use:   "proxy --socket FILE [--spending-key FILE]",
		Short: "Serve the tenant's calls as JSON on a Unix socket, for programs in any language",
		Long: `Serve the tenant's calls as JSON over HTTP on a Unix socket, until SIGINT or SIGTERM. Like the Go SDK,
the proxy verifies every key, signature and event, fails over between the replicas, and authorizes signatures.

Whoever can connect to the socket has the tenant's certificate, and the keys that the flags name.
--timeout applies to each call.

  curl --unix-socket FILE localhost/CreateKey -d '{"vault_id": "vault-1"}'`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{keyCacheAnnotation: "true"},
	}
	newClientCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		server := &proxy.Proxy{Client: call.client, Timeout: call.timeout, ECDSATimeout: call.getECDSATimeout()}
		var spendingErr, approverErr error
		server.SpendingKey, spendingErr = readSpendingKeyFlag(cmd)
		if approverPath != "" {
			server.ApproverKey, approverErr = call.keyReader.ReadSpendingKey(approverPath)
		}
		if err := cmp.Or(spendingErr, approverErr); err != nil {
			return err
		}
		defer identity.DeferCommandInterrupts()()
		listener, err := proxy.Listen(socketPath, allowsGroup)
		if err != nil {
			return err
		}
		if call.json {
			err = printJSONLine(call.stdout, map[string]string{"socket": socketPath})
		} else {
			_, err = fmt.Fprintln(call.stdout, "ready:", socketPath)
		}
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		return server.Serve(ctx, listener)
	})
	addSpendingKeyFlag(cmd)
	cmd.Flags().StringVar(&socketPath, "socket", "", "create the Unix socket `FILE`, which only this user can use")
	cmd.Flags().BoolVar(&allowsGroup, "allow-group", false, "let the members of the socket's group use it too")
	cmd.Flags().StringVar(&approverPath, "approver-key", "", "`FILE` with the approver's key of a policy service")
	cobra.CheckErr(cmd.MarkFlagRequired("socket"))
	// One caller with both keys would be its own second approver.
	cmd.MarkFlagsMutuallyExclusive("spending-key", "approver-key")
	return cmd
}
