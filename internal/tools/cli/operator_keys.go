package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/backup"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

const (
	maxOperatorInitCount = 10_000
	maxPassphraseSize    = 4 << 10
)

func newOperatorInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --name NAME --failure-domain DOMAIN",
		Short: "Generate an operator's key file and join request",
		Long: `Write NAME.key.json, which is secret, and NAME.join.json, which goes to the administrators.

An existing key file is never replaced: the join request is then signed with its key. Nor is a missing one,
if DIR still holds the operator's join request or data directory: the command skips that operator, and
fails if it skips all.

With --template, DIR becomes a bundle that "keyforge up" runs.`,
		Args: cobra.NoArgs,
	}
	name := cmd.Flags().String("name", "", "the operator's name in the pool (required)")
	failureDomain := cmd.Flags().String("failure-domain", "",
		"name shared by all operators that can fail together (required)")
	directory := cmd.Flags().String("dir", ".", "output directory")
	count := cmd.Flags().Int("count", 0, "generate this many operators, named NAME-001, NAME-002 and so on")
	templatePath := cmd.Flags().String("template", "",
		"operator configuration `FILE` from which to write DIR/operators/NAME/config.toml")
	getWrapper := addKeyWrapperFlags(cmd, true)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *count < 0 || *count > maxOperatorInitCount {
			return command.NewUsageError("--count is %d, expected 1 to %d", *count, maxOperatorInitCount)
		}
		var names []string
		for number := 1; number <= *count; number++ {
			names = append(names, fmt.Sprintf("%s-%03d", *name, number))
		}
		if *count == 0 {
			names = []string{*name}
		}
		if err := errors.Join(protocol.ValidateName("--name", names[len(names)-1]), protocol.ValidateName("--failure-domain",
			*failureDomain)); err != nil {
			return command.WithExitStatus(command.ExitUsage, err)
		}
		var initializedNames []string
		for _, name := range names {
			prefix := filepath.Join(*directory, name)
			keyPath, requestPath := prefix+".key.json", prefix+".join.json"
			if path := findOrphanedPath(keyPath, requestPath, cluster.GetOperatorDataDirectory(*directory, name)); path != "" {
				cmd.PrintErrf("warning: skipped %s: %s exists, but %s does not. If it is lost, run \"keyforge operator "+
					"restore\". A new key needs a new name or, if this one was never admitted, the removal of %[2]s\n", name, path,
					keyPath)
				continue
			}
			initializedNames = append(initializedNames, name)
			if err := initializeOperator(getWrapper(), name, *failureDomain, keyPath, requestPath); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s: keep %s secret; send %s to the administrators\n", name, keyPath, requestPath)
		}
		if len(initializedNames) == 0 {
			return errors.New("no operator was initialized")
		}
		if *templatePath != "" {
			if err := cluster.AddOperators(*directory, initializedNames, *templatePath); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "After the admission, run \"keyforge up %s\".\n", *directory)
		}
		return nil
	}
	return cmd
}

// findOrphanedPath returns the first of paths that exists although keyPath does not, or "".
func findOrphanedPath(keyPath string, paths ...string) string {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) { // A concurrent run creates keyPath first.
			return path
		}
	}
	return ""
}

func initializeOperator(wrapper identity.KeyWrapper, name, failureDomain, keyPath, requestPath string) error {
	keys := identity.GenerateKeyFile()
	err := wrapper.CreateKeyFile(keyPath, keys)
	if errors.Is(err, fs.ErrExist) {
		keys, err = wrapper.ReadKeyFile(keyPath)
	}
	if err != nil {
		return err
	}
	request, err := json.MarshalIndent(protocol.NewJoinRequest(name, failureDomain, keys.SigningKey), "", "  ")
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(requestPath, append(request, '\n'), 0o644)
}

// newBackupFileCommand completes cmd, whose argument is a backup file, with the flags that backup and restore share.
func newBackupFileCommand(
	cmd *cobra.Command, writesKeyFile bool,
	run func(cmd *cobra.Command, wrapper identity.KeyWrapper, backupPath, keyPath, passphrasePath string) error,
) *cobra.Command {
	keyPath := cmd.Flags().String("key-file", "", "the operator's key `FILE` (required)")
	passphrasePath := cmd.Flags().String("passphrase-file", "",
		"read the passphrase from the first line of `FILE` (default: prompt on the terminal)")
	getWrapper := addKeyWrapperFlags(cmd, writesKeyFile)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		if *keyPath == "" {
			return command.NewUsageError("--key-file is required")
		}
		return run(cmd, getWrapper(), arguments[0], *keyPath, *passphrasePath)
	}
	return cmd
}

func newOperatorBackupCommand() *cobra.Command {
	return newBackupFileCommand(&cobra.Command{
		Use:   "backup BACKUP_FILE --key-file FILE",
		Short: "Write a passphrase-encrypted copy of the key file",
		Long: `Write the key file, encrypted with a passphrase in the age format, to a new BACKUP_FILE.

The key file and the ledger restore every share. Back up after the first run and after each epoch rotation.`,
	}, false, func(cmd *cobra.Command, wrapper identity.KeyWrapper, backupPath, keyPath, passphrasePath string) error {
		keys, err := wrapper.ReadKeyFile(keyPath)
		if err != nil {
			return err
		}
		passphrase, err := readPassphrase(cmd, passphrasePath, "Passphrase: ", "Repeat the passphrase: ")
		if err != nil {
			return err
		}
		ciphertext, err := backup.Encrypt(keys, passphrase)
		if err != nil {
			return err
		}
		if err := fileio.CreateFile(backupPath, ciphertext, 0o600); err != nil {
			return err
		}
		if len(keys.Epochs) == 0 {
			cmd.PrintErrln("warning: the key file has no epoch secret yet, so this backup restores no share; back up again " +
				"after the first run")
		}
		fmt.Fprintf(cmd.OutOrStdout(), "wrote %s with epochs %v\n", backupPath, listEpochNumbers(keys))
		return nil
	})
}

func newOperatorRestoreCommand() *cobra.Command {
	return newBackupFileCommand(&cobra.Command{
		Use:   "restore BACKUP_FILE --key-file FILE",
		Short: "Restore the key file from a backup",
		Long:  "Create the key file from a backup. If it exists, add the epochs that it lacks and remove none.",
	}, true, func(cmd *cobra.Command, wrapper identity.KeyWrapper, backupPath, keyPath, passphrasePath string) error {
		ciphertext, err := fileio.ReadFile(backupPath, backup.MaxSize)
		if err != nil {
			return err
		}
		passphrase, err := readPassphrase(cmd, passphrasePath, "Passphrase: ")
		if err != nil {
			return err
		}
		restored, err := backup.Decrypt(ciphertext, passphrase)
		if err != nil {
			return fmt.Errorf("%s: %w", backupPath, err)
		}
		keys := restored
		var skipped []uint32
		if err = wrapper.CreateKeyFile(keyPath, restored); errors.Is(err, fs.ErrExist) {
			if keys, err = wrapper.UpdateKeyFile(keyPath, func(keys *identity.KeyFile) error {
				added, conflicting, err := keys.MergeEpochs(restored)
				if len(conflicting) > 0 && len(added) == 0 {
					return fmt.Errorf("the backup and the key file have different secrets for epochs %v", conflicting)
				}
				skipped = conflicting
				return err
			}); err != nil {
				return fmt.Errorf("cannot add to the existing key file: %w; restore to another --key-file, and keep both files, "+
					"because each may hold the only secret of some shares", err)
			}
		}
		if err != nil {
			return err
		}
		if len(skipped) > 0 {
			cmd.PrintErrf("warning: the backup has other secrets for epochs %v, as after an interrupted rotation. The key file "+
				"keeps its own; keep the backup too while `keyforge operator status` counts lost shares\n", skipped)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s holds epochs %v; start or restart the operator\n", keyPath, listEpochNumbers(keys))
		return nil
	})
}

func listEpochNumbers(keys *identity.KeyFile) (numbers []uint32) {
	for _, epoch := range keys.Epochs {
		numbers = append(numbers, epoch.Epoch)
	}
	return numbers
}

// readPassphrase returns the first line of path or, if path is empty, what the user types at every prompt.
func readPassphrase(cmd *cobra.Command, path string, prompts ...string) (string, error) {
	if path != "" {
		content, err := fileio.ReadFile(path, maxPassphraseSize)
		if failure, isPathError := errors.AsType[*fs.PathError](err); isPathError {
			return "", fmt.Errorf("--passphrase-file: %w", failure.Err) // The value may be the passphrase itself.
		}
		line, _, _ := strings.Cut(string(content), "\n")
		return strings.TrimSuffix(line, "\r"), err
	}
	descriptor := int(os.Stdin.Fd())
	if !term.IsTerminal(descriptor) {
		return "", command.NewUsageError("standard input is not a terminal: pass --passphrase-file FILE")
	}
	var passphrase string
	for index, prompt := range prompts {
		cmd.PrintErr(prompt)
		typed, err := term.ReadPassword(descriptor)
		cmd.PrintErrln()
		if err != nil {
			return "", fmt.Errorf("read the passphrase: %w", err)
		}
		if index > 0 && string(typed) != passphrase {
			return "", errors.New("the passphrases differ")
		}
		passphrase = string(typed)
	}
	return passphrase, nil
}
