package identity

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// newReplayingCommand returns a key command that prints fixed outputs.
func newReplayingCommand(t *testing.T, publicKey, signature []byte) string {
	directory := t.TempDir()
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "public-key"), publicKey, 0o600),
		os.WriteFile(filepath.Join(directory, "sign"), signature, 0o600)); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("cd %s && PIN=1234 cat", directory)
}

func TestCommandSignerAcceptsTheFormatsOfDevices(t *testing.T) {
	digest := protocol.Digest{1}
	p256Key := protocoltest.Require(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	edwardsKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	r, s, _ := ecdsa.Sign(rand.Reader, p256Key, digest[:])
	for _, c := range []struct {
		key       crypto.Signer
		signature []byte
	}{
		{edwardsKey, ed25519.Sign(edwardsKey, digest[:])},
		{p256Key, protocoltest.Require(ecdsa.SignASN1(rand.Reader, p256Key, digest[:]))},
		{p256Key, append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...)},
	} {
		publicKey := protocoltest.Require(x509.MarshalPKIXPublicKey(c.key.Public()))
		for name, outputs := range map[string][2]string{
			"binary": {string(publicKey), string(c.signature)},
			"PEM and hex": {string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})),
				hex.EncodeToString(c.signature) + "\n"},
			"base64": {`"` + base64.StdEncoding.EncodeToString(publicKey) + "\"\r\n",
				base64.RawURLEncoding.EncodeToString(c.signature)},
		} {
			signer, err := ReadSpendingKey("exec:" + newReplayingCommand(t, []byte(outputs[0]), []byte(outputs[1])))
			if err == nil {
				_, err = protocol.NewSpendingSignature(signer, digest)
			}
			if err != nil {
				t.Fatalf("%T in %s: %v", c.key, name, err)
			}
			_, err = protocol.NewSpendingSignature(signer, protocol.Digest{2})
			if text := fmt.Sprintf("%v %+v %#v", err, signer, signer); !strings.Contains(text, "no valid signature") ||
				strings.Contains(text, "PIN") {
				t.Errorf("%T in %s: the error for another digest, and the signer, are %s", c.key, name, text)
			}
		}
	}
}

func TestFailingKeyCommandIsRefusedWithItsCause(t *testing.T) {
	for command, expected := range map[string]string{
		" ": "no command", "false": "exit status 1", "true": "printed no Ed25519", "yes": "output exceeds",
	} {
		if _, err := new(KeyReader).NewCommandSigner(command); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error of %q is %v, expected %q", command, err, expected)
		}
	}
	if _, err := runCommand(t.Context(), 10*time.Millisecond, "exec sleep 60", nil); err == nil ||
		!strings.Contains(err.Error(), "did not exit") {
		t.Errorf("the error of a blocked command is %v", err)
	}
}

// rotatingWrapper stands for a device. It adds 1 to each byte.
var rotatingWrapper = KeyWrapper{WrapCommand: `LC_ALL=C tr '\000-\377' '\001-\377\000'`,
	UnwrapCommand: `LC_ALL=C tr '\001-\377\000' '\000-\377'`}

func TestWrappedKeyFileHidesAndKeepsItsSecrets(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), "key.json"), GenerateKeyFile()
	if err := CreateKeyFile(path, keys); err != nil {
		t.Fatal(err)
	}
	protocoltest.Require(rotatingWrapper.OpenKeyFile(path))
	wrapped, seed := protocoltest.Require(os.ReadFile(path)), keys.SigningKey.GetSeed()
	if bytes.Contains(wrapped, hex.AppendEncode(nil, seed[:])) ||
		bytes.Contains(parseWrappedFile(wrapped).Ciphertext, []byte("signing_seed")) {
		t.Fatal("the opened file is in plaintext")
	}
	addEpoch := func(keys *KeyFile) error {
		keys.Epochs = append(keys.Epochs, EpochSecret{Epoch: 1})
		return nil
	}
	for expected, wrapper := range map[string]KeyWrapper{
		"key_unwrap_command failed": {rotatingWrapper.WrapCommand, "false"},
		"key_wrap_command failed":   {"false", rotatingWrapper.UnwrapCommand},
		"its input unencrypted":     {"base64", rotatingWrapper.UnwrapCommand},
		"printed nothing":           {"true", rotatingWrapper.UnwrapCommand},
		"does not invert":           {rotatingWrapper.UnwrapCommand, rotatingWrapper.UnwrapCommand},
		"has another key":           {"cat", "cat"},
		"the key file is wrapped":   {},
		"needs both":                {UnwrapCommand: rotatingWrapper.UnwrapCommand},
	} {
		_, err := wrapper.UpdateKeyFile(path, addEpoch)
		if err == nil || !strings.Contains(err.Error(), expected) ||
			strings.HasSuffix(expected, "failed") && !errors.Is(err, ErrKeyFileNotReplaced) ||
			!bytes.Equal(protocoltest.Require(os.ReadFile(path)), wrapped) {
			t.Errorf("the error is %v, expected %q and an unchanged file", err, expected)
		}
	}
	protocoltest.Require(rotatingWrapper.UpdateKeyFile(path, addEpoch))
	updated := protocoltest.Require(os.ReadFile(path))
	read := protocoltest.Require(rotatingWrapper.ReadKeyFile(path))
	if read.SigningKey.GetSeed() != seed || len(read.Epochs) != 1 ||
		bytes.Equal(parseWrappedFile(updated).WrappedKey, parseWrappedFile(wrapped).WrappedKey) {
		t.Error("the update has lost a secret, or has reused the data key")
	}
}
