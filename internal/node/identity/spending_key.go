package identity

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// WriteSpendingKey stores key as a PKCS #8 PEM file. It fails with fs.ErrExist if path exists.
func WriteSpendingKey(path string, key crypto.Signer) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return fileio.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// WritePublicKey stores key as a PKIX PEM file. It fails with fs.ErrExist if path exists.
func WritePublicKey(path string, key crypto.PublicKey) error {
	encoded, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return err
	}
	return fileio.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded}), 0o644)
}

// ReadSpendingKey is the method of the zero KeyReader.
func ReadSpendingKey(path string) (crypto.Signer, error) { return KeyReader{}.ReadSpendingKey(path) }

// ReadSpendingKey reads the first PKCS #8 or SEC 1 private key of a PEM file, such as OpenSSL writes.
// path may also be exec:COMMAND.
func (r KeyReader) ReadSpendingKey(path string) (crypto.Signer, error) {
	key, _, err := r.ReadKeyOrPublicKey(path)
	if key == nil && err == nil {
		return nil, fmt.Errorf("%s holds only a public key, expected the private key", path)
	}
	return key, err
}

// ReadKeyOrPublicKey is ReadSpendingKey for a file that may hold only a public key in PKIX form.
// The signer is then nil.
func (r KeyReader) ReadKeyOrPublicKey(path string) (_ crypto.Signer, publicKey crypto.PublicKey, _ error) {
	if command, isCommand := strings.CutPrefix(path, fileio.KeyCommandPrefix); isCommand {
		signer, err := r.NewCommandSigner(command)
		if err != nil {
			return nil, nil, err
		}
		return signer, signer.Public(), nil
	}
	content, err := fileio.ReadFile(path, maxPEMFileSize)
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Contains(fileio.DecodeText(content), []byte("-----BEGIN")) { // A KMS exports DER, or its base64.
		publicKey = parsePublicKey(content)
	}
	content = fileio.DecodeText(content)
	var encryptionErr error
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if err := checkUnencrypted(path, block); err != nil {
			encryptionErr = err
			continue
		}
		var parsed any
		switch block.Type {
		case "OPENSSH PRIVATE KEY":
			return nil, nil, fmt.Errorf("%s is in OpenSSH's format, expected PKCS #8; generate a key with "+
				"`keyforge spending-key create` or `openssl genpkey -algorithm ed25519`", path)
		case "PRIVATE KEY":
			parsed, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case "PUBLIC KEY":
			publicKey, err = x509.ParsePKIXPublicKey(block.Bytes)
		case "EC PRIVATE KEY":
			parsed, err = x509.ParseECPrivateKey(block.Bytes)
		}
		if err != nil {
			return nil, nil, newSpendingKeyError(path, err)
		}
		if key, isSigner := parsed.(crypto.Signer); isSigner {
			return key, key.Public(), nil
		}
	}
	if publicKey != nil {
		return nil, publicKey, nil
	}
	if encryptionErr != nil {
		return nil, nil, encryptionErr
	}
	return nil, nil, fmt.Errorf("%s holds no unencrypted Ed25519 or P-256 private key in PEM form", path)
}
