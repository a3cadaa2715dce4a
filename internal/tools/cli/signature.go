package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// signatureListFlags holds the unparsed flags of `signature list`.
type signatureListFlags struct {
	publicKey, since, message, salt string
	options                         client.AuditOptions
}

func newSignatureCommand() *cobra.Command {
	var f signatureListFlags
	list := &cobra.Command{
		Use:   "list [VAULT_ID]",
		Short: "Print the signing and export authorizations in ledger order",
		Long: `Print the signing and export authorizations of the tenant, or of one vault, in ledger order. Each is verified
against a certified checkpoint. An auditor or an administrator passes --public-key or --tenant.

A record holds a salted digest of its message. With --message and the --salt that "keyforge sign" printed,
only the matching record is printed, and the exit status is 4 if there is none.`,
		Args: cobra.MaximumNArgs(1),
	}
	newClientCommand(list, readTimeout, func(ctx context.Context, call *clientInvocation) error {
		return listSignatures(ctx, call, &f)
	})
	list.Flags().StringVar(&f.publicKey, "public-key", "", "list the key with this public key in `HEX`")
	list.Flags().StringVar(&f.options.Tenant, "tenant", "", "list the tenant with this `NAME`")
	list.Flags().StringVar(&f.since, "since", "",
		"omit records before `TIME`: RFC 3339, a date in UTC, or a duration such as 24h before now")
	list.Flags().BoolVar(&f.options.IncludeEnrollments, "enrollments", false,
		"also print the changes of the tenant's spending keys")
	list.Flags().BoolVar(&f.options.IncludeVaultChanges, "vault-changes", false,
		"also print closings, reopenings and requests for a new committee")
	list.Flags().StringVar(&f.message, "message", "", "print only the record of this message in `HEX`")
	list.Flags().StringVar(&f.salt, "salt", "", "the salt of that message in `HEX`")
	list.MarkFlagsRequiredTogether("message", "salt")
	return newCommandGroup("signature", "Approve signatures, and read what keys were authorized to sign", list,
		newSignatureShowCommand(), newSignatureApproveCommand(), newSignatureSubmitCommand())
}

func parseSinceFlag(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if since, err := time.Parse(layout, text); err == nil || text == "" {
			return since, nil
		}
	}
	age, err := time.ParseDuration(text)
	if err != nil || age < 0 {
		return now, command.NewUsageError("--since is %.40q, expected a time such as 2027-01-31T12:00:00Z, a date such "+
			"as 2027-01-31, or a duration such as 24h", text)
	}
	return now.Add(-age), nil
}

func listSignatures(ctx context.Context, call *clientInvocation, f *signatureListFlags) error {
	options := f.options
	if len(call.arguments) > 0 {
		options.VaultID = call.arguments[0]
	}
	var keyErr, sinceErr error
	options.PublicKey, keyErr = parseHexFlag("public-key", f.publicKey)
	options.Since, sinceErr = parseSinceFlag(f.since, time.Now())
	message, messageErr := parseHexFlag("message", f.message)
	salt, saltErr := parseHexFlag("salt", f.salt)
	if err := cmp.Or(keyErr, sinceErr, messageErr, saltErr); err != nil {
		return err
	}
	if f.salt != "" && len(salt) != client.SaltSize {
		return command.NewUsageError("--salt has %d bytes, expected %d", len(salt), client.SaltSize)
	}
	ctx, progress, cancel := withProgressTimeout(ctx, call.timeout)
	defer cancel()
	options.OnProgress = func() { _ = progress.writeProgress(func() error { return nil }) }
	printedCount := 0
	for event, err := range call.client.ListAuditEvents(ctx, options) {
		switch {
		case err != nil:
		case event.Kind == client.EventRecovery:
			fmt.Fprintf(call.stderr, "warning: at ledger index %d (%s), %s\n", event.LedgerIndex,
				event.Time.Format(time.RFC3339), event.Describe())
		case f.salt == "" || event.MatchesMessage(salt, message):
			err = progress.writeProgress(func() error { return call.printEvent(event) })
			printedCount++
		}
		if err != nil {
			return err
		}
	}
	if f.salt != "" && printedCount == 0 {
		return command.WithExitStatus(command.ExitNotFound, errors.New("no record matches --message and --salt"))
	}
	return nil
}

func (c *clientInvocation) printEvent(event *client.AuditEvent) error {
	if c.json {
		return printJSONLine(c.stdout, event)
	}
	details := fmt.Sprintf("request %s  key %s  by %s", event.RequestID, event.PublicKey, event.AuthorizedBy)
	if !event.IsAuthorization() {
		details = event.Describe()
	} else if len(event.ApprovedBy) > 0 {
		details += fmt.Sprintf("  approved by %s", event.ApprovedBy)
	}
	_, err := fmt.Fprintf(c.stdout, "%-8d  %s  %-6s  %s\n", event.LedgerIndex, event.Time.Format(time.RFC3339),
		event.Kind, details)
	return err
}
