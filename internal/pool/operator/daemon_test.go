package operator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// replayMiddleware takes the place of one replica, which answers a request from the start with the whole ledger.
type replayMiddleware struct {
	fixture     *fixture
	environment *daemon.Environment
	node        message.Handler
}

func (m *replayMiddleware) WrapSender(environment *daemon.Environment, _ message.Sender) message.Sender {
	m.environment = environment
	return m
}

func (m *replayMiddleware) WrapHandler(node message.Handler) message.Handler {
	m.node = node
	node.HandleConnect(m.environment.Genesis.Referees[0].Key)
	return node
}

func (m *replayMiddleware) Send(to signature.PublicKey, sent message.Message) {
	if request, isRequest := sent.(*message.CertifiedOutcomeRequest); isRequest && request.After == 0 {
		batch := m.fixture.newBatch(request.OutcomeRequest, uint64(len(m.fixture.outcomes)), nil)
		m.environment.Loop.Schedule(0, func() { m.node.HandleMessage(to, batch) })
	}
}

// startDaemon runs a daemon without peers until stop, and returns once it stores shareCount shares.
func startDaemon(t *testing.T, settings *config.Operator, middleware daemon.Middleware, shareCount int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() {
		stopped <- RunWithMiddleware(ctx, settings, telemetry.New(slog.New(slog.DiscardHandler)), middleware)
	}()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		status, err := control.NewClient(settings.DataDirectory).GetStatus(ctx)
		if err == nil && status.ShareCount == uint64(shareCount) {
			break
		}
		if len(stopped) > 0 || time.Now().After(deadline) {
			cancel()
			t.Fatalf("status is %+v, error %v; the daemon returned %v", status, err, <-stopped)
		}
	}
	return func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}
}

func writeDaemonFiles(t *testing.T, f *fixture) *config.Operator {
	directory := t.TempDir()
	settings := &config.Operator{
		Node: config.Node{Genesis: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory,
			"key.json")},
		DataDirectory: filepath.Join(directory, "data"),
	}
	if err := errors.Join(
		os.WriteFile(settings.Genesis, protocoltest.EncodeGenesis(f.cluster.Genesis), 0o600),
		identity.CreateKeyFile(settings.KeyFile, f.keyFile.readKeys()),
	); err != nil {
		t.Fatal(err)
	}
	return settings
}

// The daemon releases the genesis's admissions, which the other fixtures keep.
func TestDaemonTakesRelayedEvidenceAgainstOperatorsOfTheGenesis(t *testing.T) {
	f := newFixture(t)
	middleware := &replayMiddleware{fixture: f}
	defer startDaemon(t, writeDaemonFiles(t, f), middleware, len(f.issueKeys(1)))()
	environment := middleware.environment
	environment.Loop.Do(func() {
		node := middleware.node.(*monitorTuner).Handler.(*Node)
		if count := len(environment.Genesis.Operators); count != 0 {
			t.Errorf("the daemon keeps %d admissions, expected none", count)
		}
		for _, admission := range f.cluster.Genesis.Operators {
			if !node.isOperator(admission.SigningKey) {
				t.Errorf("isOperator is false for %s", admission.Name)
			}
		}
		if node.isOperator(f.cluster.Genesis.Referees[0].Key) {
			t.Error("isOperator is true for a replica")
		}
	})
}

func TestDaemonServesStoredSharesWithoutReferee(t *testing.T) {
	f := newFixture(t)
	keys, settings := f.issueKeys(2), writeDaemonFiles(t, f)
	startDaemon(t, settings, &replayMiddleware{fixture: f}, len(keys))()
	defer startDaemon(t, settings, nil, len(keys))()

	if err := Run(t.Context(), settings, telemetry.New(slog.New(slog.DiscardHandler))); err == nil ||
		!strings.Contains(err.Error(), "lock") {
		t.Fatalf("a second daemon in the same data directory returned %v", err)
	}
	client := control.NewClient(settings.DataDirectory)
	for _, key := range keys {
		exported := protocoltest.Require(client.ExportShare(t.Context(), key.record.PublicKey, nil))
		if expected := key.session.DeriveShares(key.record)[0]; exported.Index != 1 ||
			!expected.Equal(protocoltest.Require(key.session.Group.DecodeScalar(exported.Share))) {
			t.Errorf("%v is not the operator's share", exported)
		}
	}
	listedCount := 0
	if err := client.ListShares(t.Context(), func(listed control.Share) error {
		if len(listed.Share) == 0 && len(listed.PublicShare) > 0 {
			listedCount++
		}
		return nil
	}); err != nil || listedCount != len(keys) {
		t.Errorf("listed %d shares, error %v", listedCount, err)
	}
	if _, err := client.RotateEpoch(t.Context()); !errors.Is(err, control.ErrUnavailable) {
		t.Errorf("rotation without a referee returned %v", err)
	}
}
