//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/cheat"
	"github.com/fuller-keyforge/keyforge/internal/testbed/scenario"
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

func TestStaleResponsesHideNoClosing(t *testing.T) {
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
}
