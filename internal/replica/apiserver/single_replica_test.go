package apiserver_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// hideLaterRecords makes the leader answer every read from the present ledger.
func (s *virtualService) hideLaterRecords() { s.replicas[0].staleView.Store(s.fixture.GetView()) }

func TestOneReplicaCannotHideAKey(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.hideLaterRecords()
		s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		publicKey := protocoltest.Require(s.connectClient(t, "alice", s.endpoints[1]).GetKey(ctx, "v")).PublicKey
		for name, read := range map[string]func(*client.Client) error{
			"GetKey":    func(c *client.Client) error { return selectError(c.GetKey(ctx, "v")) },
			"FindKey":   func(c *client.Client) error { return selectError(c.FindKey(ctx, publicKey)) },
			"ExportKey": func(c *client.Client) error { return selectError(c.ExportKey(ctx, "v")) },
		} {
			if err := read(s.connectClient(t, "alice", s.endpoints[0])); !errors.Is(err, client.ErrNotFound) {
				t.Errorf("%s at the leader alone: the error is %v, expected ErrNotFound", name, err)
			}
			if err := read(s.connectClient(t, "alice", s.endpoints...)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
		c := s.connectClient(t, "alice", s.endpoints...)
		var readers sync.WaitGroup
		for index := range 32 { // Most of these reads are batched.
			readers.Go(func() {
				vaultID, expected := "v", error(nil)
				if index%2 == 1 {
					vaultID, expected = fmt.Sprint(index), client.ErrNotFound
				}
				if _, err := c.GetKey(ctx, vaultID); !errors.Is(err, expected) {
					t.Errorf("the error for vault %s is %v, expected %v", vaultID, err, expected)
				}
			})
		}
		readers.Wait()
	})
}

func TestMissingVaultNeedsASecondReplica(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		c := s.connectClient(t, "alice", s.endpoints...)
		for index, expected := range []error{client.ErrNotFound, client.ErrNotFound, client.ErrNotFound,
			client.ErrUnavailable} {
			requireSuccess(t, s.replicas[index+1].Close())
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			if _, err := c.GetKey(ctx, "absent"); !errors.Is(err, expected) {
				t.Errorf("the error with %d stopped replicas is %v, expected %v", index+1, err, expected)
			}
			cancel()
		}
	})
}

func TestOneReplicaCannotHideAVerdict(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		session := s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
		s.hideLaterRecords()
		s.fixture.CommitBody(ledgertest.NewEquivocation(session, 1))
		countVerdicts := func(endpoints ...string) (count int) {
			for _, err := range s.connectClient(t, "alice", endpoints...).ListVerdicts(t.Context(), 0) {
				requireSuccess(t, err)
				count++
			}
			return count
		}
		leaderCount, count := countVerdicts(s.endpoints[0]), countVerdicts(s.endpoints...)
		if leaderCount != 0 || count != 1 {
			t.Errorf("the leader lists %d verdicts and all endpoints %d, expected 0 and 1", leaderCount, count)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireSuccess(t, findFirstError(s.connectClient(t, "alice", s.endpoints...).WatchVerdicts(ctx, 0)))
	})
}

func TestKnownIssueOneReplicaOmitsAKeyFromAListing(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.hideLaterRecords()
		s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
		knownissue.Bug{Name: "one-replica-decides-a-read"}.ExpectFailure(t, func() error {
			for _, err := range s.connectClient(t, "alice", s.endpoints...).ListKeys(t.Context(), "") {
				requireSuccess(t, err)
				return nil
			}
			return errors.New("the listing lacks the issued key")
		})
	})
}

// measureEventListing returns the time in which c lists eventCount events.
func measureEventListing(t *testing.T, c *client.Client, eventCount int) time.Duration {
	startTime, count := time.Now(), 0
	for _, err := range c.ListEvents(t.Context(), client.EventOptions{}) {
		requireSuccess(t, err)
		count++
	}
	if count != eventCount {
		t.Fatalf("the listing has %d events, expected %d", count, eventCount)
	}
	return time.Since(startTime)
}

func TestOneSlowReplicaDoesNotDelayEvents(t *testing.T) {
	const eventCount = 400
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		for index := range eventCount {
			s.issueKey(log.Owner{Tenant: "alice", VaultID: fmt.Sprint(index)}, fmt.Sprint(index), group.Ed25519)
		}
		slow := nettest.Conditions{BytesPerSecond: 100_000}
		s.replicas[0].SetConditions(slow)
		leaderDuration := measureEventListing(t, s.connectClient(t, "alice", s.endpoints[0]), eventCount)
		duration := measureEventListing(t, s.connectClient(t, "alice", s.endpoints...), eventCount)
		if leaderDuration < 6*time.Second || duration > 2*time.Second {
			t.Errorf("the listing takes %v at the leader alone, and %v with all endpoints", leaderDuration, duration)
		}
		s.setConditions(slow)
		duration = measureEventListing(t, s.connectClient(t, "alice", s.endpoints...), eventCount)
		if duration > leaderDuration*3/2 {
			t.Errorf("the listing takes %v if all links are slow, and %v at one", duration, leaderDuration)
		}
	})
}
