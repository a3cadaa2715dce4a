//go:build linux

package compatibility

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const fenceName = "fence.json"

func (f *fixture) destroyReplicas() {
	f.Helper()
	f.killNodes(f.listNames(cluster.RoleReferee)...)
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*"))
}

// recoverWithoutLoss restores two of the stopped replicas, and starts all five. profileFlags selects an administrator.
func (f *fixture) recoverWithoutLoss(backup string, profileFlags ...string) {
	f.Helper()
	f.requireNoError(removeFiles(f.Directory, fenceName))
	f.requireOutput(append([]string{"referee", "fence", "--output", fenceName}, profileFlags...)...)
	var restores errgroup.Group
	for _, node := range f.ListNodes(cluster.RoleReferee)[:2] {
		restores.Go(func() error {
			_, err := f.runKeyforge("referee", "restore", backup, "--fence", fenceName, "--config", node.Config)
			return err
		})
	}
	f.requireNoError(restores.Wait())
	f.startNodes(f.clientBuild, f.listNames(cluster.RoleReferee)...)
	f.waitForOutput(append([]string{"referee", "recover"}, profileFlags...)...)
}

// recoverWithLoss restores one of the stopped replicas, starts all five, and takes the last resort.
func (f *fixture) recoverWithLoss(backup string) {
	f.Helper()
	f.requireOutput("referee", "restore", backup, "--config", f.ListNodes(cluster.RoleReferee)[0].Config)
	f.startNodes(f.clientBuild, f.listNames(cluster.RoleReferee)...)
	f.waitForOutput("referee", "recover", "--accept-loss")
}

// resetOperators returns once each operator has followed the last resort, by itself or by a reset.
func (f *fixture) resetOperators() {
	f.Helper()
	for _, name := range f.stored.operators {
		f.waitUntil(name+" follows the last resort", func() bool {
			status := f.getOperatorStatus(name)
			if status.NeedsReset { // It may resume by itself first.
				_, _ = f.runKeyforge("operator", "reset", "--config", f.getNode(name).Config)
			}
			return status.Ready
		})
	}
	// The profile's checkpoint may be lost. The command also fails while the tenant is suspended.
	_, _ = f.runKeyforge("key", "reconcile", "--accept-loss")
}

// resumeTenants ends the suspension that follows the last resort.
func (f *fixture) resumeTenants(owners ...tenant) {
	f.Helper()
	f.requireOutput("referee", "backup", "--output", "archive-after-loss")
	for _, owner := range owners {
		arguments := []string{"key", "reconcile", "--accept-loss", "--profile", owner.profile}
		if f.hasFile(owner.recoveryKey) {
			arguments = append(arguments, "--recovery-key", owner.recoveryKey)
		} else {
			f.requireOutput("admin", "resume-tenant", owner.name)
		}
		f.requireOutput(arguments...)
	}
}

func TestBackupThatEndsBeforeTheSelectionRestoresWithoutLoss(t *testing.T) {
	runWithEachCluster(t, slices.Concat(releasedClusters, recoveredClusters), func(f *fixture) {
		remainingNodes := f.startReadableReferee()
		f.requireOutput("referee", "backup", "--output", refereeArchiveName, "--no-record") // It extends a stored one.
		f.startNodes(currentBuild, remainingNodes...)
		f.selectLatestVersion()
		f.waitUntilReady(f.listActiveNodes()...)
		f.enrollCredentials()
		created := f.runKeyCommand("create", "after-selection")
		f.requireOutput("credentials", "create", "late", "--dir", "clients")
		f.requireOutput("admin", "add-tenant", "late", "clients/late.crt")
		f.requireOutput("admin", "revoke-tenant", "late")

		f.destroyReplicas()
		f.recoverWithoutLoss(refereeArchiveName)
		// The profiles' checkpoints and the operators need no reset.
		f.requireNoError(checkSuccessor(f.runKeyCommand("get", created.VaultID), created, 0))
		f.requireRefusal("revoked", "key", "list", "--profile", f.writeTenantProfile("late"))
		f.waitUntilReady(f.listActiveNodes()...)
		f.signWithAllKeys()
		f.runKeyCommand("create", "after-recovery")
		if f.hasFile(lostKeyName) {
			f.requireExportOfLostKey()
		}
		f.auditCluster(2)
	})
}

func TestRestoreRefusesABackupThatLacksEntriesBeforeTheSelection(t *testing.T) {
	f := interruptedCluster.openCopy(t) // Its sessions opened after its archive was written.
	f.upgradeCluster()
	created := f.runKeyCommand("create", "after-selection")
	f.destroyReplicas()
	f.requireOutput("referee", "fence", "--output", fenceName)
	f.requireRefusal("have stores that begin after ledger index 102", "referee", "restore", refereeArchiveName,
		"--fence", fenceName, "--config", f.ListNodes(cluster.RoleReferee)[0].Config)
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*"))
	f.recoverWithoutLoss(upgradeArchiveName)
	f.requireNoError(checkSuccessor(f.runKeyCommand("get", created.VaultID), created, 0))
}

func TestBackupOfEachReleaseSignsAfterTheLastResort(t *testing.T) {
	runWithEachCluster(t, slices.Concat(releasedClusters, recoveredClusters[1:]), func(f *fixture) {
		keyFile := f.getNode(absentOperator).KeyFile
		f.requireNoError(removeFiles(f.Directory, "*/*/data/*"))
		f.requireNoError(os.Remove(keyFile))
		backup := refereeBackupName
		f.requireOutput("referee", "verify-backup", backup, "--genesis", f.GetGenesisPath())
		if f.hasFile(refereeArchiveName) {
			backup = refereeArchiveName
			f.requireOutput("referee", "verify-backup", backup, "--genesis", f.GetGenesisPath())
		}
		if f.hasFile(encryptedArchiveName) {
			backup = encryptedArchiveName
		}
		f.requireOutput("operator", "restore", operatorBackupName, "--key-file", keyFile, "--passphrase-file", passphraseName)
		// The return of absentOperator adds a verdict to version2Cluster.
		f.startNodes(currentBuild, append(f.listNames(cluster.RoleCoordinator),
			slices.DeleteFunc(slices.Clone(f.stored.operators), isAbsentOperator)...)...)
		f.recoverWithLoss(backup)
		f.requireLatestVersion()
		f.waitForOutput("verdict", "list")
		f.requireArchivedLedger(true)
		f.startNodes(currentBuild, absentOperator)
		f.waitUntilReady(f.listActiveNodes()...)
		f.requireRefusal("suspend", "key", "create", "suspended")
		if f.hasFile(spendingKeyName) {
			key := decodeLines[client.Key](f, f.readFile(keysName))[0]
			f.requireRefusal("suspend", listSignArguments(key, spendingKeyName)...)
		}

		f.resumeTenants(tenants...)
		f.enrollCredentials()
		f.signWithStoredShares()
		f.reshareAndSignWithAllKeys()
		f.auditCluster(0)
	})
}
