package apiserver_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func (s *virtualService) requireRefusals(t *testing.T, limit string, expectedCount float64) {
	t.Helper()
	var count float64
	for _, metric := range protocoltest.Require(s.replicas[0].metrics.Gather())[0].GetMetric() {
		if metric.GetLabel()[0].GetValue() == limit {
			count = metric.GetCounter().GetValue()
		}
	}
	if count != expectedCount || s.refusalLogCount.Load() != 1 {
		t.Errorf("limit %s has %.0f refusals and %d log records, expected %.0f and 1", limit, count,
			s.refusalLogCount.Load(), expectedCount)
	}
}

func TestConnectionFloodLocksNobodyOut(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var watcher sync.WaitGroup
		watcher.Go(func() {
			if statusCode, body := s.postJSON(s.newHTTPClient("bob", false), keyforgev1.KeyforgeServiceListVerdictsProcedure,
				`{"wait_ms": 3000}`); statusCode != http.StatusOK {
				t.Errorf("the request on the oldest connection returned %d %s", statusCode, body)
			}
		})
		time.Sleep(time.Second)
		for range 4200 {
			protocoltest.Require(s.dialAddress(t.Context(), "tcp", s.endpoints[0]))
		}
		if duration := measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "v"); duration > 2*sessionDuration {
			t.Errorf("the create took %s, expected at most 100ms", duration)
		}
		watcher.Wait()
		s.requireRefusals(t, "connections", 4202-4096)
	})
}

func TestWatchersDoNotDelayTheirTenantsCreates(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice := s.newHTTPClient("alice", true)
		s.postJSON(alice, keyforgev1.KeyforgeServiceListVerdictsProcedure, "{}")
		var watchers sync.WaitGroup
		for range 1100 {
			watchers.Go(func() { s.postJSON(alice, keyforgev1.KeyforgeServiceListVerdictsProcedure, `{"wait_ms": 2000}`) })
		}
		time.Sleep(time.Second)
		if duration := measureCreate(t, s.connectClient(t, "alice", s.endpoints[0]), "v"); duration > 2*sessionDuration {
			t.Errorf("the create took %s, expected at most 100ms", duration)
		}
		watchers.Wait()
		s.requireRefusals(t, "watch", 1100-1024)
	})
}
