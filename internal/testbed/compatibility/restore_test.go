//go:build linux

package compatibility

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// startNewCluster starts a pool of 9 with committees of 5 of 7, at the latest protocol version.
func startNewCluster(t *testing.T) *fixture {
	t.Parallel()
	spec := cluster.Spec{OperatorCount: 9, FailureDomainCount: 9, CommitteeSize: 7, Threshold: 5}
	f := openFixture(t, currentBuild, func(directory string) error {
		created, err := cluster.Create(directory, spec)
		if err == nil {
			created.Close()
		}
		return err
	})
	f.startReadyNodes(currentBuild, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator, cluster.RoleOperator)...)
	return f
}

func (f *fixture) runKeyCommand(name, vaultID string) client.Key {
	f.Helper()
	return decodeJSON[client.Key](f, f.requireOutput("key", name, vaultID, "--json"))
}

func (f *fixture) runOnOperators(arguments ...string) {
	f.Helper()
	for _, node := range f.ListNodes(cluster.RoleOperator) {
		f.requireOutput(append(arguments, "--config", node.Config)...)
	}
}

func (f *fixture) waitForOperators(description string, isExpected func(control.Status) bool) {
	f.Helper()
	for _, node := range f.ListNodes(cluster.RoleOperator) {
		f.waitUntil(node.Name+" "+description, func() bool {
			output := f.waitForOutput("operator", "status", "--json", "--config", node.Config)
			return isExpected(decodeJSON[control.Status](f, output))
		})
	}
}

// waitForRotation waits until each operator has erased epoch 1, or lacks only a backup for that.
func (f *fixture) waitForRotation() {
	f.Helper()
	f.waitForOperators("erases epoch 1 or requests a backup", func(status control.Status) bool {
		return !slices.Contains(status.StoredEpochs, 1) || strings.Contains(fmt.Sprint(status.Warnings), "referee backup")
	})
}

func (f *fixture) requireErasureAfterBackup() {
	f.Helper()
	f.waitForRotation()
	f.requireOutput("referee", "backup", "--output", "archive")
	f.waitForOperators("erases epoch 1", func(status control.Status) bool {
		return slices.Equal(status.StoredEpochs, []uint32{2})
	})
}

// restoreReferee destroys every replica, follows the documented recovery, and returns the output of "referee recover".
func (f *fixture) restoreReferee(backup []byte) string {
	f.Helper()
	referees := f.listNames(cluster.RoleReferee)
	// Without the pause, the first kill would make operators fetch their outcomes from the other replicas.
	for _, name := range referees {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Signal(syscall.SIGSTOP))
	}
	for _, name := range referees {
		f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Kill())
	}
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*", "*.checkpoint*", "clients/*.checkpoint*"))
	f.writeFile(refereeBackupName, backup)
	f.requireOutput("referee", "restore", refereeBackupName, "--config", f.getNode(referees[0]).Config)
	f.startNodes(f.clientBuild, referees...)
	f.waitForOperators("reconnects", func(status control.Status) bool { return status.Referees[0].Connected })
	output := f.waitForOutput("referee", "recover", "--from-backup", "--accept-loss")
	f.waitForOutput("verdict", "list")
	f.runOnOperators("operator", "replay", "--reset-checkpoint")
	f.waitForOperators("catches up", func(status control.Status) bool { return status.CaughtUp })
	return string(output)
}

// requireHolders requires that at least minCount operators export a share of exactly the generation of key.
func (f *fixture) requireHolders(key client.Key, minCount int) {
	f.Helper()
	var count atomic.Int64
	var exports sync.WaitGroup
	for _, node := range f.ListNodes(cluster.RoleOperator) {
		exports.Go(func() {
			share, err := f.runKeyforge("share", "export", key.PublicKey.String(), "--json", "--config", node.Config)
			if err == nil && compareOutput("share", share, fmt.Appendf(nil, `{"generation": %d}`, key.Generation)) == nil {
				count.Add(1)
			}
		})
	}
	exports.Wait()
	if int(count.Load()) < minCount {
		f.Errorf("%d operators export generation %d of %s, expected %d", count.Load(), key.Generation, key.VaultID, minCount)
	}
}

func TestRestoreFromBeforeARotationKeepsKeysUsable(t *testing.T) {
	f := startNewCluster(t)
	key := f.runKeyCommand("create", "vault")
	backup := f.requireOutput("referee", "backup")
	f.runOnOperators("operator", "rotate")
	f.waitForRotation()
	for _, name := range key.Committee {
		if epochs := f.getOperatorStatus(name).StoredEpochs; !slices.Contains(epochs, 1) {
			t.Errorf("%s holds epochs %v, expected epoch 1, which the only backup needs", name, epochs)
		}
	}

	f.restoreReferee(backup)
	f.requireErasureAfterBackup()
	f.requireNoError(checkSuccessor(f.runKeyCommand("reshare", "vault"), key, 1))
	f.requireOutput("key", "reconcile", "--accept-loss")
	f.runKeyCommand("create", "after-restore")
}

func TestRestoreKeepsTheSharesOfLostRecords(t *testing.T) {
	f := startNewCluster(t)
	recorded := f.runKeyCommand("create", "reshared")
	backup := f.requireOutput("referee", "backup")
	var reshared client.Key
	for range 6 {
		reshared = f.runKeyCommand("reshare", "reshared")
	}
	f.waitForOperators("stores the last reshare", func(status control.Status) bool {
		return status.LedgerIndex >= reshared.LedgerIndex
	})
	var lateKeys []client.Key
	for number := range 3 {
		lateKeys = append(lateKeys, f.runKeyCommand("create", fmt.Sprint("late-", number)))
	}

	listed := f.restoreReferee(backup)
	for _, key := range append(lateKeys, reshared) {
		if !strings.Contains(listed, fmt.Sprintf("%s  generation %d", key.PublicKey, key.Generation)) {
			t.Errorf("recover does not list generation %d of %s: %s", key.Generation, key.VaultID, listed)
		}
	}
	for _, key := range lateKeys {
		if key.Disputed { // An absent member has no transcript.
			f.requireHolders(key, int(f.Genesis.Threshold))
		} else {
			f.requireHolders(key, len(key.Committee))
		}
	}
	referees := f.listNames(cluster.RoleReferee)
	f.requireHolders(recorded, len(recorded.Committee))
	f.stopNodes(referees...)
	f.requireHolders(recorded, len(recorded.Committee))
	f.startReadyNodes(f.clientBuild, referees...)
	f.waitForOperators("is ready", func(status control.Status) bool { return status.Ready })
	f.runOnOperators("operator", "rotate")
	f.requireErasureAfterBackup()
}
