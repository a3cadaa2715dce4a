//go:build linux

package compatibility

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

var archiveOutputDirectory = flag.String("write-archives", "", "write new archives to this `DIRECTORY`")

// TestWriteArchives runs only the previous release's programs. Never replace an archive to make a test pass.
func TestWriteArchives(t *testing.T) {
	if *archiveOutputDirectory == "" {
		t.Skip("needs -write-archives")
	}
	released := getPreviousBuild(t)
	f := openFixture(t, released, func(path string) error { return createSmallCluster(released, t.TempDir(), path) })
	f.writeHistory()
	f.finishArchive("cluster")

	interrupted := f.startClone()
	interrupted.interruptSessions()
	interrupted.writeArchive("interrupted")

	for number, name := range []string{"one-recovery", "two-recoveries"} {
		f = f.startClone()
		f.loseAndRecoverLedger(number + 1)
		f.finishArchive(name)
	}
}

func (f *fixture) writeHistory() {
	f.assignBehavior(invalidShareDealer, cheat.InvalidShare)
	servers, operators := f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), listOperators(2, 8)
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
	f.signWithAllKeys()
}

func (f *fixture) closeVault(vaultID string) {
	f.requireOutput("key", "close", vaultID, "--recovery-key", recoveryKeyName,
		"--confirm", f.runKeyCommand("create", vaultID).PublicKey.String())
	f.waitUntil("the vault closes", func() bool { return f.runKeyCommand("get", vaultID).State == "closed" })
}

// finishArchive writes the exports and backups, stops the cluster, and archives it.
func (f *fixture) finishArchive(name string) {
	f.stopNodes(slices.DeleteFunc(listOperators(2, 8), func(name string) bool {
		process := f.supervisor.GetProcess(f.getNode(name))
		return !process.IsRunning()
	})...)
	f.requireNoError(removeFiles(f.Directory, "exports", "reports", operatorBackupName))
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.writeExportsAndBackups()
	f.writeFile(auditEventsName, f.listAuditEvents())
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.stopNodes(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.writeArchive(name)
}

func (f *fixture) startClone() *fixture {
	clone := openFixture(f.T, f.clientBuild,
		func(path string) error { return copyPrivateFiles(path, os.DirFS(f.Directory)) })
	clone.startReadyNodes(f.clientBuild,
		append(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), listOperators(2, 8)...)...)
	return clone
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
	f.killNodes(slices.Concat(referees, coordinators, listOperators(2, 8))...)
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
	f.signWithAllKeys()
}

// writeArchive compresses all files together, because the replicas hold the same incompressible records.
func (f *fixture) writeArchive(name string) {
	// Sockets cannot be archived, and the logs and the manifest hold absolute paths.
	f.requireNoError(removeFiles(f.Directory, "*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName))
	path := filepath.Join(*archiveOutputDirectory, name+".zip.zst")
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(output, flate.NoCompression)
	})
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	f.requireNoError(errors.Join(err, archive.AddFS(os.DirFS(f.Directory)), archive.Close()))
	f.requireNoError(os.WriteFile(path, encoder.EncodeAll(content.Bytes(), nil), 0o644))
}

func createSmallCluster(released build, scratchDirectory, directory string) error {
	script, err := filepath.Abs("testdata/create-cluster")
	if err != nil {
		return err
	}
	process := exec.Command(script, released.getPath("keyforge"), directory)
	process.Dir, process.Stderr = scratchDirectory, os.Stderr
	return process.Run()
}

func (f *fixture) requireSession(isDisputed bool, arguments ...string) {
	f.Helper()
	if key := decodeJSON[client.Key](f, f.requireOutput(append(arguments, "--json")...)); key.Disputed != isDisputed {
		f.Fatalf("%v: disputed is %t, expected %t", arguments, key.Disputed, isDisputed)
	}
}

func (f *fixture) createKeys(prefix string, isDisputed bool) {
	for _, curve := range curves {
		f.requireSession(isDisputed, "key", "create", prefix+"-"+curve, "--curve", curve)
	}
}

func (f *fixture) createKeysUntilEjection(name string) {
	count := 0
	f.waitUntil(name+" is ejected", func() bool {
		count++
		f.requireOutput("key", "create", fmt.Sprint("ejection-", name, "-", count), "--curve", curves[count%2])
		return count >= len(curves) && slices.Contains(f.listEjectedOperators(), name)
	})
}

func (f *fixture) writeExportsAndBackups() {
	writeExport := func(kind, name string, arguments ...string) {
		path := filepath.Join("exports", kind, name)
		f.writeFile(path, f.requireOutput(append([]string{kind, "export"}, arguments...)...))
		f.writeFile(filepath.Join("reports", kind, name), f.verifyExport(kind, path))
	}
	f.writeFile(keysName, f.listKeys())
	f.writeFile(verdictsName, f.requireOutput("verdict", "list", "--json"))
	for _, key := range decodeLines[client.Key](f, f.requireOutput("key", "list", "--json")) {
		writeExport("key", key.VaultID+".json", key.VaultID)
	}
	for _, verdict := range decodeLines[client.Verdict](f, f.readFile(verdictsName)) {
		writeExport("evidence", fmt.Sprint(verdict.LedgerIndex, ".json"), fmt.Sprint(verdict.LedgerIndex))
	}
	writeExport("ledger", "ledger.jsonl")
	f.writeFile(refereeBackupName, f.requireOutput("referee", "backup"))
	f.writeFile(passphraseName, []byte("passphrase of this test"))
	f.requireOutput("operator", "backup", operatorBackupName,
		"--key-file", f.getNode(absentOperator).KeyFile, "--passphrase-file", passphraseName)
}
