//go:build linux

package compatibility

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	f.stored.operators = f.listNames(cluster.RoleOperator)
	f.startReadyNodes(currentBuild, f.listActiveNodes()...)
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
		// After the last resort, an operator does not register a lost epoch again.
		return len(status.StoredEpochs) == 1 && status.StoredEpochs[0] > 1
	})
}

// requireHolders requires that at least minCount operators export a share of exactly the generation of key.
func (f *fixture) requireHolders(key client.Key, minCount int, flags ...string) {
	f.Helper()
	var count atomic.Int64
	var exports sync.WaitGroup
	for _, node := range f.ListNodes(cluster.RoleOperator) {
		exports.Go(func() {
			share, err := f.runKeyforge(slices.Concat(
				[]string{"share", "export", key.PublicKey.String(), "--json", "--config", node.Config}, flags)...)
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

func TestLastResortFromBeforeARotationKeepsKeysUsable(t *testing.T) {
	f := startNewCluster(t)
	key := f.runKeyCommand("create", "vault")
	f.writeFile(refereeBackupName, f.requireOutput("referee", "backup"))
	f.runOnOperators("operator", "rotate")
	f.waitForRotation()
	for _, name := range key.Committee {
		if epochs := f.getOperatorStatus(name).StoredEpochs; !slices.Contains(epochs, 1) {
			t.Errorf("%s holds epochs %v, expected epoch 1, which the only backup needs", name, epochs)
		}
	}

	f.destroyReplicas()
	f.recoverWithLoss(refereeBackupName)
	f.resetOperators()
	f.requireErasureAfterBackup()
	if _, err := f.runKeyforge("key", "reshare", "vault"); !strings.Contains(fmt.Sprint(err), "suspended") {
		t.Fatalf("the redraw of a suspended tenant ended with %v, expected its suspension", err)
	}
	f.resumeTenants(tenants[0])
	f.requireNoError(checkSuccessor(f.runKeyCommand("reshare", "vault"), key, 1))
	f.runKeyCommand("create", "after-restore")
}

func TestLastResortKeepsTheSharesOfLostRecords(t *testing.T) {
	f := startNewCluster(t)
	recorded := f.runKeyCommand("create", "reshared")
	f.writeFile(refereeBackupName, f.requireOutput("referee", "backup"))
	for range 6 {
		f.runKeyCommand("reshare", "reshared")
	}
	var lateKeys []client.Key
	for number := range 3 {
		lateKeys = append(lateKeys, f.runKeyCommand("create", fmt.Sprint("late-", number)))
	}
	f.waitForOperators("stores the last key", func(status control.Status) bool {
		return status.LedgerIndex >= lateKeys[len(lateKeys)-1].LedgerIndex
	})
	lastKey := f.runKeyCommand("create", "last")

	f.destroyReplicas()
	f.recoverWithLoss(refereeBackupName)
	f.resetOperators()
	f.requireHolders(lastKey, int(f.Genesis.Threshold))
	for _, key := range lateKeys {
		f.requireRefusal("has no key", "key", "get", key.VaultID)
		f.requireHolders(key, len(key.Committee))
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
