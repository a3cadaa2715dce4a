package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/command"
)

func TestRequireCertifiedRefusesAFileWithOneSignature(t *testing.T) {
	t.Chdir("../../vectors/v1")
	for _, arguments := range []string{"key key.json", "ledger ledger.jsonl"} {
		var output bytes.Buffer
		status := runProgram(t.Context(), strings.Fields(arguments+" --genesis genesis.json --require-certified"), &output,
			&output)
		if status != command.ExitFailure || !strings.Contains(output.String(), "not certified") {
			t.Errorf("%s: status is %d with output %q, expected a refusal", arguments, status, output.String())
		}
	}
}
