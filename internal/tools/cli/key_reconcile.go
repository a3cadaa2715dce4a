package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
	"github.com/fuller-keyforge/keyforge/internal/tools/vaultfile"
)

// maxKnownKeyFileSize holds about three million CSV rows.
const maxKnownKeyFileSize = 512 << 20

// knownKey is a tenant's own record of a key.
type knownKey struct {
	VaultID   string     `json:"vault_id"`
	PublicKey client.Hex `json:"public_key"`
	State     string     `json:"state"`
	// Pinned is false in CSV, which has no such column.
	Pinned bool `json:"pinned"`
}

// keyDifference is a known key that the ledger lacks or has for another vault, or whose closing or pin it lacks.
type keyDifference struct {
	VaultID   string     `json:"vault_id"`
	PublicKey client.Hex `json:"public_key"`
	// Difference is "lost", "mismatch", "reopened" or "unpinned".
	Difference string `json:"difference"`
}

func newKeyReconcileCommand() *cobra.Command {
	var acceptsLoss bool
	cmd := &cobra.Command{
		Use:   "reconcile [FILE]",
		Short: "Compare the tenant's keys with a ledger that has lost records",
		Long: `Read the ledger although it does not extend the profile's pinned checkpoint.

FILE holds your own records, as "key create" and "key list" print them with --json or --csv. The command
prints each key that the ledger has lost or has for another vault, each closing or closed vault that is open
again and, from JSON, each key that is no longer pinned. Its exit status is then 1. Without FILE it prints
the tenant's keys in the ledger, like "key list".

With --accept-loss it then pins that ledger in place of the lost one, so that other commands accept it,
and drops the profile's lost authority changes. Administrators and auditors run it too, without FILE.
It also ends the tenant's suspension, which needs --recovery-key once, and fails while that lasts. For a
tenant that had no recovery key, administrators run "admin resume-tenant" instead.`,
		Args: cobra.MaximumNArgs(1),
	}
	newClientCommand(cmd, readTimeout, func(ctx context.Context, call *clientInvocation) (err error) {
		if !acceptsLoss && cmd.Flags().Changed("recovery-key") {
			return command.NewUsageError("--recovery-key needs --accept-loss")
		}
		settings := call.settings
		settings.IgnoreCheckpoint = true
		if call.client, err = client.New(settings); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, call.client.Close()) }()
		var differenceCount int
		if len(call.arguments) == 0 {
			err = visitUnpinnedKeys(ctx, call, call.newKeyRowPrinter(false, nil))
		} else {
			differenceCount, err = printKeyDifferences(ctx, call, call.arguments[0])
		}
		refused, _ := errors.AsType[*client.Error](err)
		if acceptsLoss && len(call.arguments) == 0 && refused != nil &&
			refused.Reason == keyforgev1.Reason_REASON_PERMISSION_DENIED { // The caller is no tenant, and has no keys.
			err = nil
		}
		switch {
		// The enrollment that replaces an inactive chain needs the reset, so that error follows it.
		case acceptsLoss && (err == nil || errors.Is(err, client.ErrInactiveChain)):
			if resetErr := resetCheckpoint(ctx, call); resetErr != nil {
				return resetErr
			} else if err != nil {
				return fmt.Errorf("the checkpoint is reset, but the keys are not compared: %w", err)
			}
			return runWithTenantKeys(ctx, cmd, call, acceptLoss)
		case err != nil:
			return err
		case differenceCount > 0:
			return errors.New("stop deposits to the lost keys, keep this list, and repeat with --accept-loss")
		}
		return nil
	})
	cmd.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "reset the pinned checkpoint, and end the tenant's suspension")
	addRecoveryKeyFlag(cmd)
	return cmd
}

func resetCheckpoint(ctx context.Context, call *clientInvocation) error {
	ctx, cancel := context.WithTimeout(ctx, call.timeout)
	defer cancel()
	err := call.client.ResetCheckpointWithContext(ctx)
	if chain := call.client.GetTrustedChain(); chain != nil && chain.WasActive {
		fmt.Fprintf(call.stderr, "warning: the ledger has lost the activation of recovery key %s, so new keys have no "+
			"pin; repeat `keyforge spending-key enroll`\n", chain.RecoveryKey)
	}
	return err
}

func acceptLoss(ctx context.Context, call *clientInvocation, keys tenantKeys) error {
	if err := call.client.AcceptLoss(ctx, keys.recovery); err != nil {
		return fmt.Errorf("the checkpoint is reset, but the loss is not accepted: %w", err)
	}
	fmt.Fprintln(call.stderr, "The loss is accepted. Restart the programs that use this profile.")
	return nil
}

func visitUnpinnedKeys(ctx context.Context, call *clientInvocation, visit func(*client.Key) error) error {
	list := func(ctx context.Context) iter.Seq2[*client.Key, error] { return call.client.ListKeys(ctx, "") }
	return printSequence(ctx, call.timeout, list, visit)
}

func printKeyDifferences(ctx context.Context, call *clientInvocation, path string) (differenceCount int, _ error) {
	content, err := fileio.ReadFile(path, maxKnownKeyFileSize)
	if err != nil {
		return 0, err
	}
	known, err := parseKnownKeys(content)
	if err != nil {
		return 0, command.NewUsageError("%s: %w", path, err)
	}
	currentByKey := make(map[string]knownKey)
	if err := visitUnpinnedKeys(ctx, call, func(key *client.Key) error {
		currentByKey[string(key.PublicKey)] = knownKey{VaultID: key.VaultID, State: key.State, Pinned: key.Pinned}
		return nil
	}); err != nil {
		return 0, err
	}
	for _, key := range known {
		difference := keyDifference{key.VaultID, key.PublicKey, "lost"}
		switch current, found := currentByKey[string(key.PublicKey)]; {
		case !found:
		case key.VaultID != "" && key.VaultID != current.VaultID:
			difference.Difference = "mismatch"
		case current.State == client.StateOpen && (key.State == client.StateClosing || key.State == client.StateClosed):
			difference.Difference = "reopened"
		case key.Pinned && !current.Pinned:
			difference.Difference = "unpinned"
		default:
			continue
		}
		differenceCount++
		if call.json {
			err = printJSONLine(call.stdout, difference)
		} else {
			_, err = fmt.Fprintf(call.stdout, "%-8s  %-24s  %s\n", difference.Difference, formatVaultID(key.VaultID),
				key.PublicKey)
		}
		if err != nil {
			return 0, err
		}
	}
	fmt.Fprintf(call.stderr, "%d of %s %s from the ledger\n", differenceCount,
		protocol.FormatCount(len(known), "key", "keys"), protocol.SelectForm(differenceCount, "differs", "differ"))
	return differenceCount, nil
}

// parseKnownKeys reads JSON objects, or CSV with a header row. Only public_key is required.
func parseKnownKeys(content []byte) (keys []knownKey, _ error) {
	text, err := vaultfile.DecodeText(content)
	if err != nil {
		return nil, err
	}
	addKey := func(key knownKey, decodingErr error) error {
		if decodingErr != nil {
			return fmt.Errorf("key %d: %w", len(keys)+1, decodingErr)
		} else if len(key.PublicKey) == 0 {
			return fmt.Errorf("key %d has no public_key; expected the output of `keyforge key list` with --json or --csv",
				len(keys)+1)
		}
		keys = append(keys, key)
		return nil
	}
	if trimmed := bytes.TrimSpace(text); bytes.HasPrefix(trimmed, []byte("{")) {
		for decoder := json.NewDecoder(bytes.NewReader(trimmed)); err == nil && decoder.InputOffset() < int64(len(trimmed)); {
			var key knownKey
			decodingErr := decoder.Decode(&key)
			err = addKey(key, decodingErr)
		}
	} else {
		err = vaultfile.VisitKeyRows(text, func(vaultID, publicKey, state string) error {
			key := knownKey{VaultID: vaultID, State: state}
			decodingErr := key.PublicKey.UnmarshalText([]byte(publicKey))
			return addKey(key, decodingErr)
		})
	}
	if err == nil && len(keys) == 0 {
		err = errors.New("the file lists no key")
	}
	return keys, err
}
