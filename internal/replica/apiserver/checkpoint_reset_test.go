package apiserver_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

func TestCallThatOverlapsAResetIsSavedWithoutTheReferee(t *testing.T) {
	s := startRestorableService(t)
	const runningIndex = 1
	resetting := s.openProcess(t, client.Config{Endpoints: s.endpoints[:runningIndex]})
	running := s.openProcess(t, client.Config{Endpoints: s.endpoints[runningIndex:][:1]})
	resetAndIssue := sync.OnceValue(func() error {
		err := resetting.ResetCheckpoint()
		s.issueKeys("lost")
		return err
	})
	// A hedged copy of the read waits too. It would otherwise precede the key.
	s.onReadBarrier.Store(new(func(ctx context.Context, index int) (err error) {
		if index == runningIndex {
			apiserver.RunBlocking(ctx, func() { err = resetAndIssue() })
		}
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

func (s *restorableService) openHookedProcess(t *testing.T, ignoresCheckpoint bool, onRead func()) *client.Client {
	certificate := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice"))).Certificate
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

func (s *restorableService) isCheckpointLocked() bool {
	lock, err := fileio.TryLockFile(s.checkpointPath + ".lock")
	if err == nil {
		_ = lock.Close()
	}
	return err != nil
}

func TestResetKeepsALargerCheckpointThatIsSavedMeanwhile(t *testing.T) {
	for _, ignoresCheckpoint := range []bool{false, true} {
		s := startRestorableService(t)
		var mutex sync.Mutex
		createCount, hasLocked := 0, false
		// Until the reset locks the file, a new key outdates each response. Only the first create saves its checkpoint: a
		// later read may run beside the reset, whose lock the save would wait for.
		resetting := s.openHookedProcess(t, ignoresCheckpoint, func() {
			mutex.Lock()
			defer mutex.Unlock()
			if hasLocked = hasLocked || s.isCheckpointLocked(); hasLocked {
				return
			}
			if createCount++; createCount > 1 {
				s.issueKeys(fmt.Sprint("concurrent-", createCount))
			} else if err := s.runCreateCommand(t, "concurrent"); err != nil {
				t.Error(err)
			}
		})
		requireSuccess(t, errors.Join(resetting.ResetCheckpoint(), resetting.Close()))
		if createCount < 2 || !hasLocked {
			t.Fatalf("%d creates preceded the lock, which was seen: %t; expected at least 2 and true", createCount, hasLocked)
		}
		if actual, expected := s.readSavedSize(), s.fixture.GetView().Size; actual != expected {
			t.Fatalf("with IgnoreCheckpoint %t the saved size is %d, expected %d", ignoresCheckpoint, actual, expected)
		}
	}
}

func TestResetCoversACallThatReturnsJustBeforeItsWrite(t *testing.T) {
	for _, ignoresCheckpoint := range []bool{false, true} {
		s := startRestorableService(t)
		running := s.openProcess(t, client.Config{})
		var createOnce sync.Once
		resetting := s.openHookedProcess(t, ignoresCheckpoint, func() {
			if !s.isCheckpointLocked() {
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
