//go:build linux

package compatibility

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func openArchive(t *testing.T) *fixture {
	t.Parallel()
	return openFixture(t, currentBuild, extractArchive)
}

func TestReleasedExportsYieldTheSameReports(t *testing.T) {
	f := openArchive(t)
	for _, kind := range []string{"key", "evidence", "ledger"} {
		f.requireArchivedReports(kind, "--allow-uncertified")
	}
}

func (f *fixture) requireArchivedReports(kind string, flags ...string) {
	f.Helper()
	paths, err := fs.Glob(os.DirFS(f.Directory), "exports/"+kind+"/*")
	if len(paths) == 0 {
		f.Fatalf("the archive has no %s export, error %v", kind, err)
	}
	for _, path := range paths {
		expected := f.readFile(filepath.Join("reports", kind, filepath.Base(path)))
		f.requireNoError(compareOutput(path, f.verifyExport(kind, path, flags...), expected))
	}
}

// While no replica runs, shares can come only from the operators' own stores.
func TestReleasedShareStoresOpenWithoutReferee(t *testing.T) {
	f := openArchive(t)
	operators := slices.DeleteFunc(f.listActiveOperators(), isAbsentOperator)
	f.startNodes(currentBuild, operators...)
	f.requireArchivedShares(operators...)
}

func TestReleasedClusterOpensWholeAndSelectsLatestVersion(t *testing.T) {
	f := openArchive(t)
	f.startReadyNodes(currentBuild, f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)...)
	f.requireArchivedLedger()
	// Fewer operators than the threshold run at a time, so that no repair replaces the shares.
	operators := f.listActiveOperators()
	for batch := range slices.Chunk(operators, int(f.Genesis.Threshold)-1) {
		f.startReadyNodes(currentBuild, batch...)
		f.requireArchivedShares(batch...)
		if slices.Contains(batch, absentOperator) {
			f.requireEjectedCheaters()
		}
		f.stopNodes(batch...)
	}
	f.submitArchivedProposal()

	f.startReadyNodes(currentBuild, f.listNames(cluster.RoleOperator)...)
	for name, expected := range map[string]string{retiredOperator: "retired", invalidShareDealer: "ejected"} {
		f.waitUntil(name+" is "+expected, func() bool { return f.getOperatorStatus(name).Membership == expected })
	}
	f.selectProtocolVersion(latestVersion)
	for _, key := range decodeLines[client.Key](f, f.requireOutput("key", "list", "--json")) {
		reshared := decodeJSON[client.Key](f, f.requireOutput("key", "reshare", key.VaultID, "--json"))
		f.requireNoError(checkSuccessor(reshared, key, key.Generation+1))
	}
	for _, curve := range curves {
		f.requireOutput("key", "create", "latest-"+curve, "--curve", curve)
		// This key has a generation of every protocol version.
		f.writeFile("key.json", f.requireOutput("key", "export", "v2-disputed-reshare-"+curve))
		f.verifyExport("key", "key.json")
	}
	f.auditCluster(len(curves))
}

func TestReleasedProposalCommitsUnderLatestVersion(t *testing.T) {
	f := openArchive(t)
	f.startReadyNodes(currentBuild, f.listActiveNodes()...)
	f.selectProtocolVersion(latestVersion)
	f.submitArchivedProposal()
}

func TestReleasedBackupsRestoreAfterLossOfAllDisks(t *testing.T) {
	f := openArchive(t)
	referees, keyFile := f.listNames(cluster.RoleReferee), f.getNode(absentOperator).KeyFile
	f.requireNoError(removeFiles(f.Directory, "*/*/data/*"))
	f.requireNoError(os.Remove(keyFile))

	f.requireOutput("referee", "verify-backup", refereeBackupName, "--genesis", f.GetGenesisPath())
	f.requireOutput("referee", "restore", refereeBackupName, "--config", f.getNode(referees[0]).Config)
	f.requireOutput("operator", "restore", operatorBackupName,
		"--key-file", keyFile, "--passphrase-file", passphraseName)
	// These operators, absentOperator among them, are too few for a repair that would replace their shares.
	operators := f.listActiveOperators()[:f.Genesis.Threshold-1]
	f.startNodes(currentBuild, slices.Concat(referees, operators)...)
	f.waitForOutput("referee", "recover", "--from-backup", "--accept-loss")
	f.waitForOutput("verdict", "list")
	f.requireNoError(compareOutput("keys", f.listKeys(), f.readFile(keysName)))
	f.requireArchivedShares(operators...)
	f.requireEjectedCheaters()
}

// requireArchivedLedger reads through the archived checkpoint file, which the ledger must extend.
func (f *fixture) requireArchivedLedger() {
	f.Helper()
	if len(f.readFile(checkpointName)) == 0 {
		f.Fatalf("%s is empty", checkpointName)
	}
	f.requireNoError(compareOutput("keys", f.listKeys(), f.readFile(keysName)))
	f.requireNoError(compareOutput("verdicts", f.requireOutput("verdict", "list", "--json"), f.readFile(verdictsName)))
	for _, verdict := range decodeLines[client.Verdict](f, f.readFile(verdictsName)) {
		f.writeFile("evidence.json", f.requireOutput("evidence", "export", fmt.Sprint(verdict.LedgerIndex)))
		expected := f.readFile(fmt.Sprintf("reports/evidence/%d.json", verdict.LedgerIndex))
		f.requireNoError(compareOutput("evidence", f.verifyExport("evidence", "evidence.json"), expected))
	}
}

func (f *fixture) submitArchivedProposal() {
	f.Helper()
	f.requireOutput("admin", "submit", proposalName)
	for tenant, hasAccess := range map[string]bool{proposedTenant: true, revokedTenant: false} {
		profile := "clients/" + tenant + ".toml"
		f.writeFile(profile, []byte(strings.ReplaceAll(string(f.readFile(tenantProfileName)), "tenant-1", tenant)))
		if _, err := f.runKeyforge("key", "list", "--profile", profile); (err == nil) != hasAccess {
			f.Fatalf("listing the keys of tenant %s returned error %v, expected access %t", tenant, err, hasAccess)
		}
	}
}
