package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

const maxPEMFileSize = 64 << 10

// ClientCredentials identifies a tenant or an administrator.
type ClientCredentials struct {
	// Key is the identity key. It is nil if a command holds that.
	Key *signature.PrivateKey
	// Certificate is self-signed by Key.
	Certificate tls.Certificate
}

// Format implements fmt.Formatter. It omits the private key, which Certificate also holds.
func (c ClientCredentials) Format(state fmt.State, _ rune) { fmt.Fprint(state, c.LogValue()) }

// LogValue implements slog.LogValuer.
func (ClientCredentials) LogValue() slog.Value {
	return slog.StringValue("[redacted client credentials]")
}

// NewClientCredentials returns key with a self-signed certificate whose common name is name.
func NewClientCredentials(name string, key signature.Signer) (*ClientCredentials, error) {
	template := newPermanentTemplate(name)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	signer := key.GetSigner()
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", name, err)
	}
	return combineCredentials(key, encoded), nil
}

func combineCredentials(key signature.Signer, certificate []byte) *ClientCredentials {
	privateKey, _ := key.(*signature.PrivateKey)
	return &ClientCredentials{privateKey,
		tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key.GetSigner()}}
}

// CreateClientCredentials generates an identity key and writes it and its certificate as PEM files,
// which curl accepts as --key and --cert. It fails with fs.ErrExist if either file exists.
func CreateClientCredentials(name, certificatePath, privateKeyPath string) (*ClientCredentials, error) {
	credentials, err := NewClientCredentials(name, signature.NewPrivateKey(GenerateSecret()))
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(credentials.Certificate.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("encode private key for %q: %w", name, err)
	}
	if err := fileio.CreateFile(privateKeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
		0o600); err != nil {
		return nil, err
	}
	if err := credentials.WriteCertificate(certificatePath); err != nil {
		return nil, errors.Join(err, os.Remove(privateKeyPath)) // It would not match an existing certificate.
	}
	return credentials, nil
}

// WriteCertificate fails with fs.ErrExist if path exists.
func (c ClientCredentials) WriteCertificate(path string) error {
	return fileio.CreateFile(path, encodeCertificate(c.Certificate.Certificate[0]), 0o644)
}

// LoadClientCredentials reads a PEM certificate and its key, which is a path or exec:COMMAND. It runs no command:
// the certificate has the public key, with which each signature is verified.
func LoadClientCredentials(certificatePath, privateKeyPath string) (*ClientCredentials, error) {
	certificate, err := readCertificate(certificatePath)
	if err != nil {
		return nil, err
	}
	if command, isCommand := strings.CutPrefix(privateKeyPath, fileio.KeyCommandPrefix); isCommand {
		signer, err := KeyReader{}.parseCommandSigner(command, certificate.PublicKey)
		if err != nil {
			return nil, err
		}
		return combineCredentials(identitySigner{signer}, certificate.Raw), nil
	}
	key, err := ReadPrivateKey(privateKeyPath)
	if err != nil {
		return nil, err
	}
	signer := key.GetSigner()
	if !signer.Public().(ed25519.PublicKey).Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("the certificate %s does not belong to the private key %s", certificatePath,
			fileio.DescribeKeyPath(privateKeyPath))
	}
	return combineCredentials(key, certificate.Raw), nil
}

// ReadPrivateKey reads a PEM file with a PKCS #8 Ed25519 private key.
func ReadPrivateKey(path string) (*signature.PrivateKey, error) {
	der, err := readPEMBlock(path, "PRIVATE KEY")
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, fmt.Errorf("%s holds an unsupported or damaged key, expected Ed25519 (%w)", path, err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s holds a key of type %T, expected Ed25519", path, parsed)
	}
	return signature.NewPrivateKey([32]byte(key.Seed())), nil
}

// ReadCertificateKey returns the identity key in the self-signed PEM certificate at path.
func ReadCertificateKey(path string) (signature.PublicKey, error) {
	certificate, err := readCertificate(path)
	if err != nil {
		return signature.PublicKey{}, err
	}
	return getRootKey([]*x509.Certificate{certificate})
}

// readCertificate reads a self-signed Ed25519 certificate. Peers check its validity period.
func readCertificate(path string) (*x509.Certificate, error) {
	der, err := readPEMBlock(path, "CERTIFICATE")
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err == nil {
		_, err = verifyChain([]*x509.Certificate{certificate}, certificate.NotBefore)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

func readPEMBlock(path, blockType string) ([]byte, error) {
	content, err := fileio.ReadFile(path, maxPEMFileSize)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block != nil {
		if err := checkUnencrypted(path, block); err != nil {
			return nil, err
		}
	}
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s does not start with a PEM block of type %q", path, blockType)
	}
	return block.Bytes, nil
}
