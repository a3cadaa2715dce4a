package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const (
	keyFileVersion = 1
	// MaxKeyFileSize is the size limit of a key file in bytes: enough for about 7,000 epochs.
	MaxKeyFileSize = 1 << 20
)

// Secret is 32 secret bytes. It is redacted in fmt, slog and JSON output.
type Secret = protocol.Secret

// GenerateSecret returns a uniformly random secret.
func GenerateSecret() Secret {
	var secret Secret
	rand.Read(secret[:])
	return secret
}

// EpochSecret is an operator's secret for one epoch.
type EpochSecret struct {
	Epoch  uint32
	Secret Secret
	// CreatedAt is in Unix seconds.
	CreatedAt int64
}

// KeyFile is the content of a daemon's key file: every secret that cannot be recomputed.
type KeyFile struct {
	// SigningKey is the node's identity key.
	SigningKey *signature.PrivateKey
	// RefereeSecret is shared by the referee replicas, and nil for other roles.
	RefereeSecret *Secret
	// Epochs holds an operator's epoch secrets in ascending order of epoch.
	Epochs []EpochSecret
}

// GenerateKeyFile returns a KeyFile with a random signing key and no other secret.
func GenerateKeyFile() *KeyFile {
	return &KeyFile{SigningKey: signature.NewPrivateKey(GenerateSecret())}
}

type storedKeyFile struct {
	Version       int           `json:"version"`
	SigningSeed   hexBytes      `json:"signing_seed"`
	RefereeSecret *hexBytes     `json:"referee_secret,omitempty"`
	Epochs        []storedEpoch `json:"epochs,omitempty"`
	Checksum      hexBytes      `json:"checksum"`
}

type storedEpoch struct {
	Epoch     uint32   `json:"epoch"`
	Secret    hexBytes `json:"secret"`
	CreatedAt int64    `json:"created_at"`
}

type hexBytes [32]byte

// MarshalText implements encoding.TextMarshaler.
func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error never quotes text, which is secret.
func (h *hexBytes) UnmarshalText(text []byte) error {
	if len(text) == hex.EncodedLen(len(h)) {
		if _, err := hex.Decode(h[:], text); err == nil {
			return nil
		}
	}
	return errors.New("a value is not 64 hexadecimal digits")
}

// computeChecksum detects corruption, which would otherwise yield a valid but different secret.
func (s *storedKeyFile) computeChecksum() hexBytes {
	input := append([]byte("keyforge key file 1"), s.SigningSeed[:]...)
	if s.RefereeSecret != nil {
		input = append(input, s.RefereeSecret[:]...)
	}
	for _, epoch := range s.Epochs {
		input = append(binary.BigEndian.AppendUint32(input, epoch.Epoch), epoch.Secret[:]...)
		input = binary.BigEndian.AppendUint64(input, uint64(epoch.CreatedAt))
	}
	return sha256.Sum256(input)
}

// Encode returns the file's stored form, which contains the secrets in plaintext.
func (k *KeyFile) Encode() ([]byte, error) {
	stored := storedKeyFile{Version: keyFileVersion, SigningSeed: k.SigningKey.GetSeed(),
		RefereeSecret: (*hexBytes)(k.RefereeSecret)}
	for _, epoch := range k.Epochs {
		stored.Epochs = append(stored.Epochs, storedEpoch{epoch.Epoch, hexBytes(epoch.Secret), epoch.CreatedAt})
	}
	stored.Checksum = stored.computeChecksum()
	content, err := json.MarshalIndent(stored, "", "  ")
	if err == nil && len(content) >= MaxKeyFileSize {
		err = fmt.Errorf("a key file with %d epochs exceeds %d bytes: retire old epochs", len(k.Epochs), MaxKeyFileSize)
	}
	return append(content, '\n'), err
}

// DecodeKeyFile is the inverse of Encode.
func DecodeKeyFile(content []byte) (*KeyFile, error) {
	var stored storedKeyFile
	err := wire.DecodeJSON(content, &stored)
	switch {
	case stored.Version > wrappedKeyFileVersion:
		return nil, fmt.Errorf("key file version is %d, but this program supports only up to %d: upgrade keyforge",
			stored.Version, wrappedKeyFileVersion)
	case err != nil:
		return nil, fmt.Errorf("key file is malformed: %w; restore it from a backup", err)
	case stored.Version != keyFileVersion || stored.Checksum != stored.computeChecksum():
		return nil, errors.New("key file is corrupt: its version or checksum is wrong; restore it from a backup")
	}
	keys := &KeyFile{SigningKey: signature.NewPrivateKey(stored.SigningSeed),
		RefereeSecret: (*Secret)(stored.RefereeSecret)}
	for _, epoch := range stored.Epochs {
		keys.Epochs = append(keys.Epochs, EpochSecret{epoch.Epoch, Secret(epoch.Secret), epoch.CreatedAt})
	}
	return keys, nil
}

// CreateKeyFile is KeyWrapper.CreateKeyFile for a plaintext file.
func CreateKeyFile(path string, keys *KeyFile) error { return KeyWrapper{}.CreateKeyFile(path, keys) }

// ReadKeyFile is KeyWrapper.ReadKeyFile for a plaintext file.
func ReadKeyFile(path string) (*KeyFile, error) { return KeyWrapper{}.ReadKeyFile(path) }

func (w KeyWrapper) encodeKeyFile(keys *KeyFile) ([]byte, error) {
	plaintext, err := keys.Encode()
	if err != nil {
		return nil, err
	}
	return w.wrapContent(plaintext)
}

// CreateKeyFile durably writes keys to path with mode 0600. It fails with fs.ErrExist if path exists.
func (w KeyWrapper) CreateKeyFile(path string, keys *KeyFile) error {
	content, err := w.encodeKeyFile(keys)
	if err != nil {
		return err
	}
	if err := fileio.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return fileio.CreateFile(path, content, 0o600)
}

func readStoredKeyFile(path string) ([]byte, error) {
	return fileio.ReadFile(path, maxStoredKeyFileSize)
}

// ReadKeyFile reads the key file at path, which may also be in plaintext.
func (w KeyWrapper) ReadKeyFile(path string) (keys *KeyFile, _ error) {
	content, err := readStoredKeyFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if content, err = w.unwrapContent(content); err == nil {
		keys, err = DecodeKeyFile(content)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

// UpdateKeyFile reads the key file at path, calls update, and durably writes and returns the
// result. It holds an exclusive lock throughout, so processes that share the file see each other's
// updates. If update returns an error, the file is unchanged.
func (w KeyWrapper) UpdateKeyFile(path string, update func(*KeyFile) error) (*KeyFile, error) {
	var keys *KeyFile
	err := replaceKeyFile(path, func(path string) (_ []byte, err error) {
		if keys, err = w.ReadKeyFile(path); err != nil {
			return nil, err
		}
		if err := update(keys); err != nil {
			return nil, err
		}
		// An unchanged file is also rewritten: its last writer may have crashed before the directory sync.
		return w.encodeKeyFile(keys)
	})
	if errors.Is(err, errWrapCommand) {
		return nil, fmt.Errorf("%w: %w", ErrKeyFileNotReplaced, err)
	} else if err != nil {
		return nil, err
	}
	return keys, nil
}

// ErrKeyFileNotReplaced wraps the errors of the host's file system and of a KeyWrapper's commands. The key file then
// has its old or its new content, and the write may be repeated.
var ErrKeyFileNotReplaced = errors.New("the key file cannot be replaced")

// replaceKeyFile calls buildContent with the file's resolved path, while it holds the file's lock.
func replaceKeyFile(path string, buildContent func(path string) ([]byte, error)) error {
	// The rename must replace the target of a symbolic link, or erased secrets would remain there.
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("read key file: %w", err)
	}
	lock, err := fileio.LockFile(path + ".lock")
	if err != nil {
		return fmt.Errorf("%w: %w", ErrKeyFileNotReplaced, err)
	}
	defer lock.Close()
	// A writer that crashed may have left a copy of secrets that have since been erased.
	if err := fileio.RemoveTemporaryFiles(path); err != nil {
		return fmt.Errorf("%w: %w", ErrKeyFileNotReplaced, err)
	}
	content, err := buildContent(path)
	if err != nil {
		return err
	}
	if err := fileio.ReplaceFile(path, content, 0o600); err != nil {
		return fmt.Errorf("%w: %w", ErrKeyFileNotReplaced, err)
	}
	return nil
}
