//go:build linux

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func (l *lifecycle) runClient(arguments ...string) []byte {
	l.Helper()
	output, err := runProgram(l.ctx, programs.Keyforge, append(arguments, "--profile", l.GetProfilePath())...)
	requireNoError(l.T, err)
	return output
}

// saveOutput returns the path of a file with the output of a client command.
func (l *lifecycle) saveOutput(arguments ...string) string {
	l.Helper()
	path := filepath.Join(l.TempDir(), "output")
	requireNoError(l.T, os.WriteFile(path, l.runClient(arguments...), 0o600))
	return path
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

// startUnpausedLoad creates keys without a pause until stop, which returns the acknowledged ones.
func (l *lifecycle) startUnpausedLoad() (stop func() []*client.Key) {
	var keys [4][]*client.Key
	var started, finished sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	started.Add(len(keys))
	for worker := range keys {
		finished.Go(func() {
			reportStart := sync.OnceFunc(started.Done)
			defer reportStart()
			for {
				key, err := l.Administrator.CreateKey(ctx, fmt.Sprint("late-", worker, "-", len(keys[worker])),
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

func (l *lifecycle) requireExportedKeys(keys []*client.Key) {
	var checks sync.WaitGroup
	for _, key := range keys {
		checks.Go(func() {
			if !l.exportShares(key).yieldsKey(key) {
				l.Errorf("the exported shares of %s do not yield its public key", key.VaultID)
			}
		})
	}
	checks.Wait()
}

func TestDisasterRecoveryUnderLoadLosesNoAcknowledgedKey(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithPool(t, 33, scenario.Adversary{Behavior: cheat.InvalidShare, Operators: 1})
	l, referees := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee)
	maps.DeleteFunc(l.operators, func(name string, _ *cluster.Node) bool { return c.IsFixedCheater(name) })
	recorded := protocoltest.Require(l.createKey(0))
	backupPath := l.saveOutput("referee", "backup")

	// A verdict, a rotation, reshares and keys follow the backup.
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	var lost []*client.Key
	for protocoltest.Require(c.Administrator.GetStatus(ctx)).GetVerdictCount() == 0 {
		lost = append(lost, protocoltest.Require(l.createKey(1+len(lost))))
	}
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now().Add(time.Hour) }))
	requireNoError(t, l.runAdmin("rotate-pool"))
	l.waitForBackupRequest()
	for index, key := range lost {
		lost[index] = protocoltest.Require(c.Administrator.GetKey(ctx, key.VaultID))
	}
	stopLoad := l.startUnpausedLoad()
	protocoltest.Require(c.Administrator.ReshareKey(ctx, recorded.VaultID))
	requireNoError(t, c.KillNodes(referees))
	lost = append(lost, stopLoad()...)

	for _, node := range referees {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "referee", "restore", backupPath, "--config",
		referees[0].Config))
	requireNoError(t, c.RestartNodes(referees))
	waitForOutput(t, ctx, c, "would be lost", "referee", "recover", "--from-backup")
	listed := string(l.runClient("referee", "recover", "--from-backup", "--accept-loss"))
	for _, key := range append(lost, recorded) {
		if !strings.Contains(listed, fmt.Sprintf("%x  generation", []byte(key.PublicKey))) {
			t.Errorf("recover does not list %s: %s", key.VaultID, listed)
		}
	}
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	requireNoError(t, c.Administrator.ResetCheckpoint())

	// The verdict returns, the rotation repeats, and the next backup allows the erasure.
	waitForOutput(t, ctx, c, ", 1 verdict\n", "status")
	l.requireEjectedCheaters(1)
	l.waitForBackupRequest()
	l.runClient("referee", "backup", "--output", filepath.Join(t.TempDir(), "archive"))
	for _, node := range l.operators {
		l.waitForStatus(node, func(status *control.Status) bool { return slices.Equal(status.StoredEpochs, []uint32{2}) })
	}
	l.requireExportedKeys(lost)
	current, shares := l.requireUsableKey(recorded, 31)
	holder := l.operators[current.Committee[0]]
	share := protocoltest.Require(runKeyforge[control.Share](ctx, "share", "recover", l.saveOutput("ledger", "export",
		"--recovery-data"),
		"--key-file", holder.KeyFile, "--genesis", c.GetGenesisPath()))
	if !bytes.Equal(share.Share, shares[share.Index].Append(nil)) {
		t.Fatalf("the offline recovery of %s yields another share than its daemon", holder.Name)
	}
	protocoltest.Require(l.createKey(1))
}
