package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestServerLeafMustBeSignedByThePinnedRoot(t *testing.T) {
	dialer, expected := newTestIdentity(t, 1), newTestIdentity(t, 2)
	own := protocoltest.Require(newTestIdentity(t, 3).getLeaf())
	forged := tls.Certificate{Certificate: [][]byte{own.Certificate[0], expected.root.Raw}, PrivateKey: own.PrivateKey}
	_, _, err := connectPeers(t, dialer.NewDialConfig(expected.GetPublicKey()),
		&tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{forged}})
	if err == nil || !strings.Contains(err.Error(), "not signed by its identity key") {
		t.Fatalf("the error is %v, expected a refusal of the leaf", err)
	}
}

func TestCertificateFileMustBeSelfSigned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tenant.crt")
	for index, encoded := range protocoltest.Require(newTestIdentity(t, 1).getLeaf()).Certificate {
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readCertificate(path); (err == nil) != (index == 1) {
			t.Errorf("the error for certificate %d of the chain is %v", index, err)
		}
	}
}

func TestLeafMustDeclareEd25519(t *testing.T) {
	leaf := *newTestIdentity(t, 1).root
	for _, leaf.SignatureAlgorithm = range []x509.SignatureAlgorithm{x509.PureEd25519, x509.ECDSAWithSHA256} {
		_, err := verifyChain([]*x509.Certificate{&leaf}, leaf.NotBefore)
		if (err == nil) != (leaf.SignatureAlgorithm == x509.PureEd25519) {
			t.Errorf("the error for algorithm %s is %v", leaf.SignatureAlgorithm, err)
		}
	}
}
