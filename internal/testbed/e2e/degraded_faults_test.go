//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// A key needs two commits in sequence, so it takes at least two delays.
func TestSlowDiskDelaysCommits(t *testing.T) {
	acquireClusterSlot(t)
	scenarioPath := filepath.Join(t.TempDir(), "scenario.json")
	requireNoError(t, os.WriteFile(scenarioPath, []byte(`{"cluster": {"operators": 31},
		"phases": [{"duration_s": 1}, {"duration_s": 0.1, "burst": 1}],
		"faults": [{"action": "slow-disk", "target": "referee-all", "delay_ms": 150}],
		"expect": {"keys_issued": {"min": 1}, "latency_ms.max": {"min": 300},
			"replicas.4.cpu_ms_per_key": {"min": 0.01}}
	}`), 0o600))
	output, err := runProgram(newTestContext(t), programs.Testbed,
		"run", scenarioPath, "--report", scenarioPath+".report")
	if err != nil {
		t.Fatalf("output %s, error %v", output, err)
	}
}
