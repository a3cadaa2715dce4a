package archive

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// ErrEncrypted is wrapped by the error about an encrypted file that is read without a Key.
var ErrEncrypted = errors.New("the backup is encrypted")

// keyID tells a wrong key from damage.
type keyID [16]byte

// Key encrypts the pages in a cluster's backups. Nil writes plaintext.
type Key struct {
	id   keyID
	aead cipher.AEAD
}

// NewKey takes the result of identity.KeyFile.DeriveArchiveSecret.
func NewKey(secret protocol.Secret) *Key {
	id := protocol.ComputeDigest("archive-key-id", secret[:])
	encryptionKey := protocol.ComputeDigest("archive-key", secret[:])
	aead, _ := chacha20poly1305.NewX(encryptionKey[:]) // Fails only for another key size.
	return &Key{keyID(id[:]), aead}
}

// encryptPage returns a random nonce followed by the ciphertext, or encoded itself if k is nil.
func (k *Key) encryptPage(encoded []byte) []byte {
	if k == nil {
		return encoded
	}
	nonce := make([]byte, k.aead.NonceSize(), k.aead.NonceSize()+len(encoded)+k.aead.Overhead())
	rand.Read(nonce)
	return k.aead.Seal(nonce, nonce, encoded, nil)
}

// decryptPage is the inverse of encryptPage. It overwrites payload.
func (k *Key) decryptPage(payload []byte) ([]byte, error) {
	if k == nil {
		return payload, nil
	}
	if len(payload) < k.aead.NonceSize() {
		return nil, errors.New("it is shorter than a nonce")
	}
	nonce, ciphertext := payload[:k.aead.NonceSize()], payload[k.aead.NonceSize():]
	return k.aead.Open(ciphertext[:0], nonce, ciphertext, nil)
}
