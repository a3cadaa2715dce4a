package identity

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// refusalLifetime is how long the failure of a certificate's command stands for further calls of it. A device may lock
// after a few wrong PINs.
const refusalLifetime = 10 * time.Second

// ErrCertificateCommand is wrapped by the errors of a CertificateSource. No other replica would avoid them.
var ErrCertificateCommand = errors.New("the certificate's key has not signed")

// CertificateSource supplies a client's TLS certificate. If a command holds the key, it signs a leaf as a daemon's key
// does, which serves all connections. No handshake then waits for the device. It is safe for concurrent use.
type CertificateSource struct {
	certificate tls.Certificate
	// signer is nil if certificate signs handshakes itself.
	signer    *commandSigner
	cancel    context.CancelFunc
	renewals  singleflight.Group
	isSigning atomic.Bool

	// mutex is held while the command runs.
	mutex      sync.Mutex
	leaf       *tls.Certificate
	err        error
	resultTime time.Time
}

// NewCertificateSource returns a source whose command has timeout, as in KeyReader. The caller must close it.
func NewCertificateSource(certificate tls.Certificate, timeout time.Duration) *CertificateSource {
	ctx, cancel := context.WithCancel(context.Background())
	source := &CertificateSource{certificate: certificate, cancel: cancel}
	if signer, isCommand := certificate.PrivateKey.(*commandSigner); isCommand {
		source.signer = signer.bindReader(KeyReader{ctx, timeout})
	}
	return source
}

// GetCertificate may wait for the command. Call it before a dial, so that the handshake finds its result.
func (s *CertificateSource) GetCertificate() (*tls.Certificate, error) {
	if s.signer == nil {
		return &s.certificate, nil
	}
	leaf, err, _ := s.renewals.Do("", func() (any, error) { return s.renewLeaf() })
	return leaf.(*tls.Certificate), err
}

// renewLeaf runs the command unless its last result still applies. A timeout applies only to those who waited for it.
func (s *CertificateSource) renewLeaf() (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now().Round(0) // Replicas compare the validity with the wall clock.
	if age := now.Sub(s.resultTime); age >= 0 && (s.leaf != nil && age < defaultRenewalInterval ||
		s.err != nil && !errors.Is(s.err, context.DeadlineExceeded) && age < refusalLifetime) {
		return s.leaf, s.err
	}
	s.isSigning.Store(true)
	defer s.isSigning.Store(false)
	root, err := x509.ParseCertificate(s.certificate.Certificate[0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCertificateCommand, err)
	}
	template := newLeafTemplate(pkix.Name{CommonName: "Keyforge client"}, now, defaultRenewalInterval)
	if s.leaf, s.err = issueLeaf(template, root, s.signer); s.err != nil {
		s.err = fmt.Errorf("%w: %w", ErrCertificateCommand, s.err)
	}
	s.resultTime = time.Now().Round(0)
	return s.leaf, s.err
}

// IsSigning reports whether the command is running. s may be nil.
func (s *CertificateSource) IsSigning() bool { return s != nil && s.isSigning.Load() }

// Close kills a running command, and waits for its end. s may be nil.
func (s *CertificateSource) Close() {
	if s != nil {
		s.cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
	}
}
