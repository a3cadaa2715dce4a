package client

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// stubReplica responds to GetStatus with its name, or with the result of refuse.
type stubReplica struct {
	keyforgev1.UnimplementedKeyforgeServiceHandler
	name            string
	server          *http.Server
	host            *nettest.Host
	leader          *atomic.Int32
	refuse          atomic.Pointer[func() error]
	connectionCount atomic.Int32
	closing         *closingStub
	log             *ledger.CertifiedLog
}

func (r *stubReplica) GetStatus(
	ctx context.Context, _ *keyforgev1.GetStatusRequest,
) (*keyforgev1.GetStatusResponse, error) {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && r.leader.Load() >= 0 {
		call.ResponseHeader().Set(apilink.LeaderHeader, strconv.Itoa(int(r.leader.Load())))
	}
	if refuse := r.refuse.Load(); refuse != nil {
		if err := (*refuse)(); err != nil {
			return nil, err
		}
	}
	return &keyforgev1.GetStatusResponse{Replica: r.name, Leader: r.name}, nil
}

func (r *stubReplica) ListVerdicts(
	_ context.Context, request *keyforgev1.ListVerdictsRequest,
) (*keyforgev1.ListVerdictsResponse, error) {
	return &keyforgev1.ListVerdictsResponse{Ledger: proveLog(r.log, request.GetPin())}, nil
}

func (r *stubReplica) setRefusal(refuse func() error) { r.refuse.Store(&refuse) }

type stubListener struct {
	net.Listener
	replica *stubReplica
}

func (l stubListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	l.replica.connectionCount.Add(1)
	return socket, err
}

// startStubReplicas serves five replicas whose identity keys are those of their names with keyPrefix.
func startStubReplicas(t *testing.T, keyPrefix string) (*Client, []*stubReplica) {
	t.Helper()
	settings, replicas := serveStubReplicas(t, keyPrefix)
	client := protocoltest.Require(New(settings))
	t.Cleanup(func() { _ = client.Close() })
	return client, replicas
}

// serveStubReplicas is startStubReplicas without the client.
func serveStubReplicas(t *testing.T, keyPrefix string) (Config, []*stubReplica) {
	t.Helper()
	fixture := ledgertest.NewFixture(protocoltest.NewCluster(4, 4, 3), kvtest.NewMemory())
	genesis, certified := fixture.Genesis, ledgertest.CertifyView(fixture.GetView(), 3)
	settings := Config{
		Genesis: protocoltest.EncodeGenesis(genesis),
		Certificate: NewCertificate(
			protocoltest.Require(identity.NewClientCredentials("tenant", protocoltest.NewKey("tenant"))).Certificate),
	}
	leader := new(atomic.Int32)
	leader.Store(-1)
	var replicas []*stubReplica
	hostByAddress := make(map[string]*nettest.Host)
	settings.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		return hostByAddress[address].DialFrom(netip.IPv6Loopback())
	}
	for _, referee := range genesis.Referees {
		replica := &stubReplica{name: referee.Name, leader: leader, log: certified}
		_, handler := keyforgev1.NewKeyforgeServiceHandler(replica)
		replica.server = &http.Server{
			Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
			TLSConfig: protocoltest.Require(identity.New(protocoltest.NewKey(keyPrefix + referee.Name))).NewServerConfig(),
		}
		listener, address := nettest.NewHost(t.Context()), referee.Name+".test:1"
		hostByAddress[address], replica.host = listener, listener
		go func() { _ = replica.server.ServeTLS(stubListener{listener, replica}, "", "") }()
		t.Cleanup(func() { _ = replica.server.Close() })
		replicas, settings.Endpoints = append(replicas, replica), append(settings.Endpoints, address)
	}
	return settings, replicas
}

// runInVirtualTime is for a test that a hedge would fail: a busy machine cannot delay one replica in it.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Time stops after the test, so timers must expire before.
		test(t)
	})
}

func newWireRefusal(reason keyforgev1.Reason, message string, retryAfterMs uint32) error {
	failure := connect.NewError(connect.CodeUnavailable, errors.New(message))
	failure.AddDetail(protocoltest.Require(connect.NewErrorDetail(&keyforgev1.ErrorDetail{Reason: reason,
		RetryAfterMs: retryAfterMs})))
	return failure
}

func getResponder(t *testing.T, client *Client, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	return status.GetReplica(), err
}

func requireResponder(t *testing.T, client *Client, expected *stubReplica) {
	t.Helper()
	if actual, err := getResponder(t, client, time.Minute); err != nil || actual != expected.name {
		t.Errorf("replica %q responded with error %v, expected %s", actual, err, expected.name)
	}
}

func TestFailoverSkipsStoppedPausedAndIsolatedReplicas(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		requireResponder(t, client, replicas[0])
		for _, paused := range replicas[:2] { // One has an open connection, the other does not.
			paused.host.SetConditions(nettest.Conditions{PauseEnd: time.Now().Add(time.Hour)})
		}
		_ = replicas[2].server.Close()
		replicas[3].setRefusal(func() error { return newWireRefusal(keyforgev1.Reason_REASON_NO_QUORUM, "no leader", 0) })
		requireResponder(t, client, replicas[4])
	})
}

func TestSlowRequestOnLiveReplicaDoesNotFailOver(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		replicas[0].setRefusal(func() error {
			time.Sleep(2 * time.Second)
			return nil
		})
		requireResponder(t, client, replicas[0])
	})
}

func TestConcurrentRequestsShareOneConnection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		var requests sync.WaitGroup
		for range 50 {
			requests.Go(func() { requireResponder(t, client, replicas[0]) })
		}
		requests.Wait()
		if count := replicas[0].connectionCount.Load(); count != 1 {
			t.Errorf("%d connections, expected 1", count)
		}
	})
}

func TestClientMovesToTheLeader(t *testing.T) {
	t.Parallel()
	client, replicas := startStubReplicas(t, "")
	replicas[0].leader.Store(3)
	for deadline := time.Now().Add(time.Minute); ; {
		if responder, err := getResponder(t, client, time.Minute); responder == replicas[3].name {
			return
		} else if err != nil || time.Now().After(deadline) {
			t.Fatalf("replica %q responded with error %v, expected the leader", responder, err)
		}
	}
}

func TestRetryWaitsForTheServersDelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		var callCount atomic.Int32
		replicas[0].setRefusal(func() error {
			if callCount.Add(1) == 1 {
				return newWireRefusal(keyforgev1.Reason_REASON_OVERLOADED, "queue full", 500)
			}
			return nil
		})
		startTime := time.Now()
		requireResponder(t, client, replicas[0])
		if elapsed := time.Since(startTime); elapsed < 500*time.Millisecond {
			t.Errorf("retried after %s, expected at least 500ms", elapsed)
		}
	})
}

func TestTimeoutReportsTheLastRefusal(t *testing.T) {
	for reason, class := range map[keyforgev1.Reason]error{
		keyforgev1.Reason_REASON_TOO_FEW_OPERATORS: ErrIncomplete,
		keyforgev1.Reason_REASON_OVERLOADED:        ErrOverloaded,
		keyforgev1.Reason_REASON_NO_QUORUM:         ErrUnavailable,
	} {
		t.Run(reason.String(), func(t *testing.T) {
			t.Parallel()
			client, replicas := startStubReplicas(t, "")
			replicas[0].setRefusal(func() error { return newWireRefusal(reason, "the explanation", 0) })
			for _, replica := range replicas[1:] {
				_ = replica.server.Close()
			}
			_, err := getResponder(t, client, 2*time.Second)
			if !errors.Is(err, class) || !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(),
				"the explanation") {
				t.Errorf("received %v, expected %v with the explanation and the deadline", err, class)
			}
		})
	}
}

func TestPermanentFailuresAreNotRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, replicas := startStubReplicas(t, "")
		replicas[0].setRefusal(func() error { return newWireRefusal(keyforgev1.Reason_REASON_UNAUTHENTICATED, "revoked", 0) })
		if _, err := getResponder(t, client, time.Minute); !errors.Is(err, ErrAccessDenied) {
			t.Errorf("received %v, expected ErrAccessDenied", err)
		}
		_ = client.Close()
		if _, err := getResponder(t, client, time.Minute); !errors.Is(err, ErrClosed) {
			t.Errorf("received %v, expected ErrClosed", err)
		}
		client, _ = startStubReplicas(t, "another cluster's ")
		if _, err := getResponder(t, client, time.Minute); !errors.Is(err, ErrVerification) || !strings.Contains(err.Error(),
			"wrong certificate") {
			t.Errorf("received %v, expected ErrVerification for a wrong certificate", err)
		}
	})
}

// Failed probes renew the penalty of a replica without a quorum, so that the failovers of a request can skip it.
func TestWrongServerIsFinalOnlyAtEveryEndpoint(t *testing.T) {
	replicas := newForgeryFixture(t).client.replicas
	var state retryState
	for range replicas.links {
		requireErrorText(t, state.recordConnectionError(replicas, 0, apilink.ErrWrongServer), "")
	}
}
