package main

import (
	"bytes"
	"os/exec"
	"regexp"
	"strings"
	"testing"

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
