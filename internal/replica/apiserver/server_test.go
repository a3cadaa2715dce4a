package apiserver_test

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/replica/apiserver"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/status"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

// fixtureBackend is one replica of a ledger fixture that all replicas share. Replica 0 is the leader.
type fixtureBackend struct {
	apiserver.Backend // Nil: the tests call no other method.
	*service
	index int
}

// service is five API servers.
type service struct {
	// waitForShares, if set, replaces an immediate success of WaitForStoredShares.
	waitForShares atomic.Pointer[func(ctx context.Context, indices []uint64, isRead bool) error]

	mutex     sync.Mutex
	fixture   *ledgertest.Fixture
	keys      identity.KeyFile
	endpoints []string
	// leadership, if set, is the result of WatchLeader.
	leadership atomic.Pointer[context.Context]
	// witnessedView, if set, holds the only entries that become certified.
	witnessedView atomic.Pointer[ledger.View]
	// witnessShortage is that of the status. certificationTimeoutCount counts the waits for entries beyond witnessedView.
	witnessShortage           atomic.Pointer[refusal.Error]
	certificationTimeoutCount atomic.Int32
	// isPoolUnreachable keeps holders from proving their shares.
	isPoolUnreachable    atomic.Bool
	rejectsTenantRecords atomic.Bool
	rowErrorCount        atomic.Int32
	// leaseRefusal, if set, is the result of CheckReadLease.
	leaseRefusal atomic.Pointer[refusal.Error]
	// staleView, if set, is the ledger of every replica.
	staleView atomic.Pointer[ledger.View]
	// changeAttestation, if set, changes what each operator signs in AttestLink.
	changeAttestation atomic.Pointer[func(*attestation)]
	// checkKey, if set, produces the result of each key check.
	checkKey atomic.Pointer[func(clientNonce []byte) machine.CheckResult]
	// withholdsAttestations makes AttestLink fail.
	withholdsAttestations atomic.Bool
	// onReadBarrier, if set, runs in each read barrier of the replica at index.
	onReadBarrier atomic.Pointer[func(ctx context.Context, index int) error]
}

func (b fixtureBackend) GetView() *ledger.View {
	return cmp.Or(b.staleView.Load(), b.fixture.GetView())
}

func (b fixtureBackend) CheckReadLease() error {
	if refused := b.leaseRefusal.Load(); refused != nil {
		return refused
	}
	return nil
}

func (fixtureBackend) GetLeader() (int, bool) { return 0, true }

func (b fixtureBackend) WatchLeader() context.Context {
	return *cmp.Or(b.leadership.Load(), new(context.Background()))
}

func (fixtureBackend) CheckHealth(context.Context) error { return nil }

func (b fixtureBackend) WaitForReadBarrier(ctx context.Context) error {
	if hook := b.onReadBarrier.Load(); hook != nil {
		return (*hook)(ctx, b.index)
	}
	return nil
}

func (fixtureBackend) WaitForVerdict(ctx context.Context, _ uint64) error {
	apiserver.RunBlocking(ctx, func() { <-ctx.Done() })
	return ctx.Err()
}

func (fixtureBackend) DescribeVault(log.Owner) (*status.Request, error) {
	return &status.Request{LastFailure: "2 of 3 dealers"}, nil
}

func (b fixtureBackend) CreateKey(
	ctx context.Context, _ signature.PublicKey, owner log.Owner, keyType protocol.KeyType, _ bool,
) error {
	if b.index != 0 {
		return refusal.ErrNotLeader
	}
	b.issueKey(owner, owner.VaultID, keyType.Curve)
	return nil
}

// issueKey stores, as the key of owner, one whose session is bound to boundVaultID.
func (s *service) issueKey(owner log.Owner, boundVaultID string, curve group.ID) *protocoltest.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := s.fixture.GetView()
	hash := protocoltest.Require(view.ComputeVaultHash(log.Owner{Tenant: owner.Tenant, VaultID: boundVaultID}))
	open := protocoltest.Require(view.GetVault(hash)).PlanOpen(protocol.KeyType{Curve: curve})
	open.ProveDraw(s.fixture.Genesis.ClusterID, s.fixture.VRFKey)
	command := state.NewCommand(time.Now(), open)
	command.Owner = &owner
	opened := s.fixture.CommitCommand(command).Session
	session := s.fixture.LoadSession(protocoltest.Require(s.fixture.GetView().GetDescriptor(opened)), nil)
	s.fixture.CommitIssue(session, session.IssueUnanimous(), nil)
	return session
}

func (s *service) addTenant(name string) {
	s.fixture.CommitBody(s.fixture.SignAction(&record.AddTenant{Party: protocol.Party{Name: name,
		Key: protocoltest.NewKey(name).GetPublicKey()}}))
}

// newService has the tenants alice and bob. Every call returns a new ledger of the same genesis.
func newService() *service {
	s := &service{fixture: ledgertest.NewFixture(ledgertest.NewCluster(6, 4, 3), kvtest.NewMemory())}
	s.keys.RefereeSecret = new(identity.Secret)
	s.fixture.SetVaultHashKey(s.keys.DeriveVaultHashKey())
	s.addTenant("alice")
	s.addTenant("bob")
	return s
}

// parallelTests holds each *testing.T that markParallel has seen.
var parallelTests sync.Map

// markParallel makes a top-level test parallel, once. It ignores a subtest, whose parent may use its results.
func markParallel(t *testing.T) {
	if _, isMarked := parallelTests.LoadOrStore(t, true); !isMarked && !strings.Contains(t.Name(), "/") {
		t.Parallel()
	}
}

// startService marks t as parallel, and serves a newService on loopback.
func startService(t *testing.T) *service {
	markParallel(t)
	s := newService()
	var settings config.Referee
	var listeners []net.Listener
	for _, referee := range s.fixture.Genesis.Referees {
		listener := protocoltest.Require(net.Listen("tcp", "127.0.0.1:0"))
		listeners, s.endpoints = append(listeners, listener), append(s.endpoints, listener.Addr().String())
		settings.Referees = append(settings.Referees, config.Peer{Name: referee.Name, APIAddress: listener.Addr().String()})
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for index, referee := range s.fixture.Genesis.Referees {
		keys := s.keys
		keys.SigningKey = protocoltest.NewKey(referee.Name)
		servers.Go(func() {
			if err := apiserver.Serve(t.Context(), listeners[index], apiserver.Options{
				Backend: fixtureBackend{service: s, index: index}, Genesis: s.fixture.Genesis, Keys: &keys, Settings: &settings,
				Logger: slog.New(slog.DiscardHandler), Addresses: ledgertest.NewAddressIndex(),
			}); err != nil {
				t.Error(err)
			}
		})
	}
	return s
}

// openClient by default knows only a follower, so that its creates are forwarded.
func (s *service) openClient(t *testing.T, name string, settings client.Config) *client.Client {
	if settings.Endpoints == nil {
		settings.Endpoints = s.endpoints[1:2]
	}
	settings.Genesis = protocoltest.EncodeGenesis(s.fixture.Genesis)
	settings.Certificate = client.NewCertificate(
		protocoltest.Require(identity.NewClientCredentials(name, protocoltest.NewKey(name))).Certificate)
	opened := protocoltest.Require(client.New(settings))
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}
