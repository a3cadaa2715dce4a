//go:build linux

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// repairObservationTime covers several of the leader's scans, in tests that expect no further reshare.
const repairObservationTime = 2 * time.Second

func (l *lifecycle) waitForOperatorState(expected keyforgev1.OperatorState, nodes ...*cluster.Node) {
	l.Helper()
	l.waitUntil(func() error {
		status, err := l.Administrator.GetStatus(l.ctx)
		for _, operator := range status.GetOperators() {
			if operator.GetState() != expected && slices.ContainsFunc(nodes, func(node *cluster.Node) bool {
				return node.Name == operator.GetName()
			}) {
				return fmt.Errorf("%s has state %s, expected %s", operator.GetName(), operator.GetState(), expected)
			}
		}
		return err
	})
}

func (l *lifecycle) requireReshareCount(expected float64, reason string) {
	l.Helper()
	time.Sleep(repairObservationTime)
	if count := l.readMetric("ledger_reshares_total"); count != expected {
		l.Fatalf("the referee committed %v reshares, expected %v because %s", count, expected, reason)
	}
}

func TestKeyBelowItsMarginIsRepairedOnceThePoolAllows(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithEnvironment(t, "KEYFORGE_REPAIR_LOST_AFTER=1s")
	l := newLifecycle(ctx, t, c)
	key, lost := protocoltest.Require(l.createKey(0)), c.ListNodes(cluster.RoleOperator)[:6]
	l.stopOperators(lost)
	waitForOutput(t, ctx, c, "1 key has fewer than 26 live holders", "status")
	waitForOutput(t, ctx, c, "25 of 31 holders proved possession", "key", "check", key.VaultID)
	l.requireReshareCount(0, "every committee includes the 6 lost operators")

	l.joinOperators("replacement", 1)
	l.waitForGeneration(key, 1)
	l.requireUsableKey(key, 26)
	l.requireEjectedCheaters(0)
}

func TestSamplingFindsAnOperatorThatLostItsShares(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startClusterWithEnvironment(t, "KEYFORGE_REPAIR_SAMPLE_INTERVAL=250ms")
	l, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)
	victim, others := operators[0], operators[1:12]
	backupPath, passphrasePath := filepath.Join(t.TempDir(), "key.age"), filepath.Join(t.TempDir(), "passphrase")
	requireNoError(t, os.WriteFile(passphrasePath, []byte("passphrase of this test"), 0o600))
	runBackupCommand := func(name string) error {
		_, err := runProgram(ctx, programs.Keyforge, "operator", name, backupPath, "--key-file", victim.KeyFile,
			"--passphrase-file", passphrasePath)
		return err
	}
	requireNoError(t, runBackupCommand("backup"))
	protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "rotate", "--config", victim.Config))
	key := protocoltest.Require(l.createKey(0))
	l.joinWitnesses()

	// The backup lacks the key's epoch. With 11 other holders down, no reshare can precede the sampling.
	requireNoError(t, errors.Join(c.KillNodes(operators[:12]), os.Remove(victim.KeyFile),
		c.ReplaceDisk(victim, scenario.Empty), runBackupCommand("restore")))
	l.restartNodes(victim)
	waitForOutput(t, ctx, c, victim.Name+" failed the possession checks of 1 key:", "status")
	l.waitForStatus(victim, func(status *control.Status) bool { return status.LostShareCount == 1 })

	l.restartNodes(others...)
	l.waitForGeneration(key, 1)
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_ONLINE, victim)
	l.requireUsableKey(key, 31)
	l.requireEjectedCheaters(0)
}

func TestStolenKeyFileIsRetiredAndItsShareSuperseded(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, stolen := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)[0]
	key := protocoltest.Require(l.createKey(0))
	_, oldShares := l.requireUsableKey(key, 31)
	if l.runAdmin("retire", stolen.Name) == nil {
		t.Fatal("an ordinary retirement that leaves 30 operators was accepted")
	}
	// The process keeps running, as the thief's would.
	requireNoError(t, l.runAdmin("retire", "--immediate", stolen.Name))
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRED, stolen)
	waitForOutput(t, ctx, c, "1 key waits for an eligible replacement", "status")
	l.joinOperators("successor", 1)
	l.waitForGeneration(key, 1)
	current, shares := l.requireUsableKey(key, 31)
	if slices.Contains(slices.Concat(current.Committee, protocoltest.Require(l.createKey(1)).Committee), stolen.Name) {
		t.Fatalf("%s was drawn after its retirement", stolen.Name)
	}
	stolenIndex := slices.Index(key.Committee, stolen.Name) + 1
	shares[stolenIndex] = oldShares[stolenIndex]
	if shares.yieldsKey(key) {
		t.Fatal("the stolen share combines with those of the new generation")
	}
	l.requireEjectedCheaters(0)
}

func TestRetirementWaitsForAKeyUntilItIsExempt(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, operators := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)
	first := protocoltest.Require(l.createKey(0))
	key := protocoltest.Require(c.Administrator.ReshareKey(ctx, first.VaultID))
	if slices.Equal(key.Committee, first.Committee) {
		t.Fatal("the SDK's reshare kept every member at its index, expected a new draw")
	}
	l.joinWitnesses()
	l.stopOperators(operators[1:12]) // The 20 remaining holders are too few for a reshare.
	requireNoError(t, l.runAdmin("retire", operators[0].Name))
	waitForOutput(t, ctx, c, fmt.Sprint("retirements wait for 1 key that does not move: ledger indices ", key.LedgerIndex),
		"status")
	requireNoError(t, l.runAdmin("exempt-keys", fmt.Sprint(key.LedgerIndex)))
	l.waitForOperatorState(keyforgev1.OperatorState_OPERATOR_STATE_RETIRED, operators[0])
	var exported bytes.Buffer
	requireNoError(t, c.Administrator.ExportLedger(ctx, &exported))
	protocoltest.Require(loadChecker(c.Cluster).VerifyLedger(ctx, &exported, t.TempDir()))
}

func TestOneOperatorCannotRedrawACommitteeWithoutLimit(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t)
	l, rotating := newLifecycle(ctx, t, c), c.ListNodes(cluster.RoleOperator)[0]
	key := protocoltest.Require(l.createKey(0))
	for rotationCount := uint32(1); rotationCount <= 4; rotationCount++ {
		protocoltest.Require(runProgram(ctx, programs.Keyforge, "operator", "rotate", "--config", rotating.Config))
		l.waitForGeneration(key, min(rotationCount, 3))
	}
	l.requireReshareCount(3, "the fourth generation is younger than repair.min_generation_age")
}
