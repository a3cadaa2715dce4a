// Package identity stores secret keys and turns them into TLS configurations.
//
// Every party is an Ed25519 identity key, and there is no certificate authority. A daemon's
// identity key self-signs a root certificate and signs a short-lived leaf, which is renewed in
// process. A client presents one self-signed certificate, or a leaf if a command holds its key. TLS proves which
// identity key the peer holds; the genesis and the ledger decide what that key may do.
package identity

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

const (
	defaultRenewalInterval = 24 * time.Hour
	maxRenewalInterval     = 365 * 24 * time.Hour
	// maxClockSkew is the clock difference between two peers that a handshake tolerates.
	maxClockSkew = 72 * time.Hour
)

// Identity is a daemon's TLS identity. It is safe for concurrent use.
type Identity struct {
	key   *signature.PrivateKey
	root  *x509.Certificate
	hosts []string
	now   func() time.Time
	// renewalInterval is the age at which the next handshake replaces the leaf and its key.
	renewalInterval time.Duration

	// authority may be nil.
	authority *protocol.AuthorityTracker

	mutex    sync.Mutex
	leaf     *tls.Certificate
	issuedAt time.Time
	// extendedRoot is root with the changes of extendedRootAuthority.
	extendedRoot          []byte
	extendedRootAuthority *protocol.Authority
}

// New returns the identity of key. Its leaf certificates are valid for loopback and for hosts (DNS
// names or IP addresses), which matters only to clients such as curl that check the host name.
func New(key *signature.PrivateKey, hosts ...string) (*Identity, error) {
	return NewWithRenewalInterval(key, 0, hosts...)
}

// NewWithRenewalInterval is New with the age at which a leaf is replaced. Zero selects 24 hours.
func NewWithRenewalInterval(key *signature.PrivateKey, interval time.Duration, hosts ...string) (*Identity, error) {
	if interval > maxRenewalInterval {
		return nil, fmt.Errorf("certificate_renewal_interval is %v, expected at most %v", interval, maxRenewalInterval)
	}
	template := newPermanentTemplate("Keyforge root " + key.GetPublicKey().String()[:16])
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.GetSigner().Public(), key.GetSigner())
	if err != nil {
		return nil, fmt.Errorf("create root certificate: %w", err)
	}
	root, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, fmt.Errorf("parse root certificate: %w", err)
	}
	hosts = append([]string{"localhost", "127.0.0.1", "::1"}, hosts...)
	return &Identity{key: key, root: root, hosts: hosts, now: time.Now, renewalInterval: cmp.Or(interval,
		defaultRenewalInterval)}, nil
}

// newPermanentTemplate returns a template without expiry (RFC 5280, section 4.1.2.5). It has no
// random or time-dependent field, so one key always yields the same certificate.
func newPermanentTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

// GetPublicKey returns the identity key.
func (i *Identity) GetPublicKey() signature.PublicKey { return i.key.GetPublicKey() }

// EncodeRootCertificate returns the root certificate as PEM, for use with curl's --cacert.
func (i *Identity) EncodeRootCertificate() []byte { return encodeCertificate(i.root.Raw) }

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// getLeaf returns the current leaf, renewing it if it is too old or the clock has moved back.
// Established connections are unaffected by a renewal.
func (i *Identity) getLeaf() (*tls.Certificate, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now := i.now().Round(0) // peers compare validity with the wall clock, not the monotonic clock
	if age := now.Sub(i.issuedAt); i.leaf != nil && age >= 0 && age < i.renewalInterval {
		return i.leaf, nil
	}
	template := newLeafTemplate(pkix.Name{CommonName: "Keyforge node"}, now, i.renewalInterval)
	for _, host := range i.hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, err := issueLeaf(template, i.root, i.key.GetSigner())
	if err != nil {
		return nil, fmt.Errorf("create leaf certificate for hosts %q: %w", i.hosts, err)
	}
	i.leaf, i.issuedAt = leaf, now
	return i.leaf, nil
}

func newLeafTemplate(subject pkix.Name, now time.Time, renewalInterval time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:     subject,
		NotBefore:   now.Add(-maxClockSkew),
		NotAfter:    now.Add(renewalInterval + maxClockSkew),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// issueLeaf returns a new key with the chain of template and root.
func issueLeaf(template, root *x509.Certificate, rootKey crypto.Signer) (*tls.Certificate, error) {
	seed := GenerateSecret()
	leafKey := ed25519.NewKeyFromSeed(seed[:])
	encoded, err := x509.CreateCertificate(rand.Reader, template, root, leafKey.Public(), rootKey)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{encoded, root.Raw}, PrivateKey: leafKey}, nil
}
