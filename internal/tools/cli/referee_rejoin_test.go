package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// rejoiningReplica serves after RecoverReplica. If ignoresRecovery is set, its ledger then holds no recovery.
type rejoiningReplica struct {
	keyforgev1.UnimplementedKeyforgeServiceHandler
	name            string
	ignoresRecovery bool
	requestedTerm   atomic.Uint64
}

func (r *rejoiningReplica) GetStatus(
	context.Context, *keyforgev1.GetStatusRequest,
) (*keyforgev1.GetStatusResponse, error) {
	status := &keyforgev1.GetStatusResponse{Replica: r.name, ProtocolVersion: uint32(protocol.Version4), LedgerSize: 10,
		LedgerRoot: protocol.Digest{1}.String()}
	if r.requestedTerm.Load() > 0 {
		status.Leader = r.name
	}
	return status, nil
}

func (r *rejoiningReplica) ListMissingKeys(
	context.Context, *keyforgev1.ListMissingKeysRequest,
) (*keyforgev1.ListMissingKeysResponse, error) {
	missing := &keyforgev1.ListMissingKeysResponse{Serving: r.requestedTerm.Load() > 0, OperatorCount: 4,
		RespondingOperatorCount: 4, SeenLedgerSize: 10}
	if !r.ignoresRecovery {
		missing.LatestRestartTerm = r.requestedTerm.Load()
	}
	return missing, nil
}

func (r *rejoiningReplica) RecoverReplica(
	_ context.Context, request *keyforgev1.RecoverReplicaRequest,
) (*keyforgev1.RecoverReplicaResponse, error) {
	r.requestedTerm.Store(request.GetRestartTerm())
	return new(keyforgev1.RecoverReplicaResponse), nil
}

// startRejoiningReplicas returns an administrator's invocation, and the name of a replica.
func startRejoiningReplicas(t *testing.T, ignoresRecovery bool) (call *clientInvocation, source string) {
	call = startReplicaServers(t, func(index int, name string) keyforgev1.KeyforgeServiceHandler {
		if index == 0 {
			source = name
		}
		return &rejoiningReplica{name: name, ignoresRecovery: ignoresRecovery}
	})
	return call, source
}

// startReplicaServers returns an administrator's invocation, whose endpoints serve the results of newService.
func startReplicaServers(
	t *testing.T, newService func(index int, name string) keyforgev1.KeyforgeServiceHandler,
) *clientInvocation {
	genesis, directory := protocoltest.NewCluster(4, 4, 3).Genesis, t.TempDir()
	key := protocoltest.NewKey(genesis.Administrators[0].Name)
	settings := client.Config{Genesis: protocoltest.EncodeGenesis(genesis),
		Certificate: client.NewCertificate(
			protocoltest.Require(identity.NewClientCredentials("administrator", key)).Certificate)}
	for name, content := range map[string][]byte{
		"genesis.json": settings.Genesis,
		"key.pem": pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY",
			Bytes: protocoltest.Require(x509.MarshalPKCS8PrivateKey(key.GetSigner()))}),
		"profile.toml": []byte("genesis = 'genesis.json'\ncertificate = 'unused.pem'\nprivate_key = 'key.pem'\n" +
			"endpoints = ['unused.invalid:1']\n"),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for index, replica := range genesis.Referees {
		_, handler := keyforgev1.NewKeyforgeServiceHandler(newService(index, replica.Name))
		server := httptest.NewUnstartedServer(handler)
		server.Listener = tls.NewListener(server.Listener,
			protocoltest.Require(identity.New(protocoltest.NewKey(replica.Name))).NewServerConfig())
		server.Start()
		t.Cleanup(server.Close)
		settings.Endpoints = append(settings.Endpoints, server.Listener.Addr().String())
	}
	connection := protocoltest.Require(client.New(settings))
	t.Cleanup(func() { _ = connection.Close() })
	return &clientInvocation{client: connection, settings: settings, stdout: io.Discard, stderr: io.Discard,
		clientFlags: &clientFlags{profile: filepath.Join(directory, "profile.toml"), timeout: time.Hour},
	}
}

func TestRecoveryFromASourceFailsIfTheReplicasRejoinWithoutIt(t *testing.T) {
	for _, expected := range []error{nil, errUnrecordedRecovery} {
		call, source := startRejoiningReplicas(t, expected != nil)
		statuses, probeErr := probeReplicas(t.Context(), call, nil)
		flags := &recoverFlags{fromBackup: true, acceptsLoss: true, source: source}
		if err := recoverFromBackup(t.Context(), call, flags, statuses, probeErr); !errors.Is(err, expected) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	}
}

func TestIntactRecoveryReportsNoLostWritesIfALedgerHasGrown(t *testing.T) {
	call, _ := startRejoiningReplicas(t, false)
	statuses := protocoltest.Require(probeReplicas(t.Context(), call, nil))
	for _, status := range statuses {
		status.LedgerSize--
	}
	err := checkIntactDisks(t.Context(), call, statuses, false)
	if err == nil || !strings.Contains(err.Error(), "has grown from 9 to 10 entries") {
		t.Errorf("the error is %v, expected one that names the new ledger size", err)
	}
}
