package client

import (
	"crypto"
	"crypto/tls"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// PrivateKey holds a crypto.Signer where no printing or logging reaches it, also as an unexported field or under %p.
// The zero value holds none.
type PrivateKey struct {
	// getSigner is a function, because fmt prints the content of every other type of field.
	getSigner func() crypto.Signer
}

// NewPrivateKey wraps signer, which may be nil.
func NewPrivateKey(signer crypto.Signer) PrivateKey {
	return PrivateKey{func() crypto.Signer { return signer }}
}

// GetSigner returns the argument of NewPrivateKey.
func (k PrivateKey) GetSigner() crypto.Signer {
	if k.getSigner == nil {
		return nil
	}
	return k.getSigner()
}

// Certificate is PrivateKey for a certificate with its private key.
type Certificate struct {
	getTLSCertificate func() tls.Certificate
}

// NewCertificate wraps certificate.
func NewCertificate(certificate tls.Certificate) Certificate {
	return Certificate{func() tls.Certificate { return certificate }}
}

// GetTLSCertificate returns the argument of NewCertificate.
func (c Certificate) GetTLSCertificate() tls.Certificate {
	if c.getTLSCertificate == nil {
		return tls.Certificate{}
	}
	return c.getTLSCertificate()
}

// NewCommandSigner returns the key that the CLI calls exec:COMMAND. docs/hsm.md specifies the command.
func NewCommandSigner(command string) (crypto.Signer, error) {
	return identity.KeyReader{}.NewCommandSigner(command)
}
