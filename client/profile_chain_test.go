package client

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func openProfileChains(t *testing.T, profilePath, checkpointPath string) *chainStore {
	settings := protocoltest.Require(LoadProfile(profilePath))
	settings.CheckpointFile = checkpointPath
	client := protocoltest.Require(New(settings))
	requireErrorText(t, client.Close(), "")
	return client.chains
}

func TestLinkedProfileSharesTheChain(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	requireErrorText(t, os.Symlink("tenant.toml", "link.toml"), "")
	requireErrorText(t, openProfileChains(t, "tenant.toml", "").saveChain(&TrustedChain{Tenant: ledgertest.Tenant}), "")
	if openProfileChains(t, "link.toml", "").findChain("") == nil {
		t.Error("link.toml has no chain, expected that of tenant.toml")
	}
}

func TestAddedCheckpointFileKeepsTheChainAndItsHistory(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	otherTenant := protocoltest.Require(loadChainStore(&Config{CheckpointFile: "checkpoint"}, []byte("other")))
	for index, checkpointPath := range []string{"", "", "checkpoint"} {
		chain := &TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{byte(index)}}
		requireErrorText(t, openProfileChains(t, "tenant.toml", checkpointPath).saveChain(chain), "")
		store := openProfileChains(t, "tenant.toml", "checkpoint")
		requireErrorText(t, otherTenant.saveChain(&TrustedChain{Tenant: "other", StartIndex: uint64(index)}), "")
		requireErrorText(t, store.reloadChains(), "")
		if actual := store.findChain(""); actual == nil || !actual.hasSameRoot(chain) {
			t.Errorf("enrollment %d: the chain is %v, expected %v", index, actual, chain)
		}
		if first := protocoltest.Require(store.listOwnChains([]byte{0})); len(first) != 1 {
			t.Errorf("enrollment %d: %d chains have the first recovery key, expected 1", index, len(first))
		}
	}
}

func TestProfileChainHasTheAccessOfThePrivateKey(t *testing.T) {
	for _, mode := range []fs.FileMode{0o600, 0o640, 0o644} {
		t.Chdir(newForgeryFixture(t).writeProfile(t))
		store := openProfileChains(t, "tenant.toml", "")
		requireErrorText(t, os.Chmod("tenant.key", mode), "")
		_ = os.Chown("tenant.key", 65534, 65534) // Only root can change the owner.
		getAccess := func(path string) [3]uint32 {
			info := protocoltest.Require(os.Stat(path))
			return [3]uint32{info.Sys().(*syscall.Stat_t).Uid, info.Sys().(*syscall.Stat_t).Gid, uint32(info.Mode())}
		}
		for index := range byte(2) {
			requireErrorText(t, store.saveChain(&TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{index}}), "")
			for _, path := range []string{store.path, store.path + historyFileSuffix} {
				if actual, expected := getAccess(path), getAccess("tenant.key"); actual != expected {
					t.Errorf("save %d: %s has owner, group and mode %o, expected %o", index, path, actual, expected)
				}
			}
		}
	}
}

func TestEnrollmentNeedsAWritableChainFileOnlyWithACheckpointFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireErrorText(t, os.Symlink("missing/lock", "state.chain.lock"), "")
	for expectedText, settings := range map[string]*Config{
		"": {ChainFile: "state.chain"}, "save the credential chain": {CheckpointFile: "state"},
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

func TestProfileKeepsOneChainPerCluster(t *testing.T) {
	f := newForgeryFixture(t)
	t.Chdir(f.writeProfile(t))
	for _, isEnrolled := range []bool{false, true} {
		for index := range 2 {
			genesis := protocoltest.NewCluster(5, 4, 3).Genesis
			genesis.ClusterID[1] = byte(index)
			requireErrorText(t, os.WriteFile("genesis.json", protocoltest.EncodeGenesis(genesis), 0o600), "")
			store := openProfileChains(t, "tenant.toml", "")
			expected := &TrustedChain{Tenant: ledgertest.Tenant, RecoveryKey: Hex{1}, Salt: Hex{byte(index)}}
			chain, listed := store.findChain(ledgertest.Tenant), protocoltest.Require(store.listOwnChains([]byte{1}))
			if !isEnrolled && (chain != nil || len(listed) > 0) ||
				isEnrolled && (chain == nil || !chain.hasSameOpenings(expected) || len(listed) != 1) {
				t.Errorf("cluster %d has chain %v and lists %d with isEnrolled %t", index, chain, len(listed), isEnrolled)
			}
			requireErrorText(t, store.saveChain(expected), "")
		}
	}
}

func TestChainWithoutAClusterIDSurvivesACallToAnotherCluster(t *testing.T) {
	for name, callCluster := range map[string]func(*forgeryFixture) error{
		"GetSpendingKey":    func(f *forgeryFixture) error { return getError(f.client.GetSpendingKey(t.Context())) },
		"EnrollCredentials": func(f *forgeryFixture) error { return f.enrollOwnKeys(t.Context()) },
	} {
		f, settings := newForgeryFixture(t), &Config{CheckpointFile: filepath.Join(t.TempDir(), "checkpoint")}
		chain := protocoltest.Require(convertChain(f.reportOwnChain()))
		chain.Salt = Hex("salt of the first cluster")
		requireErrorText(t, protocoltest.Require(loadChainStore(settings, []byte("first"))).saveChain(chain), "")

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

func TestCopiedChainDoesNotTakeTheAccessOfThePrivateKey(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	retargetProfileLink(t, "v1.toml")
	saveRecoveryKey(t, openProfileChains(t, "current.toml", ""), 1)
	requireErrorText(t, os.Chmod("tenant.key", 0o640), "")
	retargetProfileLink(t, "v2.toml")
	for _, checkpointPath := range []string{"checkpoint", ""} {
		path := openProfileChains(t, "current.toml", checkpointPath).path
		if mode := protocoltest.Require(os.Stat(path)).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %o, expected 600", path, mode)
		}
	}
}

func TestChainCopiedBesideACheckpointFileTakesTheAccessOfItsSource(t *testing.T) {
	t.Chdir(newForgeryFixture(t).writeProfile(t))
	source := openProfileChains(t, "tenant.toml", "")
	saveRecoveryKey(t, source, 1)
	requireErrorText(t, os.Chmod(source.path, 0o604), "")
	path := openProfileChains(t, "tenant.toml", "checkpoint").path
	if mode := protocoltest.Require(os.Stat(path)).Mode(); mode != 0o604 {
		t.Errorf("%s has mode %o, expected 604", path, mode)
	}
}
