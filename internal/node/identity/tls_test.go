package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

func newTestIdentity(t *testing.T, seed byte, hosts ...string) *Identity {
	t.Helper()
	result, err := New(signature.NewPrivateKey([32]byte{seed}), hosts...)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// connectPeers runs both sides of a handshake over loopback.
func connectPeers(t *testing.T, clientConfig, serverConfig *tls.Config) (client, server *tls.Conn, err error) {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	serverResult := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			server = conn.(*tls.Conn)
			t.Cleanup(func() { conn.Close() })
			err = server.Handshake()
		}
		serverResult <- err
	}()
	if client, err = tls.Dial("tcp", listener.Addr().String(), clientConfig); err == nil {
		t.Cleanup(func() { client.Close() })
	}
	err = errors.Join(err, <-serverResult)
	return client, server, err
}

func expectPeerKey(t *testing.T, conn *tls.Conn, expected signature.PublicKey) {
	t.Helper()
	if key, err := GetPeerKey(conn.ConnectionState()); err != nil || key != expected {
		t.Fatalf("the peer's key is %s, %v; expected %s", key, err, expected)
	}
}

func TestLeavesRenewWithoutInterruptingConnections(t *testing.T) {
	dialer, listener := newTestIdentity(t, 1), newTestIdentity(t, 2)
	now := time.Now()
	dialer.now, listener.now = func() time.Time { return now }, func() time.Time { return now }
	clientConfig, serverConfig := dialer.NewDialConfig(listener.GetPublicKey()), listener.NewServerConfig()
	firstClient, firstServer, err := connectPeers(t, clientConfig, serverConfig)
	if err != nil {
		t.Fatal(err)
	}
	previous := firstClient.ConnectionState().PeerCertificates[0]
	for _, step := range []time.Duration{time.Hour, defaultRenewalInterval, time.Hour, 10 * 365 * 24 * time.Hour,
		-30 * 24 * time.Hour} {
		now = now.Add(step)
		client, server, err := connectPeers(t, clientConfig, serverConfig)
		if err != nil {
			t.Fatalf("after a step of %s: %v", step, err)
		}
		expectPeerKey(t, client, listener.GetPublicKey())
		expectPeerKey(t, server, dialer.GetPublicKey())
		leaf := client.ConnectionState().PeerCertificates[0]
		if isSameKey := bytes.Equal(leaf.RawSubjectPublicKeyInfo,
			previous.RawSubjectPublicKeyInfo); isSameKey != (step == time.Hour) {
			t.Fatalf("after a step of %s, isSameKey is %t", step, isSameKey)
		}
		previous = leaf

		_, writeErr := firstClient.Write([]byte{1})
		if _, readErr := io.ReadFull(firstServer, make([]byte, 1)); writeErr != nil || readErr != nil {
			t.Fatalf("the first connection failed: %v, %v", writeErr, readErr)
		}
	}
}

func TestWrongCertificatesAreRefused(t *testing.T) {
	listener, victim, stale := newTestIdentity(t, 1), newTestIdentity(t, 2), newTestIdentity(t, 3)
	stale.now = func() time.Time { return time.Now().Add(-defaultRenewalInterval - maxClockSkew - time.Minute) }
	ownLeaf, ownErr := newTestIdentity(t, 4).getLeaf()
	expiredLeaf, expiredErr := stale.getLeaf()
	if err := errors.Join(ownErr, expiredErr); err != nil {
		t.Fatal(err)
	}
	presentChain := func(chain ...[]byte) *tls.Config {
		return newClientConfig(tls.Certificate{Certificate: chain, PrivateKey: ownLeaf.PrivateKey},
			[]signature.PublicKey{listener.GetPublicKey()})
	}
	oldVersion := victim.NewDialConfig(listener.GetPublicKey())
	oldVersion.MinVersion, oldVersion.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for expected, clientConfig := range map[string]*tls.Config{
		"the server's identity key is":   victim.NewDialConfig(stale.GetPublicKey()),
		"not signed by its identity key": presentChain(ownLeaf.Certificate[0], victim.root.Raw),
		"invalid signature":              presentChain(victim.root.Raw),
		"the chain has 3 certificates":   presentChain(ownLeaf.Certificate[0], ownLeaf.Certificate[1], victim.root.Raw),
		"didn't provide a certificate":   presentChain(),
		"check both clocks":              newClientConfig(*expiredLeaf, []signature.PublicKey{listener.GetPublicKey()}),
		"unsupported versions":           oldVersion,
	} {
		if _, _, err := connectPeers(t, clientConfig, listener.NewServerConfig()); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("received %v, expected %q", err, expected)
		}
	}
}

// A client with ordinary X.509 verification, such as curl, needs only the PEM files.
func TestStandardClientVerifiesHostAndRoot(t *testing.T) {
	directory := t.TempDir()
	certificatePath, keyPath := filepath.Join(directory, "tenant.crt"), filepath.Join(directory, "tenant.key")
	created, err := CreateClientCredentials("tenant", certificatePath, keyPath)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(newTestIdentity(t, 1).EncodeRootCertificate())
	serverConfig := newTestIdentity(t, 1, "referee.example").NewServerConfig()
	for _, serverName := range []string{"referee.example", "127.0.0.1"} {
		_, server, err := connectPeers(t, &tls.Config{RootCAs: roots, ServerName: serverName,
			Certificates: []tls.Certificate{certificate}}, serverConfig)
		if err != nil {
			t.Fatal(err)
		}
		expectPeerKey(t, server, created.Key.GetPublicKey())
	}
}

func TestClientCredentialFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	created, firstErr := CreateClientCredentials("a", "a.crt", "a.key")
	_, secondErr := CreateClientCredentials("b", "b.crt", "b.key")
	loaded, loadErr := LoadClientCredentials("a.crt", "a.key")
	key, readErr := ReadCertificateKey("a.crt")
	if err := errors.Join(firstErr, secondErr, loadErr, readErr); err != nil {
		t.Fatal(err)
	}
	if key != created.Key.GetPublicKey() || key != loaded.Key.GetPublicKey() {
		t.Fatalf("keys differ: %s, %s, %s", key, created.Key.GetPublicKey(), loaded.Key.GetPublicKey())
	}
	for expected, paths := range map[string][2]string{"does not belong": {"a.crt", "b.key"},
		`type "CERTIFICATE"`: {"a.key", "a.crt"}} {
		if _, err := LoadClientCredentials(paths[0], paths[1]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("received %v, expected %q", err, expected)
		}
	}
}

// newClientConfig returns a TLS 1.3 client configuration that presents certificate and accepts
// only servers whose identity key is in serverKeys.
func newClientConfig(certificate tls.Certificate, serverKeys []signature.PublicKey) *tls.Config {
	return newVerifyingConfig(func() (*tls.Certificate, error) { return &certificate, nil }, nil,
		func() []signature.PublicKey { return serverKeys }, time.Now)
}

func TestRefusedCredentialsLeaveNoPrivateKey(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("a.crt", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := CreateClientCredentials("a", "a.crt", "a.key")
	if _, keyErr := os.Stat("a.key"); !errors.Is(err, os.ErrExist) || !errors.Is(keyErr, os.ErrNotExist) {
		t.Errorf("the error is %v, and that for the key file %v, expected an existing certificate and no key", err, keyErr)
	}
}
