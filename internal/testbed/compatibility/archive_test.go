//go:build linux

package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// storedCluster is a stopped cluster that a release wrote, with 13 operators and committees of 7 with threshold 5. Its
// secret keys exist only for these tests. Never replace one to make a test pass.
type storedCluster struct {
	// name is the path in vectors/, without the extension.
	name string
	// operators lists those that are neither retired nor cheaters, and holders those of every key, if they are the same.
	operators, holders []string
	// abortedSessionCount is the number of sessions that are open in the ledger.
	abortedSessionCount int
}

var (
	// version2Cluster is from bc3c82c. It has unanimous and disputed keys and reshares of protocol versions 1 and 2, an
	// aborted session, verdicts and a retirement, and no spending key.
	version2Cluster = storedCluster{name: "v2/cluster", operators: append(listOperators(4, 9), listOperators(11, 13)...)}
	// version3Cluster is from cb8afe3. Its tenants have spending keys without credential chains, and six of its operators
	// have never run.
	version3Cluster = storedCluster{name: "v3/cluster", operators: listOperators(1, 13), holders: listOperators(1, 7)}
	// version4Cluster is from 36c4681. Its keys are pinned.
	version4Cluster = storedCluster{name: "v4/cluster", operators: listOperators(2, 8), holders: listOperators(2, 8)}
	// version5Cluster and the others in v5 are from c5569bf2. TestWriteArchives of dbe2ef61 is their history.
	version5Cluster    = storedCluster{name: "v5/cluster", operators: listOperators(2, 8), holders: listOperators(2, 8)}
	interruptedCluster = storedCluster{name: "v5/interrupted", operators: listOperators(2, 8),
		holders: listOperators(2, 8), abortedSessionCount: 2}
	recoveredClusters = []storedCluster{
		{name: "v5/one-recovery", operators: listOperators(2, 8), holders: listOperators(2, 8)},
		{name: "v5/two-recoveries", operators: listOperators(2, 8), holders: listOperators(2, 8)},
		{name: "v6/two-recoveries", operators: listOperators(2, 8), holders: listOperators(2, 8)},
	}
	// version6Cluster and the others in v6 are from dbe2ef61. TestWriteArchives is their history.
	version6Cluster = storedCluster{name: "v6/cluster", operators: listOperators(2, 8), holders: listOperators(2, 8)}
	// unwitnessedCluster ends with openings that no witness has stored.
	unwitnessedCluster = storedCluster{name: "v6/interrupted", operators: listOperators(2, 8),
		holders: listOperators(2, 8), abortedSessionCount: 1}
	// releasedClusters has one cluster of each release.
	releasedClusters = []storedCluster{version2Cluster, version3Cluster, version4Cluster, version5Cluster,
		version6Cluster}
)

// Files in a stored cluster. It also has exports/KIND/NAME, with the released checker's report in reports/KIND/NAME.
const (
	tenantProfileName  = "clients/tenant-1.toml"
	keysName           = "keys.jsonl"
	verdictsName       = "verdicts.jsonl"
	refereeBackupName  = "referee.backup"
	operatorBackupName = "operator.age" // of absentOperator
	passphraseName     = "passphrase.txt"
	revokedTenant      = "revoked"

	// Only version2Cluster has these.
	sharesName     = "shares.json"
	proposalName   = "proposal.json" // adds proposedTenant; signed, and not submitted
	proposedTenant = "proposed"

	// Clusters from version 3 on have these. tenantSpendingKeyName has replaced replacedSpendingKeyName.
	closedVault             = "closed"
	spendingKeyName         = "admin.pem"
	tenantSpendingKeyName   = "tenant-1.pem"
	replacedSpendingKeyName = "replaced.pem"

	// Clusters from version 4 on have these. refereeArchiveName is a recorded backup of the whole ledger.
	refereeArchiveName = "archive"
	recoveryKeyName    = spendingKeyName + ".recovery"
	auditEventsName    = "events.jsonl"

	// Clusters from version 6 on have these. approvingTenant has two approvers, and no vault.
	encryptedArchiveName = "encrypted-archive"
	approvingTenant      = "approving"
	policyName           = "policy.json" // its output of "spending-key status"

	// lostKeyName is in recoveredClusters. It is the output of the create of a key that the first recovery has lost.
	lostKeyName = "lost-key-1.json"
)

// Operators with a role in the history of version2Cluster. invalidShareDealer and absentOperator have theirs in others.
const (
	invalidShareDealer = "operator-01"
	falseAccuser       = "operator-10"
	retiredOperator    = "operator-02"
	// poisoningDealer dealt invalid shares to absentOperator, and is not ejected yet.
	poisoningDealer = "operator-03"
	// absentOperator has not run since some keys were created, so its shares exist only in their recovery data.
	absentOperator = "operator-04"
)

// cheaters is in the order of their verdicts.
var cheaters = []string{invalidShareDealer, falseAccuser, poisoningDealer}

var curves = []string{"ed25519", "secp256k1"}

// listOperators returns the names with the numbers from first to last.
func listOperators(first, last int) (names []string) {
	for number := first; number <= last; number++ {
		names = append(names, fmt.Sprintf("operator-%02d", number))
	}
	return names
}

// openCopy marks t as parallel, and starts no node.
func (c storedCluster) openCopy(t *testing.T) *fixture {
	t.Parallel()
	f := openFixture(t, currentBuild, func(directory string) error {
		return extractArchiveFile("../../../vectors/"+c.name+".zip.zst", directory)
	})
	f.stored = c
	return f
}

func runWithEachCluster(t *testing.T, clusters []storedCluster, test func(*fixture)) {
	t.Parallel()
	for _, c := range clusters {
		t.Run(c.name, func(t *testing.T) { test(c.openCopy(t)) })
	}
}

func extractArchiveFile(path, directory string) error {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return err
	}
	defer decoder.Close()
	content, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return err
	}
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		return err
	}
	return copyPrivateFiles(directory, archive)
}

// copyPrivateFiles restricts the permissions, because daemons refuse key files that other users can read.
func copyPrivateFiles(directory string, source fs.FS) error {
	if err := os.CopyFS(directory, source); err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	})
}

func isAbsentOperator(name string) bool { return name == absentOperator }
