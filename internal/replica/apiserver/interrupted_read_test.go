package apiserver_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestKeyExportFailsOverDuringItsResponse(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		c := s.connectClient(t, "alice", s.endpoints...)
		measureCreate(t, c, "vault")
		size := len(protocoltest.Require(c.ExportKey(t.Context(), "vault")))
		var dialCount atomic.Int32
		c = s.openClient(t, "alice", client.Config{Endpoints: s.endpoints,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address != s.endpoints[0] {
					return s.dialAddress(ctx, network, address)
				}
				if dialCount.Add(1) > 1 {
					return nil, net.ErrClosed
				}
				socket, err := s.dialAddress(ctx, network, address)
				return truncatedSocket{socket, io.LimitReader(socket, int64(size))}, err
			}})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if file, err := c.ExportKey(ctx, "vault"); err != nil || !json.Valid(file) || dialCount.Load() < 2 {
			t.Errorf("the export has %d bytes and error %v after %d dials, expected %d bytes after a broken connection",
				len(file), err, dialCount.Load(), size)
		}
	})
}

func TestFinishedExportsDoNotDisplaceAnInterruptedBackup(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var dialCount atomic.Int32
		restored := make(chan struct{})
		interrupted := s.openClient(t, s.getAdministratorName(), client.Config{Endpoints: s.endpoints[:1],
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if dialCount.Add(1) > 1 {
					<-restored
					return s.dialAddress(ctx, network, address)
				}
				socket, err := s.dialAddress(ctx, network, address)
				return truncatedSocket{socket, io.LimitReader(socket, backupSize/4)}, err
			}})
		result := make(chan error, 1)
		go func() { result <- interrupted.BackUpReferee(t.Context(), io.Discard) }()
		time.Sleep(10 * time.Second)
		other := s.connectClient(t, s.getAdministratorName(), s.endpoints[0])
		for range 20 {
			requireSuccess(t, other.ExportLedger(t.Context(), io.Discard))
		}
		if len(result) > 0 {
			t.Error("the backup has ended during the outage")
		}
		close(restored)
		requireSuccess(t, <-result)
	})
}

func TestPausedReplicaDoesNotStallAnAuditListingWithASharedCheckpointFile(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.commitAuthorizations(1)
		settings := client.Config{Endpoints: s.endpoints, DialContext: s.dialAddress,
			CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
		c := s.openClient(t, "alice", settings)
		for _, replica := range s.replicas[3:] {
			replica.SetConditions(nettest.Conditions{PauseEnd: time.Now().Add(time.Hour)})
		}
		for number := range 8 {
			other := s.openClient(t, "alice", settings)
			measureCreate(t, other, fmt.Sprint("vault-", number))
			requireSuccess(t, other.Close())
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := findFirstError(c.ListAuditEvents(ctx, client.AuditOptions{}))
			cancel()
			requireSuccess(t, err)
			if actual, expected := c.GetPinnedSize(), other.GetPinnedSize(); actual != expected {
				t.Errorf("the pinned size is %d, expected %d", actual, expected)
			}
		}
	})
}
