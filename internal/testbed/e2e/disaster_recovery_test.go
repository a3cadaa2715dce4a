//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
	"github.com/fuller-keyforge/keyforge/internal/tools/command"
)

// disasterFixture is a cluster whose tenant has enrolled a spending key.
type disasterFixture struct {
	*lifecycle
	referees  []*cluster.Node
	directory string
}

func startDisasterFixture(t *testing.T, operatorCount int, adversaries ...scenario.Adversary) *disasterFixture {
	acquireClusterSlot(t)
	s := scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = operatorCount, adversaries
	ctx, c := startScenarioCluster(t, s, "KEYFORGE_CLOSING_DELAY=1s")
	f := &disasterFixture{newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleReferee), t.TempDir()}
	maps.DeleteFunc(f.operators, func(name string, _ *cluster.Node) bool { return c.IsFixedCheater(name) })
	for _, name := range []string{"spending.pem", "recovery.pem"} {
		f.requireOutput(true, []string{"spending-key", "create", f.getPath(name)})
	}
	f.runClient("spending-key", "enroll", f.getPath("spending.pem"), "--recovery-key", f.getPath("recovery.pem"))
	return f
}

func (f *disasterFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *disasterFixture) newSignCommand(vaultID, spendingKeyName string) []string {
	return f.addProfile("sign", vaultID, "--message", strings.Repeat("01", 32), "--spending-key",
		f.getPath(spendingKeyName))
}

// requireSignatures requires that each vault still has its key, and signs. The client verifies each signature.
func (f *disasterFixture) requireSignatures(keys []*client.Key, spendingKeyName string) {
	f.Helper()
	for _, key := range keys {
		if current, err := f.Administrator.GetKey(f.ctx, key.VaultID); err != nil ||
			!slices.Equal(current.PublicKey, key.PublicKey) {
			f.Fatalf("%s has the key %+v with error %v, expected %s", key.VaultID, current, err, key.PublicKey)
		}
		f.requireOutput(true, f.newSignCommand(key.VaultID, spendingKeyName), "signature")
	}
}

// cutPowerUnderLoad kills every node during creates, and returns the acknowledged keys. Only operators and
// coordinators start again, and all replicas lose their disks.
func (f *disasterFixture) cutPowerUnderLoad(prefix string) []*client.Key {
	stopLoad := f.startUnpausedLoad(prefix)
	requireNoError(f.T, f.KillNodes(f.Nodes))
	keys := stopLoad()
	f.destroyReplicas()
	requireNoError(f.T, f.RestartNodes(append(f.ListNodes(cluster.RoleOperator), f.ListNodes(cluster.RoleCoordinator)...)))
	return keys
}

func TestPowerLossAndLossOfAllDisksUnderLoadLosesNothing(t *testing.T) {
	f := startDisasterFixture(t, 33, scenario.Adversary{Behavior: cheat.InvalidShare, Operators: 1})
	keys, closed := []*client.Key{protocoltest.Require(f.createKey(0))}, protocoltest.Require(f.createKey(1))
	archivistProfile, archive := f.addArchivist(), f.getPath("archive")
	f.runClient("referee", "backup", "--output", archive)

	// The backup lacks a verdict, a reshare, a closing, a revocation, a spending key and most keys.
	requireNoError(t, f.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	for protocoltest.Require(f.Administrator.GetStatus(f.ctx)).GetVerdictCount() == 0 {
		keys = append(keys, protocoltest.Require(f.createKey(1+len(keys))))
	}
	f.requireEjectedCheaters(1)
	reshared := keys[0]
	f.runClient("key", "reshare", reshared.VaultID, "--spending-key", f.getPath("spending.pem"))
	f.runClient("key", "close", closed.VaultID, "--confirm", closed.PublicKey.String(), "--recovery-key",
		f.getPath("recovery.pem"))
	checkClosed := func() error {
		vault, err := f.Administrator.GetVault(f.ctx, closed.VaultID)
		if err == nil && vault.GetState() != "closed" {
			return fmt.Errorf("the vault's state is %v, expected it to be closed", vault.GetState())
		}
		return err
	}
	f.waitUntil(checkClosed)
	f.runClient("admin", "revoke-archivist", "archivist")
	f.requireOutput(true, []string{"spending-key", "create", f.getPath("next.pem")})
	f.runClient("spending-key", "enroll", f.getPath("next.pem"), "--recovery-key", f.getPath("recovery.pem"))
	requireWholeHistory := func() {
		t.Helper()
		f.requireEjectedCheaters(1)
		requireNoError(t, checkClosed())
		f.requireExitStatus(command.ExitFailure, "revoked", "referee", "backup", "--profile", archivistProfile)
		f.requireOutput(false, f.newSignCommand(keys[0].VaultID, "spending.pem"), "not the current spending key")
		if current := protocoltest.Require(f.Administrator.GetKey(f.ctx, reshared.VaultID)); current.Generation == 0 {
			t.Fatalf("%s is at generation 0, expected its reshare", reshared.VaultID)
		}
		f.requireSignatures(keys, "next.pem")
	}

	keys = append(keys, f.cutPowerUnderLoad("first")...)
	f.recoverWithoutLoss(archive)
	requireNoError(t, f.WaitUntilReady(f.ctx, f.ListNodes(cluster.RoleCoordinator)))
	requireWholeHistory()

	// The next disaster repeats itself just after the replicas have accepted its recovery, and destroys the backup.
	keys = append(keys, f.cutPowerUnderLoad("second")...)
	_, err := f.restoreReplicas(f.signFence(), archive)
	requireNoError(t, errors.Join(err, f.RestartNodes(f.referees)))
	term := protocoltest.Require(f.waitForReplicaStatus(0)).GetRecoveryMarker().GetRestartTerm()
	recovered := make(chan struct{})
	go func() {
		_, _ = runProgram(f.ctx, programs.Keyforge, f.addProfile("referee", "recover", "--timeout", "10s")...)
		close(recovered)
	}()
	f.waitUntil(func() error {
		if status := protocoltest.Require(f.waitForReplicaStatus(4)); !status.GetRecoveryPending() &&
			status.GetRestartTerm() != term {
			return errors.New("the last replica has not accepted the recovery")
		}
		return nil
	})
	f.destroyReplicas()
	f.recoverWithoutLoss()
	<-recovered
	requireWholeHistory()

	// The archive continues, and an outside checker accepts the ledger.
	protocoltest.Require(f.createKey(1000))
	f.runClient("referee", "backup", "--output", archive)
	exported := strings.NewReader(string(f.runClient("ledger", "export")))
	protocoltest.Require(loadChecker(f.Cluster.Cluster).VerifyLedger(f.ctx, exported, t.TempDir()))
}

func (f *disasterFixture) waitForReplicaStatus(endpoint int) (status *keyforgev1.GetStatusResponse, err error) {
	f.waitUntil(func() error {
		status, err = f.Administrator.GetReplicaStatus(f.ctx, endpoint)
		return err
	})
	return status, err
}

// Two disks survive. After the recovery, the old copies of all five run again at the replicas' addresses.
func TestSurvivingDisksRecoverAndLostMachinesObtainNothing(t *testing.T) {
	f := startDisasterFixture(t, 31)
	key := protocoltest.Require(f.createKey(0))
	f.requireOutput(false, []string{"referee", "restore", "--fence", f.signFence(), "--config", f.referees[0].Config},
		"stopped replica")
	f.requireSignatures([]*client.Key{key}, "spending.pem")
	requireNoError(t, f.KillNodes(f.referees))
	for index, node := range f.referees {
		requireNoError(t, os.CopyFS(f.getPath(node.Name), os.DirFS(node.DataDirectory)))
		if index >= 2 {
			requireNoError(t, f.ReplaceDisk(node, scenario.Empty))
		}
	}
	output, err := f.restoreReplicas(f.signFence())
	if err != nil || !strings.Contains(output, "1 key and") || !strings.Contains(output, "Its earlier content is in") {
		t.Fatalf("restore printed %q with error %v, expected the key and the directory of the old stores", output, err)
	}
	f.startRecovery("with every acknowledged record")
	f.requireOutput(true, f.addProfile("referee", "recover"), "needs no recovery")
	f.requireOutput(false, f.addProfile("referee", "recover", "--accept-loss"), "has changed nothing")
	later := protocoltest.Require(f.createKey(1))

	swapDisks := func() {
		requireNoError(t, f.KillNodes(f.referees))
		for _, node := range f.referees {
			requireNoError(t, errors.Join(os.Rename(node.DataDirectory, f.getPath("swapped")),
				os.Rename(f.getPath(node.Name), node.DataDirectory), os.Rename(f.getPath("swapped"), f.getPath(node.Name))))
		}
		requireNoError(t, f.RestartNodes(f.referees))
	}
	swapDisks()
	f.waitUntil(func() error {
		if status := protocoltest.Require(f.waitForReplicaStatus(0)); status.GetLeader() == "" || status.GetKeyCount() != 1 {
			return fmt.Errorf("the lost machines have the status %v, expected a leader and 1 key", status)
		}
		return nil
	})
	// A profile without a checkpoint cannot tell that the ledger is stale.
	profile := protocoltest.Require(config.LoadProfile(f.GetProfilePath()))
	profile.CheckpointFile = f.getPath("new.checkpoint")
	requireNoError(t, config.WriteFile(f.getPath("new.toml"), profile))
	for _, arguments := range [][]string{{"key", "create", later.VaultID}, {"key", "get", key.VaultID},
		f.newSignCommand(key.VaultID, "spending.pem")} {
		f.requireExitStatus(command.ExitUnavailable, "",
			append(arguments, "--profile", f.getPath("new.toml"), "--timeout", "3s")...)
	}
	swapDisks()
	requireNoError(t, f.WaitUntilReady(f.ctx, f.Nodes))
	f.requireSignatures([]*client.Key{key, later, protocoltest.Require(f.createKey(2))}, "spending.pem")
}

func TestMisorderedFencesShortenNoDiskAndNameTheRemedy(t *testing.T) {
	f := startDisasterFixture(t, 31)
	recorded, archive := protocoltest.Require(f.createKey(0)), f.getPath("archive")
	f.runClient("referee", "backup", "--output", archive)
	unrecorded := protocoltest.Require(f.createKey(1))
	f.destroyReplicas()
	earlierFence, laterFence := f.signFence(), f.signFence()
	protocoltest.Require(f.restoreReplicas(earlierFence, archive))
	restoreThirdReplica := func(fencePath string) []string {
		return []string{"referee", "restore", archive, "--fence", fencePath, "--config", f.referees[2].Config}
	}
	f.requireOutput(true, restoreThirdReplica(laterFence), "2 keys")
	f.requireOutput(false, restoreThirdReplica(earlierFence), "the fence is outdated", "is unchanged", "with a new one")

	// The two markers are those of the earlier fence. The first command commits the recovery, and the second finds it.
	requireNoError(t, f.RestartNodes(f.referees))
	for range 2 {
		f.requireExitStatus(command.ExitFailure, "a later fence has stopped",
			f.addProfile("referee", "recover", "--timeout", "2m")...)
	}
	f.destroyReplicas()
	f.recoverWithoutLoss(archive)
	f.requireSignatures([]*client.Key{recorded, unrecorded}, "spending.pem")
}

func TestRestoreRefusesTooFewStoresAndTheLastResortSuspendsTenants(t *testing.T) {
	f := startDisasterFixture(t, 31)
	recorded, archive := protocoltest.Require(f.createKey(0)), f.getPath("archive")
	f.runClient("referee", "backup", "--output", archive)
	lost := protocoltest.Require(runKeyforge[*client.Key](f.ctx, f.addProfile("key", "create", "lost")...))
	knownKeys := f.saveOutput("key", "list", "--csv")
	f.waitForStoredShares(2)
	time.Sleep(6 * time.Second) // Operators sync their checkpoints within 5 s, and the test kills them.
	last := protocoltest.Require(runKeyforge[*client.Key](f.ctx, f.addProfile("key", "create", "last")...))
	operators := f.ListNodes(cluster.RoleOperator)
	emptyStores := func(nodes []*cluster.Node) {
		requireNoError(t, f.KillNodes(nodes))
		for _, node := range nodes {
			requireNoError(t, os.RemoveAll(config.GetDefaultWitnessDirectory(node.DataDirectory)))
		}
		requireNoError(t, f.RestartNodes(nodes))
	}
	requireRefusal := func(expectedTexts ...string) {
		t.Helper()
		_, err := f.restoreReplicas(f.signFence(), archive)
		for _, expected := range append(expectedTexts, "may lack acknowledged entries", "exit status 1") {
			if !strings.Contains(fmt.Sprint(err), expected) {
				t.Fatalf("restore ended with %v, expected %q", err, expected)
			}
		}
	}
	f.destroyReplicas()
	emptyStores(operators[:11])
	requireRefusal("20 of 31 witnesses", "expected 21", "because they are new", "3 keys")
	emptyStores(operators[11:])
	requireRefusal("0 of 31 witnesses", "is unchanged")
	f.destroyReplicas() // Their disks hold the lost key, which the first restore has read.
	requireRefusal("0 of 31 witnesses", "now holds the", "1 key and")

	requireNoError(t, f.RestartNodes(f.referees))
	f.requireOutput(false, f.addProfile("referee", "recover"), "too few replicas have restored")
	f.requireOutput(true, f.addProfile("referee", "recover", "--accept-loss"), "every tenant is suspended")
	waitForOutput(t, f.ctx, f.Cluster, "keyforge operator reset", "status")
	f.resetOperators()
	requireNoError(t, errors.Join(f.Administrator.ResetCheckpointWithContext(f.ctx), f.WaitUntilReady(f.ctx, f.Nodes)))
	f.requireExportableKey(last)
	f.requireOutput(false, f.newSignCommand(recorded.VaultID, "spending.pem"), "suspended")
	f.requireOutput(false, f.addProfile("key", "create", lost.VaultID), "suspended")
	f.requireOutput(false, f.addProfile("key", "reconcile", knownKeys), lost.PublicKey.String(), "1 of 2 keys")
	f.runClient("referee", "backup", "--output", archive)
	f.runClient("key", "reconcile", knownKeys, "--accept-loss", "--recovery-key", f.getPath("recovery.pem"))
	f.requireSignatures([]*client.Key{recorded, protocoltest.Require(f.createKey(1))}, "spending.pem")

	// A disaster after the last resort loses nothing.
	later := protocoltest.Require(f.createKey(2))
	f.destroyReplicas()
	f.recoverWithoutLoss(archive)
	f.requireSignatures([]*client.Key{recorded, later}, "spending.pem")
}

// requireExportableKey requires that a threshold of operators export their shares of key with the tenant's grant.
func (f *disasterFixture) requireExportableKey(key *client.Key) {
	f.Helper()
	_, grant, _ := strings.Cut(string(f.runClient("spending-key", "authorize-export", key.VaultID, "--recovery-key",
		f.getPath("recovery.pem"), "--public-key", key.PublicKey.String())), "--grant ")
	shareCount := 0
	for _, node := range f.ListNodes(cluster.RoleOperator) {
		if _, err := runProgram(f.ctx, programs.Keyforge, "share", "export", key.PublicKey.String(), "--config", node.Config,
			"--grant", strings.TrimSpace(grant)); err == nil {
			shareCount++
		}
	}
	if shareCount < int(f.Genesis.Threshold) {
		f.Fatalf("%d operators export a share of %s, expected %d", shareCount, key.VaultID, f.Genesis.Threshold)
	}
}

// The replicas keep their disks, but eleven of the 31 witnesses are gone for good.
func TestLastResortRetiresLostWitnesses(t *testing.T) {
	f := startDisasterFixture(t, 31)
	key, gone := protocoltest.Require(f.createKey(0)), f.ListNodes(cluster.RoleOperator)[:11]
	f.stopOperators(gone)
	requireNoError(t, f.KillNodes(f.referees))
	for _, node := range f.referees[2:] {
		requireNoError(t, f.ReplaceDisk(node, scenario.Empty))
	}
	_, err := f.restoreReplicas(f.signFence(), "--timeout", "3s")
	for _, expected := range []string{"20 of 31 witnesses", "have not responded: " + gone[0].Name[:4], "is unchanged"} {
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Fatalf("restore ended with %v, expected %q", err, expected)
		}
	}
	arguments := []string{"--accept-loss"}
	for _, node := range gone {
		arguments = append(arguments, "--retire", node.Name)
	}
	f.startRecovery("every tenant is suspended", arguments...)
	f.requireOutput(true, f.addProfile("key", "get", key.VaultID), key.PublicKey.String())
	f.requireOutput(true, f.addProfile("admin", "rotate-pool"))
}
