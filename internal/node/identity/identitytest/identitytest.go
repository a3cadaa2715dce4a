// Package identitytest connects tests to a node without the SDK.
package identitytest

import (
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
)

// NewClientConfig returns a TLS 1.3 client configuration that presents certificate, and accepts only servers whose
// chain names an identity key in serverKeys. It does not verify that chain.
func NewClientConfig(certificate tls.Certificate, serverKeys []signature.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := identity.GetPeerKey(state)
			if err == nil && !slices.Contains(serverKeys, key) {
				err = fmt.Errorf("the server's identity key is %s, expected one of %s", key, serverKeys)
			}
			return err
		},
	}
}
