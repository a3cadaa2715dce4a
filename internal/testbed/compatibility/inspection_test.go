//go:build linux

package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

const (
	latestVersion = int(protocol.LatestVersion)

	upgradeArchiveName = "upgrade-archive"

	maxConcurrentExports = 32
)

// ledgerReport is the output of "keyforge-verify ledger".
type ledgerReport struct {
	KeyCount            int `json:"key_count"`
	AbortedSessionCount int `json:"aborted_session_count"`
	Verdicts            []struct{}
}

// operatorStatus is the output of "keyforge operator status".
type operatorStatus struct {
	Membership   string
	NeedsReset   bool `json:"needs_reset"`
	Ready        bool
	StoredEpochs []int `json:"stored_epochs"`
}

// sharesByOperator holds the output of "keyforge share export", by operator and public key.
type sharesByOperator map[string]map[string]json.RawMessage

func (f *fixture) verifyLedger() ledgerReport {
	f.Helper()
	const name = "exports/ledger/ledger.jsonl"
	f.writeFile(name, f.requireOutput("ledger", "export"))
	return decodeJSON[ledgerReport](f, f.verifyExport("ledger", name))
}

func (f *fixture) getOperatorStatus(name string) operatorStatus {
	f.Helper()
	output := f.waitForOutput("operator", "status", "--json", "--config", f.getNode(name).Config)
	return decodeJSON[operatorStatus](f, output)
}

// listKeys returns the keys of both tenants as JSON lines.
func (f *fixture) listKeys() []byte {
	f.Helper()
	return append(f.requireOutput("key", "list", "--json"),
		f.requireOutput("key", "list", "--json", "--profile", tenantProfileName)...)
}

func (f *fixture) listEjectedOperators() (names []string) {
	f.Helper()
	for _, verdict := range decodeLines[client.Verdict](f, f.requireOutput("verdict", "list", "--json")) {
		names = append(names, verdict.Operator)
	}
	return names
}

func (f *fixture) listServers() []string {
	return f.listNames(cluster.RoleReferee, cluster.RoleCoordinator)
}

func (f *fixture) listActiveNodes() []string { return append(f.listServers(), f.stored.operators...) }

func (f *fixture) getApprovalPolicy() []byte {
	f.Helper()
	return f.requireOutput("spending-key", "status", "--json", "--profile", f.writeTenantProfile(approvingTenant))
}

func (f *fixture) listAuditEvents() []byte {
	f.Helper()
	return f.requireOutput("signature", "list", "--enrollments", "--json")
}

// requireEjectedCheaters waits for the verdict that follows from the return of absentOperator.
func (f *fixture) requireEjectedCheaters() {
	f.Helper()
	f.waitUntil(poisoningDealer+" is ejected", func() bool { return len(f.listEjectedOperators()) >= len(cheaters) })
	if ejected := f.listEjectedOperators(); !slices.Equal(ejected, cheaters) {
		f.Fatalf("the ejected operators are %v, expected %v", ejected, cheaters)
	}
}

// exportShare retries while the operator starts, catches up or recovers the share.
func (f *fixture) exportShare(name, publicKey string) (share []byte, err error) {
	err = pollUntil(func() (err error) {
		share, err = f.runKeyforge("share", "export", publicKey, "--json", "--config", f.getNode(name).Config)
		return err
	})
	return share, err
}

// requireArchivedShares requires that the operators export the same shares as the released build did.
func (f *fixture) requireArchivedShares(names ...string) {
	f.Helper()
	archived := decodeJSON[sharesByOperator](f, f.readFile(sharesName))
	var exports errgroup.Group
	exports.SetLimit(maxConcurrentExports)
	for _, name := range names {
		if len(archived[name]) == 0 {
			f.Errorf("%s has no share of %s", sharesName, name)
		}
		for publicKey, expected := range archived[name] {
			exports.Go(func() error {
				share, err := f.exportShare(name, publicKey)
				if err != nil {
					return err
				}
				return compareOutput("share of "+name, share, expected)
			})
		}
	}
	f.requireNoError(exports.Wait())
}

// auditCluster checks every share, the verdicts and the whole ledger, and stops the active nodes.
func (f *fixture) auditCluster(newKeyCount int) {
	f.Helper()
	arguments := []string{"audit-shares", "--profile", f.GetProfilePath(), "--profile", tenantProfileName}
	for _, name := range f.stored.operators {
		arguments = append(arguments, f.getNode(name).Config)
	}
	_, err := f.runProgram(f.clientBuild.getPath("keyforge-testbed"), arguments...)
	f.requireNoError(err)
	keyCount := len(decodeLines[client.Key](f, f.readFile(keysName))) + newKeyCount
	verdictCount := len(decodeLines[client.Verdict](f, f.readFile(verdictsName)))
	if f.stored.name == version2Cluster.name {
		f.requireEjectedCheaters()
		verdictCount = len(cheaters)
	}
	if report := f.verifyLedger(); report.KeyCount != keyCount || len(report.Verdicts) != verdictCount {
		f.Fatalf("the checker reports %+v, expected %d keys and %d verdicts", report, keyCount, verdictCount)
	}
	f.stopNodes(f.listActiveNodes()...)
}

func checkSuccessor(actual, earlier client.Key, minGeneration uint32) error {
	if actual.VaultID != earlier.VaultID || !bytes.Equal(actual.PublicKey, earlier.PublicKey) ||
		actual.Generation < minGeneration {
		return fmt.Errorf("received vault %q with key %s at generation %d, expected %q with %s at %d or later",
			actual.VaultID, actual.PublicKey, actual.Generation, earlier.VaultID, earlier.PublicKey, minGeneration)
	}
	return nil
}

// selectLatestVersion completes the upgrade of replicas that run this build.
func (f *fixture) selectLatestVersion() {
	f.Helper()
	stopArchivist := f.startArchivist(currentBuild, upgradeArchiveName)
	var flags []string
	if f.stored.name == version2Cluster.name { // poisoningDealer is a live operator that does not run.
		flags = append(flags, "--force")
	}
	f.requireOutput(append([]string{"admin", "set-protocol-version", fmt.Sprint(latestVersion)}, flags...)...)
	stopArchivist()
	f.requireLatestVersion()
}

func (f *fixture) requireLatestVersion() {
	f.Helper()
	expected := fmt.Appendf(nil, `{"protocol_version": %d}`, latestVersion)
	f.requireNoError(pollUntil(func() error {
		status, _ := f.runKeyforge("status", "--json") // It fails while the cluster cannot issue keys.
		return compareOutput("status", status, expected)
	}))
}

// upgradeCluster starts the nodes on this build, and returns once they are ready under the latest version.
func (f *fixture) upgradeCluster() {
	f.Helper()
	f.startNodes(currentBuild, f.listActiveNodes()...)
	f.selectLatestVersion()
	f.waitUntilReady(f.listActiveNodes()...)
}
