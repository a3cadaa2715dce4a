package cli

import (
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func newSpendingKeyEnrollCommand() *cobra.Command {
	var abandonLostChain bool
	var approvers approverFlags
	cmd := newRecoveryCommand(&cobra.Command{
		Use:   "enroll KEY_FILE [--recovery-key FILE] [--approver FILE... --quorum NUMBER]",
		Short: "Make the key in KEY_FILE the tenant's spending key",
		Long: `Make the key in KEY_FILE the tenant's spending key. Every key can also be exec:COMMAND, for an HSM or a KMS.

The first enrollment also names the tenant's recovery key, permanently. Its public key suffices. Without --recovery-key,
the command writes a new one to KEY_FILE.recovery. If the tenant already has a vault, both keys are pending for the
enrollment delay, seven days by default. Pass a spending key that an earlier release enrolled as KEY_FILE or in
--spending-key, or its next signature cancels the enrollment.

Every later enrollment needs a signature by the recovery key, and takes effect at once. A public key then suffices.
The command exits with status 3 until enough operators have attested that they store the change: 21, or all but 10 for
a tenant with approvers. Repeat it then.

With --approver and --quorum, the recovery key also names approvers, and the holders sign nothing without them. Such an
enrollment replaces all earlier approvers. One without these flags keeps them. A stricter policy needs a new key.

Repeat the command on each of the tenant's hosts. From then on that host refuses keys that pin other credentials.`,
		Args: cobra.ExactArgs(1),
	}, true, func(ctx context.Context, call *clientInvocation, keys tenantKeys) error {
		if approvers.isSet() {
			return call.printSpendingKeyStatus(call.enrollApprovers(ctx, call.arguments[0], keys, &approvers, abandonLostChain))
		}
		return call.printSpendingKeyStatus(call.enrollSpendingKey(ctx, call.arguments[0], keys, abandonLostChain))
	})
	cmd.Flags().BoolVar(&abandonLostChain, "abandon-lost-chain", false,
		"allow other keys than those whose activation a recovery lost")
	approvers.addFlags(cmd)
	return cmd
}

// replacementReadTimeout is how long an enrollment with --recovery-key waits for the tenant's status.
const replacementReadTimeout = 3 * time.Second

var errReadOutage = errors.New("the referee serves no reads")

// readStatusOrOutage returns errReadOutage after replacementReadTimeout or a quarter of --timeout, if keys has a
// recovery key.
func (c *clientInvocation) readStatusOrOutage(ctx context.Context, keys tenantKeys) (*client.SpendingKeyStatus, error) {
	if keys.recovery == nil {
		return c.client.GetSpendingKey(ctx)
	}
	limited, cancel := context.WithTimeout(ctx, min(replacementReadTimeout, c.timeout/4))
	defer cancel()
	status, err := c.client.GetSpendingKey(limited)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return nil, errReadOutage
	}
	return status, err
}

func (c *clientInvocation) enrollSpendingKey(
	ctx context.Context, path string, keys tenantKeys, abandonLostChain bool,
) (*client.SpendingKeyStatus, error) {
	spendingKey, publicKey, err := c.keyReader.ReadKeyOrPublicKey(path)
	if err != nil {
		return nil, err
	}
	encodedKey, err := protocol.NewSpendingKey(publicKey)
	if err != nil {
		return nil, err
	}
	status, err := c.readStatusOrOutage(ctx, keys)
	if errors.Is(err, errReadOutage) { // A leak cannot wait for the witnesses.
		replaced, replaceErr := c.client.ReplaceSpendingKey(ctx, publicKey, keys.recovery)
		if !errors.Is(replaceErr, client.ErrConflict) {
			return replaced, replaceErr
		}
		// Only a first enrollment continues.
		status, err = c.client.GetSpendingKey(ctx)
		if chain := c.client.GetTrustedChain(); err != nil && (chain == nil || chain.IsPending) {
			return nil, fmt.Errorf("%w; this attempt has changed nothing, so repeat it now; if this is no first enrollment: %s",
				err, replaceErr.Error())
		} else if err != nil || status.GetRecoveryKey() != "" {
			return nil, replaceErr
		}
	}
	if errors.Is(err, client.ErrLedgerDiverged) && keys.recovery != nil { // A leak cannot wait for `key reconcile`.
		replaced, replaceErr := c.client.ReplaceSpendingKey(ctx, publicKey, keys.recovery)
		if errors.Is(replaceErr, client.ErrConflict) || errors.Is(replaceErr, client.ErrVerification) {
			return nil, errors.Join(err, replaceErr)
		}
		return replaced, replaceErr
	}
	if err != nil {
		return nil, err
	}
	isReplacement := status.GetRecoveryKey() != "" && status.GetActiveKey() != hex.EncodeToString(encodedKey)
	if !isReplacement { // A leak cannot wait for a change of the profile.
		if err := c.checkChainLocation(); err != nil {
			return nil, err
		}
	}
	_, isOffline := keys.recovery.(*client.OfflineSigner)
	enrollment := client.Enrollment{
		SpendingKey: client.NewPrivateKey(spendingKey),
		CurrentKey:  client.NewPrivateKey(keys.spending), AbandonLostChain: abandonLostChain}
	switch {
	case keys.recovery == nil && isReplacement:
		return nil, fmt.Errorf("tenant %s has recovery key %s, which alone replaces its spending key; pass it in "+
			"--recovery-key", status.GetTenant(), status.GetRecoveryKey())
	case isReplacement, status.GetRecoveryKey() != "" && keys.recovery != nil && (!isOffline || spendingKey == nil):
		// If the status is stale, this signs a link, so that a leaked key does not stay active.
		return c.client.ReplaceSpendingKey(ctx, publicKey, keys.recovery)
	case spendingKey == nil && status.GetRecoveryKey() != "":
		return nil, fmt.Errorf("%s holds only a public key, so the command needs --recovery-key", path)
	case spendingKey == nil:
		return nil, fmt.Errorf("%s holds only a public key, and a first enrollment needs a signature by the spending key; "+
			"pass its private key, or exec:COMMAND for one in an HSM", path)
	case keys.recovery != nil:
		enrollment.RecoveryKey = keys.recovery.Public()
	default:
		if enrollment.RecoveryKey, err = c.selectDefaultRecoveryKey(path, status); err != nil {
			return nil, err
		} else if enrollment.RecoveryKey == nil {
			if status, err = c.client.EnrollSpendingKey(ctx, spendingKey, nil); err != nil {
				return nil, err
			}
			return c.client.ConfirmLink(ctx, status)
		}
		enrollment.KeepPending = true
	}
	status, err = c.client.EnrollCredentials(ctx, enrollment)
	if enrollment.KeepPending && errors.Is(err, client.ErrConflict) {
		return nil, fmt.Errorf("the recovery key in %s%s was not enrolled: %w", path, recoveryKeySuffix, err)
	} else if err != nil {
		return nil, err
	}
	return c.client.ConfirmLink(ctx, status) // The command may repeat a replacement that too few operators had attested.
}

// selectDefaultRecoveryKey returns the key beside spendingKeyPath, which it creates for a first enrollment. It returns
// nil if another host has already enrolled the same spending key.
func (c *clientInvocation) selectDefaultRecoveryKey(
	spendingKeyPath string, status *client.SpendingKeyStatus,
) (crypto.PublicKey, error) {
	if fileio.IsKeyCommand(spendingKeyPath) {
		return nil, command.NewUsageError("a spending key that is a command needs --recovery-key; its public key suffices")
	}
	publicKey, err := findDefaultRecoveryKey(spendingKeyPath)
	switch {
	case err != nil:
		return nil, err
	case publicKey != nil:
		return publicKey, c.checkExistingRecoveryKey(spendingKeyPath+recoveryKeySuffix, status)
	case status.GetRecoveryKey() != "":
		if c.client.GetTrustedChain() == nil {
			fmt.Fprintln(c.stderr, "note: this host checks no key's pin until you repeat the command with the public "+
				"recovery key in --recovery-key")
		}
		return nil, nil
	case status.GetPendingRecoveryKey() != "":
		return nil, fmt.Errorf("recovery key %s is pending; pass it or another one in --recovery-key, or run "+
			"`keyforge spending-key cancel`", status.GetPendingRecoveryKey())
	}
	key, err := generateSpendingKey("ed25519")
	if err != nil {
		return nil, err
	}
	path := spendingKeyPath + recoveryKeySuffix
	if err := createKeyFiles(path, key); err != nil {
		return nil, err
	}
	fmt.Fprintf(c.stderr, "Created the recovery key in %s. Move that file offline, and keep a copy: it outranks the "+
		"spending key, and nothing replaces it. %s%s may stay here.\n", path, path, publicKeySuffix)
	return key.Public(), nil
}

// checkExistingRecoveryKey keeps a first enrollment from silently adopting another tenant's file at path.
func (c *clientInvocation) checkExistingRecoveryKey(path string, status *client.SpendingKeyStatus) error {
	if status.GetRecoveryKey() != "" || status.GetPendingRecoveryKey() != "" {
		return nil
	}
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("%s%s exists without its private key, and would become the permanent recovery key of tenant %s; "+
			"pass it in --recovery-key if you have that key, or else delete it", path, publicKeySuffix, status.GetTenant())
	}
	fmt.Fprintf(c.stderr, "Using the existing recovery key in %s. Move that file offline, and keep a copy.\n", path)
	return nil
}

// checkChainLocation refuses an enrollment that the programs which use the profile's private key could miss. Without
// checkpoint_file, a chain in their own user's state directory takes precedence over the copy beside the profile.
func (c *clientInvocation) checkChainLocation() error {
	if c.settings.CheckpointFile != "" {
		return nil
	}
	path, err := c.getProfilePath()
	if err != nil {
		return err
	}
	profile, err := config.LoadProfile(path)
	if err != nil {
		return err
	}
	if fileio.IsKeyCommand(profile.PrivateKey) {
		profile.PrivateKey = path
	}
	info, err := os.Stat(profile.PrivateKey)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, whose programs could miss this user's credential chain, and so "+
			"check no pin; set checkpoint_file in %s, or run the command as that user", profile.PrivateKey, owner, path)
	}
	return nil
}
