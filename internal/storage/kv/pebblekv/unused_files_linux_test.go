package pebblekv

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/failstop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func TestFailedOpensAccumulateNoFilesAndLoseNothing(t *testing.T) {
	const argumentsVariable, failureCount = "PEBBLEKV_TEST_FAILED_OPEN", 5
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		var directory string
		var options Options
		var limit syscall.Rlimit
		protocoltest.Require(fmt.Sscanf(arguments, "%q %d %d", &directory, &options.Profile, &limit.Cur))
		limit.Max = limit.Cur
		protocoltest.Require(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
		t.Fatal(failstop.Run(func() error { _, err := Open(directory, options); return err }))
	}
	// The limits fail the flush at its start or later, or the options file, which follows the new write-ahead log.
	for _, test := range []struct {
		profile                Profile
		valueSize, maxFileSize int
		isFlushed              bool
	}{
		{ProfileSmall, 5000, 0, false}, {ProfileSmall, 5000, 2000, false}, {ProfileLog, 5000, 2000, false},
		{ProfileSmall, 1, 2000, false}, {ProfileSmall, 1, 0, true}, {ProfileSmall, 1, 2000, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			directory, options, value := t.TempDir(), Options{Profile: test.profile}, bytes.Repeat([]byte{1}, test.valueSize)
			store := protocoltest.Require(Open(directory, options))
			batch := store.NewBatch()
			batch.Set([]byte("key"), value)
			protocoltest.Require(0, errors.Join(batch.Commit(kv.Sync), store.Close()))
			if test.isFlushed {
				protocoltest.Require(0, protocoltest.Require(Open(directory, options)).Close())
			}
			var fileCounts []int
			for range failureCount {
				child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestFailedOpensAccumulate")
				child.Env = append(os.Environ(),
					fmt.Sprintf("%s=%q %d %d", argumentsVariable, directory, test.profile, test.maxFileSize))
				if output, err := child.CombinedOutput(); !strings.Contains(string(output), syscall.EFBIG.Error()) {
					t.Fatalf("the process ended with %v, expected the injected failure; output:\n%s", err, output)
				}
				fileCounts = append(fileCounts, len(protocoltest.Require(os.ReadDir(directory))))
			}
			if fileCounts[failureCount-1] > fileCounts[1] {
				t.Errorf("the failed opens left %v files: %v", fileCounts, protocoltest.Require(os.ReadDir(directory)))
			}
			store = protocoltest.Require(Open(directory, options))
			defer store.Close()
			if stored, err := store.Get([]byte("key")); !bytes.Equal(stored, value) {
				t.Errorf("the value has %d of %d bytes, with error %v", len(stored), len(value), err)
			}
		})
	}
}
