package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

func newTestKeyFile() *KeyFile {
	secret := Secret(bytes.Repeat([]byte{0xab}, 32))
	return &KeyFile{SigningKey: signature.NewPrivateKey(secret), RefereeSecret: &secret,
		Epochs: []EpochSecret{{1, secret, 1700000000}}}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "keys", "key.json"), newTestKeyFile()
	if err := CreateKeyFile(path, expected); err != nil {
		t.Fatal(err)
	}
	if err := CreateKeyFile(path, GenerateKeyFile()); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("a second CreateKeyFile returned %v", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("stat returned %v, %v", info, err)
	}
	keys, err := ReadKeyFile(path)
	if err != nil || keys.SigningKey.GetPublicKey() != expected.SigningKey.GetPublicKey() ||
		*keys.RefereeSecret != *expected.RefereeSecret || !slices.Equal(keys.Epochs, expected.Epochs) {
		t.Fatalf("read %v, %v", keys, err)
	}
	if keys.DeriveVRFKey().GetSeed() == keys.DeriveVaultHashKey() {
		t.Fatal("the VRF key equals the vault hash key")
	}
}

func TestConcurrentUpdatesAreAllKept(t *testing.T) {
	directory := t.TempDir()
	path, link, leftover := filepath.Join(directory, "key.json"), filepath.Join(directory, "link"),
		filepath.Join(directory, ".key.json.tmp-1")
	if err := errors.Join(CreateKeyFile(path, GenerateKeyFile()), os.Symlink(path, link),
		os.WriteFile(leftover, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	const updateCount = 16
	var group errgroup.Group
	for index := range updateCount {
		group.Go(func() error {
			_, err := new(KeyWrapper).UpdateKeyFile([]string{path, link}[index%2], func(keys *KeyFile) error {
				keys.Epochs = append(keys.Epochs, EpochSecret{Epoch: uint32(len(keys.Epochs))})
				return nil
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if keys, err := ReadKeyFile(path); err != nil || len(keys.Epochs) != updateCount {
		t.Fatalf("read %v, %v; expected %d epochs", keys, err, updateCount)
	}
	if _, err := os.Stat(leftover); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the temporary file of a crashed writer remains: %v", err)
	}
}

func TestEveryChangedDigitIsDetected(t *testing.T) {
	content, err := newTestKeyFile().Encode()
	if err != nil {
		t.Fatal(err)
	}
	for index, character := range content {
		if !strings.ContainsRune("0123456789abcdef", rune(character)) {
			continue
		}
		corrupt := bytes.Clone(content)
		corrupt[index] = '2'
		if character == '2' {
			corrupt[index] = '3'
		}
		if _, err := DecodeKeyFile(corrupt); err == nil || strings.Contains(err.Error(), "abab") {
			t.Fatalf("changing byte %d returned %v", index, err)
		}
	}
}

func TestSecretsAreRedacted(t *testing.T) {
	keys := newTestKeyFile()
	var output bytes.Buffer
	fmt.Fprintf(&output, "%v %+v %#v %x %d", keys, keys, keys, keys.Epochs, *keys.RefereeSecret)
	for _, handler := range []slog.Handler{slog.NewTextHandler(&output, nil), slog.NewJSONHandler(&output, nil)} {
		slog.New(handler).Info("keys", "file", keys, "secret", *keys.RefereeSecret)
	}
	for _, encoding := range []string{"abab", "171 171", "171,171", "0xab, ", "q6ur"} {
		if strings.Contains(output.String(), encoding) {
			t.Fatalf("the output contains the secret: %s", &output)
		}
	}
}

func FuzzDecodeKeyFile(f *testing.F) {
	content, err := newTestKeyFile().Encode()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		keys, err := DecodeKeyFile(content)
		if err != nil {
			return
		}
		encoded, err := keys.Encode()
		if err == nil {
			_, err = DecodeKeyFile(encoded)
		}
		if err != nil {
			t.Fatalf("an accepted key file does not round-trip: %v", err)
		}
	})
}
