package apiserver_test

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

func TestFinishedExportsLeaveMemoryForOtherCalls(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.issueGenerations("alice", 200)
		id, body := s.requestExport(t, "alice", "", "0", http.StatusOK)
		// The last windows of these exports exceed the replica's shared memory. Each tenant makes 16.
		for index := range (420 << 20) / min(len(body), apilink.StreamWindowSize) {
			tenant := fmt.Sprint("exporter-", index/16)
			if index%16 == 0 {
				s.addTenant(tenant)
			}
			if _, received := s.requestExport(t, tenant, "", "0", http.StatusOK); len(received) < len(body) {
				t.Fatalf("export %d returned %.300q, expected the ledger", index, received)
			}
		}
		s.requestExport(t, "alice", id, strconv.Itoa(len(body)-100), http.StatusOK)
	})
}
