package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestAddedOperatorsListenOnFreePortsFromThatOfTheTemplate(t *testing.T) {
	c, directory := createTestCluster(t, smallSpec), t.TempDir()
	templatePath := filepath.Join(t.TempDir(), "template.toml")
	var template config.Operator
	template.Genesis, template.Telemetry.Listen = c.GetGenesisPath(), "127.0.0.1:65533"
	if err := errors.Join(config.WriteFile(templatePath, template),
		AddOperators(directory, []string{"a", "b"}, templatePath),
		AddOperators(directory, []string{"b", "c"}, templatePath),
		// The listener in another operator's configuration is in use.
		AddOperators(directory, []string{"d"}, c.ListNodes(RoleOperator)[0].Config)); err != nil {
		t.Fatal(err)
	}
	expectError(t, AddOperators(directory, []string{"e"}, templatePath), "no port")
	var addresses []string
	for _, name := range []string{"a", "b", "c", "d"} {
		node := protocoltest.Require(readNode(RoleOperator, filepath.Join(directory, "operators", name)))
		addresses = append(addresses, node.TelemetryAddress)
	}
	expected := []string{"127.0.0.1:65533", "127.0.0.1:65534", "127.0.0.1:65535", ""}
	if !slices.Equal(addresses, expected) {
		t.Fatalf("the listeners are %q, expected %q", addresses, expected)
	}
}

type statusService struct {
	control.Service
	status atomic.Pointer[control.Status]
}

func (s *statusService) GetStatus(context.Context) (*control.Status, error) {
	return s.status.Load(), nil
}

func TestOperatorWithoutAListenerIsAskedThroughItsControlSocket(t *testing.T) {
	node := &Node{Role: RoleOperator, DataDirectory: t.TempDir()}
	if err := os.Chmod(node.DataDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if node.CheckReadiness(t.Context()) == nil {
		t.Fatal("an operator that does not run is ready")
	}
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	service, listener := new(statusService), protocoltest.Require(control.Listen(node.DataDirectory))
	server.Go(func() {
		if err := control.Serve(t.Context(), listener, service); err != nil {
			t.Error(err)
		}
	})
	service.status.Store(&control.Status{Membership: "unknown", Reason: "no referee leader is reachable"})
	expectError(t, node.CheckReadiness(t.Context()), "no referee leader is reachable")
	for _, status := range []control.Status{{Ready: true}, {Membership: "retired"}, {Membership: "ejected"}} {
		service.status.Store(&status)
		if err := node.CheckReadiness(t.Context()); err != nil {
			t.Errorf("status %+v yields %v", status, err)
		}
	}
}
