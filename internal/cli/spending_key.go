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
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/command"
	"github.com/fuller-keyforge/keyforge/internal/identity"
	"github.com/fuller-keyforge/keyforge/internal/protocol"
)

func newSpendingKeyCommand() *cobra.Command {
	return newCommandGroup("spending-key", "Manage the credential that authorizes a tenant's signatures",
		newSpendingKeyCreateCommand(), newSpendingKeyEnrollCommand(), newSpendingKeyStatusCommand(),
		newSpendingKeyCancelCommand(), newApproveCertificateCommand(), newAuthorizeExportCommand())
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
		Short: "Generate a spending key in a new file",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			key, err := generateSpendingKey(algorithm)
			if err != nil {
				return err
			}
			publicKey, err := protocol.NewSpendingKey(key.Public())
			if err := cmp.Or(err, identity.WriteSpendingKey(arguments[0], key)); err != nil {
				return err
			}
			if useJSON {
				return printJSONLine(cmd.OutOrStdout(), map[string]client.Hex{"public_key": client.Hex(publicKey)})
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Created spending key %x.\n"+
				"Keep %s secret, back it up, and pass it to `keyforge spending-key enroll`.\n", publicKey, arguments[0])
			return err
		},
	}
	cmd.Flags().StringVar(&algorithm, "algorithm", "ed25519", "`ALGORITHM` of the key: ed25519 or p256")
	cmd.Flags().BoolVar(&useJSON, "json", false, "print JSON")
	cmd.Flags().String("profile", "", "ignored: the command is offline")
	return cmd
}

func newSpendingKeyEnrollCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use:   "enroll FILE",
		Short: "Make the key in FILE the tenant's spending key",
		Long: `Make the key in FILE the tenant's spending key.

That takes effect at once with the current key in --spending-key, or if the tenant has neither a vault nor a
spending key. Otherwise the key is pending for the enrollment delay, seven days by default.

A new certificate that was not approved with approve-certificate suspends signing until it enrolls the current key.`,
		Args: cobra.ExactArgs(1),
	}, false, func(ctx context.Context, call *clientInvocation, current crypto.Signer) error {
		credential, err := identity.ReadSpendingKey(call.arguments[0])
		if err != nil {
			return err
		}
		return call.printSpendingKeyStatus(call.client.EnrollSpendingKey(ctx, credential, current))
	})
}

func newApproveCertificateCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use:   "approve-certificate PRIVATE_KEY_FILE --spending-key FILE",
		Short: "Approve the tenant's next certificate, so that adding it does not suspend signing",
		Long: `Approve the tenant's next certificate, so that adding it does not suspend signing.

Run this with the current certificate's profile before "keyforge admin add-tenant --rotate". PRIVATE_KEY_FILE is the
new certificate's .key file. A pending spending key is discarded. The next enrollment or approval withdraws an unused
approval.`,
		Args: cobra.ExactArgs(1),
	}, true, func(ctx context.Context, call *clientInvocation, current crypto.Signer) error {
		certificateKey, err := identity.ReadSpendingKey(call.arguments[0])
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
		Use: "cancel", Short: "Discard the pending spending key; works with a revoked certificate too", Args: cobra.NoArgs,
	}, false, func(ctx context.Context, call *clientInvocation, current crypto.Signer) error {
		return call.printSpendingKeyStatus(call.client.CancelEnrollment(ctx, current))
	})
}

func newAuthorizeExportCommand() *cobra.Command {
	return newAuthorizedCommand(&cobra.Command{
		Use:   "authorize-export VAULT_ID --spending-key FILE",
		Short: "Let a key's holders export their shares for five minutes; a threshold of shares is the private key",
		Args:  cobra.ExactArgs(1),
	}, true, func(ctx context.Context, call *clientInvocation, credential crypto.Signer) error {
		expiry, err := call.client.AuthorizeExport(ctx, call.arguments[0], credential)
		if err != nil {
			return err
		}
		if call.json {
			return printJSONLine(call.stdout, map[string]time.Time{"expiry": expiry.UTC()})
		}
		_, err = fmt.Fprintf(call.stdout, "The holders can run `keyforge share export` until %s.\n",
			expiry.UTC().Format(time.RFC3339))
		return err
	})
}

func (c *clientInvocation) printSpendingKeyStatus(status *client.SpendingKeyStatus, err error) error {
	if err != nil {
		return err
	}
	return c.printMessage(status, func() string {
		text := fmt.Sprintf("tenant   %s\nactive   %s\n", status.GetTenant(), cmp.Or(status.GetActiveKey(), "none"))
		if status.GetSuspended() {
			text += "         suspended until it is enrolled again with the tenant's new certificate\n"
		}
		if key := status.GetApprovedCertificateKey(); key != "" {
			text += fmt.Sprintf("approved certificate key %s\n", key)
		}
		if status.GetPendingKey() != "" {
			text += fmt.Sprintf("pending  %s\n         active after the enrollment delay (default 7 days) from %s\n"+
				"         if this key is not yours, run `keyforge spending-key cancel`\n",
				status.GetPendingKey(), cmp.Or(status.GetPendingSince(), "now"))
		}
		return text
	})
}
