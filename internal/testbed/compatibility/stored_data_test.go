//go:build linux

package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestStoredExportsYieldTheSameReports(t *testing.T) {
	runWithEachCluster(t, slices.Concat(releasedClusters, recoveredClusters), func(f *fixture) {
		var flags []string
		if f.stored.name == version2Cluster.name {
			flags = []string{"--allow-uncertified"}
		}
		f.requireArchivedReports("key", flags...)
		f.requireArchivedReports("ledger", flags...)
		if len(f.readFile(verdictsName)) > 0 {
			f.requireArchivedReports("evidence", flags...)
		}
	})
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
func TestStoredShareStoresOpenWithoutReferee(t *testing.T) {
	f := version2Cluster.openCopy(t)
	operators := slices.DeleteFunc(slices.Clone(f.stored.operators), isAbsentOperator)
	f.startNodes(currentBuild, operators...)
	f.requireArchivedShares(operators...)
}

func TestStoredClusterUpgradesAndSignsAndResharesEveryKey(t *testing.T) {
	clusters := slices.Concat(releasedClusters, recoveredClusters, []storedCluster{interruptedCluster, unwitnessedCluster})
	runWithEachCluster(t, clusters, func(f *fixture) {
		remainingNodes := f.startReadableReferee()
		f.requireArchivedLedger(false)
		abortedSessionCount := f.verifyLedger().AbortedSessionCount + f.stored.abortedSessionCount
		f.startNodes(currentBuild, remainingNodes...)
		if f.stored.name == version2Cluster.name {
			// No repair replaces a share before the selection.
			f.requireArchivedShares(f.stored.operators...)
		}
		f.selectLatestVersion()
		f.waitUntilReady(f.listActiveNodes()...)
		f.waitUntil("the open sessions are aborted", func() bool {
			return f.verifyLedger().AbortedSessionCount >= abortedSessionCount
		})
		if f.stored.name == version2Cluster.name {
			f.requireEjectedCheaters()
			f.submitArchivedProposal()
			f.requireRemovedOperators()
		}
		f.enrollCredentials()
		f.signWithStoredShares()
		f.reshareAndSignWithAllKeys()
		// The ledger of interruptedCluster has an aborted session for this vault.
		if key := f.runKeyCommand("create", "interrupted"); !key.Pinned {
			f.Errorf("the new key is not pinned")
		}
		f.requireOutput("referee", "backup", "--output", refereeArchiveName+"-latest")
		f.requireOutput("referee", "verify-backup", refereeArchiveName+"-latest", "--genesis", f.GetGenesisPath())
		if f.stored.abortedSessionCount > 0 || f.hasFile(lostKeyName) {
			f.requireErasureAfterRotation()
		}
		if f.hasFile(lostKeyName) {
			f.requireExportOfLostKey()
		}
		f.auditCluster(1)
	})
}

// startReadableReferee starts the replicas, and the operators that confirm their ledger. It returns the names of the
// other active nodes.
func (f *fixture) startReadableReferee() (remainingNodes []string) {
	f.Helper()
	referees, remainingNodes := f.listNames(cluster.RoleReferee), f.listNames(cluster.RoleCoordinator)
	f.startNodes(currentBuild, f.stored.operators...)
	f.startReadyNodes(currentBuild, referees...)
	f.waitForOutput("verdict", "list")
	return remainingNodes
}

// requireErasureAfterRotation shows that no stored pending or unrecorded share keeps the secret of its epoch.
func (f *fixture) requireErasureAfterRotation() {
	f.Helper()
	f.requireOutput("admin", "rotate-pool")
	for _, name := range f.stored.operators {
		f.waitUntil(name+" erases epoch 2", func() bool {
			f.requireOutput("referee", "backup", "--output", upgradeArchiveName)
			return slices.Equal(f.getOperatorStatus(name).StoredEpochs, []int{3})
		})
	}
}

// requireExportOfLostKey requires a share from every holder of a key that a recovery of the stored release has lost.
func (f *fixture) requireExportOfLostKey() {
	f.Helper()
	key := decodeJSON[client.Key](f, f.readFile(lostKeyName))
	output := f.requireOutput("spending-key", "authorize-export", key.VaultID, "--recovery-key", recoveryKeyName,
		"--public-key", key.PublicKey.String())
	_, grant, _ := strings.Cut(string(output), "--grant ")
	f.requireHolders(key, len(key.Committee), "--grant", strings.TrimSpace(grant))
}

func (f *fixture) requireRemovedOperators() {
	f.Helper()
	for name, expected := range map[string]string{retiredOperator: "retired", invalidShareDealer: "ejected"} {
		f.startNodes(currentBuild, name)
		f.waitUntil(name+" is "+expected, func() bool { return f.getOperatorStatus(name).Membership == expected })
	}
}

// signWithStoredShares leaves exactly a threshold of the holders running, so that each signature needs the share of
// absentOperator.
func (f *fixture) signWithStoredShares() {
	f.Helper()
	stopped := f.stored.holders[min(len(f.stored.holders), int(f.Genesis.Threshold)):]
	f.stopNodes(stopped...)
	f.signWithAllKeys()
	f.startReadyNodes(currentBuild, stopped...)
}

func (f *fixture) reshareAndSignWithAllKeys() {
	f.Helper()
	f.forEachKey(func(owner tenant, key client.Key) {
		flags := []string{"--json", "--profile", owner.profile}
		reshared := decodeJSON[client.Key](f, f.requireOutput(
			append([]string{"key", "reshare", key.VaultID, "--spending-key", owner.spendingKey}, flags...)...))
		f.requireNoError(checkSuccessor(reshared, key, key.Generation+1))
		f.requireSignature(key, owner.spendingKey, "--profile", owner.profile)
		// The export holds generations of the stored protocol versions and of the latest.
		f.writeFile("key.json", f.requireOutput("key", "export", key.VaultID, "--profile", owner.profile))
		f.verifyExport("key", "key.json")
	})
}

func TestDevCommandUpgradesAStoredCluster(t *testing.T) {
	f := version6Cluster.openCopy(t)
	f.Close() // The command takes the directory's lock, and reserves the ports.
	command := exec.Command(currentBuild.getPath("keyforge"), "dev", "--dir", f.Directory)
	log, err := os.Create(filepath.Join(f.Directory, "dev.log"))
	f.requireNoError(err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	process, err := cluster.StartProcess(&cluster.Node{Name: "dev", LogFile: log.Name()}, command)
	f.requireNoError(err)
	defer func() { f.requireNoError(process.Stop()) }()
	f.waitUntil("the command prints that it is ready", func() bool {
		if !process.IsRunning() {
			t.Fatal(process.DescribeExit())
		}
		return strings.Contains(string(f.readFile("dev.log")), "\nready: ")
	})
	f.requireLatestVersion()
	f.runKeyCommand("create", "latest")
	f.signWithAllKeys()
}

// requireArchivedAuditEvents ignores the kinds of events that the stored release did not list.
func (f *fixture) requireArchivedAuditEvents() {
	f.Helper()
	expected, actual := f.readFile(auditEventsName), []byte(nil)
	for line := range bytes.Lines(f.listAuditEvents()) {
		kind := decodeJSON[client.AuditEvent](f, line).Kind
		if slices.ContainsFunc(decodeLines[client.AuditEvent](f, expected),
			func(event client.AuditEvent) bool { return event.Kind == kind }) {
			actual = append(actual, line...)
		}
	}
	f.requireNoError(compareOutput("audit events", actual, expected))
}

var cursorPattern = regexp.MustCompile(`,"cursor":"?[0-9]+"?`)

// requireArchivedKeys compares every field of each key. Only if isRepairing, a key may instead have a later generation.
func (f *fixture) requireArchivedKeys(isRepairing bool) {
	f.Helper()
	actual := decodeLines[json.RawMessage](f, f.listKeys())
	expected := decodeLines[json.RawMessage](f, f.readFile(keysName))
	if len(actual) != len(expected) {
		f.Fatalf("the tenants have %d keys, expected %d", len(actual), len(expected))
	}
	for index := range expected {
		key, archived := decodeJSON[client.Key](f, actual[index]), decodeJSON[client.Key](f, expected[index])
		if !isRepairing || checkSuccessor(key, archived, archived.Generation+1) != nil {
			f.requireNoError(compareOutput("key "+archived.VaultID, actual[index], expected[index]))
		}
	}
}

// requireArchivedLedger reads through the archived checkpoint file, which the ledger must extend.
func (f *fixture) requireArchivedLedger(isRecovered bool) {
	f.Helper()
	f.requireArchivedKeys(isRecovered)
	verdicts := f.readFile(verdictsName)
	if isRecovered { // A cursor also identifies the latest recovery.
		verdicts = cursorPattern.ReplaceAll(verdicts, nil)
	}
	f.requireNoError(compareOutput("verdicts", f.requireOutput("verdict", "list", "--json"), verdicts))
	if f.hasFile(policyName) {
		f.requireNoError(compareOutput("approval policy", f.getApprovalPolicy(), f.readFile(policyName)))
	}
	if f.hasFile(auditEventsName) {
		f.requireArchivedAuditEvents()
	}
	for _, verdict := range decodeLines[client.Verdict](f, f.readFile(verdictsName)) {
		f.writeFile("evidence.json", f.requireOutput("evidence", "export", fmt.Sprint(verdict.LedgerIndex)))
		expected := f.readFile(fmt.Sprintf("reports/evidence/%d.json", verdict.LedgerIndex))
		f.requireNoError(compareOutput("evidence", f.verifyExport("evidence", "evidence.json"), expected))
	}
}

// writeTenantProfile returns the path of a new profile for the certificate clients/NAME.crt.
func (f *fixture) writeTenantProfile(name string) string {
	profile := "clients/" + name + ".toml"
	f.writeFile(profile, []byte(strings.ReplaceAll(string(f.readFile(tenantProfileName)), "tenant-1", name)))
	return profile
}

func (f *fixture) submitArchivedProposal() {
	f.Helper()
	f.requireOutput("admin", "submit", proposalName)
	for tenant, hasAccess := range map[string]bool{proposedTenant: true, revokedTenant: false} {
		profile := f.writeTenantProfile(tenant)
		if _, err := f.runKeyforge("key", "list", "--profile", profile); (err == nil) != hasAccess {
			f.Fatalf("listing the keys of tenant %s returned error %v, expected access %t", tenant, err, hasAccess)
		}
	}
}
