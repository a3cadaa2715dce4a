//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

func (f *disasterFixture) reshareKeys(keys []*client.Key, count int) {
	var reshares errgroup.Group
	for _, key := range keys {
		reshares.Go(func() (err error) {
			for range count {
				_, reshareErr := runProgram(f.ctx, programs.Keyforge,
					f.addProfile("key", "reshare", key.VaultID, "--spending-key", f.getPath("spending.pem"))...)
				err = errors.Join(err, reshareErr)
			}
			return err
		})
	}
	requireNoError(f.T, reshares.Wait())
}

func TestPrunedClusterKeepsEveryKeyWithoutItsArchive(t *testing.T) {
	f := startDisasterFixture(t, 34)
	var keys []*client.Key
	for number := range 8 {
		keys = append(keys, protocoltest.Require(f.createKey(number)))
	}
	f.reshareKeys(keys, 1)
	// With its old disk, this holder misses every generation between one that is pruned and the current one.
	absent := f.operators[protocoltest.Require(f.Administrator.GetKey(f.ctx, keys[0].VaultID)).Committee[0]]
	requireNoError(t, f.KillNodes([]*cluster.Node{absent}))
	requireNoError(t, f.SaveOldDisk(absent))
	f.reshareKeys(keys, 9) // The leader proposes a list at once only if it is full.
	// The generations that it has missed wait for its check.
	requireNoError(t, f.RestartNodes([]*cluster.Node{absent}))

	const prunedField = `"pruned":`
	archive, checker := f.getPath("archive"), loadChecker(f.Cluster.Cluster)
	if bytes.Contains(f.runClient("ledger", "export"), []byte(prunedField)) {
		t.Fatal("an entry is pruned before any backup")
	}
	var pruned []byte
	f.waitUntil(func() error {
		f.runClient("referee", "backup", "--output", archive)
		if pruned = f.runClient("ledger", "export"); !bytes.Contains(pruned, []byte(prunedField)) {
			return errors.New("no entry is pruned")
		}
		return nil
	})
	complete := f.runClient("ledger", "export", "--archive", archive)
	for isPruned, file := range map[bool][]byte{true: pruned, false: complete} {
		report, err := checker.VerifyLedger(f.ctx, bytes.NewReader(file), t.TempDir())
		if err != nil || strings.Contains(fmt.Sprint(report), "pruned") != isPruned {
			t.Fatalf("the report is %v with error %v, expected a mention of pruning: %t", report, err, isPruned)
		}
	}
	protocoltest.Require(checker.VerifyKey(bytes.NewReader(f.runClient("key", "export", keys[0].VaultID))))

	// Everything below works from replicas and witnesses that lack the pruned entries.
	requireNoError(t, os.RemoveAll(archive))
	current := protocoltest.Require(f.Administrator.GetKey(f.ctx, keys[0].VaultID))
	holder := f.operators[current.Committee[slices.IndexFunc(current.Committee, func(name string) bool {
		return name != absent.Name
	})]]
	f.requireOutput(true, []string{"share", "recover", f.saveOutput("ledger", "export", "--recovery-data"),
		current.PublicKey.String(), "--key-file", holder.KeyFile, "--genesis", f.GetGenesisPath()})
	wiped := []*cluster.Node{f.referees[4], holder}
	requireNoError(t, f.KillNodes(append(wiped, absent)))
	requireNoError(t, f.ReplaceDisk(absent, scenario.Old))
	for _, node := range wiped {
		requireNoError(t, f.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, errors.Join(f.RestartNodes(append(wiped, absent)), f.WaitUntilReady(f.ctx, f.Nodes)))
	f.requireSignatures(keys, "spending.pem")

	f.runClient("referee", "backup", "--output", archive)
	f.requireOutput(true, f.addProfile("referee", "verify-backup", archive), "is valid")
	f.requireExitStatus(command.ExitPartial, "pruned entries", f.addProfile("ledger", "export", "--archive", archive)...)
	f.destroyReplicas()
	f.recoverWithoutLoss()
	f.requireSignatures(keys, "spending.pem")
	f.destroyReplicas()
	f.recoverWithoutLoss(archive)
	f.reshareKeys(keys, 1)
	f.requireSignatures(keys, "spending.pem")
}
