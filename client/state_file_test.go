package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/fileio"
)

func openProfile(t *testing.T, profilePath, checkpointPath string) *Client {
	settings := protocoltest.Require(LoadProfile(profilePath))
	settings.CheckpointFile = checkpointPath
	client := protocoltest.Require(New(settings))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func saveRecoveryKey(t *testing.T, client *Client, recoveryKey byte) {
	requireErrorText(t,
		client.chains.saveEnrolledChain(&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{recoveryKey}}), "")
}

// requireRecoveryKeys checks the client's current chain, and that it can grant exports with each replaced one.
func requireRecoveryKeys(t *testing.T, client *Client, current byte, replaced ...byte) {
	t.Helper()
	if chain := client.GetTrustedChain(); chain == nil || chain.RecoveryKey[0] != current {
		t.Fatalf("the client of %s has chain %v, expected recovery key %d", client.chains.file.getPath(), chain, current)
	}
	for _, recoveryKey := range replaced {
		if chains := protocoltest.Require(client.chains.listOwnChains([]byte{recoveryKey})); len(chains) != 1 {
			t.Errorf("%d chains have recovery key %d, expected 1", len(chains), recoveryKey)
		}
	}
}

func writeJSONFile(t *testing.T, path string, value any) {
	requireErrorText(t, os.WriteFile(path, protocoltest.Require(json.Marshal(value)), 0o600), "")
}

func TestProfileWithoutACheckpointFileHasTheLatestChainInEveryDirectory(t *testing.T) {
	first, second := newForgeryFixture(t).writeProfile(t), t.TempDir()
	requireErrorText(t, os.CopyFS(second, os.DirFS(first)), "")
	t.Chdir(t.TempDir())
	deployDirectory := func(directory string) *Client {
		requireErrorText(t, errors.Join(os.RemoveAll("current"), os.Symlink(directory, "current")), "")
		return openProfile(t, "current/tenant.toml", "")
	}
	running := deployDirectory(first)
	saveRecoveryKey(t, deployDirectory(first), 1)
	requireRecoveryKeys(t, deployDirectory(second), 1)
	saveRecoveryKey(t, deployDirectory(second), 2)
	requireRecoveryKeys(t, deployDirectory(first), 2, 1)
	requireRecoveryKeys(t, running, 2, 1)
}

func TestEnrollmentReachesAProfileWithAnotherHomeDirectory(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	requireErrorText(t, os.Chmod("tenant.key", 0o640), "")
	openInNewHome := func() *Client {
		t.Setenv("XDG_STATE_HOME", t.TempDir())
		return openProfile(t, "tenant.toml", "")
	}
	running := openInNewHome()
	if paths := protocoltest.Require(filepath.Glob("tenant.toml.*")); paths != nil || running.GetTrustedChain() != nil {
		t.Errorf("a client created %v, expected no file beside the profile and no chain before an enrollment", paths)
	}
	saveRecoveryKey(t, openInNewHome(), 1)
	requireRecoveryKeys(t, openInNewHome(), 1)
	requireRecoveryKeys(t, running, 1)
	saveRecoveryKey(t, openInNewHome(), 2)
	requireRecoveryKeys(t, openInNewHome(), 2, 1)
	if mode := protocoltest.Require(os.Stat("tenant.toml.chain.state")).Mode(); mode != 0o640 {
		t.Errorf("the copy has mode %o, expected the private key's 640", mode)
	}
}

func TestEnrollmentIsSavedWithoutAStateDirectory(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", "")
	saveRecoveryKey(t, openProfile(t, "tenant.toml", ""), 1)
	requireRecoveryKeys(t, openProfile(t, "tenant.toml", ""), 1)
}

// captureLog returns what slog.Default receives until the end of the test, which must not be parallel.
func captureLog(t *testing.T) *strings.Builder {
	output, previous := new(strings.Builder), log.Writer()
	log.SetOutput(output)
	t.Cleanup(func() { log.SetOutput(previous) })
	return output
}

func TestEnrollmentWarnsIfOnlyTheHomeDirectoryHasItsChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	requireErrorText(t, os.Symlink("missing/lock", "tenant.toml.chain.lock"), "")
	output := captureLog(t)
	saveRecoveryKey(t, openProfile(t, "tenant.toml", ""), 1)
	if !strings.Contains(output.String(), "not saved beside the profile") {
		t.Errorf("the log is %q, expected a warning", output)
	}
	requireRecoveryKeys(t, openProfile(t, "tenant.toml", ""), 1)
}

func TestClientWithoutAChainWarnsOnceOfAnUncheckedPin(t *testing.T) {
	f, output := newForgeryFixture(t), captureLog(t)
	for expectedCount, descriptor := range []protocol.Descriptor{{}, {Pin: protocol.Digest{1}}} {
		for range 2 {
			requireErrorText(t, f.client.chains.verifyPin(ledgertest.Tenant, "vault", &descriptor), "")
		}
		if count := strings.Count(output.String(), "does not check whose keys a pin names"); count != expectedCount {
			t.Errorf("pin %s caused %d warnings, expected %d", descriptor.Pin, count, expectedCount)
		}
	}
}

func TestAddedCheckpointFileTakesOverTheUsersChains(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	for recoveryKey := range byte(2) {
		saveRecoveryKey(t, openProfile(t, "tenant.toml", ""), recoveryKey)
	}
	openProfile(t, "tenant.toml", "checkpoint")
	t.Setenv("XDG_STATE_HOME", t.TempDir()) // Another user runs the profile.
	requireRecoveryKeys(t, openProfile(t, "tenant.toml", "checkpoint"), 1, 0)
}

func TestUserKeepsOneChainPerCluster(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	for _, isEnrolled := range []bool{false, true} {
		for index := range byte(2) {
			genesis := protocoltest.NewCluster(5, 4, 3).Genesis
			genesis.ClusterID[1] = index
			requireErrorText(t, os.WriteFile("genesis.json", protocoltest.EncodeGenesis(genesis), 0o600), "")
			if client := openProfile(t, "tenant.toml", ""); isEnrolled {
				requireRecoveryKeys(t, client, index)
			} else if chain := client.GetTrustedChain(); chain != nil {
				t.Errorf("cluster %d has chain %v before its enrollment", index, chain)
			} else {
				saveRecoveryKey(t, client, index)
			}
		}
	}
}

func TestProfileOpensWithoutAStateDirectory(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	writeJSONFile(t, "tenant.toml.chain", []TrustedChain{{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}}})
	t.Setenv("XDG_STATE_HOME", "")
	for _, home := range []string{"", os.DevNull} {
		t.Setenv("HOME", home)
		if client := openProfile(t, "tenant.toml", ""); client.chains.findChain(ledgertest.Tenant) == nil {
			t.Errorf("with HOME=%q, the client lacks the chain beside its profile", home)
		}
	}
}

func TestConcurrentSavesKeepTheCheckpointAndEveryChain(t *testing.T) {
	const tenantCount = 4
	f, settings := newForgeryFixture(t), &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
	f.IssueKey("vault", group.Ed25519)
	checkpoint := f.SignCheckpoint()
	repeatWhileLocked := func(save func() error) {
		err := save()
		for errors.Is(err, fileio.ErrLocked) {
			err = save()
		}
		if err != nil {
			t.Error(err)
		}
	}
	var processes sync.WaitGroup
	for index := range byte(tenantCount) {
		store := protocoltest.Require(loadChainStore(settings, []byte{index}))
		pin := protocoltest.Require(loadCheckpointPin(f.client.authority, nil, store.file))
		pin.latest.Store(checkpoint)
		processes.Go(func() { repeatWhileLocked(pin.closePin) })
		processes.Go(func() {
			repeatWhileLocked(func() error { return store.saveChain(&TrustedChain{Tenant: fmt.Sprint(index)}) })
		})
	}
	processes.Wait()
	state := protocoltest.Require(protocoltest.Require(openStateFile(settings)).readState())
	if state.Checkpoint == nil || state.Checkpoint.Root != checkpoint.Root || len(state.Chains) != tenantCount {
		t.Errorf("the state is %s, expected the checkpoint and %d chains", state.encoded, tenantCount)
	}
}

func TestSavedCheckpointDoesNotEmptyTheKeyCache(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	saveRecoveryKey(t, openProfile(t, "tenant.toml", "checkpoint"), 1)
	running := openProfile(t, "tenant.toml", "checkpoint")
	running.keys.Add("vault", new(Key))
	requireErrorText(t, openProfile(t, "tenant.toml", "checkpoint").chains.file.updateState(
		func(state *savedState) (bool, error) {
			state.Checkpoint = &savedCheckpoint{ResetID: "changed"}
			return true, nil
		}), "")
	if requireErrorText(t, running.reloadChains(), ""); running.keys.Len() != 1 {
		t.Error("the cache is empty, although no chain has changed")
	}
}

func TestLinkedCheckpointFileSharesTheState(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	requireErrorText(t, errors.Join(os.MkdirAll("releases/1", 0o700), os.Mkdir("state", 0o700),
		os.Symlink("releases/1", "current"), os.Symlink("../../state/checkpoint", "releases/1/checkpoint"),
		os.Symlink("loop", "loop")), "")
	saveRecoveryKey(t, openProfile(t, "tenant.toml", "current/checkpoint"), 1)
	requireRecoveryKeys(t, openProfile(t, "tenant.toml", "state/checkpoint"), 1)
	if paths := protocoltest.Require(filepath.Glob("current/*")); len(paths) != 1 {
		t.Errorf("the link's directory holds %q, expected only the link", paths)
	}
	requireErrorText(t, getError(openStateFile(&Config{CheckpointFile: "loop"})), "more than 40 symbolic links")
}

func TestEnrollmentNeedsAWritableStateOnlyWithACheckpointFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireErrorText(t, os.Symlink("missing/lock", "state.lock"), "")
	for expectedText, settings := range map[string]*Config{
		"": {ChainFile: "state"}, "save the credential chain": {CheckpointFile: "state"},
	} {
		for _, isPending := range []bool{false, true} {
			f := newForgeryFixture(t)
			f.client.chains = protocoltest.Require(loadChainStore(settings, f.client.chains.certificateKey))
			if status := f.reportOwnChain(); isPending {
				setChainPending(status)
			}
			requireErrorText(t, f.enrollOwnKeys(t.Context()), expectedText)
			if f.client.GetTrustedChain() == nil {
				t.Errorf("isPending %t: the client has no chain in memory", isPending)
			}
		}
	}
}

func TestDamagedStateFileIsNeitherIgnoredNorReplaced(t *testing.T) {
	for _, content := range []string{"", "{", `{"chains": [null]}`} {
		settings := &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
		store := protocoltest.Require(loadChainStore(settings, []byte{1}))
		requireErrorText(t, os.WriteFile(store.file.getPath(), []byte(content), 0o600), "")
		requireErrorText(t, store.saveChain(&TrustedChain{Tenant: "alice"}), "if it is damaged")
		requireErrorText(t, getError(loadChainStore(settings, []byte{1})), "if it is damaged")
	}
}

func TestStatePathMustNotBeAURL(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	settings := protocoltest.Require(LoadProfile("tenant.toml"))
	settings.CheckpointFile = "s3://bucket/checkpoint"
	requireErrorText(t, getError(New(settings)), `CheckpointFile starts with "s3:"`)
}
