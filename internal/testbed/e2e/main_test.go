//go:build linux

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed"
	testbedcli "github.com/fuller-keyforge/keyforge/internal/testbed/cli"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cli"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// testTimeout only ends a test that hangs. It allows 16 minutes of CPU time on the cores of a slot.
var testTimeout = 16 * time.Minute / time.Duration(min(slottest.CoreCount, runtime.GOMAXPROCS(0)))

var (
	programs localcluster.Programs
	poolSize = flag.Int("operators", 31, "pool size of the tests that do not need every operator in every committee")
)

// TestMain installs this test binary as both programs. That needs no build, and runs the nodes under
// the race detector whenever the tests are.
func TestMain(m *testing.M) {
	switch filepath.Base(os.Args[0]) {
	case "keyforge":
		handleSyncFailureSignal()
		command.RunMain(cli.Run)
	case "keyforge-testbed":
		command.RunMain(testbedcli.Run)
	}
	directory, err := os.MkdirTemp("", "keyforge-e2e-")
	if err == nil {
		defer os.RemoveAll(directory)
		err = installPrograms(directory)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func installPrograms(directory string) error {
	programs = localcluster.Programs{Keyforge: filepath.Join(directory, "keyforge"), Testbed: filepath.Join(directory,
		"keyforge-testbed")}
	executable, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(programs.Keyforge, executable, 0o700), os.Link(programs.Keyforge, programs.Testbed),
		os.Setenv("XDG_STATE_HOME", directory), os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0"))
}

// acquireClusterSlot marks t as parallel, and holds a slot of the machine until its cluster has stopped.
func acquireClusterSlot(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	slottest.Acquire(t)
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("starts about 40 processes")
	}
}

// newClusterOptions returns options with the ports of t's slot. environment holds NAME=VALUE variables for the nodes.
func newClusterOptions(t *testing.T, environment ...string) localcluster.Options {
	return localcluster.Options{Programs: programs, FirstPort: slottest.Acquire(t).FirstPort, Environment: environment}
}

// newTestContext returns a context whose timeout starts once t has a slot.
func newTestContext(t *testing.T) context.Context {
	skipIfShort(t)
	slottest.Acquire(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// parseScenario completes fields with a pool and both curves.
func parseScenario(t *testing.T, operatorCount int, fields string) *scenario.Scenario {
	parsed, err := scenario.Parse(fmt.Appendf(nil,
		`{"seed": 1, "cluster": {"operators": %d}, "curves": {"ed25519": 0.5, "secp256k1": 0.5}, %s}`, operatorCount, fields))
	requireNoError(t, err)
	return parsed
}

// startCluster starts a pool of 31, so that every operator is in every committee.
func startCluster(t *testing.T, adversaries ...scenario.Adversary) (context.Context, *localcluster.Cluster) {
	return startClusterWithPool(t, 31, adversaries...)
}

func startClusterWithPool(
	t *testing.T, operatorCount int, adversaries ...scenario.Adversary,
) (context.Context, *localcluster.Cluster) {
	s := scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = operatorCount, adversaries
	return startScenarioCluster(t, s)
}

// startClusterWithEnvironment is startCluster with NAME=VALUE variables for the nodes.
func startClusterWithEnvironment(t *testing.T, environment ...string) (context.Context, *localcluster.Cluster) {
	s := scenario.NewDefault()
	s.Cluster.Operators = 31
	return startScenarioCluster(t, s, environment...)
}

func startScenarioCluster(
	t *testing.T, s *scenario.Scenario, environment ...string,
) (context.Context, *localcluster.Cluster) {
	ctx := newTestContext(t)
	c, err := localcluster.Start(ctx, s, newClusterOptions(t, environment...))
	requireNoError(t, err)
	t.Cleanup(func() {
		for _, crash := range c.ListCrashes() {
			t.Error(crash)
		}
		requireNoError(t, c.Stop())
	})
	return ctx, c
}

func runScenario(t *testing.T, operatorCount int, fields string) *report.Report {
	result, err := testbed.Run(newTestContext(t), parseScenario(t, operatorCount, fields), newClusterOptions(t),
		testbed.Options{Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	requireNoError(t, err)
	return result
}

func requireAllKeysWithoutViolations(t *testing.T, result *report.Report) {
	t.Helper()
	if len(result.Violations) > 0 || result.KeysIssued == 0 || result.KeysNotIssued > 0 {
		t.Fatalf("%d keys issued, errors %v, violations %q", result.KeysIssued, result.Errors, result.Violations)
	}
}

// runProgram returns standard output, and an error with standard error unless the exit status is 0.
func runProgram(ctx context.Context, path string, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	process := exec.CommandContext(ctx, path, arguments...)
	process.Stderr = &stderr
	output, err := process.Output()
	if err != nil {
		return output, fmt.Errorf("%s %q: %w: %s", filepath.Base(path), arguments, err, &stderr)
	}
	return output, nil
}

// runKeyforge runs a command with --json and decodes its output.
func runKeyforge[T any](ctx context.Context, arguments ...string) (result T, err error) {
	output, err := runProgram(ctx, programs.Keyforge, append(arguments, "--json")...)
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	return result, err
}
