package apiserver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

func (s *virtualService) connectExporter(t *testing.T) *client.Client {
	for index := range 200 {
		s.fixture.IssueKey(fmt.Sprint(index), group.Ed25519)
	}
	return s.connectClient(t, "alice", balancerAddress)
}

// loseExportingReplica stops the replica of the next export in its middle, and extends the ledger.
func (s *virtualService) loseExportingReplica() {
	s.setConditions(nettest.Conditions{BytesPerSecond: 100_000})
	time.AfterFunc(4*time.Second, func() {
		_ = s.replicas[0].Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fixture.IssueKey("later", group.Ed25519)
	})
}

func TestLedgerExportContinuesOnAnotherReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectExporter(t)
		var expected, actual bytes.Buffer
		requireSuccess(t, s.connectClient(t, "alice", s.endpoints[0]).ExportLedger(t.Context(), &expected))
		s.loseExportingReplica()
		if err := alice.ExportLedger(t.Context(), &actual); err != nil || actual.String() != expected.String() {
			t.Errorf("the export returned %v with %d bytes, expected the %d of an uninterrupted one", err, actual.Len(),
				expected.Len())
		}
	})
}

// progressBuffer restarts timer at each write, with the CLI's default progress timeout.
type progressBuffer struct {
	bytes.Buffer
	timer *time.Timer
}

func (b *progressBuffer) Write(data []byte) (int, error) {
	b.timer.Reset(10 * time.Second)
	return b.Buffer.Write(data)
}

func TestLedgerExportFailsOverAfterLinkOutages(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var expected bytes.Buffer
		requireSuccess(t, s.connectExporter(t).ExportLedger(t.Context(), &expected))
		var reachableIndex atomic.Int32 // It is -1 during an outage.
		alice := s.openClient(t, "alice", client.Config{Endpoints: s.endpoints,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if index := reachableIndex.Load(); index < 0 || address != s.endpoints[index] {
					return nil, net.ErrClosed
				}
				return s.dialAddress(ctx, network, address)
			}})
		s.replicas[0].SetConditions(nettest.Conditions{BytesPerSecond: 40_000})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		actual, result := &progressBuffer{timer: time.AfterFunc(time.Minute, cancel)}, make(chan error, 1)
		go func() { result <- alice.ExportLedger(ctx, actual) }()
		for range 3 {
			time.Sleep(3 * time.Second)
			reachableIndex.Store(-1)
			s.replicas[0].ResetConnections()
			time.Sleep(5 * time.Second)
			reachableIndex.Store(0)
		}
		time.Sleep(3 * time.Second)
		if len(result) > 0 {
			t.Fatalf("the export returned %v before the loss of its replica", <-result)
		}
		reachableIndex.Store(1)
		requireSuccess(t, s.replicas[0].Close())
		if err := <-result; err != nil || actual.String() != expected.String() {
			t.Errorf("the export returned %v with %d bytes, expected the %d of an uninterrupted one", err, actual.Len(),
				expected.Len())
		}
	})
}

func TestExportWithRecoveryDataContinuesOnAnotherReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.connectExporter(t)
		var expected, actual bytes.Buffer
		requireSuccess(t, s.connectClient(t, "alice", s.endpoints[0]).ExportLedgerWithRecoveryData(t.Context(), &expected))
		s.loseExportingReplica()
		if err := alice.ExportLedgerWithRecoveryData(t.Context(), &actual); err != nil ||
			actual.String() != expected.String() {
			t.Errorf("the export returned %v with %d bytes, expected the %d of an uninterrupted one", err, actual.Len(),
				expected.Len())
		}
	})
}

func TestStreamIntoAFileStartsAgainOnAnotherReplica(t *testing.T) {
	const earlierContent = "earlier content"
	for _, isBackup := range []bool{false, true} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			path := filepath.Join(t.TempDir(), "file")
			requireSuccess(t, os.WriteFile(path, []byte(earlierContent), 0o600))
			file := protocoltest.Require(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0))
			defer file.Close()
			s.issueGenerations("alice", 100)
			s.loseExportingReplica()
			var sizeAtLoss atomic.Int64
			time.AfterFunc(4*time.Second, func() {
				sizeAtLoss.Store(protocoltest.Require(file.Stat()).Size())
				s.setConditions(nettest.Conditions{})
			})
			if isBackup {
				requireSuccess(t, s.connectClient(t, s.getAdministratorName(), balancerAddress).BackUpReferee(t.Context(), file))
			} else {
				requireSuccess(t, s.connectClient(t, "alice", balancerAddress).StreamKeyFile(t.Context(), "v", file))
			}
			actual, isKept := bytes.CutPrefix(protocoltest.Require(os.ReadFile(path)), []byte(earlierContent))
			var expected bytes.Buffer
			if isBackup {
				requireSuccess(t, writeSeededBackup(&expected, [32]byte(actual)))
			} else {
				requireSuccess(t, s.connectClient(t, "alice", s.endpoints[1]).StreamKeyFile(t.Context(), "v", &expected))
			}
			if !isKept || !bytes.Equal(actual, expected.Bytes()) || sizeAtLoss.Load() <= int64(len(earlierContent)) {
				t.Errorf("the file had %d bytes at the loss, and has %d new ones, expected %d; it kept its content: %t",
					sizeAtLoss.Load(), len(actual), expected.Len(), isKept)
			}
		})
	}
}

func TestLedgerExportIntoAFileStartsAgainAfterAPrune(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice, path := s.connectExporter(t), filepath.Join(t.TempDir(), "file")
		s.fixture.CommitAction(&record.SetProtocolVersion{Version: protocol.LatestVersion})
		s.fixture.ReshareKey("0", 3)
		file := protocoltest.Require(os.Create(path))
		defer file.Close()
		s.loseExportingReplica()
		var sizeAtPrune atomic.Int64
		time.AfterFunc(4*time.Second+time.Millisecond, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			sizeAtPrune.Store(protocoltest.Require(file.Stat()).Size())
			s.fixture.PruneEntries()
		})
		requireSuccess(t, alice.ExportLedger(t.Context(), file))
		var expected bytes.Buffer
		requireSuccess(t, s.connectClient(t, "alice", s.endpoints[1]).ExportLedger(t.Context(), &expected))
		if actual := protocoltest.Require(os.ReadFile(path)); !bytes.Equal(actual, expected.Bytes()) ||
			!bytes.Contains(actual, []byte("prune_index")) || sizeAtPrune.Load() == 0 {
			t.Errorf("the file had %d bytes at the prune, and has %d, expected the %d of a pruned ledger", sizeAtPrune.Load(),
				len(actual), expected.Len())
		}
	})
}

func TestStreamsWithoutAFailoverFailWithTheirReplica(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			s.issueGenerations("alice", 100)
			s.loseExportingReplica()
			knownissue.Bug{Name: "export-fails-with-its-replica"}.ExpectFailure(t, func() (err error) {
				if isBackup {
					err = s.connectClient(t, s.getAdministratorName(), balancerAddress).BackUpReferee(t.Context(), io.Discard)
				} else {
					err = s.connectClient(t, "alice", balancerAddress).StreamKeyFile(t.Context(), "v", io.Discard)
				}
				if err != nil {
					requireError(t, err, client.ErrUnavailable, "incomplete")
				}
				return err
			})
		})
	}
}
