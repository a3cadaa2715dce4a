package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBulkFileContinuesAtTheOffsetOfStandardInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vaults.txt")
	if err := os.WriteFile(path, []byte("client-1\nclient-2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	input, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	if _, err := input.Seek(int64(len("client-1\n")), io.SeekStart); err != nil {
		t.Fatal(err)
	}
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	os.Stdin = input
	var stdout, stderr strings.Builder
	status := Run(t.Context(), []string{"key", "create", "--file", "-", "--dry-run"}, &stdout, &stderr)
	if fields := strings.Fields(stdout.String()); status != 0 || len(fields) != 2 || fields[0] != "client-2" {
		t.Errorf("the exit status is %d and the output %q %q, expected only client-2", status, &stdout, &stderr)
	}
}
