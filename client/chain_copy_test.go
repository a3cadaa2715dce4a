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

func TestKnownIssueProfileLinkThatReturnsPastACheckpointFileKeepsAnOutdatedChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	retargetProfileLink(t, "v1.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
	retargetProfileLink(t, "v2.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", "checkpoint"), 2)
	retargetProfileLink(t, "v1.toml")
	knownissue.Bug{Name: "rollback-past-checkpoint-file-keeps-old-chain"}.ExpectFailure(t, func() error {
		if openProfileChains(t, "current.toml", "").findChain("").RecoveryKey[0] != 2 {
			return errors.New("the profile has the superseded chain")
		}
		return nil
	})
}
