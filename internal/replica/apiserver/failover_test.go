package apiserver_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

func TestFailedLeaderDelaysACreateByLittleMoreThanTheElection(t *testing.T) {
	for name, injectFault := range map[string]func(*virtualReplica){
		"killed":   func(r *virtualReplica) { _ = r.Close() },
		"paused":   func(r *virtualReplica) { r.SetConditions(nettest.Conditions{PauseEnd: time.Now().Add(time.Hour)}) },
		"isolated": func(r *virtualReplica) { r.isIsolated.Store(true) },
		"dropped":  func(r *virtualReplica) { r.DropConnections() },
	} {
		for _, isBalanced := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/balanced=%t", name, isBalanced), func(t *testing.T) {
				runVirtualService(t, func(t *testing.T, s *virtualService) {
					endpoints := s.endpoints
					if isBalanced {
						endpoints = []string{balancerAddress}
					}
					s.setConditions(nettest.Conditions{Delay: time.Millisecond})
					alice := s.connectClient(t, "alice", endpoints...)
					measureCreate(t, alice, "before")
					s.leader.Store(-1)
					injectFault(s.replicas[0])
					time.AfterFunc(300*time.Millisecond, func() { s.leader.Store(3) })
					during, after := measureCreate(t, alice, "during"), measureCreate(t, alice, "after")
					t.Log(during, after)
					if during > 500*time.Millisecond || after > 2*sessionDuration {
						t.Errorf("the creates took %s and %s, expected at most 500ms and 100ms", during, after)
					}
				})
			})
		}
	}
}

func TestSaturationAndDistanceCauseNoHedge(t *testing.T) {
	for name, slowDown := range map[string]func(*virtualService){
		"saturated": func(s *virtualService) { s.queueDelay.Store(int64(900 * time.Millisecond)) },
		"distant":   func(s *virtualService) { s.setConditions(nettest.Conditions{Delay: 100 * time.Millisecond}) },
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				slowDown(s)
				alice := s.connectClient(t, "alice", s.endpoints...)
				const createCount = 40
				var creates sync.WaitGroup
				for number := range createCount {
					creates.Go(func() { measureCreate(t, alice, fmt.Sprint("v", number)) })
					time.Sleep(time.Duration(number) * 10 * time.Millisecond)
				}
				creates.Wait()
				if s.createCount.Load() != createCount {
					t.Errorf("the replicas received %d creates, expected %d", s.createCount.Load(), createCount)
				}
			})
		})
	}
}

func TestClientSendsCreatesToTheReplicaAtItsSite(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.setConditions(nettest.Conditions{Delay: 35 * time.Millisecond})
		s.replicas[3].SetConditions(nettest.Conditions{Delay: time.Millisecond})
		alice := s.connectClient(t, "alice", s.endpoints...)
		for number := range 20 {
			measureCreate(t, alice, fmt.Sprint("v", number))
		}
		if count := s.replicas[3].servedCount.Load(); count < 15 {
			t.Errorf("the near replica served %d of 20 creates, expected at least 15", count)
		}
	})
}

func TestClientLeavesAnImpairedReplicaUntilItRecovers(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		alice, leader := s.connectClient(t, "alice", s.endpoints...), s.replicas[0]
		countServedCreates := func(isImpaired bool) int32 {
			leader.isImpaired.Store(isImpaired)
			for number := range 20 {
				measureCreate(t, alice, fmt.Sprint(isImpaired, "-", number))
				time.Sleep(time.Second)
			}
			return leader.servedCount.Swap(0)
		}
		if impaired, recovered := countServedCreates(true), countServedCreates(false); impaired > 2 || recovered < 10 {
			t.Errorf("the replica served %d of 20 creates while impaired and %d afterwards, expected at most 2 and at least 10",
				impaired, recovered)
		}
	})
}

func TestForwardedCallEndsAtALeaderChange(t *testing.T) {
	s := startService(t)
	s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
	leadership, endLeadership := context.WithCancel(t.Context())
	s.leadership.Store(&leadership)
	// The leader holds the first forwarded call until it is canceled.
	var forwardedCount atomic.Int32
	s.onReadBarrier.Store(new(func(ctx context.Context, index int) error {
		if index != 0 {
			return nil
		}
		if forwardedCount.Add(1) > 1 {
			return refusal.New(refusal.Rejected, "second attempt")
		}
		s.leadership.Store(nil)
		endLeadership()
		<-ctx.Done()
		return refusal.New(refusal.Rejected, "first attempt")
	}))
	_, err := s.openClient(t, "alice", client.Config{}).CheckKey(t.Context(), "v")
	requireError(t, err, client.ErrConflict, "second attempt")
}

func TestCallWithoutRetriesWaitsForSlowDNS(t *testing.T) {
	nettest.ReplaceResolver(t, func() []string {
		time.Sleep(2500 * time.Millisecond)
		return []string{"127.0.0.1"}
	})
	s := startService(t)
	settings := client.Config{Endpoints: []string{strings.Replace(s.endpoints[0], "127.0.0.1", "referee.test.", 1)}}
	err := s.openClient(t, "alice", settings).ValidateRecovery(t.Context(), 0, nil)
	requireError(t, err, client.ErrAccessDenied, "administrator")
}

func TestWatchReportsAnOutageAndItsEnd(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		startTime := time.Now()
		time.AfterFunc(20*time.Second, func() { s.setConditions(nettest.Conditions{PauseEnd: startTime.Add(time.Minute)}) })
		var events []string
		for _, err := range s.connectClient(t, "alice", s.endpoints...).WatchVerdictsAndOutages(ctx, 0, func(cause error) {
			events = append(events,
				fmt.Sprint(time.Since(startTime).Truncate(10*time.Second), errors.Is(cause, client.ErrUnavailable)))
		}) {
			requireError(t, err, context.DeadlineExceeded, "")
		}
		if expected := []string{"20s true", "1m0s false"}; !slices.Equal(events, expected) {
			t.Errorf("the watch reported %q, expected %q", events, expected)
		}
	})
}

// The replication layer's own timeout is as long, and says the same.
func TestReadBarrierThatTimesOutSaysThatTheStateMayBeStale(t *testing.T) {
	s := startService(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	s.onReadBarrier.Store(new(func(context.Context, int) error {
		if attemptCount.Add(1) > 2*protocol.RefereeCount {
			cancel()
		}
		return context.DeadlineExceeded
	}))
	_, err := s.openClient(t, "alice", client.Config{}).GetKey(ctx, "v")
	requireError(t, err, client.ErrUnavailable, "cannot confirm that its state is current")
}
