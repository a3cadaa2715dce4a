package cli

import (
	"bufio"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	recoveryKeySuffix = ".recovery"
	publicKeySuffix   = ".pub"
	maxInputLineSize  = 4 << 10
)

// tenantKeys holds the keys of --spending-key and --recovery-key. Each is nil without its flag.
type tenantKeys struct{ spending, recovery crypto.Signer }

// newRecoveryCommand is newRequestCommand with --recovery-key and, optionally, --spending-key. If the recovery key's
// file holds only a public key, each signature comes from an offline machine, and --timeout restarts after it.
func newRecoveryCommand(
	cmd *cobra.Command, hasSpendingKeyFlag bool, run func(context.Context, *clientInvocation, tenantKeys) error,
) *cobra.Command {
	addRecoveryKeyFlag(cmd)
	if hasSpendingKeyFlag {
		addSpendingKeyFlag(cmd)
	}
	return newClientCommand(cmd, sessionTimeout, func(ctx context.Context, call *clientInvocation) error {
		return runWithTenantKeys(ctx, cmd, call, run)
	})
}

func addRecoveryKeyFlag(cmd *cobra.Command) {
	cmd.Flags().String("recovery-key", "",
		"`FILE` with the tenant's recovery key, exec:COMMAND, or its public key to sign on an offline machine")
}

// runWithTenantKeys calls run within --timeout, with the keys that the flags of cmd name.
func runWithTenantKeys(
	ctx context.Context, cmd *cobra.Command, call *clientInvocation,
	run func(context.Context, *clientInvocation, tenantKeys) error,
) (err error) {
	var keys tenantKeys
	if keys.spending, err = readSpendingKeyFlag(cmd); err != nil {
		return err
	}
	var publicKey crypto.PublicKey
	if flag := cmd.Flags().Lookup("recovery-key"); flag.Changed {
		if keys.recovery, publicKey, err = newKeyReader(cmd).ReadKeyOrPublicKey(flag.Value.String()); err != nil {
			return err
		}
	}
	if keys.recovery != nil || publicKey == nil {
		ctx, cancel := context.WithTimeout(ctx, call.timeout)
		defer cancel()
		return run(ctx, call, keys)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeoutErr := fmt.Errorf("%w: no result within --timeout %s", client.ErrUnavailable, call.timeout)
	timer := time.AfterFunc(call.timeout, func() { cancel(timeoutErr) })
	defer timer.Stop()
	requestSignature := func(request string) (client.Hex, error) {
		timer.Stop()
		defer timer.Reset(call.timeout)
		return requestOfflineSignature(ctx, cmd, request)
	}
	keys.recovery = &client.OfflineSigner{PublicKey: publicKey, RequestSignature: requestSignature}
	if err = run(ctx, call, keys); errors.Is(err, context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}

// readInputLine returns the next line of the standard input, or the context's error.
func readInputLine(ctx context.Context, cmd *cobra.Command) (string, error) {
	lines := make(chan string, 1)
	go func() {
		// After an error, the caller refuses the incomplete line.
		line, _ := bufio.NewReader(io.LimitReader(cmd.InOrStdin(), maxInputLineSize)).ReadString('\n')
		lines <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case line := <-lines:
		return line, nil
	}
}

func requestOfflineSignature(
	ctx context.Context, cmd *cobra.Command, request string,
) (signature client.Hex, err error) {
	cmd.PrintErrf("On the machine with the private recovery key, run:\n\n"+
		"  keyforge spending-key sign-request %s --recovery-key FILE\n\nThen enter the signature that it prints:\n", request)
	line, err := readInputLine(ctx, cmd)
	if err == nil && (line == "" || signature.UnmarshalText([]byte(line)) != nil) {
		err = errors.New("the standard input holds no hexadecimal signature, and --recovery-key only a public key; " +
			"nothing was changed")
	}
	return signature, err
}

func newSignRequestCommand() *cobra.Command {
	var path string
	var isConfirmed bool
	cmd := &cobra.Command{
		Use:   "sign-request REQUEST --recovery-key FILE",
		Short: "Sign with the recovery key, on a machine without a network",
		Long: `Sign with the recovery key, on a machine without a network.

A command whose --recovery-key is only a public key prints REQUEST, and waits for the signature. This command says what
the signature allows, and asks before it signs. Compare the keys that it names with your own records.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			request, err := client.ParseRecoveryRequest(arguments[0])
			if err != nil {
				return command.WithExitStatus(command.ExitUsage, err)
			}
			key, err := newKeyReader(cmd).ReadSpendingKey(path)
			if err != nil {
				return err
			}
			if err := waitForSigningDelay(cmd, request); err != nil {
				return err
			}
			cmd.PrintErrf("The signature will, %s.\n", request)
			if !isConfirmed {
				cmd.PrintErrln("Enter yes to sign:")
				if answer, _ := readInputLine(cmd.Context(), cmd); answer != "yes" {
					return errors.New("nothing was signed")
				}
			}
			signature, err := request.SignRequest(key)
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), signature)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&path, "recovery-key", "", "`FILE` with the private recovery key")
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "sign without asking")
	cobra.CheckErr(cmd.MarkFlagRequired("recovery-key"))
	return cmd
}

// waitForSigningDelay precedes the confirmation, so that the user can still decline after a later replacement.
func waitForSigningDelay(cmd *cobra.Command, request *client.RecoveryRequest) error {
	delay := request.GetSigningDelay()
	if delay >= time.Second {
		cmd.PrintErrf("Waiting %v, because the request is dated after this machine's time, %s. If that time is wrong, "+
			"set the clock and repeat this command.\n", delay.Round(time.Second), time.Now().UTC().Format(time.RFC3339))
	}
	if !eventloop.SleepUnlessDone(cmd.Context(), delay) {
		return fmt.Errorf("nothing was signed: %w", cmd.Context().Err())
	}
	return nil
}

// findDefaultRecoveryKey returns the public key that an earlier enrollment wrote beside spendingKeyPath, or nil.
func findDefaultRecoveryKey(spendingKeyPath string) (crypto.PublicKey, error) {
	path := spendingKeyPath + recoveryKeySuffix
	for _, candidate := range []string{path, path + publicKeySuffix} {
		if _, publicKey, err := new(identity.KeyReader).ReadKeyOrPublicKey(candidate); !errors.Is(err, fs.ErrNotExist) {
			return publicKey, err
		}
	}
	return nil, nil
}

// createKeyFiles writes key to path, and its public key beside that.
func createKeyFiles(path string, key crypto.Signer) error {
	if _, err := os.Lstat(path + publicKeySuffix); err == nil {
		return fmt.Errorf("%s%s: %w", path, publicKeySuffix, fs.ErrExist)
	}
	if err := identity.WriteSpendingKey(path, key); err != nil {
		return err
	}
	return identity.WritePublicKey(path+publicKeySuffix, key.Public())
}
