//go:build linux

package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/localcluster"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

func TestEachAlertFiresUnderItsFaultAndClears(t *testing.T) {
	program := os.Getenv("PROMETHEUS")
	if program == "" {
		t.Skip("set PROMETHEUS to the prometheus program; the test takes over a minute")
	}
	t.Setenv("KEYFORGE_REPAIR_LOST_AFTER", "3s")
	ctx, s := t.Context(), scenario.NewDefault()
	s.Cluster.Operators, s.Adversaries = 32, []scenario.Adversary{{Behavior: cheat.InvalidShare, Operators: 1}}
	s.Faults = []scenario.Fault{{Action: scenario.SlowDisk, Target: "referee-follower"}}
	c, err := localcluster.Start(ctx, s, newClusterOptions(t))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, c.Stop()) })
	referees := c.ListNodes(cluster.RoleReferee)
	operators := slices.DeleteFunc(c.ListNodes(cluster.RoleOperator), func(node *cluster.Node) bool {
		return c.IsFixedCheater(node.Name)
	})
	archiveDirectory := filepath.Join(t.TempDir(), "archive")
	killArchive := startFollowingArchive(ctx, t, archiveDirectory, c.GetProfilePath(), "--no-record")
	p := startPrometheus(t, program, c.Nodes, "[8s]")

	requestKeys := func() {
		limited, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		var requests sync.WaitGroup
		for range 8 {
			// Faults fail requests.
			requests.Go(func() { _, _ = c.Administrator.CreateKey(limited, rand.Text(), client.CreateOptions{}) })
		}
		requests.Wait()
	}
	restartNodes := func(nodes []*cluster.Node) {
		requireNoError(t, c.KillNodes(nodes))
		requireNoError(t, c.RestartNodes(nodes))
	}
	checkOutage := func(nodes []*cluster.Node, applyLoad func(), expectedAlerts ...string) {
		requireNoError(t, c.KillNodes(nodes))
		p.waitUntilFiring(applyLoad, expectedAlerts...)
		requireNoError(t, c.RestartNodes(nodes))
		p.waitUntilClear()
	}

	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	p.waitUntilFiring(requestKeys, "KeyforgeOperatorEjected")
	p.waitUntilClear()

	// The pool has no spare operator, so every committee includes the absent one.
	checkOutage(operators[:1], requestKeys, "KeyforgeDisputesFrequent")
	checkOutage(c.ListNodes(cluster.RoleCoordinator), requestKeys, "KeyforgeNodeDown", "KeyforgeNoCoordinator")
	checkOutage(referees[:3], nil, "KeyforgeNoLeader", "KeyforgeNodeNotReady")
	removeDelay := c.DelaySyncs(referees[0], time.Second)
	p.waitUntilFiring(nil, "KeyforgeReplicaImpaired")
	removeDelay()
	p.waitUntilClear()
	// The pool has no spare operator, so repair cannot restore the margin.
	checkOutage(operators[:6], nil, "KeyforgeOperatorsOffline", "KeyforgeKeysBelowMargin")
	checkOutage(operators[:11], nil, "KeyforgeKeysCannotSign", "KeyforgeCannotIssue", "KeyforgeTooFewWitnesses")

	// Lost operators leave the witness set, but those whose stores fail keep their seats.
	for _, node := range operators[:6] {
		directory := config.GetDefaultWitnessDirectory(node.DataDirectory)
		requireNoError(t, errors.Join(os.Rename(directory, directory+".moved"), os.WriteFile(directory, nil, 0o600)))
	}
	p.waitUntilFiring(requestKeys, "KeyforgeWitnessMarginLow")
	for _, node := range operators[:6] {
		directory := config.GetDefaultWitnessDirectory(node.DataDirectory)
		requireNoError(t, errors.Join(os.Remove(directory), os.Rename(directory+".moved", directory)))
	}
	p.waitUntilClear()

	// Sessions open before the leader notices that these members are paused.
	var resumeFunctions []func() error
	for _, node := range operators[:11] {
		resume, err := c.PauseNode(node)
		requireNoError(t, err)
		resumeFunctions = append(resumeFunctions, resume)
	}
	p.waitUntilFiring(requestKeys, "KeyforgeSessionsAborted")
	for _, resume := range resumeFunctions {
		requireNoError(t, resume())
	}
	p.waitUntilClear()

	t.Setenv("KEYFORGE_MIN_FREE_DISK_MB", "4000000000")
	restartNodes(referees[:1])
	p.waitUntilFiring(nil, "KeyforgeDiskLow")
	requireNoError(t, os.Unsetenv("KEYFORGE_MIN_FREE_DISK_MB"))
	restartNodes(referees[:1])
	p.waitUntilClear()

	_, err = c.Administrator.EnrollCredentials(ctx, client.Enrollment{
		SpendingKey: client.NewPrivateKey(protocoltest.NewKey("credential").GetSigner()),
		RecoveryKey: protocoltest.NewKey("recovery").GetSigner().Public()})
	requireNoError(t, err)
	key := protocoltest.Require(c.Administrator.CreateKey(ctx, "closing", client.CreateOptions{}))
	protocoltest.Require(c.Administrator.CloseKey(ctx, key.VaultID, key.PublicKey))
	p.waitUntilFiring(nil, "KeyforgeSpendingKeyPending", "KeyforgeVaultsClosing")
	protocoltest.Require(c.Administrator.CancelEnrollment(ctx, nil))
	protocoltest.Require(c.Administrator.ReopenKey(ctx, key.VaultID))

	profile := protocoltest.Require(client.LoadProfile(c.GetProfilePath()))
	profile.Certificate = client.NewCertificate(
		protocoltest.Require(identity.NewClientCredentials("x", protocoltest.NewKey("x"))).Certificate)
	unknownCaller := protocoltest.Require(client.New(profile))
	defer unknownCaller.Close()
	p.waitUntilFiring(func() { _, _ = unknownCaller.GetKey(ctx, "refused") }, "KeyforgeCallersRefused")
	p.waitUntilClear()

	// An operator starts with a key file from before its latest epoch. Reshares would end its warning
	// within seconds, so too few other operators run for them.
	swapKeyFile := func(content []byte) (previous []byte) {
		requireNoError(t, c.KillNodes(operators[:1]))
		previous = readFile(t, operators[0].KeyFile)
		requireNoError(t, os.WriteFile(operators[0].KeyFile, content, 0o600))
		requireNoError(t, c.RestartNodes(operators[:1]))
		return previous
	}
	staleKeyFile := readFile(t, operators[0].KeyFile)
	_, err = runProgram(ctx, programs.Keyforge, "operator", "rotate", "--config", operators[0].Config)
	requireNoError(t, err)
	_, err = c.Administrator.CreateKey(ctx, "key-of-the-latest-epoch", client.CreateOptions{})
	requireNoError(t, errors.Join(err, c.KillNodes(operators[1:12])))
	currentKeyFile := swapKeyFile(staleKeyFile)
	p.waitUntilFiring(nil, "KeyforgeOperatorWarning")
	swapKeyFile(currentKeyFile)
	requireNoError(t, c.RestartNodes(operators[1:12]))
	p.waitForQuery(`ALERTS{alertstate="firing", remedy=~".*referee backup.*"}`, nil)
	p.waitUntilFiring(nil, "KeyforgeProblemPersists")
	killArchive()
	p.waitUntilFiring(requestKeys, "KeyforgeArchiveBehind")
	// The archive lacks the latest keys, so a restore would need the entries that these witnesses lose.
	requireNoError(t, c.KillNodes(operators[1:13]))
	for _, node := range operators[1:13] {
		requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
	}
	requireNoError(t, c.RestartNodes(operators[1:13]))
	p.waitUntilFiring(nil, "KeyforgeBackupNotCovered")
	startFollowingArchive(ctx, t, archiveDirectory, c.GetProfilePath())
	p.waitUntilClear()

	// The ledger records the loss of 11 members only if the other operators are a quorum of witnesses.
	newLifecycle(ctx, t, c).joinWitnesses()
	checkOutage(operators[:11], nil, "KeyforgeKeysBelowThreshold")

	for _, name := range listAlertNames(t) {
		if !slices.Contains(p.checkedAlerts, name) {
			t.Errorf("no fault checks the alert %s", name)
		}
	}
}
