package apiserver_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// hideLaterRecords makes the leader answer every read from the present ledger.
func (s *virtualService) hideLaterRecords() { s.replicas[0].staleView.Store(s.fixture.GetView()) }

func TestVerdictListingRefusesTheLargestIndex(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var lastErr error
		for _, err := range s.connectClient(t, "alice", s.endpoints...).ListVerdicts(t.Context(), math.MaxUint64) {
			lastErr = err
		}
		requireError(t, lastErr, client.ErrInvalidArgument, "beyond every ledger")
	})
}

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

// cloneLedger returns a view that shows no later row.
func (s *service) cloneLedger() *ledger.View {
	cloned := protocoltest.Require(ledger.Load(s.fixture.Store.(*kvtest.Memory).Clone(), s.fixture.Genesis))
	cloned.SetVaultHashKey(s.keys.DeriveVaultHashKey())
	return cloned.GetView()
}

func listGenerations(t *testing.T, c *client.Client) (generations []uint32) {
	for key, err := range c.ListKeys(t.Context(), "") {
		requireSuccess(t, err)
		generations = append(generations, key.Generation)
	}
	return generations
}

func TestOneReplicaCannotOmitAKeyFromAListing(t *testing.T) {
	const shownCount = 12 // The first page has 8 keys.
	for _, hiddenID := range []string{"0", "a3", "h2", "k2", "z"} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			for index := range shownCount {
				vaultID := string(rune('a' + index))
				s.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
			}
			s.replicas[0].staleView.Store(s.cloneLedger())
			s.issueKey(log.Owner{Tenant: "alice", VaultID: hiddenID}, hiddenID, group.Ed25519)
			leaderCount := len(listGenerations(t, s.connectClient(t, "alice", s.endpoints[0])))
			count := len(listGenerations(t, s.connectClient(t, "alice", s.endpoints...)))
			if leaderCount != shownCount || count != shownCount+1 {
				t.Errorf("if the leader hides %q, it lists %d keys and all endpoints %d", hiddenID, leaderCount, count)
			}
		})
	}
}

func TestOneReplicaCanNeitherHideNorInventAClosing(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		f, owner := s.fixture, log.Owner{Tenant: "alice", VaultID: "v"}
		f.CommitAction(&record.SetProtocolVersion{Version: protocol.Version4})
		s.issueKey(owner, "v", group.Secp256k1)
		publicKey := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).GetKey(t.Context(), "v")).PublicKey
		for _, expected := range []string{client.StateClosing, client.StateOpen} {
			s.replicas[0].staleView.Store(s.cloneLedger())
			command := state.NewCommand(ledgertest.Now,
				ledgertest.NewClosingRequest(f.GetView(), publicKey, "alice", expected == client.StateOpen, ledgertest.Now))
			command.Owner = &owner
			f.CommitCommand(command)
			if protocoltest.Require(s.connectClient(t, "alice", s.endpoints[0]).GetKey(t.Context(), "v")).State == expected {
				t.Fatalf("the leader reports the state %s, expected the earlier one", expected)
			}
			for name, read := range map[string]func(*client.Client) *client.Key{
				"GetKey":  func(c *client.Client) *client.Key { return protocoltest.Require(c.GetKey(t.Context(), "v")) },
				"FindKey": func(c *client.Client) *client.Key { return protocoltest.Require(c.FindKey(t.Context(), publicKey)) },
				"GetExtendedKey": func(c *client.Client) *client.Key {
					return protocoltest.Require(c.GetExtendedKey(t.Context(), "v")).Key
				},
				"ListKeys": func(c *client.Client) (last *client.Key) {
					for key, err := range c.ListKeys(t.Context(), "") {
						last = protocoltest.Require(key, err)
					}
					return last
				},
			} {
				if actual := read(s.connectClient(t, "alice", s.endpoints...)).State; actual != expected {
					t.Errorf("%s reports the state %s, expected %s", name, actual, expected)
				}
			}
		}
	})
}

func TestOneReplicaCannotReturnAnEarlierGeneration(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		earlier := s.issueGenerations("alice", 2)
		requireGeneration := func(c *client.Client, expected uint32) {
			if key, err := c.GetKey(t.Context(), "v"); err != nil || key.Generation != expected {
				t.Errorf("the key is %v with error %v, expected generation %d", key, err, expected)
			}
		}
		// connectWithCache returns a client that has read the earlier generation.
		connectWithCache := func() *client.Client {
			c := s.connectClient(t, "alice", s.endpoints...)
			for _, view := range []*ledger.View{earlier, nil} {
				for _, replica := range s.replicas {
					replica.staleView.Store(view)
				}
				if view != nil {
					requireGeneration(c, 0)
				}
			}
			return c
		}
		cached := connectWithCache()
		s.replicas[0].staleView.Store(earlier)
		requireGeneration(s.connectClient(t, "alice", s.endpoints[0]), 0)
		requireGeneration(s.connectClient(t, "alice", s.endpoints...), 1)
		requireGeneration(cached, 1)
		finder := connectWithCache()
		s.replicas[0].staleView.Store(earlier)
		publicKey := protocoltest.Require(cached.GetKey(t.Context(), "v")).PublicKey
		if key, err := finder.FindKey(t.Context(), publicKey); err != nil || key.Generation != 1 {
			t.Errorf("the found key is %v with error %v, expected generation 1", key, err)
		}
		if generations := listGenerations(t, s.connectClient(t, "alice", s.endpoints...)); generations[0] != 1 {
			t.Errorf("the listing has the generations %v, expected 1", generations)
		}
		for _, follower := range s.replicas[1:] { // Batches go to followers.
			batching := connectWithCache()
			follower.staleView.Store(earlier)
			var readers sync.WaitGroup
			for range 32 {
				readers.Go(func() { requireGeneration(batching, 1) })
			}
			readers.Wait()
		}
	})
}

func TestFoundKeyWaitsForASecondReplicaOnlyIfThatAcceptsConnections(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
		c := s.connectClient(t, "alice", s.endpoints[:2]...)
		readKey := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return selectError(c.GetKey(ctx, "v"))
		}
		requireSuccess(t, readKey(time.Second))
		s.replicas[1].isIsolated.Store(true)
		if err := readKey(20 * time.Second); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("the error beside a connected replica without a leader is %v, expected ErrUnavailable", err)
		}
		requireSuccess(t, s.replicas[1].Close())
		requireSuccess(t, readKey(200*time.Millisecond))
	})
}

func TestListingsAndReadsContinueWithTwoReplicasWhileKeysAreCreated(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.setConditions(nettest.Conditions{Delay: 20 * time.Millisecond})
		s.issueKey(log.Owner{Tenant: "alice", VaultID: "v"}, "v", group.Ed25519)
		c := s.connectClient(t, "alice", s.endpoints...)
		for index := range 4 {
			issuedCount := len(listGenerations(t, c))
			var calls sync.WaitGroup
			calls.Go(func() {
				for number := range 10 { // Each vault precedes the earlier ones.
					vaultID := fmt.Sprint(99 - 10*index - number)
					s.issueKey(log.Owner{Tenant: "alice", VaultID: vaultID}, vaultID, group.Ed25519)
					time.Sleep(15 * time.Millisecond)
				}
			})
			for range 16 {
				calls.Go(func() {
					if _, err := c.GetKey(t.Context(), "v"); err != nil {
						t.Errorf("the read with %d stopped replicas: %v", index, err)
					}
				})
			}
			if count := len(listGenerations(t, c)); issuedCount != 10*index+1 || count < issuedCount {
				t.Errorf("with %d stopped replicas, the listings have %d and then %d keys", index, issuedCount, count)
			}
			if calls.Wait(); index < 3 {
				requireSuccess(t, s.replicas[index+1].Close())
			}
		}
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
