package apiserver_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

// restorableService is a service whose clients share a checkpoint file, and follow it to a restored ledger.
type restorableService struct {
	*service
	checkpointPath string
	dialMutex      sync.Mutex
	sockets        []net.Conn
}

func startRestorableService(t *testing.T) *restorableService {
	return &restorableService{service: startService(t), checkpointPath: filepath.Join(t.TempDir(), "checkpoint")}
}

// restoreLedger continues from the ledger of newService.
func (s *restorableService) restoreLedger(t *testing.T) {
	s.dialMutex.Lock()
	defer s.dialMutex.Unlock()
	s.service = startService(t)
	for _, socket := range s.sockets {
		_ = socket.Close()
	}
}

func (s *restorableService) openProcess(t *testing.T, settings client.Config) *client.Client {
	endpoints := s.endpoints
	settings.CheckpointFile = s.checkpointPath
	settings.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		s.dialMutex.Lock()
		defer s.dialMutex.Unlock()
		socket, err := net.Dial(network, s.endpoints[slices.Index(endpoints, address)])
		if err == nil {
			s.sockets = append(s.sockets, socket)
		}
		return socket, err
	}
	return s.openClient(t, "alice", settings)
}

// runCreateCommand creates a key in a process of its own.
func (s *restorableService) runCreateCommand(t *testing.T, vaultID string) error {
	process := s.openProcess(t, client.Config{})
	_, err := process.CreateKey(t.Context(), vaultID, client.CreateOptions{})
	return errors.Join(err, process.Close())
}

func (s *restorableService) issueKeys(vaultIDs ...string) {
	for _, vaultID := range vaultIDs {
		s.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
	}
}

func (s *restorableService) readSavedSize() uint64 {
	var saved struct{ Checkpoint record.Checkpoint }
	content, _ := os.ReadFile(s.checkpointPath + ".state") // The size of a missing file is 0.
	_ = json.Unmarshal(content, &saved)
	return saved.Checkpoint.Size
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireDivergence[T any](_ T, err error) func(*testing.T) {
	return func(t *testing.T) {
		t.Helper()
		requireError(t, err, client.ErrLedgerDiverged, "does not extend")
	}
}

func TestRunningClientHonorsTheCheckpointOfAnotherProcess(t *testing.T) {
	s := startRestorableService(t)
	running := s.openProcess(t, client.Config{})
	requireSuccess(t, s.runCreateCommand(t, "lost"))
	savedSize := s.readSavedSize()
	s.restoreLedger(t)
	s.issueKeys("a", "b")
	requireDivergence(running.CreateKey(t.Context(), "lost", client.CreateOptions{}))(t)
	var readers sync.WaitGroup
	for range 32 { // Most of these reads are batched.
		readers.Go(func() {
			if _, err := running.GetKey(t.Context(), "a"); !errors.Is(err, client.ErrLedgerDiverged) {
				t.Errorf("the error is %v, expected ErrLedgerDiverged", err)
			}
		})
	}
	readers.Wait()
	if actual := s.readSavedSize(); actual != savedSize {
		t.Fatalf("the saved size changed from %d to %d", savedSize, actual)
	}
	requireSuccess(t, s.openProcess(t, client.Config{}).ResetCheckpoint())
	protocoltest.Require(running.CreateKey(t.Context(), "lost", client.CreateOptions{}))
}

func TestSaveKeepsASmallerCheckpointOfAnotherLedger(t *testing.T) {
	s := startRestorableService(t)
	lock := protocoltest.Require(fileio.LockFile(s.checkpointPath + ".lock")) // Delays both saves.
	before := s.openProcess(t, client.Config{})
	protocoltest.Require(before.CreateKey(t.Context(), "lost", client.CreateOptions{}))
	requireError(t, before.Close(), fileio.ErrLocked, "save the pinned checkpoint")
	s.restoreLedger(t)
	s.issueKeys("a", "b")
	after := s.openProcess(t, client.Config{})
	protocoltest.Require(after.GetKey(t.Context(), "b"))
	requireError(t, after.Close(), fileio.ErrLocked, "save the pinned checkpoint")
	requireSuccess(t, errors.Join(lock.Close(), before.Close(), after.Close()))
	if actual := s.readSavedSize(); actual != after.GetPinnedSize() {
		t.Fatalf("the saved size is %d, expected %d", actual, after.GetPinnedSize())
	}
	requireError(t, s.runCreateCommand(t, "lost"), client.ErrLedgerDiverged, "does not extend")
}

func TestFailedCheckpointSaveIsRepeated(t *testing.T) {
	s := startRestorableService(t)
	requireSuccess(t, os.Symlink("missing/lock", s.checkpointPath+".lock"))
	running := s.openProcess(t, client.Config{})
	protocoltest.Require(running.CreateKey(t.Context(), "vault", client.CreateOptions{}))
	time.Sleep(2 * time.Second) // The first save is due after one second.
	if actual := s.readSavedSize(); actual != 0 {
		t.Fatalf("the saved size is %d, although the lock cannot be created", actual)
	}
	requireSuccess(t, os.Remove(s.checkpointPath+".lock"))
	for deadline := time.Now().Add(30 * time.Second); s.readSavedSize() != running.GetPinnedSize(); {
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the checkpoint was not saved after the fault ended")
		}
	}
}

func TestResetPinsTheRestoredLedgerAndSurvivesClose(t *testing.T) {
	for _, ignoresCheckpoint := range []bool{false, true} {
		s := startRestorableService(t)
		running := s.openProcess(t, client.Config{})
		for _, vaultID := range []string{"a", "b", "c"} {
			protocoltest.Require(running.CreateKey(t.Context(), vaultID, client.CreateOptions{}))
		}
		s.restoreLedger(t)
		s.issueKeys("kept")
		requireDivergence(running.GetKey(t.Context(), "kept"))(t)
		resetting := s.openProcess(t, client.Config{IgnoreCheckpoint: ignoresCheckpoint})
		requireSuccess(t, errors.Join(resetting.ResetCheckpoint(), resetting.Close(), running.Close()))
		if actual, expected := s.readSavedSize(), s.fixture.GetView().Size; actual != expected {
			t.Fatalf("with IgnoreCheckpoint %t the saved size is %d, expected %d", ignoresCheckpoint, actual, expected)
		}
		requireSuccess(t, s.runCreateCommand(t, "kept"))
		s.restoreLedger(t)
		requireError(t, s.runCreateCommand(t, "kept"), client.ErrLedgerDiverged, "does not extend")
	}
}

func TestClientWithNothingToSaveNeedsNoLock(t *testing.T) {
	s := startRestorableService(t)
	requireSuccess(t, s.runCreateCommand(t, "vault"))
	defer protocoltest.Require(fileio.LockFile(s.checkpointPath + ".lock")).Close()
	requireSuccess(t, s.runCreateCommand(t, "vault"))
}

func TestResetByAnotherProcessDropsNoCheckpointOfTheAcceptedLedger(t *testing.T) {
	// A slow confirmation of the reset outlasts the client's delay of 1 s, so its background save comes first.
	for _, test := range []struct {
		isClosed          bool
		confirmationDelay time.Duration
	}{{true, 0}, {false, 0}, {true, 1500 * time.Millisecond}, {false, 1500 * time.Millisecond}} {
		s, isClosed := startRestorableService(t), test.isClosed
		resetting, running := s.openProcess(t, client.Config{}), s.openProcess(t, client.Config{})
		delayOnce := sync.OnceFunc(func() { time.Sleep(test.confirmationDelay) })
		resetOnce := sync.OnceFunc(func() {
			s.onReadBarrier.Store(nil)
			if err := resetting.ResetCheckpoint(); err != nil {
				t.Error(err)
			}
			s.issueKeys("concurrent")
			s.onReadBarrier.Store(new(func(context.Context, int) error {
				delayOnce()
				return nil
			}))
		})
		s.onReadBarrier.Store(new(func(context.Context, int) error {
			resetOnce()
			return nil
		}))
		key := protocoltest.Require(running.GetKey(t.Context(), "concurrent"))
		if size := resetting.GetPinnedSize(); size == 0 || size > key.LedgerIndex {
			t.Fatalf("the reset has pinned size %d, expected one that lacks index %d", size, key.LedgerIndex)
		}
		if isClosed {
			requireSuccess(t, running.Close())
		}
		for deadline := time.Now().Add(30 * time.Second); s.readSavedSize() <= key.LedgerIndex; {
			if time.Sleep(10 * time.Millisecond); isClosed || time.Now().After(deadline) {
				t.Fatalf("the saved size is %d, expected more than %d", s.readSavedSize(), key.LedgerIndex)
			}
		}
	}
}

func TestOverlappingProcessesLeaveExportsAvailableWithoutAReadLease(t *testing.T) {
	s := startRestorableService(t)
	lock := protocoltest.Require(fileio.LockFile(s.checkpointPath + ".lock")) // Delays both saves.
	first, second := s.openProcess(t, client.Config{}), s.openProcess(t, client.Config{})
	protocoltest.Require(first.CreateKey(t.Context(), "a", client.CreateOptions{}))
	protocoltest.Require(second.CreateKey(t.Context(), "b", client.CreateOptions{}))
	requireSuccess(t, errors.Join(lock.Close(), first.Close(), second.Close()))
	s.leaseRefusal.Store(refusal.New(refusal.NoQuorum, "the lease has expired"))
	s.requireResponse(t, "ListVerdicts", `{}`, "the lease has expired")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	requireSuccess(t, selectError(s.openProcess(t, client.Config{}).ExportKey(ctx, "a")))
}
