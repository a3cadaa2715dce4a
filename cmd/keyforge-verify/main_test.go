package main

import (
	"bytes"
	"crypto"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func TestExitStatusAndOutput(t *testing.T) {
	t.Chdir("../../vectors")
	for _, c := range []struct {
		arguments, expectedOutput string
		expectedStatus            int
	}{
		{"evidence evidence/accepted/ed25519-invalid-share.json --genesis genesis.json", "Operator operator-2 ",
			command.ExitSuccess},
		{"evidence evidence/accepted/ed25519-false-complaint.json --genesis genesis.json --json",
			`"offense":"false-complaint"`, command.ExitSuccess},
		{"key v1/key.json --genesis v1/genesis.json", "--allow-uncertified", command.ExitFailure},
		{"key v1/key.json --genesis v1/genesis.json --allow-uncertified", "The key is valid.", command.ExitSuccess},
		{"ledger v1/ledger.jsonl --genesis v1/genesis.json --allow-uncertified", "Keys: 2.", command.ExitSuccess},
		{"evidence evidence/rejected/ed25519-well-formed-dealing.json --genesis genesis.json", "convicts nobody",
			command.ExitFailure},
		{"evidence v1/key.json --genesis genesis.json", "check the kind of file", command.ExitFailure},
		{"key absent.json --genesis genesis.json", "absent.json", command.ExitFailure},
		{"key v1/key.json --genesis manifest.json", "invalid genesis", command.ExitFailure},
		{"ledger v1/ledger.jsonl --genesis v1/genesis.json --scratch-directory absent", "scratch file", command.ExitFailure},
		{"key v1/key.json", "--genesis is required", command.ExitUsage},
		{"key --genesis genesis.json", "--help", command.ExitUsage},
	} {
		var output bytes.Buffer
		if status := runProgram(t.Context(), strings.Fields(c.arguments), &output, &output); status != c.expectedStatus ||
			!strings.Contains(output.String(), c.expectedOutput) {
			t.Errorf("%s: status is %d with output %q, expected %d with %q", c.arguments, status, output.String(),
				c.expectedStatus, c.expectedOutput)
		}
	}
}

func TestKeyMustMatchTheNamedVaultAndKeys(t *testing.T) {
	vectors := protocoltest.Require(filepath.Abs("../../vectors"))
	t.Chdir(t.TempDir())
	protocoltest.Require(0, os.Symlink(vectors, "vectors"))
	for path, key := range map[string]crypto.Signer{"recovery": ledgertest.GetRecoveryKey(ledgertest.Tenant),
		"first": protocoltest.NewKey("first").GetSigner(), "second": protocoltest.NewKey("second").GetSigner()} {
		protocoltest.Require(0, identity.WritePublicKey(path, key.Public()))
	}
	const pinned = "key vectors/pins/accepted-ed25519.json --genesis vectors/pins/genesis.json "
	const unpinned = "key vectors/v1/key.json --genesis vectors/v1/genesis.json --allow-uncertified "
	for _, c := range []struct {
		arguments, expectedOutput      string
		expectedStatus, uncheckedCount int
	}{
		{pinned, "Not checked: that the key is pinned to your recovery key", command.ExitSuccess, 3},
		{pinned + "--json --vault vault", `"unchecked":["recovery_key","spending_key"]`, command.ExitSuccess, 0},
		{pinned + "--vault vault --recovery-key recovery", "(--spending-key)", command.ExitSuccess, 1},
		{pinned + "--vault vault --recovery-key recovery --spending-key second", "is valid", command.ExitSuccess, 0},
		{pinned + "--vault vault --recovery-key recovery --spending-key second",
			"a later generation, a later spending key or a closing", command.ExitSuccess, 0},
		{pinned + "--vault other", `belongs to vault "vault", expected "other"`, command.ExitFailure, 0},
		{pinned + "--recovery-key second", "is pinned to recovery key", command.ExitFailure, 0},
		{pinned + "--spending-key first", "pin names spending key", command.ExitFailure, 0},
		{pinned + "--recovery-key absent", "--recovery-key: open absent", command.ExitFailure, 0},
		{unpinned + "--recovery-key recovery", "the key is not pinned", command.ExitFailure, 0},
		{unpinned + "--spending-key first", "the key is not pinned", command.ExitFailure, 0},
	} {
		var output strings.Builder
		status := runProgram(t.Context(), strings.Fields(c.arguments), &output, &output)
		if status != c.expectedStatus || !strings.Contains(output.String(), c.expectedOutput) ||
			strings.Count(output.String(), "Not checked: that") != c.uncheckedCount {
			t.Errorf("%s: status is %d with output %q, expected %d with %q and %d unchecked fields", c.arguments, status,
				output.String(), c.expectedStatus, c.expectedOutput, c.uncheckedCount)
		}
	}
}

func TestNoDaemonOrStorageEngineIsLinked(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	forbidden := regexp.MustCompile(
		`(?m)^.*(pebble|/raft|connectrpc|keyforge/internal/(referee|operator|coordinator|replication|transport|dkg)).*$`)
	if packages := forbidden.FindAllString(string(output), -1); len(packages) > 0 {
		t.Errorf("the checker imports %v", packages)
	}
}
