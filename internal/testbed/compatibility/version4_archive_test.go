//go:build linux

package compatibility

import (
	"os"
	"slices"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// version4ArchivePath is like archivePath, for a cluster that 36c4681 wrote at protocol version 4. Its keys are pinned.
// TestWriteVersion4Archive is its history.
const version4ArchivePath = "../../../vectors/v4/cluster.zip.zst"

const (
	// refereeArchiveName is the directory of a recorded backup of the whole ledger.
	refereeArchiveName = "archive"
	recoveryKeyName    = spendingKeyName + ".recovery"
	auditEventsName    = "events.jsonl"
)

// TestWriteVersion4Archive runs only the programs of `scripts/build-previous-release 36c4681`.
// Never replace an archive to make a test pass.
func TestWriteVersion4Archive(t *testing.T) {
	if *archiveOutputPath == "" {
		t.Skip("needs -write-archive")
	}
	t.Setenv("KEYFORGE_CLOSING_DELAY", "1s")
	released := version4Release.getBuild(t)
	f := openFixture(t, released, func(path string) error { return createSmallCluster(released, t.TempDir(), path, 4) })
	f.assignBehavior(invalidShareDealer, cheat.InvalidShare)
	servers, operators := f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listVersion4Operators()
	f.startReadyNodes(released, slices.Concat(servers, operators, []string{invalidShareDealer})...)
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
	f.requireOutput("key", "close", closedVault, "--recovery-key", recoveryKeyName,
		"--confirm", f.runKeyCommand("create", closedVault).PublicKey.String())
	f.waitUntil("the vault closes", func() bool { return f.runKeyCommand("get", closedVault).State == "closed" })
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
	// These keys' shares of absentOperator exist only in recovery data.
	f.stopNodes(absentOperator)
	f.createKeys("absent", true)
	f.requireVersion3Signatures()

	f.stopNodes(slices.DeleteFunc(operators, isAbsentOperator)...)
	f.writeExportsAndBackups()
	f.writeFile(auditEventsName, f.listAuditEvents())
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.stopNodes(servers...)
	f.requireNoError(removeFiles(f.Directory, "*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName))
	f.writeArchive(*archiveOutputPath)
}

// listVersion4Operators returns the operators that are neither ejected nor retired, which are exactly one committee.
func (f *fixture) listVersion4Operators() []string {
	return f.listNames(cluster.RoleOperator)[1 : f.Genesis.CommitteeSize+1]
}

func (f *fixture) listAuditEvents() []byte {
	f.Helper()
	return f.requireOutput("signature", "list", "--enrollments", "--json")
}

func openVersion4Archive(t *testing.T) *fixture {
	t.Parallel()
	return openFixture(t, currentBuild, func(directory string) error {
		return extractArchiveFile(version4ArchivePath, directory)
	})
}

func TestVersion4ExportsYieldTheSameReports(t *testing.T) {
	f := openVersion4Archive(t)
	for _, kind := range []string{"key", "evidence", "ledger"} {
		f.requireArchivedReports(kind)
	}
}

func TestVersion4ClusterOpensWholeAndSignsBeforeAndAfterTheUpgrade(t *testing.T) {
	f := openVersion4Archive(t)
	f.startReadyNodes(currentBuild, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.requireArchivedLedger()
	f.requireNoError(compareOutput("audit events", f.listAuditEvents(), f.readFile(auditEventsName)))
	// Exactly a threshold runs, so each signature needs the share of absentOperator.
	operators := f.listVersion4Operators()
	f.startReadyNodes(currentBuild, operators[:f.Genesis.Threshold]...)
	f.requireVersion3Signatures()
	f.startReadyNodes(currentBuild, operators[f.Genesis.Threshold:]...)
	f.selectProtocolVersion(latestVersion)
	if key := f.runKeyCommand("create", "latest"); !key.Pinned {
		t.Errorf("the new key is not pinned")
	}
	f.requireOutput("key", "reshare", "absent-ed25519", "--spending-key", spendingKeyName)
	f.requireVersion3Signatures()
	f.verifyLedger()
	f.requireOutput("referee", "backup", "--output", refereeArchiveName)
	f.requireOutput("referee", "verify-backup", refereeArchiveName, "--genesis", f.GetGenesisPath())
}

func TestVersion4BackupsRestoreAndSignAfterLossOfAllDisks(t *testing.T) {
	f := openVersion4Archive(t)
	keyFile := f.getNode(absentOperator).KeyFile
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*", "operators/"+absentOperator+"/data/*"))
	f.requireNoError(os.Remove(keyFile))
	for _, backup := range []string{refereeBackupName, refereeArchiveName} {
		f.requireOutput("referee", "verify-backup", backup, "--genesis", f.GetGenesisPath())
	}
	f.requireOutput("referee", "restore", refereeArchiveName, "--config", f.ListNodes(cluster.RoleReferee)[0].Config)
	f.requireOutput("operator", "restore", operatorBackupName, "--key-file", keyFile, "--passphrase-file", passphraseName)
	f.startNodes(currentBuild,
		append(f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listVersion4Operators()...)...)
	f.waitForOutput("referee", "recover", "--from-backup", "--accept-loss")
	f.waitForOutput("verdict", "list")
	f.requireArchivedLedger()
	f.requireVersion3Signatures()
}
