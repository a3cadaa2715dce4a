package identity

import (
	"bytes"
	"context"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	wrappedKeyFileVersion = 2
	// maxStoredKeyFileSize covers the base64 form of a key file, and its wrapped data key.
	maxStoredKeyFileSize = 2 * MaxKeyFileSize
	wrapCommandTimeout   = time.Minute
)

// KeyWrapper encrypts key files under a key of an HSM or a KMS. The zero value stores them in plaintext.
//
// Each write draws a data key, which encrypts the file. Only that passes through the commands, since a KMS encrypts at
// most a few kilobytes.
type KeyWrapper struct {
	// WrapCommand and UnwrapCommand are shell commands from standard input to standard output, and each other's inverses.
	WrapCommand, UnwrapCommand string
}

// errWrapCommand marks a failure that a repetition may not have.
var errWrapCommand = errors.New("the key file's data key is unavailable")

type wrappedKeyFile struct {
	Version    int    `json:"version"`
	WrappedKey []byte `json:"wrapped_key"`
	Ciphertext []byte `json:"ciphertext"`
}

// parseWrappedFile returns nil for any other content.
func parseWrappedFile(content []byte) *wrappedKeyFile {
	var file wrappedKeyFile
	if json.Unmarshal(content, &file) != nil || file.Version != wrappedKeyFileVersion || len(file.WrappedKey) == 0 {
		return nil
	}
	return &file
}

// newFileCipher returns a cipher for one message, whose nonce is therefore zero.
func newFileCipher(dataKey Secret) (_ cipher.AEAD, nonce []byte) {
	aead, _ := chacha20poly1305.New(dataKey[:]) // Fails only for another key size.
	return aead, make([]byte, aead.NonceSize())
}

// runWrapperCommand kills the command at SIGINT or SIGTERM. It can be in another process group, which does not receive
// them, and the operations on a key file have no context.
func runWrapperCommand(script string, input []byte) ([]byte, error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return runCommand(ctx, wrapCommandTimeout, script, input)
}

func (w KeyWrapper) unwrapDataKey(wrappedKey []byte) (Secret, error) {
	output, err := runWrapperCommand(w.UnwrapCommand, wrappedKey)
	if err != nil {
		return Secret{}, fmt.Errorf("%w: key_unwrap_command failed: %w", errWrapCommand, err)
	}
	for _, decoded := range listDecodings(output) {
		if len(decoded) == len(Secret{}) {
			return Secret(decoded), nil
		}
	}
	return Secret{}, fmt.Errorf("%w: key_unwrap_command printed %d bytes, expected the %d that key_wrap_command read",
		errWrapCommand, len(output), len(Secret{}))
}

// wrapContent returns the stored form of an encoded KeyFile. It requires that UnwrapCommand can open that.
func (w KeyWrapper) wrapContent(plaintext []byte) ([]byte, error) {
	if w == (KeyWrapper{}) {
		return plaintext, nil
	} else if w.WrapCommand == "" || w.UnwrapCommand == "" {
		return nil, errors.New("writing a wrapped key file needs both key_wrap_command and key_unwrap_command")
	}
	dataKey := GenerateSecret()
	wrappedKey, err := runWrapperCommand(w.WrapCommand, dataKey[:])
	if err != nil {
		return nil, fmt.Errorf("%w: key_wrap_command failed: %w", errWrapCommand, err)
	}
	for _, decoded := range listDecodings(wrappedKey) {
		if len(decoded) == 0 || bytes.Contains(decoded, dataKey[:]) {
			return nil, fmt.Errorf("%w: key_wrap_command printed nothing, or its input unencrypted", errWrapCommand)
		}
	}
	if unwrapped, err := w.unwrapDataKey(wrappedKey); err != nil {
		return nil, err
	} else if unwrapped != dataKey {
		return nil, fmt.Errorf("%w: key_unwrap_command does not invert key_wrap_command", errWrapCommand)
	}
	aead, nonce := newFileCipher(dataKey)
	content, err := json.MarshalIndent(wrappedKeyFile{wrappedKeyFileVersion, wrappedKey,
		aead.Seal(nil, nonce, plaintext, nil)}, "", "  ")
	return append(content, '\n'), err
}

// unwrapContent is the inverse of wrapContent. It also accepts a plaintext file.
func (w KeyWrapper) unwrapContent(content []byte) ([]byte, error) {
	file := parseWrappedFile(content)
	if file == nil {
		return content, nil
	} else if w.UnwrapCommand == "" {
		return nil, errors.New("the key file is wrapped; set key_unwrap_command, or pass --key-unwrap-command")
	}
	dataKey, err := w.unwrapDataKey(file.WrappedKey)
	if err != nil {
		return nil, err
	}
	aead, nonce := newFileCipher(dataKey)
	plaintext, err := aead.Open(nil, nonce, file.Ciphertext, nil)
	if err != nil {
		return nil, errors.New("the key file is corrupt, or key_unwrap_command has another key than the one that wrapped it")
	}
	return plaintext, nil
}

// OpenKeyFile is ReadKeyFile for a daemon. If w wraps files, it replaces a plaintext one.
func (w KeyWrapper) OpenKeyFile(path string) (*KeyFile, error) {
	content, err := readStoredKeyFile(path)
	if err == nil && w != (KeyWrapper{}) && parseWrappedFile(content) == nil {
		return w.UpdateKeyFile(path, func(*KeyFile) error { return nil })
	}
	return w.ReadKeyFile(path)
}
