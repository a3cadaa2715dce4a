//go:build linux

package compatibility

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	// waitTimeout only ends a command or a wait that hangs.
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	logTailLines = 3
)

// fixture is a cluster in which each process and each command runs a chosen build.
type fixture struct {
	*testing.T
	*cluster.Cluster
	supervisor *cluster.Supervisor
	// stored is zero for a new cluster.
	stored storedCluster
	// clientBuild runs the commands of runKeyforge and requireOutput.
	clientBuild build
	// delay is the enrollment_delay and the closing_delay of the nodes.
	delay time.Duration
	// plan names the operators that start as adversaries.
	plan          cheat.Plan
	planDirectory string
}

// openFixture starts no node. It calls populate to fill the cluster's directory.
func openFixture(t *testing.T, clientBuild build, populate func(directory string) error) *fixture {
	if testing.Short() {
		t.Skip("starts about 20 processes")
	}
	slottest.Acquire(t)
	directory := t.TempDir()
	f := &fixture{T: t, clientBuild: clientBuild, planDirectory: t.TempDir(), delay: time.Second}
	f.plan = cheat.Plan{StartTime: time.Now(), ConfigPaths: make(map[string]string)}
	err := errors.Join(installCurrentBuild(), populate(directory))
	f.requireNoError(err)
	f.Cluster, err = cluster.Open(directory)
	f.requireNoError(err)
	f.supervisor = cluster.NewSupervisor(f.Cluster, clientBuild.getPath("keyforge"))
	t.Cleanup(func() {
		defer f.Close()
		if t.Failed() {
			f.printLogTails()
		}
		f.requireNoError(f.supervisor.StopAll())
	})
	return f
}

func (f *fixture) printLogTails() {
	for _, node := range f.Nodes {
		if content, err := os.ReadFile(node.LogFile); err == nil {
			lines := slices.Collect(strings.Lines(string(content)))
			f.Logf("the log of %s ends with:\n%s", node.Name, strings.Join(lines[max(0, len(lines)-logTailLines):], ""))
		}
	}
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// pollUntil repeats check until it returns nil, or returns its last error after waitTimeout.
func pollUntil(check func() error) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.Helper()
	f.requireNoError(pollUntil(func() error {
		if !isSatisfied() {
			return fmt.Errorf("timeout after %s, expected that %s", waitTimeout, description)
		}
		return nil
	}))
}

func (f *fixture) readFile(name string) []byte {
	f.Helper()
	content, err := os.ReadFile(filepath.Join(f.Directory, name))
	f.requireNoError(err)
	return content
}

func (f *fixture) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(f.Directory, name))
	return err == nil
}

func (f *fixture) writeFile(name string, content []byte) {
	f.Helper()
	path := filepath.Join(f.Directory, name)
	f.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
}

// runProgram runs in the cluster's directory with the administrator's profile, and returns standard output.
func (f *fixture) runProgram(path string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	process := exec.CommandContext(ctx, path, arguments...)
	process.Dir, process.Stderr = f.Directory, new(bytes.Buffer)
	process.Env = append(process.Environ(), "KEYFORGE_PROFILE="+f.GetProfilePath())
	output, err := process.Output()
	if err != nil {
		return output, fmt.Errorf("%s: %w: %s%s", process, err, process.Stderr, output)
	}
	return output, nil
}

func (f *fixture) runKeyforge(arguments ...string) ([]byte, error) {
	return f.runProgram(f.clientBuild.getPath("keyforge"), arguments...)
}

func (f *fixture) requireOutput(arguments ...string) []byte {
	f.Helper()
	output, err := f.runKeyforge(arguments...)
	f.requireNoError(err)
	return output
}

// waitForOutput repeats a command until it succeeds.
func (f *fixture) waitForOutput(arguments ...string) (output []byte) {
	f.Helper()
	f.requireNoError(pollUntil(func() (err error) {
		output, err = f.runKeyforge(arguments...)
		return err
	}))
	return output
}

// verifyExport returns the JSON report of keyforge-verify. kind is "key", "evidence" or "ledger".
func (f *fixture) verifyExport(kind, path string, flags ...string) []byte {
	f.Helper()
	report, err := f.runProgram(f.clientBuild.getPath("keyforge-verify"),
		append([]string{kind, path, "--genesis", f.GetGenesisPath(), "--json"}, flags...)...)
	f.requireNoError(err)
	return report
}

func decodeLines[T any](f *fixture, content []byte) (values []T) {
	f.Helper()
	for line := range bytes.Lines(content) {
		values = append(values, decodeJSON[T](f, line))
	}
	return values
}

func decodeJSON[T any](f *fixture, content []byte) (value T) {
	f.Helper()
	f.requireNoError(json.Unmarshal(content, &value))
	return value
}

func (f *fixture) getNode(name string) *cluster.Node {
	return f.Nodes[slices.IndexFunc(f.Nodes, func(node *cluster.Node) bool { return node.Name == name })]
}

func (f *fixture) listNames(roles ...cluster.Role) (names []string) {
	for _, node := range f.ListNodes(roles...) {
		names = append(names, node.Name)
	}
	return names
}

// assignBehavior takes effect when the operator next starts.
func (f *fixture) assignBehavior(name string, behavior cheat.Behavior) {
	f.plan.ConfigPaths[name] = f.getNode(name).Config
	f.plan.Groups = append(f.plan.Groups, cheat.Group{Behavior: behavior, Nodes: []string{name}, Probability: 1})
	f.requireNoError(cheat.WritePlan(f.planDirectory, &f.plan))
}

func (f *fixture) startNodes(b build, names ...string) {
	f.Helper()
	f.supervisor.PrepareCommand = func(node *cluster.Node, process *exec.Cmd) {
		process.Args = node.GetCommand(b.getPath("keyforge"))
		if _, isAdversary := f.plan.ConfigPaths[node.Name]; isAdversary {
			process.Args = []string{b.getPath("keyforge-testbed"), "adversary", "operator",
				"--config", node.Config, "--plan", f.planDirectory}
		}
		process.Path = process.Args[0]
		process.Env = append(process.Env, "KEYFORGE_ENROLLMENT_DELAY="+f.delay.String(),
			"KEYFORGE_CLOSING_DELAY="+f.delay.String())
	}
	for _, name := range names {
		_, err := f.supervisor.Start(f.getNode(name))
		f.requireNoError(err)
	}
}

// stopNodes fails the test if a node has exited by itself.
func (f *fixture) stopNodes(names ...string) {
	f.Helper()
	for _, name := range names {
		process := f.supervisor.GetProcess(f.getNode(name))
		if !process.IsRunning() {
			f.Fatal(process.DescribeExit())
		}
		f.requireNoError(process.Stop())
	}
}

func (f *fixture) startReadyNodes(b build, names ...string) {
	f.Helper()
	f.startNodes(b, names...)
	f.waitUntilReady(names...)
}

func (f *fixture) waitUntilReady(names ...string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	for _, name := range names {
		f.requireNoError(f.supervisor.WaitUntilReady(ctx, []*cluster.Node{f.getNode(name)}))
	}
}

func (f *fixture) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Signal(signal))
	}
}

func (f *fixture) killNodes(names ...string) {
	f.signalNodes(syscall.SIGSTOP, names...) // No node reacts to the exit of another.
	for _, name := range names {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Kill())
	}
}

func removeFiles(directory string, patterns ...string) error {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startArchivist follows the ledger into the directory name until stop is called.
func (f *fixture) startArchivist(b build, name string) (stop func()) {
	f.Helper()
	command, output := exec.Command(b.getPath("keyforge"), "referee", "backup", "--output", name, "--follow",
		"--profile", f.GetProfilePath()), new(bytes.Buffer)
	command.Dir, command.Stderr = f.Directory, output
	process, err := cluster.StartProcess(&cluster.Node{Name: name}, command)
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(process.Stop()) })
	return func() {
		f.Helper()
		if isRunning := process.IsRunning(); process.Stop() != nil || !isRunning || !process.State.Success() {
			f.Fatalf("the archivist has exited with %s, expected that it runs until SIGTERM:\n%s", process.State, output)
		}
	}
}
