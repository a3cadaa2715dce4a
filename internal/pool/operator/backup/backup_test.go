package backup

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newKeyFile(name string, epochs ...uint32) *identity.KeyFile {
	keys := &identity.KeyFile{SigningKey: protocoltest.NewKey(name)}
	for _, epoch := range epochs {
		keys.Epochs = append(keys.Epochs, identity.EpochSecret{Epoch: epoch, Secret: identity.Secret{byte(epoch), 0xab}})
	}
	return keys
}

func TestBackupRoundTrip(t *testing.T) {
	const passphrase = "a long passphrase"
	keys := newKeyFile("operator", 1, 2)
	ciphertext := protocoltest.Require(Encrypt(keys, passphrase))
	if bytes.Contains(ciphertext, []byte(hex.EncodeToString(keys.Epochs[0].Secret[:]))) {
		t.Fatal("the backup contains a plaintext secret")
	}
	restored, err := Decrypt(ciphertext, passphrase)
	if err != nil || restored.SigningKey.GetPublicKey() != keys.SigningKey.GetPublicKey() || !slices.Equal(restored.Epochs,
		keys.Epochs) {
		t.Fatalf("restored %v, error %v", restored, err)
	}
	if _, err := Decrypt(ciphertext, "another passphrase"); !errors.Is(err, ErrWrongPassphrase) {
		t.Errorf("error for a wrong passphrase is %v", err)
	}
	if _, err := Decrypt(ciphertext[:len(ciphertext)-1], passphrase); err == nil || !strings.Contains(err.Error(),
		"truncated") {
		t.Errorf("error for a truncated backup is %v", err)
	}
	if _, err := Decrypt([]byte("{}"), passphrase); err == nil || !strings.Contains(err.Error(), "not a valid age file") {
		t.Errorf("error for another file is %v", err)
	}
	if _, err := Encrypt(keys, "short"); err == nil {
		t.Error("a short passphrase is accepted")
	}
}

func TestMergeEpochsNeverLosesSecret(t *testing.T) {
	keys := newKeyFile("operator", 1, 4)
	if _, _, err := keys.MergeEpochs(newKeyFile("operator", 1, 2, 5)); err != nil ||
		!slices.Equal(keys.Epochs, newKeyFile("operator", 1, 2, 4, 5).Epochs) {
		t.Fatalf("merged epochs are %v, error %v", keys.Epochs, err)
	}
	conflicting := newKeyFile("operator", 4)
	conflicting.Epochs[0].Secret[5]++
	_, skipped, _ := keys.MergeEpochs(conflicting)
	if _, _, err := keys.MergeEpochs(newKeyFile("other", 9)); err == nil || !slices.Equal(skipped, []uint32{4}) ||
		!slices.Equal(keys.Epochs, newKeyFile("operator", 1, 2, 4, 5).Epochs) {
		t.Fatal("a backup with a conflicting secret or another signing key is merged")
	}
}
