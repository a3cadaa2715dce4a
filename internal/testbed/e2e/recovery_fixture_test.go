//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func (l *lifecycle) runClient(arguments ...string) []byte {
	l.Helper()
	output, err := runProgram(l.ctx, programs.Keyforge, l.addProfile(arguments...)...)
	requireNoError(l.T, err)
	return output
}

func (l *lifecycle) addProfile(arguments ...string) []string {
	return slices.Concat(arguments, []string{"--profile", l.GetProfilePath()})
}

// saveOutput returns the path of a file with the output of a client command.
func (l *lifecycle) saveOutput(arguments ...string) string {
	l.Helper()
	path := filepath.Join(l.TempDir(), "output")
	requireNoError(l.T, os.WriteFile(path, l.runClient(arguments...), 0o600))
	return path
}

// startUnpausedLoad creates keys with prefix without a pause until stop, which returns the acknowledged ones.
func (l *lifecycle) startUnpausedLoad(prefix string) (stop func() []*client.Key) {
	var keys [4][]*client.Key
	var started, finished sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	started.Add(len(keys))
	for worker := range keys {
		finished.Go(func() {
			reportStart := sync.OnceFunc(started.Done)
			defer reportStart()
			for {
				key, err := l.Administrator.CreateKey(ctx, fmt.Sprint(prefix, "-", worker, "-", len(keys[worker])),
					client.CreateOptions{Curve: protocoltest.Curves[worker%2].String()})
				if err != nil {
					return
				}
				keys[worker] = append(keys[worker], key)
				reportStart()
			}
		})
	}
	started.Wait()
	return func() []*client.Key {
		cancel()
		finished.Wait()
		return slices.Concat(keys[:]...)
	}
}

// destroyReplicas kills all replicas, and empties their data directories.
func (l *lifecycle) destroyReplicas() {
	l.Helper()
	referees := l.ListNodes(cluster.RoleReferee)
	requireNoError(l.T, l.KillNodes(referees))
	for _, node := range referees {
		requireNoError(l.T, l.ReplaceDisk(node, scenario.Empty))
	}
}

// signFence returns the path of a new fence. Its term is the Unix time, which the sleep makes unique.
func (l *lifecycle) signFence(arguments ...string) string {
	l.Helper()
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	path := filepath.Join(l.TempDir(), "fence.json")
	l.requireOutput(true, append(l.addProfile("referee", "fence", "--output", path), arguments...))
	return path
}

// restoreReplicas runs `referee restore --fence` with arguments for the first two replicas at once. It returns the
// output of the first.
func (l *lifecycle) restoreReplicas(fencePath string, arguments ...string) (string, error) {
	var outputs [2][]byte
	var restoreErrors [2]error
	var restores sync.WaitGroup
	for index, node := range l.ListNodes(cluster.RoleReferee)[:2] {
		restores.Go(func() {
			outputs[index], restoreErrors[index] = runProgram(l.ctx, programs.Keyforge,
				append([]string{"referee", "restore", "--fence", fencePath, "--config", node.Config}, arguments...)...)
		})
	}
	restores.Wait()
	return string(outputs[0]), errors.Join(restoreErrors[:]...)
}

// recoverWithoutLoss follows docs/disaster-recovery.md while all replicas are stopped. arguments may name a backup.
func (l *lifecycle) recoverWithoutLoss(arguments ...string) {
	l.Helper()
	_, err := l.restoreReplicas(l.signFence(), arguments...)
	requireNoError(l.T, err)
	l.startRecovery("with every acknowledged record")
}

// acceptLoss runs the last resort on stopped replicas, from only the backup at backupPath.
func (l *lifecycle) acceptLoss(backupPath string) {
	l.Helper()
	l.requireOutput(true, []string{"referee", "restore", backupPath, "--config",
		l.ListNodes(cluster.RoleReferee)[0].Config})
	l.startRecovery("every tenant is suspended", "--accept-loss")
}

// startRecovery starts all replicas, and returns once `referee recover` with arguments has printed expected.
func (l *lifecycle) startRecovery(expected string, arguments ...string) {
	l.Helper()
	referees := l.ListNodes(cluster.RoleReferee)
	requireNoError(l.T, l.RestartNodes(referees))
	l.requireOutput(true, append(l.addProfile("referee", "recover"), arguments...), expected)
	requireNoError(l.T, l.WaitUntilReady(l.ctx, referees))
}

// resetOperators makes the running operators follow a last resort that has abandoned their checkpoints.
func (l *lifecycle) resetOperators() {
	l.Helper()
	for _, node := range l.operators {
		l.waitUntil(func() error {
			_, err := runProgram(l.ctx, programs.Keyforge, "operator", "reset", "--config", node.Config)
			return err
		})
	}
}

// waitForBackupRequest waits until every operator reports that only a backup is missing for its erasure.
func (l *lifecycle) waitForBackupRequest() {
	l.Helper()
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool {
			return strings.Contains(fmt.Sprint(status.Warnings), "referee backup")
		})
	}
}

// resumeTenant lifts the suspension of the tenant admin, which has no recovery key, and resets its checkpoints.
func (l *lifecycle) resumeTenant() {
	l.Helper()
	requireNoError(l.T, l.Administrator.ResetCheckpointWithContext(l.ctx))
	l.runClient("referee", "backup", "--output", filepath.Join(l.TempDir(), "archive"))
	l.runClient("admin", "resume-tenant", "admin")
	l.runClient("key", "reconcile", "--accept-loss")
}
