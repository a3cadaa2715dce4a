package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// formatChainEntry returns an element of a chain file, with the field names of the releases that wrote such files.
func formatChainEntry(client *Client, recoveryKey byte, enrollmentTime int, isPending bool) map[string]any {
	return map[string]any{"tenant": ledgertest.Tenant, "certificate_key": Hex(client.chains.certificateKey),
		"first_spending_key": "aa", "recovery_key": Hex{recoveryKey}, "salt": "bb", "start_index": 7,
		"pending": isPending, "enrollment_time_ms": enrollmentTime}
}

func TestCheckpointFileAndItsChainsAreMigratedWhole(t *testing.T) {
	f := newForgeryFixture(t)
	t.Chdir(f.writeProfile(t))
	f.IssueKey("vault", group.Ed25519)
	own := openProfile(t, "tenant.toml", "")
	expected := &savedCheckpoint{Checkpoint: *f.SignCheckpoint(),
		Unconfirmed: []ledgerPrefix{{Size: 2}}, ResetID: "reset"}
	writeJSONFile(t, "checkpoint", map[string]any{"size": expected.Size, "root": expected.Root,
		"approvals": expected.Approvals, "unconfirmed": expected.Unconfirmed, "reset_id": "reset"})
	writeJSONFile(t, "checkpoint.chain", []any{map[string]any{"tenant": "other"}, formatChainEntry(own, 3, 0, false)})
	writeJSONFile(t, "checkpoint.chain.history", []any{formatChainEntry(own, 1, 0, false)})
	writeJSONFile(t, "tenant.toml.chain.history", []any{formatChainEntry(own, 2, 0, true)})
	requireErrorText(t, os.Chmod("checkpoint", 0o660), "")
	openProfile(t, "tenant.toml", "checkpoint")
	// An earlier release needs its files after a rollback, so each must still exist.
	requireErrorText(t, errors.Join(os.Remove("checkpoint"), os.Remove("checkpoint.chain"),
		os.Remove("checkpoint.chain.history"), os.Remove("tenant.toml.chain.history")), "")

	client := openProfile(t, "tenant.toml", "checkpoint")
	requireRecoveryKeys(t, client, 3, 1, 2)
	if actual := protocoltest.Require(client.pin.file.readCheckpoint()); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the checkpoint is %+v, expected %+v", actual, expected)
	}
	expectedChain := &TrustedChain{Tenant: ledgertest.Tenant, CertificateKey: own.chains.certificateKey,
		FirstSpendingKey: Hex{0xaa}, RecoveryKey: Hex{3}, Salt: Hex{0xbb}, StartIndex: 7}
	actual := client.GetTrustedChain()
	if !reflect.DeepEqual(actual, expectedChain) || len(*client.chains.chains.Load()) != 2 {
		t.Errorf("the chain is %+v, expected %+v beside the other tenant's", actual, expectedChain)
	}
	if mode := protocoltest.Require(os.Stat("checkpoint.state")).Mode(); mode != fs.FileMode(0o660) {
		t.Errorf("the state file has mode %o, expected the checkpoint file's 660", mode)
	}
}

func TestMigrationSelectsTheLatestEnrollmentAndKeepsTheOthers(t *testing.T) {
	type entry struct {
		recoveryKey    byte
		enrollmentTime int
		isPending      bool
	}
	for name, test := range map[string]struct {
		checkpointPath string
		files          map[string]entry
		expected       byte
	}{
		"beside the profile": {"", map[string]entry{"tenant.toml.chain": {1, 5, false}}, 1},
		"beside its link": {"",
			map[string]entry{"tenant.toml.chain": {1, 5, false}, "link.toml.chain": {2, 6, false}}, 2},
		"beside a linked checkpoint file": {"linked", map[string]entry{"linked.chain": {1, 0, false}}, 1},
		"later beside the profile": {"checkpoint",
			map[string]entry{"checkpoint.chain": {1, 5, false}, "tenant.toml.chain": {2, 6, false}}, 2},
		"earlier beside the profile": {"checkpoint",
			map[string]entry{"checkpoint.chain": {1, 5, true}, "tenant.toml.chain": {2, 4, false}}, 1},
		"later, but never active": {"checkpoint",
			map[string]entry{"checkpoint.chain": {1, 5, false}, "tenant.toml.chain": {2, 6, true}}, 1},
		"without a time": {"checkpoint",
			map[string]entry{"checkpoint.chain": {1, 0, false}, "tenant.toml.chain": {2, 6, false}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(newForgeryFixture(t).writeProfile(t))
			requireErrorText(t, errors.Join(os.Symlink("tenant.toml", "link.toml"), os.Symlink("checkpoint", "linked")), "")
			own := openProfile(t, "tenant.toml", "")
			var recoveryKeys []byte
			for path, e := range test.files {
				writeJSONFile(t, path, []any{formatChainEntry(own, e.recoveryKey, e.enrollmentTime, e.isPending)})
				recoveryKeys = append(recoveryKeys, e.recoveryKey)
			}
			client := openProfile(t, "link.toml", test.checkpointPath)
			requireRecoveryKeys(t, client, test.expected, recoveryKeys...)
			saveRecoveryKey(t, client, 9)
			requireRecoveryKeys(t, openProfile(t, "link.toml", test.checkpointPath), 9, recoveryKeys...)
		})
	}
}

func TestStateFollowsAnEarlierReleaseThatSupersedesItsPendingChain(t *testing.T) {
	for isPending, expected := range map[bool]byte{true: 2, false: 1} {
		t.Chdir(newForgeryFixture(t).writeProfile(t))
		own := openProfile(t, "tenant.toml", "")
		openState := func() *Client { return openProfile(t, "tenant.toml", "checkpoint") }
		first := formatChainEntry(own, 1, 5, isPending)
		writeJSONFile(t, "checkpoint.chain", []any{first})
		running := openState()
		firstChain := running.GetTrustedChain()
		writeJSONFile(t, "tenant.toml.chain", []any{formatChainEntry(own, 3, 4, true)}) // It has not replaced first.
		requireRecoveryKeys(t, openState(), 1)
		writeJSONFile(t, "checkpoint.chain", []any{formatChainEntry(own, 2, 6, true)})
		writeJSONFile(t, "checkpoint.chain.history", []any{first})
		requireRecoveryKeys(t, openState(), expected, 1, 2)
		requireRecoveryKeys(t, running, expected, 1, 2)
		requireErrorText(t, openState().chains.saveEnrolledChain(firstChain), "")
		requireRecoveryKeys(t, openState(), 1, 2)
	}
}

func TestMigrationKeepsAnActivationThatAnotherFileHas(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	own := openProfile(t, "tenant.toml", "")
	writeJSONFile(t, "checkpoint.chain", []any{formatChainEntry(own, 1, 5, true)})
	writeJSONFile(t, "tenant.toml.chain", []any{formatChainEntry(own, 1, 5, false)})
	if chain := openProfile(t, "tenant.toml", "checkpoint").GetTrustedChain(); !chain.wasSeenActive() {
		t.Errorf("the chain is %+v, expected one that was seen active", chain)
	}
}

func TestChainFileOfAnSDKConfigurationIsMigrated(t *testing.T) {
	settings := &Config{ChainFile: filepath.Join(t.TempDir(), "tenant.chain")}
	writeJSONFile(t, settings.ChainFile, []TrustedChain{{Tenant: "alice"}})
	protocoltest.Require(loadChainStore(settings, []byte{1}))
	requireErrorText(t, os.Remove(settings.ChainFile), "")
	if protocoltest.Require(loadChainStore(settings, []byte{1})).findChain("alice") == nil {
		t.Error("the state lacks the chain of the file")
	}
}

func TestUnwritableStateStillHonorsTheFilesOfAnEarlierRelease(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	writeJSONFile(t, "checkpoint.chain", []any{formatChainEntry(openProfile(t, "tenant.toml", ""), 1, 0, false)})
	requireErrorText(t, os.Symlink("missing/lock", "checkpoint.lock"), "")
	requireRecoveryKeys(t, openProfile(t, "tenant.toml", "checkpoint"), 1)
	if _, err := os.Stat("checkpoint.state"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the state file has error %v, expected that the injected fault prevents it", err)
	}
}

func TestChainWithoutAClusterIDSurvivesACallToAnotherCluster(t *testing.T) {
	for name, callCluster := range map[string]func(*forgeryFixture) error{
		"GetSpendingKey":    func(f *forgeryFixture) error { return getError(f.client.GetSpendingKey(t.Context())) },
		"EnrollCredentials": func(f *forgeryFixture) error { return f.enrollOwnKeys(t.Context()) },
	} {
		f, settings := newForgeryFixture(t), &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
		chain := protocoltest.Require(convertChain(f.reportOwnChain()))
		chain.CertificateKey, chain.Salt = Hex("first"), Hex("salt of the first cluster")
		writeJSONFile(t, settings.CheckpointFile+".chain", []*TrustedChain{chain})

		f.client.chains = protocoltest.Require(loadChainStore(settings, f.client.chains.certificateKey))
		f.client.chains.clusterID = f.Genesis.ClusterID[:]
		requireErrorText(t, callCluster(f), "")

		store := protocoltest.Require(loadChainStore(settings, []byte("first")))
		store.clusterID = []byte("first cluster")
		if actual := store.findChain(chain.Tenant); actual == nil || !actual.hasSameOpenings(chain) {
			t.Errorf("after %s, the first cluster has chain %v, expected %v", name, actual, chain)
		}
	}
}
