//go:build linux

package compatibility

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// version3ArchivePath is like archivePath, for a cluster that cb8afe3 wrote at protocol version 3. Both of its tenants
// have spending keys. TestWriteVersion3Archive is its history.
const version3ArchivePath = "../../../vectors/v3/cluster.zip.zst"

const (
	closedVault     = "closed"
	spendingKeyName = "admin.pem"
	// tenantSpendingKeyName has replaced replacedSpendingKeyName.
	tenantSpendingKeyName   = "tenant-1.pem"
	replacedSpendingKeyName = "replaced.pem"
)

// TestWriteVersion3Archive runs only the programs of `scripts/build-previous-release cb8afe3`.
// Never replace an archive to make a test pass.
func TestWriteVersion3Archive(t *testing.T) {
	if *archiveOutputPath == "" {
		t.Skip("needs -write-archive")
	}
	t.Setenv("KEYFORGE_CLOSING_DELAY", "1s")
	released := getReleasedBuild(t)
	f := openFixture(t, released, func(path string) error { return createSmallCluster(released, t.TempDir(), path, 3) })
	servers, operators := f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listVersion3Operators()
	f.startReadyNodes(released, slices.Concat(servers, operators)...)
	f.requireOutput("spending-key", "create", spendingKeyName)
	f.requireOutput("spending-key", "create", replacedSpendingKeyName)
	f.requireOutput("spending-key", "create", tenantSpendingKeyName, "--algorithm", "p256")
	f.requireOutput("spending-key", "enroll", spendingKeyName)
	f.requireOutput("spending-key", "enroll", replacedSpendingKeyName, "--profile", tenantProfileName)
	f.createKeys("rotated", false)
	f.requireOutput("key", "create", "rotated", "--curve", "secp256k1", "--profile", tenantProfileName)
	f.requireOutput("spending-key", "enroll", tenantSpendingKeyName, "--spending-key", replacedSpendingKeyName,
		"--profile", tenantProfileName)
	f.requireOutput("key", "close", closedVault, "--confirm", f.runKeyCommand("create", closedVault).PublicKey.String())
	f.waitUntil("the vault closes", func() bool { return f.runKeyCommand("get", closedVault).State == "closed" })
	f.requireOutput("credentials", "create", "auditor", "--dir", "clients")
	f.requireOutput("admin", "add-auditor", "auditor", "clients/auditor.crt")
	f.requireOutput("admin", "replace-vrf-key")
	f.requireOutput("admin", "rotate-pool")
	for _, name := range operators {
		f.waitUntil(name+" erases epoch 1", func() bool {
			f.requireOutput("referee", "backup")
			return slices.Equal(f.getOperatorStatus(name).StoredEpochs, []int{2})
		})
	}
	// These keys' shares of absentOperator exist only in recovery data.
	f.stopNodes(absentOperator)
	f.createKeys("absent", true)
	f.requireVersion3Signatures()
	f.requireOutput("spending-key", "authorize-export", "rotated-ed25519", "--spending-key", spendingKeyName)

	f.stopNodes(slices.DeleteFunc(operators, isAbsentOperator)...)
	f.writeExportsAndBackups()
	f.stopNodes(servers...)
	f.requireNoError(removeFiles(f.Directory, "*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName))
	f.writeArchive(*archiveOutputPath)
}

// listVersion3Operators returns the operators that have run, which are exactly one committee.
func (f *fixture) listVersion3Operators() []string {
	return f.listNames(cluster.RoleOperator)[:f.Genesis.CommitteeSize]
}

func openVersion3Archive(t *testing.T) *fixture {
	t.Parallel()
	return openFixture(t, currentBuild, func(directory string) error {
		return extractArchiveFile(version3ArchivePath, directory)
	})
}

// requireVersion3Signatures signs with every open vault of both tenants.
func (f *fixture) requireVersion3Signatures() {
	f.Helper()
	for _, key := range decodeLines[client.Key](f, f.requireOutput("key", "list", "--json")) {
		if key.VaultID == closedVault {
			f.requireRefusal("closed", listSignArguments(key, spendingKeyName)...)
		} else {
			f.requireSignature(key, spendingKeyName)
		}
	}
	key := decodeJSON[client.Key](f, f.requireOutput("key", "get", "rotated", "--json", "--profile", tenantProfileName))
	f.requireSignature(key, tenantSpendingKeyName, "--profile", tenantProfileName)
	f.requireRefusal("is not the current",
		append(listSignArguments(key, replacedSpendingKeyName), "--profile", tenantProfileName)...)
}

// startThreshold starts exactly a threshold of holders. It includes absentOperator, so each signature needs its share.
func (f *fixture) startThreshold() {
	f.Helper()
	f.startNodes(currentBuild, f.listVersion3Operators()[:f.Genesis.Threshold]...)
}

func TestVersion3ExportsYieldTheSameReports(t *testing.T) {
	f := openVersion3Archive(t)
	f.requireArchivedReports("key")
	f.requireArchivedReports("ledger")
}

func TestVersion3ClusterOpensWholeAndSignsBeforeAndAfterTheUpgrade(t *testing.T) {
	f := openVersion3Archive(t)
	f.startReadyNodes(currentBuild, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.requireArchivedLedger()
	f.startThreshold()
	f.requireVersion3Signatures()
	f.startReadyNodes(currentBuild, f.listVersion3Operators()[f.Genesis.Threshold:]...)
	// Too few of the archived pool's operators run for a confirmation.
	f.waitUntil("the selection is in effect", func() bool {
		_, err := f.runKeyforge("admin", "set-protocol-version", fmt.Sprint(latestVersion), "--timeout", "5s")
		return strings.Contains(fmt.Sprint(err), "the latest change is in effect")
	})
	f.requireNoError(compareOutput("status", f.waitForOutput("status", "--json"),
		fmt.Appendf(nil, `{"protocol_version": %d}`, latestVersion)))
	f.requireOutput("key", "create", "latest")
	f.requireVersion3Signatures()
	f.verifyLedger()
	f.requireOutput("referee", "backup", "--output", "archive")
	f.requireOutput("referee", "verify-backup", "archive", "--genesis", f.GetGenesisPath())
}

func TestVersion3BackupsRestoreAndSignAfterLossOfAllDisks(t *testing.T) {
	f := openVersion3Archive(t)
	referees, keyFile := f.listNames(cluster.RoleReferee), f.getNode(absentOperator).KeyFile
	f.requireNoError(removeFiles(f.Directory, "*/*/data/*"))
	f.requireNoError(os.Remove(keyFile))
	report := f.requireOutput("referee", "verify-backup", refereeBackupName, "--genesis", f.GetGenesisPath())
	if !strings.Contains(string(report), " 6 keys") {
		t.Fatalf("verify-backup printed %q, expected 6 keys", report)
	}
	f.requireOutput("referee", "restore", refereeBackupName, "--config", f.getNode(referees[0]).Config)
	f.requireOutput("operator", "restore", operatorBackupName, "--key-file", keyFile, "--passphrase-file", passphraseName)
	f.startNodes(currentBuild, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.startThreshold()
	f.waitForOutput("referee", "recover", "--from-backup", "--accept-loss")
	f.waitForOutput("verdict", "list")
	f.requireArchivedLedger()
	f.requireVersion3Signatures()
}
