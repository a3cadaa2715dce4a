//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/pool/operator/control"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
	"github.com/fuller-keyforge/keyforge/internal/tools/cluster"
)

// With seed 2 the lying replica leads from the start, so the clients prefer it.
func TestClientsRefuseTheKeysOfALyingReplica(t *testing.T) {
	acquireClusterSlot(t)
	scenarioPath := filepath.Join(t.TempDir(), "scenario.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(`{"seed": 2, "cluster": {"operators": 31}, "tenants": {"count": 4},
		"phases": [{"duration_s": 3, "creates_per_s": 5, "arrival": "uniform", "reads_per_s": 10}],
		"adversaries": [{"behavior": "lying-replica", "referees": 1, "end_s": 10}],
		"expect": {"keys_not_issued": {"max": 0}, "injected.lying-replica": {"min": 1}}
	}`), 0o600))
	output, err := runProgram(newTestContext(t), programs.Testbed,
		"run", scenarioPath, "--report", scenarioPath+".report")
	if err != nil {
		t.Fatalf("output %s, error %v", output, err)
	}
}

// findAttack returns an error until the lying replica has reported the attack with name.
func (l *lifecycle) findAttack(name string) (cheat.Event, error) {
	for _, event := range protocoltest.Require(l.ReadCheatEvents()) {
		if event.Attack == name {
			return event, nil
		}
	}
	return cheat.Event{}, fmt.Errorf("no event has the attack %s", name)
}

func TestStaleResponsesHideNoClosingAndAForkEndsByTheManual(t *testing.T) {
	acquireClusterSlot(t)
	ctx, c := startCluster(t, scenario.Adversary{Behavior: cheat.LyingReplica, Referees: 1})
	l := newLifecycle(ctx, t, c)
	key := protocoltest.Require(l.createKey(0))
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.StartTime = time.Now() }))
	l.waitUntil(func() error {
		for _, change := range []func() (*client.VaultStatus, error){
			func() (*client.VaultStatus, error) { return c.Administrator.CloseKey(ctx, key.VaultID, key.PublicKey) },
			func() (*client.VaultStatus, error) { return c.Administrator.ReopenKey(ctx, key.VaultID) },
		} {
			expected := protocoltest.Require(change()).GetState()
			if state := protocoltest.Require(c.Administrator.GetVault(ctx, key.VaultID)).GetState(); state != expected {
				t.Fatalf("the vault's state is %v, expected %v", state, expected)
			}
		}
		_, err := l.findAttack("stale-response")
		return err
	})

	var fork cheat.Event
	requireNoError(t, c.UpdatePlan(func(plan *cheat.Plan) { plan.Groups[0].ForkSeconds = 0.001 }))
	l.waitUntil(func() (err error) {
		fork, err = l.findAttack(cheat.ForkAttack)
		return err
	})
	l.waitUntil(func() error { return l.runAdmin("rotate-pool") })
	l.waitUntil(func() error {
		for _, node := range l.operators {
			if status, err := control.NewClient(node.DataDirectory).GetStatus(ctx); err == nil && len(status.Forks) > 0 {
				return nil
			}
		}
		return errors.New("no operator has detected the fork")
	})

	referees := c.ListNodes(cluster.RoleReferee)
	requireNoError(t, c.KillNodes(referees))
	for _, node := range referees {
		if node.Name == fork.Node || slices.Contains(fork.Victims, node.Name) {
			requireNoError(t, c.ReplaceDisk(node, scenario.Empty))
		}
	}
	c.RemoveAdversary(fork.Node)
	requireNoError(t, c.RestartNodes(referees))
	// The profile may have pinned the abandoned branch.
	requireNoError(t, errors.Join(c.Administrator.Close(),
		os.Remove(protocoltest.Require(config.LoadProfile(c.GetProfilePath())).CheckpointFile+".state")))
	c.Administrator = protocoltest.Require(client.Open(c.GetProfilePath()))
	waitForOutput(t, ctx, c, "would be lost", "referee", "recover", "--from-backup")
	// The two remaining disks hold one branch, and either can have been behind.
	source, sourceSize := "", uint64(0)
	for endpoint := range referees {
		status := protocoltest.Require(c.Administrator.GetReplicaStatus(ctx, endpoint))
		if status.GetLedgerSize() > sourceSize {
			source, sourceSize = status.GetReplica(), status.GetLedgerSize()
		}
	}
	l.runClient("referee", "recover", "--from-backup", "--source", source, "--accept-loss")
	requireNoError(t, c.WaitUntilReady(ctx, referees))
	requireNoError(t, l.runAdmin("choose-branch", l.saveOutput("ledger", "export")))
	requireNoError(t, c.WaitUntilReady(ctx, c.Nodes))
	l.runClient("key", "reconcile", "--accept-loss")
	protocoltest.Require(l.createKey(1))
	l.requireUsableKey(key, 31)
}
