//go:build linux

package compatibility

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/json"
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

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

var archiveOutputPath = flag.String("write-archive", "", "write a new cluster archive to this `FILE`")

// TestWriteArchive runs only the programs of `scripts/build-previous-release bc3c82c`.
// Never replace an archive to make a test pass.
func TestWriteArchive(t *testing.T) {
	if *archiveOutputPath == "" {
		t.Skip("needs -write-archive")
	}
	released := getReleasedBuild(t)
	f := openFixture(t, released, func(path string) error { return createSmallCluster(released, t.TempDir(), path, 1) })
	f.assignBehavior(invalidShareDealer, cheat.InvalidShare)
	f.assignBehavior(falseAccuser, cheat.FalseAccusation)
	f.assignBehavior(poisoningDealer, cheat.PoisonAbsent)
	servers, operators := f.listNames(cluster.RoleReferee, cluster.RoleCoordinator), f.listNames(cluster.RoleOperator)
	// After one ejection and one retirement, the initial operators are exactly one committee.
	initial, spares := operators[:f.Genesis.CommitteeSize+2], operators[f.Genesis.CommitteeSize+2:]
	f.startReadyNodes(released, slices.Concat(servers, initial)...)

	f.createKeysUntilEjection(invalidShareDealer)
	f.writeAdministratorActions()
	f.rotateEpochs(initial[2:])
	f.abortSession(initial[len(initial)-3:])
	for _, prefix := range []string{"v1-unanimous", "v1-disputed-reshare", "v2-disputed-reshare", "v2-reshare"} {
		f.createKeys(prefix, false)
	}
	f.stopNodes(absentOperator)
	f.createKeys("v1-absent", true)
	f.plan.OfflineOperators = []string{absentOperator}
	f.requireNoError(cheat.WritePlan(f.planDirectory, &f.plan))
	f.stopNodes(poisoningDealer)
	f.startReadyNodes(released, poisoningDealer)
	f.createKeys("v1-poisoned", true)
	f.reshareKeys("v1-disputed-reshare", true)

	f.selectProtocolVersion(2)
	f.createKeys("v2-poisoned", true)
	f.reshareKeys("v2-disputed-reshare", true)
	f.startReadyNodes(released, spares...)
	f.createKeysUntilEjection(falseAccuser)
	f.createKeys("v2-unanimous", false)
	f.reshareKeys("v2-reshare", false)
	f.requireOutput("key", "create", "v2-unanimous-ed25519", "--profile", tenantProfileName)

	shares := make(sharesByOperator)
	f.collectShares(shares, slices.DeleteFunc(f.listActiveOperators(), isAbsentOperator)...)
	f.stopNodes(slices.DeleteFunc(operators, isAbsentOperator)...)
	f.writeExportsAndBackups()
	f.writeProposal()
	f.stopNodes(servers...)
	// Sockets cannot be archived, and the logs and the manifest hold absolute paths.
	f.requireNoError(removeFiles(f.Directory, "*/*/data/control/*", "*/*/node.log", cluster.ManifestFileName))

	// The absent operator returns only in a copy, so that the archive keeps the recovery data.
	clone := openFixture(t, released, func(path string) error { return copyPrivateFiles(path, os.DirFS(f.Directory)) })
	clone.startReadyNodes(released, append(servers, absentOperator)...)
	clone.collectShares(shares, absentOperator)
	clone.requireEjectedCheaters()
	encodedShares, err := json.Marshal(shares)
	f.requireNoError(err)
	f.writeFile(sharesName, encodedShares)
	f.writeArchive(*archiveOutputPath)
}

// writeArchive compresses all files together, because the replicas hold the same incompressible records.
func (f *fixture) writeArchive(path string) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	archive.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) {
		return flate.NewWriter(output, flate.NoCompression)
	})
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	f.requireNoError(errors.Join(err, archive.AddFS(os.DirFS(f.Directory)), archive.Close()))
	f.requireNoError(os.WriteFile(path, encoder.EncodeAll(content.Bytes(), nil), 0o600))
}

func createSmallCluster(released build, scratchDirectory, directory string, protocolVersion int) error {
	script, err := filepath.Abs("testdata/create-cluster")
	if err != nil {
		return err
	}
	process := exec.Command(script, released.getPath("keyforge"), directory, fmt.Sprint(protocolVersion))
	process.Dir, process.Stderr = scratchDirectory, os.Stderr
	return process.Run()
}

func removeFiles(directory string, patterns ...string) error {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		if err != nil {
			return err
		}
	}
	return nil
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

func (f *fixture) reshareKeys(prefix string, isDisputed bool) {
	for _, curve := range curves {
		f.requireSession(isDisputed, "key", "reshare", prefix+"-"+curve)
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

// writeAdministratorActions omits set-address, because each copy of the cluster runs on other ports.
func (f *fixture) writeAdministratorActions() {
	directory := f.TempDir()
	f.requireOutput("operator", "init", "--name", "joiner", "--failure-domain", "joiner", "--dir", directory)
	f.requireOutput("admin", "admit", filepath.Join(directory, "joiner.join.json"))
	f.requireOutput("admin", "retire", "--immediate", "joiner")
	f.requireOutput("credentials", "create", revokedTenant, "--dir", "clients")
	f.requireOutput("admin", "add-tenant", revokedTenant, "clients/"+revokedTenant+".crt")
	f.requireOutput("admin", "revoke-tenant", revokedTenant)
	f.requireOutput("admin", "retire", retiredOperator)
	f.waitUntil("the retirement completes", func() bool {
		return f.getOperatorStatus(retiredOperator).Membership == "retired"
	})
}

func (f *fixture) rotateEpochs(names []string) {
	for _, name := range names {
		f.requireOutput("operator", "rotate", "--config", f.getNode(name).Config)
	}
	for _, name := range names {
		f.waitUntil(name+" erases epoch 1", func() bool {
			return slices.Equal(f.getOperatorStatus(name).StoredEpochs, []int{2})
		})
	}
}

// abortSession pauses more members than a session tolerates.
func (f *fixture) abortSession(names []string) {
	sendSignal := func(signal syscall.Signal) {
		for _, name := range names {
			f.requireNoError(f.supervisor.GetProcess(f.getNode(name)).Signal(signal))
		}
	}
	sendSignal(syscall.SIGSTOP)
	var request errgroup.Group
	request.Go(func() error {
		_, err := f.runKeyforge("key", "create", "v1-aborted")
		return err
	})
	f.waitUntil("a session aborts", func() bool { return f.verifyLedger().AbortedSessionCount > 0 })
	sendSignal(syscall.SIGCONT)
	f.requireNoError(request.Wait())
}

func (f *fixture) collectShares(shares sharesByOperator, names ...string) {
	keys := decodeLines[client.Key](f, f.listKeys())
	for _, name := range names {
		shares[name] = make(map[string]json.RawMessage)
		for _, key := range keys {
			if slices.Contains(key.Committee, name) {
				share, err := f.exportShare(name, key.PublicKey.String())
				f.requireNoError(err)
				shares[name][key.PublicKey.String()] = share
			}
		}
	}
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

func (f *fixture) writeProposal() {
	f.requireOutput("credentials", "create", proposedTenant, "--dir", "clients")
	f.requireOutput("admin", "add-tenant", proposedTenant, "clients/"+proposedTenant+".crt",
		"--output", proposalName, "--valid-for", "876000h")
}
