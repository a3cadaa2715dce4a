// Package backup encrypts a key file with a passphrase, in the age format (age-encryption.org/v1).
// The plaintext is the key file itself, so `age --decrypt` also restores it.
package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"filippo.io/age"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

const (
	// MinPassphraseLength is the fewest characters that Encrypt accepts.
	MinPassphraseLength = 12
	// MaxSize is the size limit of a backup in bytes.
	MaxSize = identity.MaxKeyFileSize + 4<<10
	// maxWorkFactor bounds the memory that a backup can make scrypt use to 1 GiB. Encrypt uses age's default, 18.
	maxWorkFactor = 20
)

// ErrWrongPassphrase means that the passphrase does not decrypt the backup.
var ErrWrongPassphrase = errors.New("the passphrase does not decrypt the backup")

// Encrypt returns the backup of keys.
func Encrypt(keys *identity.KeyFile, passphrase string) ([]byte, error) {
	if length := utf8.RuneCountInString(passphrase); length < MinPassphraseLength {
		return nil, fmt.Errorf("the passphrase has %d characters, expected at least %d", length, MinPassphraseLength)
	}
	plaintext, encodeErr := keys.Encode()
	recipient, recipientErr := age.NewScryptRecipient(passphrase)
	if err := errors.Join(encodeErr, recipientErr); err != nil {
		return nil, err
	}
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(plaintext)
	err = errors.Join(err, writer.Close())
	return ciphertext.Bytes(), err
}

// Decrypt is the inverse of Encrypt.
func Decrypt(ciphertext []byte, passphrase string) (*identity.KeyFile, error) {
	scryptIdentity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	scryptIdentity.SetMaxWorkFactor(maxWorkFactor)
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), scryptIdentity)
	if _, found := errors.AsType[*age.NoIdentityMatchError](err); found {
		return nil, ErrWrongPassphrase
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is not a valid age file: %w", err)
	}
	plaintext, err := io.ReadAll(reader)
	if err != nil {
		return nil, fmt.Errorf("the backup is truncated or corrupt: %w", err)
	}
	return identity.DecodeKeyFile(plaintext)
}
