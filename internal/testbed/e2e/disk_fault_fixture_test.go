//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// waitUntilSuccess repeats check until it returns nil.
func waitUntilSuccess(t *testing.T, ctx context.Context, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-ctx.Done():
			t.Fatalf("timeout: %v", err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// nodeProcess is a node outside the supervisor. It logs to a pipe, which disk faults do not affect.
type nodeProcess struct {
	*exec.Cmd
	output strings.Builder
}

// replaceProcess kills the node and starts it again with additional arguments.
func replaceProcess(
	t *testing.T, ctx context.Context, c *localcluster.Cluster, node *cluster.Node, arguments ...string,
) *nodeProcess {
	t.Helper()
	requireNoError(t, c.KillNodes([]*cluster.Node{node}))
	process := &nodeProcess{Cmd: exec.CommandContext(ctx, programs.Keyforge, append(node.GetCommand(programs.Keyforge)[1:],
		arguments...)...)}
	process.Stderr = &process.output
	requireNoError(t, process.Start())
	t.Cleanup(process.killAndWait)
	return process
}

func (p *nodeProcess) killAndWait() {
	_, _ = p.Process.Kill(), p.Wait() // Both fail if the process has exited.
}

// requireFailure waits for exit status 1 and an error message that contains each of expectedTexts.
func (p *nodeProcess) requireFailure(t *testing.T, expectedTexts ...string) {
	t.Helper()
	err := p.Wait()
	output := p.output.String()
	if p.ProcessState.ExitCode() != command.ExitFailure {
		t.Fatalf("the node ended with %v, expected exit status 1; output:\n%s", err, output)
	}
	message := output[max(strings.LastIndex(output, "keyforge: "), strings.LastIndex(output, "ERROR"), 0):]
	t.Log(message)
	for _, expected := range expectedTexts {
		if !strings.Contains(message, expected) {
			t.Errorf("the error message lacks %q; output:\n%s", expected, output)
		}
	}
}

func restartNode(t *testing.T, ctx context.Context, c *localcluster.Cluster, node *cluster.Node) {
	t.Helper()
	requireNoError(t, c.RestartNodes([]*cluster.Node{node}))
	requireNoError(t, c.WaitUntilReady(ctx, []*cluster.Node{node}))
}

// runUnderLoad creates keys while injectFaults runs. Afterwards each key must be unchanged and have 31
// valid shares, and no operator may be ejected.
func runUnderLoad(t *testing.T, ctx context.Context, c *localcluster.Cluster, injectFaults func()) {
	var keys []*client.Key
	createKey := func() error {
		key, err := c.Administrator.CreateKey(ctx, fmt.Sprint("vault-", len(keys)), client.CreateOptions{})
		keys = append(keys, key)
		return err
	}
	requireNoError(t, createKey())
	requireValidShares(t, ctx, c, keys...)
	var load sync.WaitGroup
	var loadErr error
	faultContext, endFaults := context.WithCancel(ctx)
	defer endFaults()
	load.Go(func() {
		for ; faultContext.Err() == nil && loadErr == nil; time.Sleep(200 * time.Millisecond) {
			loadErr = createKey()
		}
	})
	injectFaults()
	endFaults()
	load.Wait()
	requireNoError(t, errors.Join(loadErr, createKey()))
	for _, key := range keys {
		if read, err := runKeyforge[*client.Key](ctx, "key", "get", key.VaultID, "--profile",
			c.GetProfilePath()); err != nil || !reflect.DeepEqual(read.Commitments, key.Commitments) {
			t.Fatalf("read %+v with error %v, expected %+v", read, err, key)
		}
	}
	requireValidShares(t, ctx, c, keys...)
	requireNoVerdicts(t, ctx, c)
}
