package apiserver_test

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/identity/identitytest"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	balancerAddress = "balancer.test:1"
	sessionDuration = 50 * time.Millisecond
	backupSize      = 12 << 20
)

// virtualService is five API servers on an in-memory network, in virtual time.
type virtualService struct {
	*service
	replicas []*virtualReplica
	// leader is -1 during an election.
	leader          atomic.Int32
	createCount     atomic.Int32
	balancedCount   atomic.Int32
	refusalLogCount atomic.Int32
	// queueDelay is added to every call of a backend.
	queueDelay atomic.Int64
	// enrollmentCommitDelay is the time between the proposal of a record.Enroll and its commit.
	enrollmentCommitDelay atomic.Int64
	// tenantRecordDelay precedes the decision on each record of SubmitTenantRecord.
	tenantRecordDelay atomic.Int64
	// beforeTenantRecord, if set, runs before the ledger applies a record of SubmitTenantRecord.
	beforeTenantRecord atomic.Pointer[func()]
	// omitsBindings makes the leader remove record.ExtendChain.Binding.
	omitsBindings atomic.Bool
	// lacksWitnesses makes each certification fail, and each read barrier once it has reached a quorum of replicas.
	lacksWitnesses atomic.Bool
	// omitReopening, if set, replaces the leader's proposal of a reopening or a cancellation.
	omitReopening atomic.Pointer[func(context.Context) error]
	// bindings holds the binding of each result of signLink that has one.
	bindings map[*protocol.ChainLink]*protocol.SpendingSignature
}

type virtualReplica struct {
	fixtureBackend
	*nettest.Host
	cluster                *virtualService
	metrics                *prometheus.Registry
	isIsolated, isImpaired atomic.Bool
	servedCount            atomic.Int32
	// reopeningCount counts the reopenings and cancellations that the replica has received as a follower.
	reopeningCount atomic.Int32
	// staleView, if set, is the replica's ledger.
	staleView atomic.Pointer[ledger.View]
}

func (r *virtualReplica) GetView() *ledger.View {
	if view := r.staleView.Load(); view != nil {
		return view
	}
	return r.fixtureBackend.GetView()
}

func (r *virtualReplica) WaitForCertification(ctx context.Context, size uint64) (*ledger.CertifiedLog, error) {
	if view := r.staleView.Load(); view != nil && view.Size >= size {
		return ledgertest.CertifyView(view, record.CertificationQuorum), nil
	}
	return r.fixtureBackend.WaitForCertification(ctx, size)
}

func (r *virtualReplica) GetLeader() (int, bool) {
	leader := int(r.cluster.leader.Load())
	return leader, leader >= 0 && !r.isIsolated.Load()
}

func (r *virtualReplica) WaitForLedgerCertification(ctx context.Context) error {
	if r.cluster.lacksWitnesses.Load() {
		return errWitnessShortage
	}
	return r.fixtureBackend.WaitForLedgerCertification(ctx)
}

var errWitnessShortage = refusal.New(refusal.NoQuorum, "too few witnesses respond")

func (*virtualReplica) GetStatus() *status.Replica { return new(status.Replica) }

func (r *virtualReplica) CheckHealth(ctx context.Context) error { return r.WaitForReadBarrier(ctx) }

func (r *virtualReplica) WaitForReadBarrier(ctx context.Context) error {
	eventloop.SleepUnlessDone(ctx, time.Duration(r.cluster.queueDelay.Load()))
	for ; ctx.Err() == nil; eventloop.SleepUnlessDone(ctx, 5*time.Millisecond) {
		if _, isKnown := r.GetLeader(); isKnown {
			break
		}
	}
	if ctx.Err() == nil && r.cluster.lacksWitnesses.Load() {
		return refusal.AfterQuorum{Refusal: errWitnessShortage}
	}
	return ctx.Err()
}

func (r *virtualReplica) CreateKey(
	ctx context.Context, _ signature.PublicKey, owner log.Owner, keyType protocol.KeyType, _ bool,
) error {
	r.cluster.createCount.Add(1)
	if err := r.WaitForReadBarrier(ctx); err != nil {
		return err
	}
	eventloop.SleepUnlessDone(ctx, sessionDuration)
	if ctx.Err() == nil {
		r.servedCount.Add(1)
		r.issueKey(owner, owner.VaultID, keyType.Curve)
	}
	return ctx.Err()
}

// WriteBackup writes other bytes at each call, as snapshots differ. The first 32 are the seed of the rest.
func (*virtualReplica) WriteBackup(_ context.Context, output io.Writer) error {
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(rand.Uint32())
	}
	return writeSeededBackup(output, seed)
}

func writeSeededBackup(output io.Writer, seed [32]byte) error {
	_, err := io.CopyN(output, io.MultiReader(strings.NewReader(string(seed[:])), rand.NewChaCha8(seed)), backupSize)
	return err
}

// ValidateRecovery is a call that takes several write timeouts.
func (*virtualReplica) ValidateRecovery(*record.SignedAction) error {
	time.Sleep(4 * time.Minute)
	return nil
}

// Write receives the servers' log records.
func (s *virtualService) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "an API limit refused") {
		s.refusalLogCount.Add(1)
	}
	return len(line), nil
}

// runVirtualService marks t as parallel.
func runVirtualService(t *testing.T, test func(*testing.T, *virtualService)) {
	markParallel(t)
	runVirtualServiceSerially(t, test)
}

// runVirtualServiceSerially is for a test that measures the whole process.
func runVirtualServiceSerially(t *testing.T, test func(*testing.T, *virtualService)) {
	synctest.Test(t, func(t *testing.T) {
		s := &virtualService{service: newService()}
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Time stops when the test returns, so timers must expire before.
		defer cancel()
		for index, referee := range s.fixture.Genesis.Referees {
			replica := &virtualReplica{fixtureBackend: fixtureBackend{service: s.service, index: index},
				Host: nettest.NewHost(ctx), cluster: s, metrics: prometheus.NewRegistry()}
			s.replicas, s.endpoints = append(s.replicas, replica), append(s.endpoints, referee.Name+".test:1")
			keys := s.keys
			keys.SigningKey = protocoltest.NewKey(referee.Name)
			go func() { // Serve fails when a test closes its host.
				_ = apiserver.Serve(ctx, replica.Host, apiserver.Options{Backend: replica, Genesis: s.fixture.Genesis,
					Keys: &keys, Settings: new(config.Referee), Logger: slog.New(slog.NewTextHandler(s, nil)),
					Metrics: replica.metrics, IsImpaired: replica.isImpaired.Load, Addresses: ledgertest.NewAddressIndex()})
			}()
		}
		test(t, s)
	})
}

// dialAddress gives all callers one source address. balancerAddress rotates over the replicas.
func (s *virtualService) dialAddress(_ context.Context, _, address string) (net.Conn, error) {
	index := slices.Index(s.endpoints, address)
	if address == balancerAddress {
		index = int(s.balancedCount.Add(1)-1) % len(s.replicas)
	}
	return s.replicas[index].DialFrom(netip.IPv6Loopback())
}

func (s *virtualService) connectClient(t *testing.T, name string, endpoints ...string) *client.Client {
	return s.openClient(t, name, client.Config{Endpoints: endpoints, DialContext: s.dialAddress})
}

// newHTTPClient returns a client without the SDK, for replica 0.
func (s *virtualService) newHTTPClient(name string, useHTTP2 bool) *http.Client {
	certificate := protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate
	return &http.Client{Transport: &http.Transport{DialContext: s.dialAddress, ForceAttemptHTTP2: useHTTP2,
		TLSClientConfig: identitytest.NewClientConfig(certificate, []signature.PublicKey{s.fixture.Genesis.Referees[0].Key})}}
}

func (s *virtualService) setConditions(conditions nettest.Conditions) {
	for _, replica := range s.replicas {
		replica.SetConditions(conditions)
	}
}

func (s *virtualService) getAdministratorName() string {
	return s.fixture.Genesis.Administrators[0].Name
}

func measureCreate(t *testing.T, tenant *client.Client, vaultID string) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	startTime := time.Now()
	if _, err := tenant.CreateKey(ctx, vaultID, client.CreateOptions{}); err != nil {
		t.Error(err)
	}
	return time.Since(startTime)
}
