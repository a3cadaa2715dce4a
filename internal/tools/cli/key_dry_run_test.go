package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDryRunPrintsVaultsWithoutACluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vaults.csv")
	if err := os.WriteFile(path, []byte("vault_id,curve\n007,\nb,ed25519\n007,\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for flag, expected := range map[string]string{
		"--json=false": "\"007\"                     secp256k1\nb                         ed25519\n",
		"--csv":        "vault_id,curve,public_key,scheme\n'007,secp256k1,,schnorr\nb,ed25519,,schnorr\n",
		"--json": `{"vault_id":"007","curve":"secp256k1","scheme":"schnorr","line":2}` + "\n" +
			`{"vault_id":"b","curve":"ed25519","scheme":"schnorr","line":3}` + "\n",
	} {
		var stdout, stderr strings.Builder
		arguments := []string{"key", "create", "--file", path, "--dry-run", "--curve", "secp256k1", flag}
		if status := Run(t.Context(), arguments, &stdout, &stderr); status != 0 || stdout.String() != expected {
			t.Errorf("%s: status %d, output %q %q; expected %q", flag, status, &stdout, &stderr, expected)
		}
	}
}

func TestDryRunRequiresAFile(t *testing.T) {
	var output strings.Builder
	status := Run(t.Context(), []string{"key", "create", "vault-1", "--dry-run"}, &output, &output)
	if status != 2 || !strings.Contains(output.String(), "need --file") {
		t.Errorf("status %d, output %q; expected a usage error", status, &output)
	}
}

func TestClientCommandRefusesUnknownVariable(t *testing.T) {
	t.Setenv("KEYFORGE_CURVE", "secp256k1")
	var output strings.Builder
	status := Run(t.Context(), []string{"key", "create", "vault-1", "--profile", t.TempDir()}, &output, &output)
	if status != 2 || !strings.Contains(output.String(), "KEYFORGE_CURVE") {
		t.Errorf("status %d, output %q; expected a usage error that names the variable", status, &output)
	}
}

func TestDryRunRefusesTheConcurrencyThatARealRunRefuses(t *testing.T) {
	var output strings.Builder
	arguments := []string{"key", "create", "--file", os.DevNull, "--dry-run", "--concurrency", "0"}
	if status := Run(t.Context(), arguments, &output, &output); status != 2 ||
		!strings.Contains(output.String(), "--concurrency is 0") {
		t.Errorf("status %d, output %q; expected a usage error", status, &output)
	}
}
