package client

import (
	"context"
	"crypto"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// writeKeyCommand creates a certificate in a new working directory, and returns the command of its key. That runs the
// file prelude before each signature.
func writeKeyCommand(t *testing.T, prelude string) string {
	t.Chdir(t.TempDir())
	protocoltest.Require(identity.CreateClientCredentials("tenant", "tenant.crt", "tenant.key"))
	writePrelude(prelude)
	protocoltest.Require(0, os.WriteFile("device.sh", []byte(`
[ $1 = sign ] || exec openssl pkey -in tenant.key -pubout
echo >>calls
. ./prelude
cat >input.$$
openssl pkeyutl -sign -inkey tenant.key -rawin -in input.$$`), 0o600))
	return "sh device.sh"
}

func writePrelude(prelude string) {
	protocoltest.Require(0, os.WriteFile("prelude", []byte(prelude), 0o600))
}

func countKeyCommandCalls() int {
	content, _ := os.ReadFile("calls") // It is absent before the first call.
	return len(content)
}

func waitForKeyCommandCalls(t *testing.T, count int) {
	for deadline := time.Now().Add(time.Minute); countKeyCommandCalls() < count; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the key's command has %d calls, expected %d", countKeyCommandCalls(), count)
		}
	}
}

func startClientWithKeyCommand(t *testing.T, prelude string, timeout time.Duration) (*Client, []*stubReplica) {
	settings, replicas := serveStubReplicas(t, "")
	credentials := protocoltest.Require(identity.LoadClientCredentials("tenant.crt", "exec:"+writeKeyCommand(t, prelude)))
	settings.Certificate, settings.CertificateTimeout = NewCertificate(credentials.Certificate), timeout
	c := protocoltest.Require(New(settings))
	t.Cleanup(func() { _ = c.Close() })
	return c, replicas
}

func TestRefusalOfACertificateCommandIsNotRepeated(t *testing.T) {
	c, _ := startClientWithKeyCommand(t, "exit 7", 0)
	_, err := getResponder(t, c, 5*time.Second)
	if requireErrorText(t, err, "exit status 7"); errors.Is(err, ErrUnavailable) || countKeyCommandCalls() != 1 {
		t.Errorf("the error is %v after %d calls, expected the command's error after 1", err, countKeyCommandCalls())
	}
}

func TestCertificateCommandRunsOnceAndOutsideTheHandshakes(t *testing.T) {
	c, replicas := startClientWithKeyCommand(t, "while [ ! -e released ]; do sleep 0.01; done", 0)
	for _, link := range c.replicas.links {
		link.IsConnected()
	}
	waitForKeyCommandCalls(t, 1)
	_, err := getResponder(t, c, time.Millisecond)
	requireErrorText(t, err, "its command has not exited")
	for _, replica := range replicas {
		if replica.connectionCount.Load() > 0 {
			t.Errorf("the handshake timeout of %s runs while the command does", replica.name)
		}
	}
	protocoltest.Require(0, os.WriteFile("released", nil, 0o600))
	for _, link := range c.replicas.links {
		protocoltest.Require(link.Service.GetStatus(t.Context(), nil))
	}
	if count := countKeyCommandCalls(); count != 1 {
		t.Errorf("five connections made %d calls of the command, expected 1", count)
	}
}

func TestCertificateCommandIsRepeatedAfterItsTimeout(t *testing.T) {
	c, _ := startClientWithKeyCommand(t, "sleep 100", time.Millisecond)
	var first error
	for range 2 {
		_, err := c.replicas.certificates.GetCertificate()
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, first) {
			t.Fatalf("the error is %v, expected a new timeout", err)
		}
		first = err
	}
}

func TestAbandonedKeyCommandsDoNotBlockLaterSignatures(t *testing.T) {
	const concurrentCommandCount = 8
	signer := protocoltest.Require(NewCommandSigner(writeKeyCommand(t, "sleep 100")))
	signDigest := func(ctx context.Context) error {
		return getError(bindSigner(ctx, signer).Sign(nil, []byte("digest"), crypto.Hash(0)))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range concurrentCommandCount + 1 {
		calls.Go(func() {
			if err := signDigest(ctx); !errors.Is(err, context.Canceled) {
				t.Errorf("the error of a canceled signature is %v", err)
			}
		})
	}
	waitForKeyCommandCalls(t, concurrentCommandCount)
	cancel()
	calls.Wait()
	writePrelude("")
	ctx, cancel = context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := signDigest(ctx); err != nil {
		t.Errorf("the signature after the device's outage failed: %v", err)
	}
}
