package host

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

type keyFileFixture struct {
	*testing.T
	*Monitor
	path string
	keys *identity.KeyFile
}

func listEpochSecrets(numbers ...uint32) (epochs []identity.EpochSecret) {
	for _, number := range numbers {
		epochs = append(epochs, identity.EpochSecret{Epoch: number, Secret: identity.Secret{byte(number)}})
	}
	return epochs
}

func newKeyFileFixture(t *testing.T, isOperator bool, epochs ...uint32) *keyFileFixture {
	f := &keyFileFixture{T: t, path: filepath.Join(t.TempDir(), "key.json"), keys: identity.GenerateKeyFile()}
	f.keys.Epochs = listEpochSecrets(epochs...)
	f.writeKeys(f.keys)
	f.Monitor = protocoltest.Require(NewMonitor(Options{KeyFile: f.path, Keys: f.keys,
		Requirements: Requirements{replacesKeyFile: isOperator}}))
	f.requireWarning("")
	return f
}

func (f *keyFileFixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *keyFileFixture) writeKeys(keys *identity.KeyFile) {
	f.requireSuccess(os.WriteFile(f.path, protocoltest.Require(keys.Encode()), 0o600))
}

// requireWarning runs a check, which must report no shortage if expected is empty.
func (f *keyFileFixture) requireWarning(expected string) {
	f.Helper()
	shortages := f.CheckHost()
	if expected == "" && len(shortages) > 0 || expected != "" && (len(shortages) != 1 ||
		shortages[0].Resource != message.HostKeyFileContent || !strings.Contains(shortages[0].Description, expected)) {
		f.Fatalf("the shortages are %v, expected %q", shortages, expected)
	}
}

func (f *keyFileFixture) requireEpochs(expected ...uint32) {
	f.Helper()
	if keys, err := identity.ReadKeyFile(f.path); err != nil || !slices.Equal(keys.Epochs, listEpochSecrets(expected...)) {
		f.Fatalf("the key file holds %v with error %v, expected epochs %v", keys, err, expected)
	}
}

func addThirdEpoch(keys *identity.KeyFile) error {
	keys.Epochs = append(keys.Epochs, listEpochSecrets(3)...)
	return nil
}

func TestSecretsInMemorySurviveEachDefectOfTheKeyFile(t *testing.T) {
	for defect, injectFault := range map[string]func(*keyFileFixture){
		"is damaged":      func(f *keyFileFixture) { f.requireSuccess(os.Truncate(f.path, 9)) },
		"file is damaged": func(f *keyFileFixture) { f.requireSuccess(os.Truncate(f.path, 0)) },
		"lacks epochs [2]": func(f *keyFileFixture) {
			f.writeKeys(&identity.KeyFile{SigningKey: f.keys.SigningKey, Epochs: f.keys.Epochs[:1]})
		},
	} {
		t.Run(defect+" at a check", func(t *testing.T) {
			f := newKeyFileFixture(t, true, 1, 2)
			injectFault(f)
			f.requireWarning(defect)
			f.requireEpochs(1, 2)
			f.requireWarning(defect)
		})
		t.Run(defect+" at a rotation", func(t *testing.T) {
			f := newKeyFileFixture(t, true, 1, 2)
			injectFault(f)
			protocoltest.Require(f.UpdateKeyFile(addThirdEpoch))
			f.requireEpochs(1, 2, 3)
			f.requireWarning(defect)
		})
	}
}

func TestKeyFileWithOtherSecretsIsNeitherAdoptedNorOverwritten(t *testing.T) {
	for _, hasOtherSigningKey := range []bool{false, true} {
		f, other := newKeyFileFixture(t, true, 1, 2), identity.GenerateKeyFile()
		if !hasOtherSigningKey {
			other.SigningKey, other.Epochs = f.keys.SigningKey, []identity.EpochSecret{{Epoch: 2}}
		}
		f.writeKeys(other)
		f.requireWarning("do not stop the daemon")
		if _, err := f.UpdateKeyFile(addThirdEpoch); !errors.Is(err, identity.ErrKeyFileNotReplaced) {
			t.Fatalf("UpdateKeyFile returned %v, expected an error that the operator retries", err)
		}
		if !slices.Equal(protocoltest.Require(os.ReadFile(f.path)), protocoltest.Require(other.Encode())) {
			t.Fatal("the other secrets were overwritten")
		}
		f.requireSuccess(os.Rename(f.path, f.path+".other"))
		f.requireSuccess(os.WriteFile(f.path, nil, 0o600))
		f.requireWarning("has restored the key file")
		f.requireEpochs(1, 2)
	}
}

func TestMissingKeyFileIsReportedAndNotCreated(t *testing.T) {
	f := newKeyFileFixture(t, true, 1, 2)
	mountPoint, volume := filepath.Dir(f.path), filepath.Join(t.TempDir(), "volume")
	f.requireSuccess(os.Rename(mountPoint, volume))
	f.requireSuccess(os.Mkdir(mountPoint, 0o700))
	f.requireWarning("do not stop the daemon")
	if _, err := f.UpdateKeyFile(addThirdEpoch); !errors.Is(err, identity.ErrKeyFileNotReplaced) {
		t.Fatalf("UpdateKeyFile returned %v, expected an error that the operator retries", err)
	}
	f.requireSuccess(os.Remove(mountPoint)) // This requires an empty directory.
	f.requireSuccess(os.Rename(volume, mountPoint))
	f.requireWarning("")

	f.requireSuccess(os.Remove(f.path))
	f.requireWarning("create an empty file")
	f.requireSuccess(os.WriteFile(f.path, nil, 0o600))
	f.requireWarning("has restored the key file")
	f.requireEpochs(1, 2)
}

func TestCheckDoesNotRestoreEpochsThatASecondCopyMayHaveErased(t *testing.T) {
	for _, remaining := range [][]uint32{{2}, {4}, {1, 4}, nil} {
		f := newKeyFileFixture(t, true, 1, 2)
		f.writeKeys(&identity.KeyFile{SigningKey: f.keys.SigningKey, Epochs: listEpochSecrets(remaining...)})
		for range 2 {
			f.requireWarning("a second copy of the operator may have erased")
			f.requireEpochs(remaining...)
		}
		keys := protocoltest.Require(f.UpdateKeyFile(func(*identity.KeyFile) error { return nil }))
		if len(keys.Epochs) < 2 || !slices.Equal(keys.Epochs[:2], f.keys.Epochs) {
			t.Fatalf("an update of a file with epochs %v has discarded a secret in memory", remaining)
		}
	}
}

func TestErasedSecretsAndDestroyedKeyFileAreNotRestored(t *testing.T) {
	f := newKeyFileFixture(t, true, 1, 2)
	eraseEpoch := func(keys *identity.KeyFile) error { keys.Epochs = keys.Epochs[1:]; return nil }
	protocoltest.Require(f.UpdateKeyFile(eraseEpoch))
	f.requireWarning("")
	f.requireEpochs(2)

	f.writeKeys(f.keys)
	f.requireWarning("")
	if len(f.KeyFileChanges) != 1 {
		t.Fatal("the operator is not told that an erased secret has returned")
	}
	protocoltest.Require(f.UpdateKeyFile(eraseEpoch))
	protocoltest.Require(f.UpdateKeyFile(eraseEpoch))
	f.requireSuccess(os.Remove(f.path))
	f.requireWarning("")
	if _, err := os.Stat(f.path); err == nil {
		t.Fatal("a destroyed key file without epochs was written again")
	}
}

func TestOtherRolesReportADamagedKeyFileUntilItIsRestored(t *testing.T) {
	f := newKeyFileFixture(t, false)
	f.requireSuccess(os.Truncate(f.path, 9))
	f.requireWarning("restore the file before the node restarts")
	f.writeKeys(f.keys)
	f.requireWarning("")
}

func TestFilledKeyFileIsOwnerOnly(t *testing.T) {
	f := newKeyFileFixture(t, true, 1, 2)
	f.requireSuccess(errors.Join(os.Truncate(f.path, 0), os.Chmod(f.path, 0o664)))
	f.requireWarning("has restored the key file")
	f.requireEpochs(1, 2)
	if mode := protocoltest.Require(os.Stat(f.path)).Mode(); mode != 0o600 {
		t.Errorf("the mode is %s, expected 0600", mode)
	}
}
