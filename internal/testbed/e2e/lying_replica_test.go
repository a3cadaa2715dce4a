//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"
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
