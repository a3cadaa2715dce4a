//go:build linux

package compatibility

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// replaceNodeKey lets the node run with its replaced key until the cluster has dropped it and completed a session.
func (w *workload) replaceNodeKey(name string, erasesDisk bool) {
	w.Helper()
	w.step.Store("replacement of the key of " + name)
	node, prefix := w.getNode(name), filepath.Join(w.TempDir(), name)
	arguments := []string{string(node.Role), "new-key", name, "--dir", filepath.Dir(prefix)}
	if node.Role == cluster.RoleReferee {
		arguments = append(arguments, "--config", node.Config)
	}
	w.requireOutput(arguments...)
	w.requireOutput("admin", "replace-node-key", name, prefix+".crt")
	w.waitUntil(name+" loses its links", func() bool { return !w.getClusterStatus().isConnected(name) })
	w.waitForAnySession()

	w.stopNodes(name)
	directory := filepath.Dir(node.Config)
	w.requireNoError(os.Rename(prefix+".key.json", filepath.Join(directory, "key.json")))
	if erasesDisk {
		w.requireNoError(errors.Join(os.RemoveAll(node.DataDirectory),
			os.RemoveAll(filepath.Join(directory, name+".authority"))))
	}
	w.startReadyNodes(currentBuild, name)
	w.waitUntil(name+" is connected", func() bool { return w.getClusterStatus().isConnected(name) })
	w.waitForAnySession()
}

type nodeStatus struct {
	Name      string
	Connected bool
}

// clusterStatus is the output of "keyforge status".
type clusterStatus struct {
	Leader                 string
	Referees, Coordinators []nodeStatus
}

func (f *fixture) getClusterStatus() clusterStatus {
	return decodeJSON[clusterStatus](f, f.waitForOutput("status", "--json"))
}

func (s clusterStatus) isConnected(name string) bool {
	return slices.Contains(slices.Concat(s.Referees, s.Coordinators), nodeStatus{name, true})
}

// In the end, no key of the genesis's nodes or administrators is valid.
func TestReplacingEveryKeyFailsNoRequest(t *testing.T) {
	f := version2Cluster.openCopy(t)
	f.upgradeCluster()
	f.requireEjectedCheaters()
	f.writeFile("earlier.jsonl", f.requireOutput("ledger", "export"))
	f.writeFile("earlier.backup", f.requireOutput("referee", "backup"))
	load := f.startLoad("")
	f.requireOutput("admin", "replace-vrf-key")
	for _, name := range f.listNames(cluster.RoleReferee, cluster.RoleCoordinator) {
		load.replaceNodeKey(name, name == "referee-5")
	}

	f.requireOutput("credentials", "create", "dana")
	arguments := []string{"admin", "change-administrators", "--add", "dana=dana.crt", "--quorum", "1"}
	for _, administrator := range f.Genesis.Administrators {
		arguments = append(arguments, "--remove", administrator.Name)
	}
	f.requireOutput(arguments...)
	if _, err := f.runKeyforge("admin", "replace-vrf-key"); err == nil {
		t.Fatal("the removed administrators replaced the VRF key")
	}
	// This profile starts from the genesis. It stores the changes that it learns, with which it later signs a fence.
	profile, err := config.LoadProfile(f.GetProfilePath())
	f.requireNoError(err)
	f.requireNoError(config.WriteFile(filepath.Join(f.Directory, "dana.toml"), &config.Profile{Genesis: profile.Genesis,
		Endpoints: profile.Endpoints, Certificate: "dana.crt", PrivateKey: "dana.key", CheckpointFile: "dana.checkpoint"}))
	f.requireOutput("admin", "replace-vrf-key", "--profile", "dana.toml")
	load.waitForAnySession()
	acknowledged := load.stopRequests()

	f.writeFile("later.backup", f.requireOutput("referee", "backup", "--profile", "dana.toml"))
	f.requireOutput("referee", "verify-backup", "later.backup", "--profile", "dana.toml")
	f.writeFile("key.json", f.requireOutput("key", "export", acknowledged[0].VaultID))
	f.verifyExport("key", "key.json")
	f.verifyExport("ledger", "earlier.jsonl")
	_, err = f.runProgram(currentBuild.getPath("keyforge-verify"), "ledger", "earlier.jsonl",
		"--genesis", f.GetGenesisPath(), "--authority", profile.CheckpointFile+".authority")
	if err == nil || !strings.Contains(err.Error(), protocol.ErrReplacedKey.Error()) {
		t.Fatalf("with --authority, the error for a checkpoint of replaced keys is %v", err)
	}
	f.auditCluster(len(acknowledged))

	// A ledger from before the changes must learn them from the operators, or no replica could sign its checkpoints.
	f.requireNoError(removeFiles(f.Directory, "referees/*/data/*", "referees/*/*.authority"))
	f.startNodes(currentBuild, f.stored.operators...)
	f.recoverWithoutLoss("earlier.backup", "--profile", "dana.toml")
	f.writeFile("restored.jsonl", f.waitForOutput("ledger", "export", "--profile", "dana.toml"))
	report := decodeJSON[ledgerReport](f, f.verifyExport("ledger", "restored.jsonl"))
	if expected := len(decodeLines[client.Key](f, f.readFile(keysName))) + len(acknowledged); report.KeyCount != expected {
		t.Errorf("the restored ledger has %d keys, expected %d", report.KeyCount, expected)
	}
}
