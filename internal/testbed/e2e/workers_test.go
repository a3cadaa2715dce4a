//go:build linux

package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestWorkerIsAddedAndRemovedWhileTheClusterRuns(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, replica := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)[0]
	bundle := filepath.Join(t.TempDir(), "bundle")
	listener := protocoltest.Require(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	runWorkerCommand := func(arguments ...string) error {
		_, err := runProgram(ctx, programs.Keyforge, append(append([]string{"referee", "worker"}, arguments...),
			"--config", replica.Config)...)
		return err
	}
	waitForMetric := func(name string, expected float64) {
		l.waitUntil(func() error {
			metrics, err := localcluster.ScrapeMetrics(replica.TelemetryAddress)
			if actual := metrics["keyforge_referee_"+name]; err == nil && actual != expected {
				return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
			}
			return err
		})
	}
	stopLoad := l.startLoad()
	requireNoError(t, runWorkerCommand("add", "worker-a", "--address", address, "--output", bundle))
	for expected, arguments := range map[string][]string{
		"already has a worker": {"add", "worker-a", "--address", address, "--output", bundle + "-2"},
		"already exists":       {"add", "worker-b", "--address", address, "--output", bundle},
		"with a host":          {"add", "worker-b", "--address", ":7404", "--output", bundle + "-2"},
		"the worker's name":    {"remove", "../config"},
		"has no worker":        {"remove", "worker-b"},
	} {
		if err := runWorkerCommand(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v, expected an error with %q", arguments, err, expected)
		}
	}
	l.waitUntil(func() error {
		output, _ := runProgram(ctx, programs.Keyforge, "status", "--profile", c.GetProfilePath())
		if !strings.Contains(string(output), "0 of 1 ready") || !strings.Contains(string(output), address) {
			return fmt.Errorf("status does not name the stopped worker: %s", output)
		}
		return nil
	})

	process := exec.CommandContext(ctx, programs.Keyforge, "referee", "worker", "run", "--listen", address, "--config",
		filepath.Join(bundle, "workers", "worker-a", "config.toml"))
	requireNoError(t, process.Start())
	defer func() {
		requireNoError(t, process.Process.Kill())
		t.Log(process.Wait())
	}()
	waitForMetric("ready_workers", 1)
	readSessionCount := func() float64 {
		metrics := protocoltest.Require(localcluster.ScrapeMetrics(replica.TelemetryAddress))
		return metrics["keyforge_referee_run_sessions_total"]
	}
	earlierCount := readSessionCount()
	l.waitUntil(func() error {
		if readSessionCount() < earlierCount+2 {
			return fmt.Errorf("%s has run fewer than two sessions with its worker", replica.Name)
		}
		return nil
	})
	requireNoError(t, runWorkerCommand("remove", "worker-a"))
	waitForMetric("workers", 0)
	protocoltest.Require(l.createKey(1))
	stopLoad()
}

func TestWorkersAreKilledAndPausedUnderLoadWithCheaters(t *testing.T) {
	acquireClusterSlot(t)
	requireScenarioPasses(t, protocoltest.Require(scenario.Parse([]byte(`{"seed": 1, "drain_s": 180,
		"cluster": {"operators": 34, "workers": 6}, "curves": {"ed25519": 0.5, "secp256k1": 0.5},
		"phases": [{"duration_s": 14, "concurrency": 4, "reshare_concurrency": 1}],
		"adversaries": [{"behavior": "invalid-share", "operators": 1}, {"behavior": "equivocate", "operators": 1},
			{"behavior": "accusation-flood", "operators": 5}],
		"faults": [{"at_s": 3, "action": "kill", "target": "worker", "count": 2, "duration_s": 2},
			{"at_s": 6, "action": "pause", "target": "worker", "count": 2, "duration_s": 2},
			{"at_s": 9, "action": "kill", "target": "referee-leader", "duration_s": 1}],
		"expect": {"ejected_cheaters": {"min": 2}, "cpu_ms_per_key.worker": {"min": 1}}}`))))
}
