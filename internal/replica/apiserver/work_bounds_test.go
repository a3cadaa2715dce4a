package apiserver_test

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// The fixture's barrier keeps its processor slot, so its delay stands for computation.
func TestOneTenantsReadsComputeInTurnWithAnothers(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const computeDuration, generationCount = 100 * time.Millisecond, 8
		alice, bob := s.newHTTPClient("alice", true), s.newHTTPClient("bob", true)
		readKey := func(caller *http.Client) {
			statusCode, body := s.postJSON(caller, keyforgev1.KeyforgeServiceGetKeyProcedure, `{"vault_id": "v"}`)
			if statusCode != http.StatusNotFound {
				t.Errorf("the read returned %d %s, expected 404", statusCode, body)
			}
		}
		readKey(alice)
		readKey(bob)
		s.queueDelay.Store(int64(computeDuration))
		startTime := time.Now()
		var reads sync.WaitGroup
		for range generationCount * 2 * runtime.GOMAXPROCS(0) {
			reads.Go(func() { readKey(alice) })
		}
		time.Sleep(computeDuration / 2)
		readKey(bob)
		if duration := time.Since(startTime); duration > 3*computeDuration {
			t.Errorf("bob's read ended after %v, expected at most %v", duration, 3*computeDuration)
		}
		reads.Wait()
		if duration := time.Since(startTime); duration < generationCount*computeDuration {
			t.Errorf("alice's reads took %v, expected at least %v with two per processor at once", duration,
				generationCount*computeDuration)
		}
	})
}

func TestFollowerForwardsABurstToTheLeaderGradually(t *testing.T) {
	const slotCount, slotDuration, callCount = 128, 250 * time.Millisecond, 4 * 128
	s := startService(t)
	certificate := protocoltest.Require(identity.NewClientCredentials("alice", protocoltest.NewKey("alice"))).Certificate
	follower := apilink.New(apilink.Options{Address: s.endpoints[1],
		TLS: identitytest.NewClientConfig(certificate, []signature.PublicKey{s.fixture.Genesis.Referees[1].Key})})
	defer follower.Close()
	var arrivalCount atomic.Int64
	startTime, allArrived := time.Now(), make(chan struct{})
	s.onReadBarrier.Store(new(func(ctx context.Context, index int) error {
		if index != 0 {
			return nil
		}
		if arrivalCount.Add(1) == callCount {
			close(allArrived)
		}
		apiserver.RunBlocking(ctx, func() { <-allArrived })
		return nil
	}))
	for range callCount {
		// The leader starts this method with a barrier. Only the arrival matters.
		go func() { _, _ = follower.Service.AuthorizeExport(t.Context(), new(keyforgev1.AuthorizeExportRequest)) }()
	}
	select {
	case <-allArrived:
	case <-time.After(time.Minute):
		close(allArrived)
		t.Fatalf("%d calls reached the leader, expected %d", arrivalCount.Load(), callCount)
	}
	if duration, expected := time.Since(startTime), (callCount/slotCount-1)*slotDuration; duration < expected {
		t.Errorf("%d calls reached the leader within %v, expected at least %v", callCount, duration, expected)
	}
}
