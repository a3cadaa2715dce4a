package apiserver_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

func TestCallThatOverlapsAResetIsSavedWithoutTheReferee(t *testing.T) {
	s := startRestorableService(t)
	resetting, running := s.openProcess(t, client.Config{}), s.openProcess(t, client.Config{})
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		if s.onReadBarrier.Swap(nil) == nil {
			return nil
		}
		err := resetting.ResetCheckpoint()
		s.issueKeys("lost")
		return err
	}))
	key := protocoltest.Require(running.GetKey(t.Context(), "lost"))
	resetSize := resetting.GetPinnedSize()
	if resetSize == 0 || resetSize > key.LedgerIndex {
		t.Fatalf("the reset has pinned size %d, expected one that lacks index %d", resetSize, key.LedgerIndex)
	}
	s.restoreLedger(t)
	requireSuccess(t, running.Close())
	if actual := s.readSavedSize(); actual <= key.LedgerIndex {
		t.Fatalf("the saved size is %d, expected more than %d", actual, key.LedgerIndex)
	}
	requireError(t, s.runCreateCommand(t, "lost"), client.ErrLedgerDiverged, "does not extend")
}

// hookedSigner calls onDigest before it signs anything but a TLS handshake.
type hookedSigner struct {
	crypto.Signer
	onDigest func()
}

func (s hookedSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if len(message) == len(protocol.Digest{}) {
		s.onDigest()
	}
	return s.Signer.Sign(random, message, options)
}

// hookedConnection calls onRead before it returns received data.
type hookedConnection struct {
	net.Conn
	onRead func()
}

func (c hookedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.onRead()
	}
	return count, err
}

func (s *restorableService) openHookedProcess(
	t *testing.T, ignoresCheckpoint bool, onDigest, onRead func(),
) *client.Client {
	certificate := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice"))).Certificate
	certificate.PrivateKey = hookedSigner{certificate.PrivateKey.(crypto.Signer), onDigest}
	process := protocoltest.Require(client.New(client.Config{Endpoints: s.endpoints[:1],
		Certificate: client.NewCertificate(certificate),
		Genesis:     protocoltest.EncodeGenesis(s.fixture.Genesis), CheckpointFile: s.checkpointPath,
		IgnoreCheckpoint: ignoresCheckpoint,
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			socket, err := net.Dial(network, address)
			return hookedConnection{socket, onRead}, err
		}}))
	t.Cleanup(func() { _ = process.Close() })
	return process
}

func TestResetKeepsALargerCheckpointThatIsSavedMeanwhile(t *testing.T) {
	for _, ignoresCheckpoint := range []bool{false, true} {
		s := startRestorableService(t)
		var concurrentSize uint64
		resetting := s.openHookedProcess(t, ignoresCheckpoint, func() { // The signature accepts the loss.
			if err := s.runCreateCommand(t, "concurrent"); err != nil {
				t.Error(err)
			}
			concurrentSize = s.readSavedSize()
		}, func() {})
		requireSuccess(t, errors.Join(resetting.ResetCheckpoint(), resetting.Close()))
		if actual := s.readSavedSize(); concurrentSize == 0 || actual != concurrentSize {
			t.Fatalf("with IgnoreCheckpoint %t the saved size is %d, expected %d", ignoresCheckpoint, actual, concurrentSize)
		}
	}
}

func TestResetCoversACallThatReturnsJustBeforeItsWrite(t *testing.T) {
	for _, ignoresCheckpoint := range []bool{false, true} {
		s := startRestorableService(t)
		running := s.openProcess(t, client.Config{})
		var createOnce sync.Once
		resetting := s.openHookedProcess(t, ignoresCheckpoint, func() {}, func() {
			if lock, err := fileio.TryLockFile(s.checkpointPath + ".lock"); err == nil {
				_ = lock.Close()
				return
			}
			createOnce.Do(func() {
				if _, err := running.CreateKey(t.Context(), "concurrent", client.CreateOptions{}); err != nil {
					t.Error(err)
				}
			})
		})
		requireSuccess(t, errors.Join(resetting.ResetCheckpoint(), resetting.Close()))
		createOnce.Do(func() { t.Error("the reset has received nothing while it held the lock") })
		if actual, expected := s.readSavedSize(), running.GetPinnedSize(); actual != expected {
			t.Fatalf("with IgnoreCheckpoint %t the saved size is %d, expected %d", ignoresCheckpoint, actual, expected)
		}
	}
}
