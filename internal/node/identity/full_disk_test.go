package identity

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestInterruptedWriteLeavesTheKeyFileUnchanged(t *testing.T) {
	const pathVariable = "KEYFORGE_TEST_KEY_FILE"
	addEpoch := func(keys *KeyFile) error {
		keys.Epochs = append(keys.Epochs, EpochSecret{Epoch: 2, Secret: Secret{2}})
		return nil
	}
	if path := os.Getenv(pathVariable); path != "" {
		// Like a full disk, the limit fails a write after a part of it.
		limitErr := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 40, Max: 1 << 30})
		_, err := new(KeyWrapper).UpdateKeyFile(path, addEpoch)
		limitErr = errors.Join(limitErr, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 30, Max: 1 << 30}))
		if limitErr != nil || !errors.Is(err, syscall.EFBIG) {
			t.Fatalf("Setrlimit returned %v and UpdateKeyFile %v, expected nil and EFBIG", limitErr, err)
		}
		return
	}
	path, expected := filepath.Join(t.TempDir(), "key.json"), newTestKeyFile()
	createErr := CreateKeyFile(path, expected)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+path)
	if output, err := child.CombinedOutput(); createErr != nil || err != nil {
		t.Fatalf("%v\n%s", errors.Join(createErr, err), output)
	}
	temporaryPaths, _ := filepath.Glob(filepath.Join(filepath.Dir(path), ".*"))
	if keys, err := ReadKeyFile(path); err != nil || !slices.Equal(keys.Epochs, expected.Epochs) || temporaryPaths != nil {
		t.Fatalf("read %v with error %v beside %v, expected only the original file", keys, err, temporaryPaths)
	}
	if _, err := new(KeyWrapper).UpdateKeyFile(path, addEpoch); err != nil {
		t.Fatal(err)
	}
}
