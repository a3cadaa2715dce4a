package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// NewServerConfig returns a TLS 1.3 server configuration that requires a well-formed client
// certificate of any identity key. The caller must authorize the result of GetPeerKey.
func (i *Identity) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		GetCertificate:         i.getServerCertificate,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifyChain(state.PeerCertificates, i.now())
			return err
		},
	}
}

// NewDialConfig returns a TLS 1.3 client configuration that accepts only the server serverKey.
func (i *Identity) NewDialConfig(serverKey signature.PublicKey) *tls.Config {
	listKeys := func() []signature.PublicKey { return []signature.PublicKey{serverKey} }
	return newVerifyingConfig(i.getLeaf, i.authority, listKeys, i.now)
}

// newVerifyingConfig calls listServerKeys after tracker, unless that is nil, has learned the server's changes.
func newVerifyingConfig(
	getCertificate func() (*tls.Certificate, error), tracker *protocol.AuthorityTracker,
	listServerKeys func() []signature.PublicKey, now func() time.Time,
) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection pins the identity key, which replaces the web PKI and host name checks.
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return getCertificate() },
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := verifyChain(state.PeerCertificates, now())
			if err == nil && tracker != nil {
				learnAuthority(tracker, state.PeerCertificates)
			}
			if serverKeys := listServerKeys(); err == nil && !slices.Contains(serverKeys, key) {
				err = fmt.Errorf(
					"wrong certificate: the server's identity key is %s, expected one of %s; check the address and the genesis file",
					key, serverKeys)
			}
			return err
		},
	}
	if tracker != nil {
		config.ServerName = authorityServerName
	}
	return config
}

// GetPeerKey returns the identity key of the peer of a connection whose handshake used one of this
// package's configurations. It does no cryptography, so it can be called for every request.
func GetPeerKey(state tls.ConnectionState) (signature.PublicKey, error) {
	return getRootKey(state.PeerCertificates)
}

func getRootKey(chain []*x509.Certificate) (signature.PublicKey, error) {
	if len(chain) != 1 && len(chain) != 2 {
		return signature.PublicKey{},
			fmt.Errorf("wrong certificate: the chain has %d certificates, expected a self-signed one or a leaf and its root",
				len(chain))
	}
	root := chain[len(chain)-1]
	key, ok := root.PublicKey.(ed25519.PublicKey)
	if !ok {
		return signature.PublicKey{}, fmt.Errorf("wrong certificate: the identity key's algorithm is %s, expected Ed25519",
			root.PublicKeyAlgorithm)
	}
	return signature.PublicKey(key), nil
}

// verifyChain returns the identity key that signed chain[0]. The handshake has proved possession of
// chain[0]'s key. The root only carries the identity key, so its other fields are irrelevant.
func verifyChain(chain []*x509.Certificate, now time.Time) (signature.PublicKey, error) {
	key, err := getRootKey(chain)
	if err != nil {
		return key, err
	}
	leaf := chain[0]
	if leaf.SignatureAlgorithm != x509.PureEd25519 || !ed25519.Verify(key[:], leaf.RawTBSCertificate, leaf.Signature) {
		return key, errors.New("wrong certificate: it is not signed by its identity key " + key.String())
	}
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return key, fmt.Errorf("wrong certificate: it is valid from %s to %s and the time is %s; check both clocks",
			leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return key, nil
}
