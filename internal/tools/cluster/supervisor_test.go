package cluster

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// startScripts runs a shell script instead of each node of a new cluster.
func startScripts(t *testing.T, script string) (*Cluster, *Supervisor) {
	t.Helper()
	c := createTestCluster(t, smallSpec)
	supervisor := NewSupervisor(c, "/bin/sh")
	supervisor.PrepareCommand = func(_ *Node, command *exec.Cmd) { command.Args = []string{"sh", "-c", script} }
	t.Cleanup(func() {
		if err := supervisor.StopAll(); err != nil {
			t.Error(err)
		}
	})
	if err := supervisor.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c, supervisor
}

func TestStopAllStopsPausedProcesses(t *testing.T) {
	c, supervisor := startScripts(t, "exec sleep 600")
	if err := supervisor.GetProcess(c.Nodes[0]).Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	if err := supervisor.StopAll(); err != nil {
		t.Fatal(err)
	}
	var manifest struct {
		Nodes []struct {
			Node
			PID     int
			Command []string
		}
	}
	if err := readJSON(filepath.Join(c.Directory, ManifestFileName), "a manifest", &manifest); err != nil {
		t.Fatal(err)
	}
	for index, node := range c.Nodes {
		process, entry := supervisor.GetProcess(node), manifest.Nodes[index]
		if process.IsRunning() || entry.PID != process.PID || entry.Node != *node || entry.Command[1] != string(node.Role) {
			t.Errorf("%s: running=%t, pid=%d, manifest entry %+v", node.Name, process.IsRunning(), process.PID, entry)
		}
	}
}

func TestOnlyOperatorsStartWithOneProcessor(t *testing.T) {
	t.Setenv("GOMAXPROCS", "4")
	c, supervisor := startScripts(t, "exit $GOMAXPROCS")
	for _, node := range c.Nodes {
		process, expected := supervisor.GetProcess(node), 4
		if node.Role == RoleOperator {
			expected = 1
		}
		if <-process.Exited; process.State.ExitCode() != expected {
			t.Errorf("%s has GOMAXPROCS=%d, expected %d", node.Name, process.State.ExitCode(), expected)
		}
	}
}

func TestWaitUntilReadyReportsAnExitWithItsLog(t *testing.T) {
	c, supervisor := startScripts(t, "echo disk is full; exit 1")
	expectError(t, supervisor.WaitUntilReady(t.Context(), c.Nodes), "disk is full")
}

func TestWaitUntilReadyReportsTheReason(t *testing.T) {
	c, supervisor := startScripts(t, "exec sleep 600")
	listener, err := net.Listen("tcp", c.Nodes[0].TelemetryAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var status atomic.Int32
	status.Store(http.StatusServiceUnavailable)
	//nolint:errcheck // ends when listener closes
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "no leader", int(status.Load()))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	expectError(t, supervisor.WaitUntilReady(ctx, c.Nodes[:1]), "referee-1 is not ready: no leader")
	for _, code := range []int32{http.StatusOK, http.StatusGone} {
		status.Store(code)
		if err := supervisor.WaitUntilReady(t.Context(), c.Nodes[:1]); err != nil {
			t.Errorf("status %d: %v", code, err)
		}
	}
}

func TestWatchAllRestartsAKilledNode(t *testing.T) {
	c, supervisor := startScripts(t, "exec sleep 600")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	reports := make(chan error, 1)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() { supervisor.WatchAll(ctx, true, func(err error) { reports <- err }) })
	if err := supervisor.GetProcess(c.Nodes[0]).Kill(); err != nil {
		t.Fatal(err)
	}
	expectError(t, <-reports, "signal: killed")
	for !supervisor.GetProcess(c.Nodes[0]).IsRunning() {
		time.Sleep(10 * time.Millisecond)
		if ctx.Err() != nil {
			t.Fatal("the node was not restarted")
		}
	}
}

func TestReplacedReplicaIsNotRestarted(t *testing.T) {
	c, supervisor := startScripts(t, "exit 6")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	exitCount := 0
	supervisor.watchNode(ctx, c.Nodes[0], true, func(err error) {
		expectError(t, err, "exit status 6")
		if exitCount++; exitCount > 1 {
			cancel()
		}
	})
	if exitCount != 1 {
		t.Fatalf("the node has exited %d times, expected 1", exitCount)
	}
}

func TestOperatorWithoutAKeyFileIsNeitherAwaitedNorRestarted(t *testing.T) {
	c, supervisor := startScripts(t, "exit 1")
	operator := c.ListNodes(RoleOperator)[0]
	process, backupPath := supervisor.GetProcess(operator), operator.KeyFile+".backup"
	if err := os.Rename(operator.KeyFile, backupPath); err != nil {
		t.Fatal(err)
	}
	if err := supervisor.WaitUntilReady(t.Context(), []*Node{operator}); err != nil {
		t.Errorf("WaitUntilReady returned %v, expected nil", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() { supervisor.watchNode(ctx, operator, true, func(error) {}) })
	time.Sleep(3 * minRestartDelay)
	if supervisor.GetProcess(operator) != process {
		t.Fatal("the operator was restarted without its key file")
	}
	if err := os.Rename(backupPath, operator.KeyFile); err != nil {
		t.Fatal(err)
	}
	for supervisor.GetProcess(operator) == process {
		time.Sleep(10 * time.Millisecond)
		if ctx.Err() != nil {
			t.Fatal("the operator was not restarted with its restored key file")
		}
	}
}
