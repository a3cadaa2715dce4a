package apiserver_test

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv"
)

func (b fixtureBackend) RecordRowError() { b.rowErrorCount.Add(1) }

func TestRowErrorIsRecordedAndFailsOnlyItsRead(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const validCount = 16
		for index := range validCount {
			vaultID := fmt.Sprint("valid-", index)
			s.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
		}
		hash := protocoltest.Require(s.fixture.GetView().ComputeVaultHash(log.Owner{Tenant: "alice", VaultID: "invalid"}))
		batch := s.fixture.Store.NewBatch()
		batch.Set(append([]byte{ledger.KeyPrefix, 'e'}, hash[:]...), []byte{0xff})
		protocoltest.Require(hash, batch.Commit(kv.Sync))
		alice := s.connectClient(t, "alice", s.endpoints...)
		readInvalidVault := func() {
			if _, err := alice.GetKey(t.Context(), "invalid"); connect.CodeOf(err) != connect.CodeInternal {
				t.Errorf("the read has error %v, expected an internal error", err)
			}
		}
		readInvalidVault()
		if count := s.rowErrorCount.Load(); int(count) != len(s.replicas) {
			t.Errorf("%d row errors were recorded, expected one for each replica", count)
		}
		s.queueDelay.Store(int64(sessionDuration)) // The reads overlap, so most of them share a request.
		var reads sync.WaitGroup
		for index := range validCount {
			reads.Go(readInvalidVault)
			reads.Go(func() {
				if _, err := alice.GetKey(t.Context(), fmt.Sprint("valid-", index)); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	})
}
