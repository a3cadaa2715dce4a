package cli

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newSpendingKeyCommand() *cobra.Command {
	return newCommandGroup("spending-key", "Manage the keys that authorize a tenant's signatures",
		newSpendingKeyCreateCommand(), newSpendingKeyEnrollCommand(), newSpendingKeyStatusCommand(),
		newSpendingKeyCancelCommand(), newApproveCertificateCommand(), newAuthorizeExportCommand(),
		newSignRequestCommand())
}

func generateSpendingKey(algorithm string) (crypto.Signer, error) {
	switch algorithm {
	case "ed25519":
		_, key, err := ed25519.GenerateKey(rand.Reader)
		return key, err
	case "p256":
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	return nil, command.NewUsageError("--algorithm is %q, expected ed25519 or p256", algorithm)
}

func newSpendingKeyCreateCommand() *cobra.Command {
	var algorithm string
	var useJSON bool
	cmd := &cobra.Command{
		Use:   "create FILE",
		Short: "Generate a spending, recovery or approver key in FILE, and write its public key to FILE.pub",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			key, err := generateSpendingKey(algorithm)
			if err != nil {
				return err
			}
			publicKey, err := protocol.NewSpendingKey(key.Public())
			if err := cmp.Or(err, createKeyFiles(arguments[0], key)); err != nil {
				return err
			}
			if useJSON {
				return printJSONLine(cmd.OutOrStdout(), map[string]client.Hex{"public_key": client.Hex(publicKey)})
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Created key %x.\nKeep %s secret, and back it up.\n"+
				"`keyforge spending-key enroll` takes a spending key as its argument. For a recovery key or an approver's key,\n"+
				"pass %[2]s.pub in --recovery-key or --approver, and keep the private key off the back-end hosts.\n",
				publicKey, arguments[0])
			return err
		},
	}
	cmd.Flags().StringVar(&algorithm, "algorithm", "ed25519", "`ALGORITHM` of the key: ed25519 or p256")
	cmd.Flags().BoolVar(&useJSON, "json", false, "print JSON")
	cmd.Flags().String("profile", "", "ignored: the command is offline")
	return cmd
}

func newApproveCertificateCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use:   "approve-certificate PRIVATE_KEY_FILE --spending-key FILE",
		Short: "Approve the tenant's next certificate, so that adding it does not suspend signing",
		Long: `Approve the tenant's next certificate, so that adding it does not suspend signing.

A tenant with a recovery key needs no approval. Any other runs this with the current certificate's profile before
"keyforge admin add-tenant --rotate". PRIVATE_KEY_FILE is the new certificate's .key file. A pending spending key is
discarded. The next enrollment or approval withdraws an unused approval.`,
		Args: cobra.ExactArgs(1),
	}, true, func(ctx context.Context, call *clientInvocation, current crypto.Signer) error {
		certificateKey, err := call.keyReader.ReadSpendingKey(call.arguments[0])
		if err != nil {
			return err
		}
		return call.printSpendingKeyStatus(call.client.ApproveCertificate(ctx, certificateKey, current))
	})
}

func newSpendingKeyStatusCommand() *cobra.Command {
	return newRequestCommand(&cobra.Command{
		Use: "status", Short: "Show the tenant's current and pending spending keys", Args: cobra.NoArgs,
	}, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		return call.printSpendingKeyStatus(call.client.GetSpendingKey(ctx))
	})
}

func newSpendingKeyCancelCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use: "cancel", Short: "Discard the pending spending key and recovery key", Args: cobra.NoArgs,
	}, false, func(ctx context.Context, call *clientInvocation, current crypto.Signer) error {
		return call.printSpendingKeyStatus(call.client.CancelEnrollment(ctx, current))
	})
}

func newAuthorizeExportCommand() *cobra.Command {
	var publicKeyText string
	var options client.GrantOptions
	cmd := newRecoveryCommand(&cobra.Command{
		Use:   "authorize-export VAULT_ID --recovery-key FILE",
		Short: "Let a key's holders export their shares for five minutes; a threshold of shares is the private key",
		Long: `Let a key's holders export their shares for five minutes, or thirty with an offline recovery key.
A threshold of shares is the private key. A tenant without a recovery key passes --spending-key instead.

The holders of a pinned key verify the printed grant themselves, so "keyforge share export --grant" needs no referee.
With --public-key, this command needs none either, on a host that has seen its enrollment take effect.`,
		Args: cobra.ExactArgs(1),
	}, true, func(ctx context.Context, call *clientInvocation, keys tenantKeys) (err error) {
		if publicKeyText != "" {
			if options.PublicKey, err = control.ParsePublicKey(publicKeyText); err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
		}
		if keys.recovery != nil && keys.spending != nil {
			status, err := call.client.GetSpendingKey(ctx)
			if err != nil {
				return err
			}
			if status.GetRecoveryKey() == "" {
				keys.recovery = nil
			}
		}
		grant := new(client.ExportGrant)
		if keys.recovery != nil {
			grant, err = call.client.GrantExport(ctx, call.arguments[0], keys.recovery, options)
		} else {
			grant.Expiry, err = call.client.AuthorizeExport(ctx, call.arguments[0], keys.spending)
		}
		if err != nil {
			return err
		}
		grant.Expiry = grant.Expiry.UTC()
		if call.json {
			return printJSONLine(call.stdout, grant)
		}
		text := fmt.Sprintf("The holders can run `keyforge share export` until %s.\n", grant.Expiry.Format(time.RFC3339))
		if publicKeyText != "" {
			text += fmt.Sprintf("They must add: --grant %s", grant.Grant)
			for _, alternative := range grant.AlternativeGrants {
				text += grantSeparator + alternative.String()
			}
			text += "\n"
		} else if len(grant.Grant) > 0 {
			text += fmt.Sprintf("Without the referee, they add: --grant %s\n", grant.Grant)
		}
		_, err = io.WriteString(call.stdout, text)
		return err
	})
	cmd.Flags().StringVar(&publicKeyText, "public-key", "", "the vault's key in `HEX`, if the referee is down or lacks it")
	cmd.Flags().BoolVar(&options.IncludeUnconfirmedChains, "unconfirmed-chains", false,
		"with --public-key, also use the enrollments that this host never saw take effect")
	cmd.MarkFlagsOneRequired("recovery-key", "spending-key")
	cmd.MarkFlagsMutuallyExclusive("spending-key", "public-key")
	return cmd
}

func (c *clientInvocation) printSpendingKeyStatus(status *client.SpendingKeyStatus, err error) error {
	if err != nil {
		return err
	}
	return c.printMessage(status, func() string {
		text := fmt.Sprintf("tenant   %s\nactive   %s\n", status.GetTenant(), cmp.Or(status.GetActiveKey(), "none"))
		if key := status.GetRecoveryKey(); key != "" {
			text += fmt.Sprintf("recovery %s\n", key)
		}
		text += formatApprovalPolicy(status.GetApprovalPolicy())
		if status.GetSuspended() {
			text += "         suspended until it is enrolled again with the tenant's new certificate\n"
		}
		if status.GetAwaitsLossAcceptance() {
			text += "         suspended by a disaster recovery; see `keyforge key reconcile`\n"
		}
		if key := status.GetApprovedCertificateKey(); key != "" {
			text += fmt.Sprintf("approved certificate key %s\n", key)
		}
		if status.GetPendingKey() != "" {
			text += fmt.Sprintf("pending  %s\n", status.GetPendingKey())
			if key := status.GetPendingRecoveryKey(); key != "" {
				text += fmt.Sprintf("         with recovery key %s\n", key)
			}
			text += fmt.Sprintf("         active after the enrollment delay (default 7 days) from %s\n"+
				"         if this key is not yours, run `keyforge spending-key cancel`\n",
				cmp.Or(status.GetPendingSince(), "now"))
		}
		return text
	})
}
