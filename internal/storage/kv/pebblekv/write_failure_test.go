//go:build linux

package pebblekv

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestFailedUnsyncedWriteExitsWithItsCause(t *testing.T) {
	const directoryVariable = "PEBBLEKV_TEST_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		t.Fatal(failstop.Run(func() error {
			store, err := Open(directory, Options{})
			if err == nil {
				err = syscall.Setrlimit(syscall.RLIMIT_FSIZE, new(syscall.Rlimit))
			}
			for err == nil {
				batch := store.NewBatch()
				batch.Set([]byte("key"), make([]byte, 10_000))
				err = batch.Commit(kv.NoSync)
			}
			return err
		}))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
	output, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "storage failed") ||
		!strings.Contains(string(output), syscall.EFBIG.Error()) {
		t.Fatalf("the process ended with %v, expected exit status 1 and the cause; output:\n%s", err, output)
	}
}
