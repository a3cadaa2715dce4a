package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
)

func TestOperatorsCannotQueueAheadOfAReplica(t *testing.T) {
	server, release := startNode(t, 1), make(chan struct{})
	var callCount atomic.Int32
	var callers sync.WaitGroup
	for range 64 {
		callers.Go(func() {
			server.callHandler(&peerState{role: RoleOperator}, func() {
				callCount.Add(1)
				<-release
			})
		})
	}
	waitUntil(t, "the operators' calls reach the limit", func() bool { return callCount.Load() >= maxOperatorCallCount })
	server.callHandler(&peerState{role: RoleReferee}, func() {
		if count := callCount.Load(); count > 2 {
			t.Errorf("%d calls for operators precede the replica's, expected at most 2", count)
		}
	})
	close(release)
	callers.Wait()
}

func TestKeepalivesOfALargePoolUseEveryGroup(t *testing.T) {
	const peerCount = 3000
	server := startNode(t, 1)
	server.Endpoint.mutex.Lock()
	defer server.Endpoint.mutex.Unlock()
	for index := range peerCount {
		server.getOrCreatePeer(signature.PublicKey{byte(index), byte(index >> 8)}, RoleOperator)
	}
	totalCount := 0
	for group, peers := range server.keepaliveGroups {
		totalCount += len(peers)
		if len(peers) == 0 || len(peers) > 2*minKeepaliveGroupSize {
			t.Errorf("group %d has %d peers, expected 1 to %d", group, len(peers), 2*minKeepaliveGroupSize)
		}
	}
	if totalCount != peerCount {
		t.Errorf("the groups have %d peers, expected %d", totalCount, peerCount)
	}
}

func TestOnlyAConnectedOperatorOfALargePoolRedialsADeadPeerSlowly(t *testing.T) {
	e := &Endpoint{options: Options{IsOperator: true, PoolSize: 5000}, peers: make(map[signature.PublicKey]*peerState)}
	requireDelay := func(duration, expected time.Duration) {
		t.Helper()
		if delay := e.computeMaxRedialDelay(errNoLink, duration); delay != expected {
			t.Errorf("the delay after %v with %d peers is %v, expected %v", duration, len(e.peers), delay, expected)
		}
	}
	for index := range byte(3) {
		requireDelay(time.Hour, maxRedialDelay)
		e.getOrCreatePeer(signature.PublicKey{index}, RoleReferee).links = []*link{nil}
	}
	requireDelay(0, maxRedialDelay)
	requireDelay(time.Hour, maxOperatorRedialDelay)
	e.options.PoolSize = 300
	requireDelay(time.Hour, maxRedialDelay)
	e.options.IsOperator, e.options.PoolSize = false, 5000
	requireDelay(time.Hour, maxRedialDelay)
}
