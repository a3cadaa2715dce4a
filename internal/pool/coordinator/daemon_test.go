package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/daemon"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/node/telemetry"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// scriptedMiddleware records what the node sends, and runs script on the node before any link exists.
type scriptedMiddleware struct {
	script func(node message.Handler)
	sent   []message.Message
}

func (m *scriptedMiddleware) Send(_ signature.PublicKey, sent message.Message) {
	m.sent = append(m.sent, sent)
}

func (m *scriptedMiddleware) WrapSender(*daemon.Environment, message.Sender) message.Sender { return m }

func (m *scriptedMiddleware) WrapHandler(node message.Handler) message.Handler {
	m.script(node)
	return node
}

func writeSettings(t *testing.T, cluster *protocoltest.Cluster, keyName string) *config.Coordinator {
	directory := t.TempDir()
	settings := &config.Coordinator{Listen: "127.0.0.1:0",
		Node: config.Node{Genesis: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, "key.json")}}
	if err := errors.Join(
		os.WriteFile(settings.Genesis, protocoltest.EncodeGenesis(cluster.Genesis), 0o600),
		identity.CreateKeyFile(settings.KeyFile, &identity.KeyFile{SigningKey: protocoltest.NewKey(keyName)}),
	); err != nil {
		t.Fatal(err)
	}
	return settings
}

func TestDaemonFollowsLeader(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	observability := telemetry.New(slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	middleware := &scriptedMiddleware{script: func(node message.Handler) {
		defer stop()
		leader := cluster.Genesis.Referees[2].Key
		before := node.(*Node).CheckReadiness()
		node.HandleConnect(leader)
		node.HandleMessage(leader, &message.LeaderAnnouncement{Term: 1})
		if after := node.(*Node).CheckReadiness(); before == nil || after != nil {
			t.Errorf("readiness is %v without a leader and %v with one", before, after)
		}
	}}
	if err := RunWithMiddleware(ctx, writeSettings(t, cluster, "coordinator-1"), observability, middleware); err != nil {
		t.Fatal(err)
	}
	if _, isHeartbeat := middleware.sent[0].(*message.Heartbeat); !isHeartbeat {
		t.Fatalf("the coordinator sent %T first, expected a heartbeat", middleware.sent[0])
	}
}

func TestDaemonRefusesUnlistedKey(t *testing.T) {
	settings := writeSettings(t, protocoltest.NewCluster(4, 4, 3), "unknown-coordinator")
	if err := Run(t.Context(), settings, telemetry.New(slog.New(slog.DiscardHandler))); err == nil ||
		!strings.Contains(err.Error(), "lists no coordinator") {
		t.Fatalf("error is %v", err)
	}
}

func TestOnlyCurrentOperatorsAreAuthorized(t *testing.T) {
	var operators operatorSet
	operators.replaceKeys([]signature.PublicKey{{1}, {2}})
	if removed := operators.replaceKeys([]signature.PublicKey{{2}, {3}}); !slices.Equal(removed,
		[]signature.PublicKey{{1}}) {
		t.Errorf("removed keys are %v", removed)
	}
	for key, expected := range map[signature.PublicKey]bool{{1}: false, {2}: true, {3}: true, {4}: false} {
		if _, err := operators.authorizePeer(key); (err == nil) != expected {
			t.Errorf("error for key %s is %v", key, err)
		}
	}
}
