package apiserver_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

// leaderTerm is a context that ends with the leadership of the replica at leaderIndex.
type leaderTerm struct {
	context.Context
	cancel              context.CancelFunc
	number, leaderIndex int
}

// electingReplica is a replica whose leadership alternates between the indices 1 and 2.
type electingReplica struct {
	*virtualReplica
	term *atomic.Pointer[leaderTerm]
}

func startTerm(term *atomic.Pointer[leaderTerm], number int) int {
	ctx, cancel := context.WithCancel(context.Background())
	next := &leaderTerm{ctx, cancel, number, 1 + number%2}
	if previous := term.Swap(next); previous != nil {
		previous.cancel()
	}
	return next.leaderIndex
}

func (r electingReplica) GetLeader() (int, bool) { return r.term.Load().leaderIndex, true }

func (r electingReplica) WatchLeader() context.Context { return r.term.Load() }

func (r electingReplica) TransferLeadership(int) (int, error) {
	defer time.Sleep(10 * time.Millisecond) // The followers learn of the election before the response.
	return startTerm(r.term, r.term.Load().number+1), nil
}

// CreateKey is that of a request that stays queued.
func (r electingReplica) CreateKey(
	ctx context.Context, _ signature.PublicKey, _ log.Owner, _ protocol.KeyType, _ bool,
) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.term.Load().Done():
		return refusal.ErrNotLeader
	}
}

func (r electingReplica) DescribeVault(owner log.Owner) (*status.Request, error) {
	if r.index != r.term.Load().leaderIndex {
		return nil, refusal.ErrNotLeader
	}
	return r.virtualReplica.DescribeVault(owner)
}

func runElectingService(t *testing.T, test func(*testing.T, *virtualService, *atomic.Pointer[leaderTerm])) {
	synctest.Test(t, func(t *testing.T) {
		s, term, settings := &virtualService{service: newService()}, new(atomic.Pointer[leaderTerm]), new(config.Referee)
		startTerm(term, 0)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Timers must expire before the test returns.
		defer cancel()
		for index, referee := range s.fixture.Genesis.Referees {
			s.replicas = append(s.replicas, &virtualReplica{fixtureBackend: fixtureBackend{service: s.service, index: index},
				Host: nettest.NewHost(ctx), cluster: s})
			s.endpoints = append(s.endpoints, referee.Name+".test:1")
			// An invalid port opens no socket, so replicas forward through DialTunnel.
			settings.Referees = append(settings.Referees, config.Peer{Name: referee.Name,
				APIAddress: "127.0.0.1:99999"})
		}
		for index, replica := range s.replicas {
			keys := s.keys
			keys.SigningKey = protocoltest.NewKey(s.fixture.Genesis.Referees[index].Name)
			go func() {
				_ = apiserver.Serve(ctx, replica.Host, apiserver.Options{Backend: electingReplica{replica, term},
					Genesis: s.fixture.Genesis, Keys: &keys, Settings: settings, Logger: slog.New(slog.DiscardHandler),
					DialTunnel: func(_ context.Context, index int) (net.Conn, error) {
						return s.replicas[index].DialFrom(netip.IPv6Loopback())
					}})
			}()
		}
		test(t, s, term)
		time.Sleep(time.Minute) // Virtual time stops while Serve waits for a handler, so the handlers must end first.
	})
}

// postToFollower returns the response body of one call without a timeout.
func postToFollower(s *virtualService, caller, method, requestBody string) string {
	response := protocoltest.Require(s.newHTTPClient(caller, true).Post( //nolint:noctx,bodyclose // Closed below.
		"https://"+s.endpoints[0]+"/keyforge.v1.KeyforgeService/"+method, "application/json", strings.NewReader(requestBody)))
	defer response.Body.Close()
	return string(protocoltest.Require(io.ReadAll(response.Body)))
}

func TestForwardedCreateSaysWhyItWaits(t *testing.T) {
	runElectingService(t, func(t *testing.T, s *virtualService, _ *atomic.Pointer[leaderTerm]) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := s.connectClient(t, "alice", s.endpoints[0]).CreateKey(ctx, "v", client.CreateOptions{})
		requireError(t, err, client.ErrIncomplete, "2 of 3 dealers")
	})
}

func TestCreateThatTheLeaderExplainsTooLateReportsNoOutage(t *testing.T) {
	runElectingService(t, func(t *testing.T, s *virtualService, _ *atomic.Pointer[leaderTerm]) {
		s.queueDelay.Store(int64(time.Second))
		if body := postToFollower(s, "alice", "CreateKey", `{"vault_id": "v"}`); !strings.Contains(body, "IN_PROGRESS") {
			t.Errorf("the response is %s, expected IN_PROGRESS", body)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := s.connectClient(t, "alice", s.endpoints[0]).CreateKey(ctx, "v", client.CreateOptions{})
		requireError(t, err, client.ErrIncomplete, "did not say in time")
	})
}

func TestForwardedTransferCausesOneElection(t *testing.T) {
	runElectingService(t, func(t *testing.T, s *virtualService, term *atomic.Pointer[leaderTerm]) {
		for index, expected := range []string{`"referee-3"`, `"referee-2"`} {
			body := postToFollower(s, s.getAdministratorName(), "TransferLeader", `{}`)
			if count := term.Load().number; count != index+1 || !strings.Contains(body, expected) {
				t.Errorf("the response is %s after %d elections, expected %s after %d", body, count, expected, index+1)
			}
		}
	})
}

func TestTransferWaitsForTheFirstCommitOfItsTarget(t *testing.T) {
	runElectingService(t, func(t *testing.T, s *virtualService, term *atomic.Pointer[leaderTerm]) {
		const commitDelay = 200 * time.Millisecond // In virtual time.
		context.AfterFunc(term.Load(), func() { s.queueDelay.Store(int64(commitDelay)) })
		administrator := s.connectClient(t, s.getAdministratorName(), s.endpoints[term.Load().leaderIndex])
		startTime := time.Now()
		leader, err := administrator.TransferLeader(t.Context(), "referee-3")
		if duration := time.Since(startTime); duration < commitDelay || leader != "referee-3" {
			t.Errorf("the leader is %q with error %v after %s, expected referee-3 after %s", leader, err, duration, commitDelay)
		}
	})
}

func TestLeaderChangesDoNotExtendTheTimeoutOfACreate(t *testing.T) {
	runElectingService(t, func(t *testing.T, s *virtualService, term *atomic.Pointer[leaderTerm]) {
		time.AfterFunc(18*time.Second, func() { startTerm(term, 1) })
		startTime := time.Now()
		body := postToFollower(s, "alice", "CreateKey", `{"vault_id": "vault"}`)
		if duration := time.Since(startTime); duration > 25*time.Second || term.Load().number != 1 ||
			!strings.Contains(body, "2 of 3 dealers") {
			t.Errorf("the response is %s after %s, expected the cause of the wait within 25s", body, duration)
		}
	})
}
