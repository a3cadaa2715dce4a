//go:build linux

package compatibility

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

var version5OutputDirectory = flag.String("write-version5", "", "write new archives of version 5 to this `DIRECTORY`")

// TestWriteVersion5Archives runs only the programs of c5569bf2. Never replace an archive to make a test pass.
func TestWriteVersion5Archives(t *testing.T) {
	if *version5OutputDirectory == "" {
		t.Skip("needs -write-version5")
	}
	t.Setenv("KEYFORGE_CLOSING_DELAY", "1s")
	released := version5Release.getBuild(t)
	f := openFixture(t, released, func(path string) error { return createSmallCluster(released, t.TempDir(), path, 5) })
	f.writeVersion5History()
	f.finishVersion5Archive("cluster")

	interrupted := f.startVersion5Clone()
	interrupted.interruptSessions()
	interrupted.writeVersion5Archive("interrupted")

	for number, name := range []string{"one-recovery", "two-recoveries"} {
		f = f.startVersion5Clone()
		f.loseAndRecoverLedger(number + 1)
		f.finishVersion5Archive(name)
	}
}

func (f *fixture) writeVersion5History() {
	f.assignBehavior(invalidShareDealer, cheat.InvalidShare)
	servers, operators := f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listVersion4Operators()
	f.startReadyNodes(f.clientBuild, slices.Concat(servers, operators, []string{invalidShareDealer})...)
	for _, name := range f.listNames(cluster.RoleOperator)[len(operators)+1:] {
		f.requireOutput("admin", "retire", "--immediate", name)
	}
	for _, name := range []string{spendingKeyName, replacedSpendingKeyName} {
		f.requireOutput("spending-key", "create", name)
	}
	f.requireOutput("spending-key", "create", tenantSpendingKeyName, "--algorithm", "p256")
	f.requireOutput("spending-key", "enroll", spendingKeyName)
	f.requireOutput("spending-key", "enroll", replacedSpendingKeyName, "--profile", tenantProfileName)
	f.createKeysUntilEjection(invalidShareDealer)
	f.stopNodes(invalidShareDealer)
	f.requireOutput("key", "create", "rotated", "--curve", "secp256k1", "--profile", tenantProfileName)
	f.requireOutput("spending-key", "enroll", tenantSpendingKeyName, "--recovery-key",
		replacedSpendingKeyName+".recovery", "--profile", tenantProfileName)
	f.closeVault(closedVault)
	f.requireOutput("credentials", "create", revokedTenant, "--dir", "clients")
	f.requireOutput("admin", "add-tenant", revokedTenant, "clients/"+revokedTenant+".crt")
	f.requireOutput("admin", "revoke-tenant", revokedTenant)
	f.requireOutput("admin", "replace-vrf-key")
	f.requireOutput("admin", "rotate-pool")
	for _, name := range operators {
		f.waitUntil(name+" erases epoch 1", func() bool {
			f.requireOutput("referee", "backup", "--output", refereeArchiveName)
			return slices.Equal(f.getOperatorStatus(name).StoredEpochs, []int{2})
		})
	}
	f.requireOutput("key", "create", "unanimous")
	f.requireOutput("key", "reshare", "unanimous", "--spending-key", spendingKeyName)
	f.requireOutput("spending-key", "authorize-export", "unanimous", "--recovery-key", recoveryKeyName)
	// These keys' shares of absentOperator exist only in recovery data.
	f.stopNodes(absentOperator)
	f.createKeys("absent", true)
	f.requireSignatures()
}

func (f *fixture) closeVault(vaultID string) {
	f.requireOutput("key", "close", vaultID, "--recovery-key", recoveryKeyName,
		"--confirm", f.runKeyCommand("create", vaultID).PublicKey.String())
	f.waitUntil("the vault closes", func() bool { return f.runKeyCommand("get", vaultID).State == "closed" })
}

func (f *fixture) requireSignatures() {
	for _, key := range decodeLines[client.Key](f, f.requireOutput("key", "list", "--json")) {
		if key.State != "closed" {
			f.requireSignature(key, spendingKeyName)
		}
	}
	key := decodeJSON[client.Key](f, f.requireOutput("key", "get", "rotated", "--json", "--profile", tenantProfileName))
	f.requireSignature(key, tenantSpendingKeyName, "--profile", tenantProfileName)
}

// finishVersion5Archive writes the exports and backups, stops the cluster, and archives it.
func (f *fixture) finishVersion5Archive(name string) {
	f.stopNodes(slices.DeleteFunc(f.listVersion4Operators(), func(name string) bool {
		process := f.supervisor.GetProcess(f.getNode(name))
		return !process.IsRunning()
	})...)
	f.requireNoError(removeFiles(f.Directory, "exports", "reports", operatorBackupName))
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.writeExportsAndBackups()
	f.writeFile(auditEventsName, f.listAuditEvents())
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.stopNodes(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.writeVersion5Archive(name)
}

func (f *fixture) writeVersion5Archive(name string) {
	f.requireNoError(removeFiles(f.Directory, "*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName))
	f.writeArchive(filepath.Join(*version5OutputDirectory, name+".zip.zst"))
}

func (f *fixture) startVersion5Clone() *fixture {
	clone := openFixture(f.T, f.clientBuild,
		func(path string) error { return copyPrivateFiles(path, os.DirFS(f.Directory)) })
	clone.startReadyNodes(f.clientBuild,
		append(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listVersion4Operators()...)...)
	return clone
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

// interruptSessions kills every node after the members have endorsed a key generation and a reshare, and before the
// referee has received the endorsements.
func (f *fixture) interruptSessions() {
	referees, coordinators := f.listNames(cluster.RoleReferee), f.listNames(cluster.RoleCoordinator)
	time.Sleep(3 * time.Second) // The operators catch up.
	f.signalNodes(syscall.SIGSTOP, coordinators...)
	var requests errgroup.Group
	for _, arguments := range [][]string{{"create", "interrupted"},
		{"reshare", "unanimous", "--spending-key", spendingKeyName}} {
		requests.Go(func() error {
			if _, err := f.runKeyforge(slices.Concat([]string{"key"}, arguments, []string{"--timeout", "3s"})...); err == nil {
				return fmt.Errorf("key %v succeeded, expected a timeout", arguments)
			}
			return nil
		})
	}
	time.Sleep(300 * time.Millisecond)
	f.signalNodes(syscall.SIGSTOP, referees...)
	f.signalNodes(syscall.SIGCONT, coordinators...)
	time.Sleep(time.Second)
	f.killNodes(slices.Concat(referees, coordinators, f.listVersion4Operators())...)
	f.requireNoError(requests.Wait())
}

// loseAndRecoverLedger restores a backup that lacks a key, a reshare, a closing and a revocation. The recovery
// reinstates the last two. After the second recovery, tenant-1 does not accept the loss.
func (f *fixture) loseAndRecoverLedger(number int) {
	auditor, closed := fmt.Sprint("auditor-", number), fmt.Sprint("closed-", number)
	f.requireOutput("credentials", "create", auditor, "--dir", "clients")
	f.requireOutput("admin", "add-auditor", auditor, "clients/"+auditor+".crt")
	f.requireOutput("key", "create", closed)
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.writeFile(fmt.Sprintf("lost-key-%d.json", number),
		f.requireOutput("key", "create", fmt.Sprint("lost-", number), "--json"))
	f.requireOutput("key", "reshare", "unanimous", "--spending-key", spendingKeyName)
	f.closeVault(closed)
	f.requireOutput("admin", "revoke-auditor", auditor)
	time.Sleep(2 * time.Second) // The operators receive the outcomes.

	referees := f.listNames(cluster.RoleReferee)
	f.killNodes(referees...)
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*"))
	f.requireOutput("referee", "restore", refereeArchiveName, "--config", f.getNode(referees[0]).Config)
	f.startNodes(f.clientBuild, referees...)
	time.Sleep(8 * time.Second) // The operators reconnect.
	f.Logf("%s", f.waitForOutput("referee", "recover", "--from-backup", "--accept-loss"))
	f.waitForOutput("key", "reconcile", "--accept-loss")
	if number == 1 {
		f.requireOutput("key", "reconcile", "--accept-loss", "--profile", tenantProfileName)
	}
	f.requireOutput("key", "create", fmt.Sprint("after-recovery-", number), "--curve", curves[number%2])
	f.requireSignatures()
}
