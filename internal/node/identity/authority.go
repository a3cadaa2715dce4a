package identity

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
)

// A client that knows only the genesis cannot authenticate a server whose key was replaced. It therefore asks for
// authorityServerName, and the server's root certificate then carries the signed changes in authorityExtension.
const authorityServerName = "authority.keyforge.invalid"

// authorityExtension lies under the example arc 2.999, because no other software receives it.
var authorityExtension = asn1.ObjectIdentifier{2, 999, 1}

// SetAuthority makes the identity's handshakes offer and learn authority changes. It must precede them.
func (i *Identity) SetAuthority(tracker *protocol.AuthorityTracker) { i.authority = tracker }

func (i *Identity) getServerCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	leaf, err := i.getLeaf()
	if err != nil || i.authority == nil || hello.ServerName != authorityServerName {
		return leaf, err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	authority := i.authority.GetAuthority()
	if authority.Number == 0 {
		return leaf, nil
	}
	if authority != i.extendedRootAuthority {
		if i.extendedRoot, err = i.createExtendedRoot(authority); err != nil {
			return nil, fmt.Errorf("create a root certificate with %d authority changes: %w", authority.Number, err)
		}
		i.extendedRootAuthority = authority
	}
	return &tls.Certificate{Certificate: [][]byte{leaf.Certificate[0], i.extendedRoot}, PrivateKey: leaf.PrivateKey}, nil
}

func (i *Identity) createExtendedRoot(authority *protocol.Authority) ([]byte, error) {
	changes, err := asn1.Marshal(authority.ListChanges(0))
	if err != nil {
		return nil, err
	}
	template := *i.root
	template.ExtraExtensions = []pkix.Extension{{Id: authorityExtension, Value: changes}}
	return x509.CreateCertificate(rand.Reader, &template, i.root, i.root.PublicKey, i.key.GetSigner())
}

// learnAuthority advances tracker by the valid changes in a server's certificates, whoever the server is.
func learnAuthority(tracker *protocol.AuthorityTracker, chain []*x509.Certificate) {
	for _, extension := range chain[len(chain)-1].Extensions {
		var changes [][]byte
		if extension.Id.Equal(authorityExtension) {
			if _, err := asn1.Unmarshal(extension.Value, &changes); err == nil {
				validity.LearnAuthority(tracker, changes)
			}
		}
	}
}

// NewReplicaClientConfig returns a TLS 1.3 client configuration that presents certificate, learns authority changes
// from the server, and then accepts it only if it has the current key of a replica.
func NewReplicaClientConfig(certificate tls.Certificate, tracker *protocol.AuthorityTracker) *tls.Config {
	return (&CertificateSource{certificate: certificate}).NewReplicaClientConfig(tracker)
}

// NewReplicaClientConfig is the function of that name with the certificates of s.
func (s *CertificateSource) NewReplicaClientConfig(tracker *protocol.AuthorityTracker) *tls.Config {
	listReplicaKeys := func() (keys []signature.PublicKey) {
		for _, referee := range tracker.GetAuthority().Referees {
			keys = append(keys, referee.Key)
		}
		return keys
	}
	return newVerifyingConfig(s.GetCertificate, tracker, listReplicaKeys, time.Now)
}

// ReadRootCertificate returns the identity key in the self-signed certificate at path, and the certificate as PEM.
func ReadRootCertificate(path string) (signature.PublicKey, []byte, error) {
	certificate, err := readCertificate(path)
	if err != nil {
		return signature.PublicKey{}, nil, err
	}
	key, err := getRootKey([]*x509.Certificate{certificate})
	return key, encodeCertificate(certificate.Raw), err
}
