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

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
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

	f = f.startClone()
	f.recoverTwice()
	f.finishArchive("two-recoveries")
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
	f.requireOutput("key", "create", "ecdsa", "--curve", "secp256k1", "--scheme", "ecdsa")
	f.enrollApprovers()
	// These keys' shares of absentOperator exist only in recovery data.
	for range record.MaxStubCount / 2 { // Only a full list is pruned at once.
		f.requireOutput("key", "reshare", "unanimous", "--spending-key", spendingKeyName)
	}
	f.waitUntil("the ledger has a pruned entry", func() bool {
		f.requireOutput("referee", "backup", "--output", refereeArchiveName)
		return bytes.Contains(f.requireOutput("ledger", "export"), []byte(`"prune_index"`))
	})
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
	f.requireNoError(removeFiles(f.Directory, "exports", "reports", operatorBackupName))
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.writeExportsAndBackups()
	f.writeFile(auditEventsName, f.listAuditEvents())
	f.writeFile(policyName, f.getApprovalPolicy())
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.requireOutput("referee", "backup", "--output", encryptedArchiveName, "--encrypt", "--no-record")
	f.stopNodes(slices.DeleteFunc(append(f.listServers(), listOperators(2, 8)...), func(name string) bool {
		return !f.supervisor.GetProcess(f.getNode(name)).IsRunning()
	})...)
	f.writeArchive(name)
}

func (f *fixture) startClone() *fixture {
	clone := openFixture(f.T, f.clientBuild,
		func(path string) error { return copyPrivateFiles(path, os.DirFS(f.Directory)) })
	clone.startReadyNodes(f.clientBuild,
		append(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), listOperators(2, 8)...)...)
	return clone
}

// interruptSessions kills every node after the referee has opened a key generation, which no operator has seen.
func (f *fixture) interruptSessions() {
	time.Sleep(3 * time.Second) // The operators catch up.
	f.signalNodes(syscall.SIGSTOP, listOperators(2, 8)...)
	f.requireRefusal("", "key", "create", "interrupted", "--timeout", "700ms")
	f.killNodes(append(f.listServers(), listOperators(2, 8)...)...)
}

// recoverTwice takes the last resort from a backup that lacks a key and a reshare, and then recovers without a loss.
func (f *fixture) recoverTwice() {
	f.stored.operators = listOperators(2, 8)
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.writeFile(lostKeyName, f.requireOutput("key", "create", "lost-1", "--json"))
	f.requireOutput("key", "reshare", "unanimous", "--spending-key", spendingKeyName)
	time.Sleep(2 * time.Second) // The operators receive the outcomes.
	f.destroyReplicas()
	f.recoverWithLoss(refereeArchiveName)
	time.Sleep(15 * time.Second) // The operators learn of the loss.
	f.resetOperators()
	f.resumeTenants(tenants...)
	f.runKeyCommand("create", "after-recovery-1")
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.runKeyCommand("create", "witnessed")
	f.destroyReplicas()
	f.recoverWithoutLoss(refereeArchiveName)
	f.waitUntilReady(f.listActiveNodes()...)
	f.runKeyCommand("create", "after-recovery-2")
	f.signWithAllKeys()
}

func (f *fixture) enrollApprovers() {
	f.requireOutput("credentials", "create", approvingTenant, "--dir", "clients")
	f.requireOutput("admin", "add-tenant", approvingTenant, "clients/"+approvingTenant+".crt")
	for _, name := range []string{"approving-1.pem", "approving-2.pem", "approving-3.pem", "approver-1.pem"} {
		f.requireOutput("spending-key", "create", name)
	}
	f.requireOutput("spending-key", "create", "approver-2.pem", "--algorithm", "p256")
	enroll := []string{"spending-key", "enroll", "--profile", f.writeTenantProfile(approvingTenant)}
	f.requireOutput(append(enroll, "approving-1.pem")...)
	enroll = append(enroll, "--recovery-key", "approving-1.pem.recovery")
	f.requireOutput(slices.Concat(enroll, []string{"approving-2.pem", "--approver", "approver-1.pem.pub", "--approver",
		"approver-2.pem.pub", "--quorum", "2"})...)
	f.requireOutput(append(enroll, "approving-3.pem")...)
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
