package cli

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func requireOperatorOutput(t *testing.T, expectedStatus int, expectedText string, arguments ...string) {
	t.Helper()
	var output strings.Builder
	if status := Run(t.Context(), arguments, &output, &output); status != expectedStatus ||
		!strings.Contains(output.String(), expectedText) {
		t.Fatalf("%v exited with %d and printed %q, expected %d and %q", arguments, status, output.String(), expectedStatus,
			expectedText)
	}
}

func TestOperatorInitKeepsExistingKey(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "keys")
	keyPath := filepath.Join(directory, "acme-002.key.json")
	requireOperatorOutput(t, 0, keyPath, "operator", "init", "--name", "acme", "--failure-domain", "east", "--dir",
		directory, "--count", "2")
	if mode := protocoltest.Require(os.Stat(keyPath)).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key file has mode %o", mode)
	}
	signingKey := protocoltest.Require(identity.ReadKeyFile(keyPath)).SigningKey.GetPublicKey()
	requireOperatorOutput(t, 0, keyPath, "operator", "init", "--name", "acme-002", "--failure-domain", "west", "--dir",
		directory)
	if request := protocoltest.Require(cluster.ReadJoinRequest(filepath.Join(directory,
		"acme-002.join.json"))); request.SigningKey != signingKey || request.FailureDomain != "west" {
		t.Errorf("the join request is %+v, expected signing key %s", request, signingKey)
	}
	requireOperatorOutput(t, command.ExitUsage, "--name", "operator", "init", "--name", "../acme", "--failure-domain",
		"east", "--dir", directory)
	requireOperatorOutput(t, command.ExitUsage, "--failure-domain", "operator", "init", "--name", "acme", "--dir",
		directory)
}

func TestOperatorBackupAndRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("scrypt is slow under the race detector")
	}
	t.Chdir(t.TempDir())
	keys := identity.GenerateKeyFile()
	keys.Epochs = []identity.EpochSecret{{Epoch: 1, Secret: identity.GenerateSecret()}}
	if err := identity.CreateKeyFile("original.json", keys); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("passphrase", []byte("a long passphrase\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	requireOperatorOutput(t, 0, "epochs [1]", "operator", "backup", "backup.age", "--key-file", "original.json",
		"--passphrase-file", "passphrase")
	restore := []string{"operator", "restore", "backup.age", "--key-file", "restored.json", "--passphrase-file",
		"passphrase"}
	requireOperatorOutput(t, 0, "epochs [1]", restore...)
	if !bytes.Equal(protocoltest.Require(os.ReadFile("original.json")),
		protocoltest.Require(os.ReadFile("restored.json"))) {
		t.Fatal("the restored key file differs from the original")
	}
	protocoltest.Require(new(identity.KeyWrapper).UpdateKeyFile("restored.json", func(keys *identity.KeyFile) error {
		keys.Epochs = []identity.EpochSecret{{Epoch: 2}}
		return nil
	}))
	requireOperatorOutput(t, 0, "epochs [1 2]", restore...)
}

func TestOperatorRestoreAddsEpochsBesideAConflictingOne(t *testing.T) {
	t.Chdir(t.TempDir())
	backedUp, current := identity.GenerateKeyFile(), new(identity.KeyFile)
	*current = *backedUp
	backedUp.Epochs = []identity.EpochSecret{{Epoch: 4, Secret: identity.Secret{4}}, {Epoch: 5}}
	current.Epochs = []identity.EpochSecret{{Epoch: 5, Secret: identity.Secret{6}}}
	if err := errors.Join(identity.CreateKeyFile("original.json", backedUp), identity.CreateKeyFile("key.json", current),
		os.WriteFile("passphrase", []byte("a long passphrase"), 0o600)); err != nil {
		t.Fatal(err)
	}
	requireOperatorOutput(t, 0, "epochs [4 5]", "operator", "backup", "backup.age", "--key-file", "original.json",
		"--passphrase-file", "passphrase")
	restore := []string{"operator", "restore", "backup.age", "--key-file", "key.json", "--passphrase-file", "passphrase"}
	requireOperatorOutput(t, 0, "other secrets for epochs [5]", restore...)
	requireOperatorOutput(t, command.ExitFailure, "different secrets for epochs [5]", restore...)
	if stored := protocoltest.Require(identity.ReadKeyFile("key.json")).Epochs; len(stored) != 2 ||
		stored[0] != backedUp.Epochs[0] || stored[1] != current.Epochs[0] {
		t.Fatalf("the key file holds %v, expected the backup's epoch 4 and its own epoch 5", stored)
	}
}

func TestShareExportErrors(t *testing.T) {
	directory := t.TempDir()
	path, peers := filepath.Join(directory, "operator.toml"), []config.Peer{{Name: "peer", Address: "127.0.0.1:0"}}
	settings := &config.Operator{Node: config.Node{Name: "acme", Genesis: "genesis.json", KeyFile: "key.json"},
		DataDirectory: directory, Referees: peers, Coordinators: peers}
	if err := config.WriteFile(path, settings); err != nil {
		t.Fatal(err)
	}
	requireOperatorOutput(t, command.ExitUsage, "hexadecimal digits", "share", "export", "abc", "--config", path)
	requireOperatorOutput(t, command.ExitUsage, "--config", "share", "export", strings.Repeat("00", 32))
	requireOperatorOutput(t, command.ExitFailure, "not running", "share", "export", strings.Repeat("00", 32), "--config",
		path)
}

func TestOperatorInitDoesNotReplaceAMissingKeyFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireInit := func(expectedStatus int, expectedText, name, count string) {
		t.Helper()
		requireOperatorOutput(t, expectedStatus, expectedText, "operator", "init", "--name", name, "--failure-domain", "east",
			"--count", count)
	}
	requireInit(0, "acme-002.key.json", "acme", "2")
	expected := protocoltest.Require(os.ReadFile("acme-001.join.json"))
	if err := errors.Join(os.Remove("acme-001.key.json"), os.Remove("acme-002.key.json"), os.Remove("acme-002.join.json"),
		os.MkdirAll("operators/acme-002/data", 0o700)); err != nil {
		t.Fatal(err)
	}
	requireInit(0, "warning: skipped acme-001", "acme", "3")
	requireInit(1, "keyforge operator restore", "acme-002", "0")
	if paths := protocoltest.Require(filepath.Glob("*.key.json")); len(paths) != 1 || paths[0] != "acme-003.key.json" {
		t.Errorf("the key files are %v, expected only that of acme-003", paths)
	}
	if !bytes.Equal(protocoltest.Require(os.ReadFile("acme-001.join.json")), expected) {
		t.Error("the join request of acme-001 has changed")
	}
}
