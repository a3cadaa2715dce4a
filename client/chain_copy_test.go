package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// retargetProfileLink points current.toml to target, a copy of tenant.toml.
func retargetProfileLink(t *testing.T, target string) {
	requireErrorText(t, os.WriteFile(target, protocoltest.Require(os.ReadFile("tenant.toml")), 0o600), "")
	requireErrorText(t, os.RemoveAll("current.toml"), "")
	requireErrorText(t, os.Symlink(target, "current.toml"), "")
}

func removeMatchingFiles(t *testing.T, pattern string) {
	for _, path := range protocoltest.Require(filepath.Glob(pattern)) {
		requireErrorText(t, os.Remove(path), "")
	}
}

func saveRecoveryKey(t *testing.T, store *chainStore, recoveryKey byte) {
	requireErrorText(t, store.saveChain(&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{recoveryKey}}), "")
}

func requireRecoveryKey(t *testing.T, store *chainStore, expected byte) {
	t.Helper()
	if chain := store.findChain(""); chain == nil || chain.RecoveryKey[0] != expected {
		t.Fatalf("the store at %s has chain %v, expected recovery key %d", store.path, chain, expected)
	}
}

func TestRetargetedProfileLinkKeepsTheChain(t *testing.T) {
	for _, enrolledProfile := range []string{"current.toml", "v1.toml"} {
		t.Run(enrolledProfile, func(t *testing.T) {
			t.Chdir(newForgeryFixture(t).writeProfile(t))
			retargetProfileLink(t, "v1.toml")
			for recoveryKey := range byte(2) {
				saveRecoveryKey(t, openProfileChains(t, enrolledProfile, ""), recoveryKey)
				if enrolledProfile == "v1.toml" {
					openProfileChains(t, "current.toml", "")
				}
			}
			retargetProfileLink(t, "v2.toml")
			removeMatchingFiles(t, "v1.toml*")
			for _, profile := range []string{"current.toml", "v2.toml"} {
				store := openProfileChains(t, profile, "")
				requireRecoveryKey(t, store, 1)
				if replaced := protocoltest.Require(store.listOwnChains([]byte{0})); len(replaced) != 1 {
					t.Errorf("%s lists %d replaced chains, expected 1", profile, len(replaced))
				}
			}
		})
	}
}

func TestRunningClientAdoptsAnEnrollmentAtANewLinkTarget(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	retargetProfileLink(t, "v1.toml")
	running := openProfileChains(t, "current.toml", "")
	retargetProfileLink(t, "v2.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
	requireErrorText(t, running.reloadChains(), "")
	requireRecoveryKey(t, running, 1)
}

func TestInheritedChainIsSavedBesideTheCheckpointFile(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	for recoveryKey := range byte(2) {
		saveRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), recoveryKey)
		openProfileChains(t, "tenant.toml", "checkpoint")
		removeMatchingFiles(t, "tenant.toml.chain*")
		requireRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), recoveryKey)
	}
}

func TestCopyKeepsAConcurrentEnrollment(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	saveRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 1)
	starting := openProfileChains(t, "tenant.toml", "checkpoint")
	saveRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 2)
	starting.copyOwnChain()
	requireRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 2)
}

func TestRetargetedDirectoryLinkKeepsTheChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	link, targets := filepath.Join(t.TempDir(), "current"), []string{t.TempDir(), t.TempDir()}
	var stores []*chainStore
	for _, target := range targets {
		requireErrorText(t, errors.Join(os.CopyFS(target, os.DirFS(".")), os.RemoveAll(link), os.Symlink(target, link)), "")
		stores = append(stores, openProfileChains(t, filepath.Join(link, "tenant.toml"), ""))
		if len(stores) == 1 {
			saveRecoveryKey(t, stores[0], 1)
		}
	}
	knownissue.Bug{Name: "retargeted-profile-link-drops-chain"}.ExpectFailure(t, func() error {
		if stores[1].findChain("") == nil {
			return errors.New("the profile in the new directory has no chain")
		}
		return nil
	})
}

func TestProfileLinkThatReturnsKeepsTheLatestChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	for recoveryKey, target := range []string{"v1.toml", "v2.toml"} {
		retargetProfileLink(t, target)
		saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), byte(recoveryKey))
	}
	retargetProfileLink(t, "v1.toml")
	for range 2 {
		requireRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
	}

	// A later enrollment of the first keys takes precedence, also if it bypasses the link.
	direct := openProfileChains(t, "v1.toml", "")
	requireErrorText(t, direct.saveEnrolledChain(new(*direct.findChain(""))), "")
	requireRecoveryKey(t, openProfileChains(t, "current.toml", ""), 0)
}

func TestSaveOfAnOutdatedChainDoesNotSupersedeAnEnrollment(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	for recoveryKey, target := range []string{"v1.toml", "v2.toml"} {
		retargetProfileLink(t, target)
		saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), byte(recoveryKey))
	}
	saveRecoveryKey(t, openProfileChains(t, "v1.toml", ""), 0)
	retargetProfileLink(t, "v1.toml")
	requireRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
}

func TestRunningClientAdoptsALaterEnrollmentAtANewLinkTarget(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	retargetProfileLink(t, "v1.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
	running := openProfileChains(t, "current.toml", "")
	retargetProfileLink(t, "v2.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), 2)
	for range 2 {
		requireErrorText(t, running.reloadChains(), "")
		requireRecoveryKey(t, running, 2)
	}
	if replaced := protocoltest.Require(running.listOwnChains([]byte{1})); len(replaced) != 1 {
		t.Errorf("the client lists %d replaced chains, expected 1", len(replaced))
	}
}

func TestProfileThatReturnsPastACheckpointFileKeepsTheLatestChain(t *testing.T) {
	for name, test := range map[string]struct{ targets, checkpointPaths [2]string }{
		"link adds it":    {[2]string{"v1.toml", "v2.toml"}, [2]string{"", "checkpoint"}},
		"link removes it": {[2]string{"v1.toml", "v2.toml"}, [2]string{"checkpoint", ""}},
		"edit adds it":    {checkpointPaths: [2]string{"", "checkpoint"}},
		"edit removes it": {checkpointPaths: [2]string{"checkpoint", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(newForgeryFixture(t).writeProfile(t))
			openVersion := func(version byte) *chainStore {
				if test.targets[version] == "" {
					return openProfileChains(t, "tenant.toml", test.checkpointPaths[version])
				}
				retargetProfileLink(t, test.targets[version])
				return openProfileChains(t, "current.toml", test.checkpointPaths[version])
			}
			saveRecoveryKey(t, openVersion(0), 0)
			for recoveryKey := byte(1); recoveryKey < 4; recoveryKey++ {
				saveRecoveryKey(t, openVersion(recoveryKey%2), recoveryKey)
				for version := range byte(4) {
					store := openVersion(version % 2)
					requireRecoveryKey(t, store, recoveryKey)
					if recoveryKey == 1 && store.isProfileFile && test.checkpointPaths[0] != "" {
						continue // See TestKnownIssueRemovedCheckpointFileLeavesNoChain.
					}
					if replaced := protocoltest.Require(store.listOwnChains([]byte{recoveryKey - 1})); len(replaced) != 1 {
						t.Errorf("%s lists %d replaced chains, expected 1", store.path, len(replaced))
					}
				}
			}
		})
	}
}

func TestRunningClientAdoptsALaterEnrollmentWithACheckpointFile(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	retargetProfileLink(t, "v1.toml")
	running := openProfileChains(t, "current.toml", "")
	saveRecoveryKey(t, running, 1)
	retargetProfileLink(t, "v2.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", "checkpoint"), 2)
	requireErrorText(t, running.reloadChains(), "")
	requireRecoveryKey(t, running, 2)
}

func TestSaveWithACheckpointFileReplacesOnlyASupersededProfileChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	outdated := openProfileChains(t, "tenant.toml", "checkpoint")
	saveRecoveryKey(t, outdated, 1)
	if paths := protocoltest.Require(filepath.Glob("tenant.toml.*")); len(paths) > 0 {
		t.Errorf("the save created %v, expected no file beside the profile", paths)
	}
	later := openProfileChains(t, "tenant.toml", "")
	saveRecoveryKey(t, later, 2)
	before := protocoltest.Require(os.Stat(later.path))
	saveRecoveryKey(t, outdated, 1)
	current := openProfileChains(t, "tenant.toml", "checkpoint")
	requireRecoveryKey(t, current, 2)
	requireErrorText(t, current.saveEnrolledChain(new(*current.findChain(""))), "")
	if !os.SameFile(before, protocoltest.Require(os.Stat(later.path))) {
		t.Errorf("%s was replaced, although no other keys were enrolled", later.path)
	}
}

func TestProfileChainDoesNotSupersedeAChainWithoutAClusterID(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	requireErrorText(t, protocoltest.Require(loadChainStore(&Config{CheckpointFile: "checkpoint"}, nil)).saveChain(
		&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}}), "")
	requireErrorText(t, openProfileChains(t, "tenant.toml", "checkpoint").saveEnrolledChain(
		&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}}), "")
	otherCluster := openProfileChains(t, "tenant.toml", "")
	otherCluster.clusterID = []byte("other cluster")
	saveRecoveryKey(t, otherCluster, 2)
	requireRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 1)
}

func TestKnownIssueRemovedCheckpointFileLeavesNoChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	saveRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 1)
	knownissue.Bug{Name: "rollback-past-checkpoint-file-keeps-old-chain"}.ExpectFailure(t, func() error {
		if openProfileChains(t, "tenant.toml", "").findChain("") == nil {
			return errors.New("the profile without checkpoint_file has no chain")
		}
		return nil
	})
}

func TestKnownIssueRunningClientMissesAnEnrollmentWithoutItsCheckpointFile(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	running := openProfileChains(t, "tenant.toml", "checkpoint")
	saveRecoveryKey(t, running, 1)
	saveRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	requireErrorText(t, running.reloadChains(), "")
	knownissue.Bug{Name: "rollback-past-checkpoint-file-keeps-old-chain"}.ExpectFailure(t, func() error {
		if running.findChain("").RecoveryKey[0] != 2 {
			return errors.New("the running client has the superseded chain")
		}
		return nil
	})
}

func savePendingRecoveryKey(t *testing.T, store *chainStore, recoveryKey byte) {
	requireErrorText(t, store.saveEnrolledChain(
		&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{recoveryKey}, IsPending: true}), "")
}

func TestPendingProfileChainDoesNotSupersedeAnActiveChainOfACheckpointFile(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	service := openProfileChains(t, "tenant.toml", "checkpoint")
	savePendingRecoveryKey(t, service, 1)
	copyChainFile(t, service.path, "tenant.toml.chain")
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	running := openProfileChains(t, "tenant.toml", "checkpoint")
	requireRecoveryKey(t, running, 2)

	// The service saves the activation of key 1, and then a recovery's loss of that activation.
	for _, isLost := range []bool{false, true} {
		requireErrorText(t, service.saveChain(
			&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}, IsPending: isLost, WasActive: isLost}), "")
		requireRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 1)
		requireErrorText(t, running.reloadChains(), "")
		requireRecoveryKey(t, running, 1)
		requireRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	}

	saveRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	requireRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 2)
}

func TestRepeatedEnrollmentKeepsItsLatestTime(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	openVersion := func(target, checkpointPath string) *chainStore {
		retargetProfileLink(t, target)
		return openProfileChains(t, "current.toml", checkpointPath)
	}
	running := openVersion("v1.toml", "")
	savePendingRecoveryKey(t, running, 1)
	savePendingRecoveryKey(t, openVersion("v2.toml", "checkpoint"), 2)
	savePendingRecoveryKey(t, openVersion("v3.toml", ""), 1)
	before := protocoltest.Require(os.Stat("current.toml.chain"))
	requireRecoveryKey(t, openVersion("v1.toml", "checkpoint"), 1)
	openVersion("v1.toml", "")
	if !os.SameFile(before, protocoltest.Require(os.Stat("current.toml.chain"))) {
		t.Error("current.toml.chain was replaced, although it holds the same chain")
	}
	requireRecoveryKey(t, openVersion("v2.toml", "checkpoint"), 1)
	saveRecoveryKey(t, running, 1)
	requireRecoveryKey(t, openVersion("v2.toml", "checkpoint"), 1)
}

// expectOutdatedChain is the expected failure of a store that lacks the latest enrollment, of recovery key 2.
func expectOutdatedChain(t *testing.T, store *chainStore) {
	t.Helper()
	knownissue.Bug{Name: "rollback-past-checkpoint-file-keeps-old-chain"}.ExpectFailure(t, func() error {
		if store.findChain("").RecoveryKey[0] != 2 {
			return errors.New("the client has the superseded chain")
		}
		return nil
	})
}

func TestKnownIssueEnrollmentDoesNotSupersedeAChainWithoutAClusterID(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	savePendingRecoveryKey(t, protocoltest.Require(loadChainStore(&Config{CheckpointFile: "checkpoint"}, nil)), 1)
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 1)
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	expectOutdatedChain(t, openProfileChains(t, "tenant.toml", "checkpoint"))
}

func TestKnownIssueUnwritableProfileChainStaysOutdated(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 1)
	const lockPath = "tenant.toml.chain.lock" // As a link to itself, it cannot be opened even by root.
	requireErrorText(t, errors.Join(os.Remove(lockPath), os.Symlink(lockPath, lockPath)), "")
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 2)
	expectOutdatedChain(t, openProfileChains(t, "tenant.toml", ""))
}

func TestKnownIssuePendingEnrollmentDoesNotSupersedeALostChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	lost := openProfileChains(t, "tenant.toml", "checkpoint")
	requireErrorText(t, lost.saveChain(
		&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}, IsPending: true, WasActive: true}), "")
	copyChainFile(t, lost.path, "tenant.toml.chain")
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", ""), 2)
	expectOutdatedChain(t, openProfileChains(t, "tenant.toml", "checkpoint"))
}

// copyChainFile makes the next enrollment at destination later than that at source, also within one millisecond.
func copyChainFile(t *testing.T, source, destination string) {
	requireErrorText(t, os.WriteFile(destination, protocoltest.Require(os.ReadFile(source)), 0o600), "")
}

func TestPendingChainAdoptsTheActivationThatAnotherProfileHasSeen(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	savePendingRecoveryKey(t, openProfileChains(t, "tenant.toml", "checkpoint"), 1)
	if openProfileChains(t, "tenant.toml", "checkpoint").findChain("").wasSeenActive() {
		t.Fatal("wasSeenActive is true before any activation")
	}
	requireErrorText(t, openProfileChains(t, "tenant.toml", "").saveChain(
		&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}, IsPending: true, WasActive: true}), "")
	if chain := openProfileChains(t, "tenant.toml", "checkpoint").findChain(""); !chain.IsPending || !chain.WasActive {
		t.Errorf("IsPending is %t and WasActive is %t, expected both true", chain.IsPending, chain.WasActive)
	}
}
